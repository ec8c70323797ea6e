package localcluster

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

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
	err := file.WriteWithBase(&content)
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
