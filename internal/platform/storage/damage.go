package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	setAsideFormat = "damaged-%d-"
	// maxSetAsideCount is the number of damaged stores that are kept for inspection. A disk that
	// corrupts data on every start must not fill up with them.
	maxSetAsideCount = 2
)

// setFilesAside renames the files of a damaged store, and returns the prefix that it added. It
// refuses if any intact header shows that the store is not this node's to discard.
func setFilesAside(directory Directory, identity Identity, names []string) (string, error) {
	r := reader{directory: directory, identity: identity}
	generation := 1
	var storeNames []string
	for _, name := range names {
		generation = max(generation, parseSetAsideGeneration(name)+1)
		if !isStoreFile(name) {
			continue
		}
		if err := r.readFile(name, skipFile); err != nil && !errors.Is(err, ErrDamaged) {
			return "", err
		}
		storeNames = append(storeNames, name)
	}
	for _, name := range names {
		if old := parseSetAsideGeneration(name); old > 0 && old <= generation-maxSetAsideCount {
			if err := directory.Remove(name); err != nil {
				return "", err
			}
		}
	}
	// The manifest moves first. Whatever a crash leaves behind is then damaged as well.
	if index := slices.Index(storeNames, manifestName); index > 0 {
		storeNames[0], storeNames[index] = storeNames[index], storeNames[0]
	}
	prefix := fmt.Sprintf(setAsideFormat, generation)
	for _, name := range storeNames {
		if err := directory.Rename(name, prefix+name); err != nil {
			return "", classifyError(err)
		}
		if err := directory.Sync(); err != nil {
			return "", err
		}
	}
	return prefix, nil
}

// RemoveSetAsideFiles frees the space of the damaged stores that Open has set aside, and reports whether it has
// removed a file. Any goroutine may call it.
func (s *Store) RemoveSetAsideFiles() (hasRemoved bool) {
	names, _ := s.directory.List() // The caller's next attempt lists them again.
	for _, name := range names {
		generation := parseSetAsideGeneration(name)
		if generation > 0 && isStoreFile(strings.TrimPrefix(name, fmt.Sprintf(setAsideFormat, generation))) && s.directory.Remove(name) == nil {
			hasRemoved = true
		}
	}
	return hasRemoved
}

// retryWithFreedSpace repeats a step of Open for which the files that were set aside have left no space.
func (s *Store) retryWithFreedSpace(step func() error) error {
	if err := step(); !errors.Is(err, ErrDiskFull) || !s.RemoveSetAsideFiles() {
		return err
	}
	return step()
}

// parseSetAsideGeneration returns 0 for the name of a file that was not set aside.
func parseSetAsideGeneration(name string) (generation int) {
	if _, err := fmt.Sscanf(name, setAsideFormat, &generation); err != nil {
		return 0
	}
	return generation
}
