package generation

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/gzip"
)

// commentFormat is the comment in the gzip header, which gives the generation without a parse.
const commentFormat = "generation %d"

// Compressed is a topology file in its stored form, about an eighth of the size.
type Compressed []byte

// Compress returns what a node keeps of c until it can store it.
func (c *Candidate) Compress() Compressed {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	writer.Comment = fmt.Sprintf(commentFormat, c.Topology.File.Generation)
	// Writing to a bytes.Buffer cannot fail.
	_, _ = writer.Write(c.Content)
	_ = writer.Close()
	return compressed.Bytes()
}

// Store atomically and durably replaces the topology in a node's data directory.
func (c Compressed) Store(nodeDirectory string) error {
	path := filepath.Join(nodeDirectory, AcceptedFileName)
	temporaryPath := path + ".tmp"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(c)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	if err := os.Rename(temporaryPath, path); err != nil {
		return err
	}
	directory, err := os.Open(nodeDirectory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// readStored passes the stored topology at path to read. Any error after the file is open is ErrUnreadable.
func readStored(path string, read func(*gzip.Reader) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err == nil {
		err = read(reader)
	}
	if err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnreadable, path, err)
	}
	return nil
}
