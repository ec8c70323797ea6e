package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// removedMarkerName is an empty file in the directory of a node that the cluster has removed.
const removedMarkerName = "removed"

// HoldsStore reports whether path is a readable directory with any file of a store.
func HoldsStore(path string) bool {
	entries, _ := os.ReadDir(path)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return isStoreFile(entry.Name()) })
}

// MarkRemoved records that the node whose directory is path has been removed. The marker is not synced: without
// it the node only waits for peers that no longer answer.
func MarkRemoved(path string) error {
	if err := os.WriteFile(filepath.Join(path, removedMarkerName), nil, 0o600); err != nil {
		return fmt.Errorf("mark the data directory as removed: %w", err)
	}
	return nil
}

// IsMarkedRemoved reports whether MarkRemoved has been called for path.
func IsMarkedRemoved(path string) bool {
	_, err := os.Stat(filepath.Join(path, removedMarkerName))
	return err == nil
}

// UnmarkRemoved undoes MarkRemoved.
func UnmarkRemoved(path string) error { return os.Remove(filepath.Join(path, removedMarkerName)) }
