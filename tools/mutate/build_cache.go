package main

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
)

// cacheLayersVariable, in the environment, makes this program the GOCACHEPROG of a go command. Its value is a path list.
const cacheLayersVariable = "SHEAF_MUTATE_CACHE_LAYERS"

// layeredCache lists directories in the layout of GOCACHE. It reads all of them, and writes only the first.
// A mutant thus reuses the unchanged packages of GOCACHE, and adds none of its own, which go would keep for five days.
type layeredCache []string

// cacheRequest and cacheResponse are the messages of "go doc cmd/go/internal/cacheprog".
type cacheRequest struct {
	ID, BodySize       int64
	Command            string
	ActionID, OutputID []byte
}

type cacheResponse struct {
	ID, Size      int64
	KnownCommands []string `json:",omitempty"`
	Miss          bool
	OutputID      []byte
	DiskPath      string
}

// serveCacheIfRequested exits after serving a go command, if one has started this process as its GOCACHEPROG.
func serveCacheIfRequested() {
	layers := os.Getenv(cacheLayersVariable)
	if layers == "" {
		return
	}
	if err := layeredCache(filepath.SplitList(layers)).serve(os.Stdin, os.Stdout); err != nil {
		log.Fatalf("serving the build cache %s: %v", layers, err)
	}
	os.Exit(0)
}

func (c layeredCache) serve(input io.Reader, output io.Writer) error {
	reader, encoder := bufio.NewReaderSize(input, 1<<16), json.NewEncoder(output)
	for response := (cacheResponse{KnownCommands: []string{"get", "put"}}); ; {
		if err := encoder.Encode(response); err != nil {
			return err
		}
		request, body, err := readCacheRequest(reader)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil && request.Command == "put" {
			err = c.putEntry(request, body)
		}
		if err != nil {
			return err
		}
		response = c.getEntry(request.ActionID)
		response.ID = request.ID
	}
}

func readCacheRequest(reader *bufio.Reader) (request cacheRequest, body []byte, err error) {
	line, err := readNonemptyLine(reader)
	if err != nil {
		return request, nil, err
	}
	if err := json.Unmarshal(line, &request); err != nil || request.BodySize == 0 {
		return request, nil, err
	}
	if line, err = readNonemptyLine(reader); err != nil {
		return request, nil, err
	}
	body, err = base64.StdEncoding.AppendDecode(nil, bytes.Trim(line, "\"\n"))
	return request, body, err
}

func readNonemptyLine(reader *bufio.Reader) (line []byte, err error) {
	for len(line) <= 1 && err == nil {
		line, err = reader.ReadBytes('\n')
	}
	return line, err
}

// getCachePath returns the path of an action's index file (kind 'a') or of an output (kind 'd').
func getCachePath(directory string, id []byte, kind rune) string {
	return filepath.Join(directory, fmt.Sprintf("%x", id[:1]), fmt.Sprintf("%x-%c", id, kind))
}

// getEntry treats an unreadable or incomplete entry as a miss, as go does.
func (c layeredCache) getEntry(actionID []byte) cacheResponse {
	for _, directory := range c {
		index, err := os.ReadFile(getCachePath(directory, actionID, 'a'))
		if err != nil {
			continue
		}
		var response cacheResponse
		if _, err := fmt.Sscanf(string(index), fmt.Sprintf("v1 %x %%x %%d", actionID), &response.OutputID, &response.Size); err != nil {
			continue
		}
		response.DiskPath = getCachePath(directory, response.OutputID, 'd')
		if info, err := os.Stat(response.DiskPath); err == nil && info.Size() == response.Size {
			return response
		}
	}
	return cacheResponse{Miss: true}
}

func (c layeredCache) putEntry(request cacheRequest, body []byte) error {
	index := fmt.Appendf(nil, "v1 %x %x %d\n", request.ActionID, request.OutputID, len(body))
	return errors.Join(replaceFile(getCachePath(c[0], request.OutputID, 'd'), body), replaceFile(getCachePath(c[0], request.ActionID, 'a'), index))
}

// replaceFile is atomic, because go can be reading an earlier output of equal content at path.
func replaceFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", content, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
