// Package generation keeps a node from starting with a topology that may not follow the one it ran.
//
// A node stores its topology file in its data directory once it has been ready with it. Every later
// start, and every reload of sheaf machine, takes only a step that topology.Diff accepts.
package generation

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/gzip"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// AcceptedFileName is the name of the stored topology in a node's data directory.
const AcceptedFileName = "topology.json.gz"

// ErrUnreadable means that the stored topology is damaged, so nothing was compared.
var ErrUnreadable = errors.New("the stored topology is unreadable")

// Candidate is a valid topology file that is to be applied.
type Candidate struct {
	Content  []byte
	Topology *topology.Topology
	path     string
}

// LoadCandidate reads and validates the topology file at path.
func LoadCandidate(path string) (*Candidate, error) {
	content, err := topology.ReadFile(path)
	if err != nil {
		return nil, err
	}
	compiled, err := topology.ParseTopology(content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Candidate{Content: content, Topology: compiled, path: path}, nil
}

// CheckStepFrom returns the reasons, if any, why c may not follow the topology file previousContent.
// A file that differs only in its formatting may.
func (c *Candidate) CheckStepFrom(previousContent []byte) error {
	if bytes.Equal(previousContent, c.Content) {
		return nil
	}
	previous, err := topology.ParseTopology(previousContent)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	}
	refusals := topology.Diff(previous, c.Topology).Refusals
	if len(refusals) == 0 {
		return nil
	}
	var previousText, nextText bytes.Buffer
	if err := errors.Join(previous.File.Write(&previousText), c.Topology.File.Write(&nextText)); err != nil ||
		bytes.Equal(previousText.Bytes(), nextText.Bytes()) {
		return err
	}
	return fmt.Errorf("%s is not a safe successor of generation %d, and applying it would drop stored data or redundancy: %s",
		c.path, previous.File.Generation, strings.Join(refusals, "; "))
}

// CheckAgainstStored is CheckStepFrom for the topology in a node's data directory. isStored reports
// whether that is c itself. If there is none, the error matches fs.ErrNotExist.
func (c *Candidate) CheckAgainstStored(nodeDirectory string) (isStored bool, err error) {
	path := filepath.Join(nodeDirectory, AcceptedFileName)
	var content bytes.Buffer
	content.Grow(len(c.Content) + bytes.MinRead)
	err = readStored(path, func(reader *gzip.Reader) error {
		_, err := content.ReadFrom(io.LimitReader(reader, topology.MaxFileBytes+1))
		return err
	})
	if err != nil {
		return false, err
	}
	if err := c.CheckStepFrom(content.Bytes()); err != nil {
		return false, fmt.Errorf("%w; start with the previous file, of which %s is a copy", err, path)
	}
	return bytes.Equal(content.Bytes(), c.Content), nil
}

// CheckAgainstLatest is CheckAgainstStored for the highest generation among the data directories in
// parentDirectory. Lower ones may belong to nodes that have since moved away. A damaged copy is skipped.
func (c *Candidate) CheckAgainstLatest(parentDirectory string) error {
	entries, err := os.ReadDir(parentDirectory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var latestDirectory string
	var latest uint64
	for _, entry := range entries {
		directory := filepath.Join(parentDirectory, entry.Name())
		var number uint64
		err := readStored(filepath.Join(directory, AcceptedFileName), func(reader *gzip.Reader) error {
			_, err := fmt.Sscanf(reader.Comment, commentFormat, &number)
			return err
		})
		if err == nil && number >= latest {
			latestDirectory, latest = directory, number
		}
	}
	if latestDirectory == "" {
		return nil
	}
	if _, err := c.CheckAgainstStored(latestDirectory); !errors.Is(err, ErrUnreadable) {
		return err
	}
	return nil
}
