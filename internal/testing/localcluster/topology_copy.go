package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// topologyCopy is the file that a machine's nodes run from, instead of the operator's. A node that
// crashes while the operator edits the original therefore comes back with the generation that it had.
type topologyCopy struct {
	directory string

	mutex   sync.Mutex
	path    string
	content []byte
}

const copyNameFormat = "generation-%d.json"

// replace writes file as the current copy and returns its path. Each generation has its own, so a
// node that is starting meanwhile reads the one that it was given.
func (c *topologyCopy) replace(file *topology.File) (string, error) {
	content, err := encodeTopology(file)
	if err != nil {
		return "", err
	}
	path := filepath.Join(c.directory, fmt.Sprintf(copyNameFormat, file.Generation))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := replaceFile(path, content); err != nil {
		return "", err
	}
	c.path, c.content = path, content
	return path, nil
}

// restore writes the copy again if the data directory has been wiped.
func (c *topologyCopy) restore() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := os.Stat(c.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return replaceFile(c.path, c.content)
}

// checkStep returns the reasons, if any, why next may not follow the current copy.
func (c *topologyCopy) checkStep(next *topology.Topology) error {
	c.mutex.Lock()
	content := c.content
	c.mutex.Unlock()
	return checkStepFrom(content, next)
}

// checkStepFromStoredCopy is checkStep for the latest copy of an earlier run that is older than next, if any.
func (c *topologyCopy) checkStepFromStoredCopy(next *topology.Topology) error {
	entries, err := os.ReadDir(c.directory)
	if err != nil {
		return err
	}
	var latest uint64
	for _, entry := range entries {
		var generation uint64
		if _, err := fmt.Sscanf(entry.Name(), copyNameFormat, &generation); err == nil && generation < next.File.Generation {
			latest = max(latest, generation)
		}
	}
	if latest == 0 {
		return nil
	}
	content, err := os.ReadFile(filepath.Join(c.directory, fmt.Sprintf(copyNameFormat, latest)))
	if err != nil {
		return err
	}
	return checkStepFrom(content, next)
}

func checkStepFrom(content []byte, next *topology.Topology) error {
	if nextContent, err := encodeTopology(next.File); err != nil || bytes.Equal(content, nextContent) {
		return err
	}
	file, err := topology.Parse(content)
	if err != nil {
		return err
	}
	current, err := topology.Compile(file)
	if err != nil {
		return err
	}
	if refusals := topology.Diff(current, next).Refusals; len(refusals) > 0 {
		return errors.New(strings.Join(refusals, "; "))
	}
	return nil
}
