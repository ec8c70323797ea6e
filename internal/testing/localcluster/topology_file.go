package localcluster

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// topologyFile is a valid topology file and its path.
type topologyFile struct {
	*topology.File
	path string
}

// loadTopologyFile keeps only the nodes unless needsContent is set: the rest of a city takes
// megabytes.
func loadTopologyFile(path string, needsContent bool) (*topologyFile, error) {
	compiled, err := topology.LoadTopology(path)
	if err != nil {
		return nil, err
	}
	if needsContent {
		return &topologyFile{compiled.File, path}, nil
	}
	return &topologyFile{&topology.File{Nodes: compiled.File.Nodes}, path}, nil
}

// WriteTopology replaces path with file in one step, so that a starting node never reads a part of it.
func WriteTopology(path string, file *topology.File) error {
	content, err := encodeTopology(file)
	if err != nil {
		return err
	}
	return replaceFile(path, content)
}

func encodeTopology(file *topology.File) ([]byte, error) {
	var content bytes.Buffer
	err := file.Write(&content)
	return content.Bytes(), err
}

func replaceFile(path string, content []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", content, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
