package storage

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

// Marker names an empty file that records a node's removal in its data directory. A directory has at most one.
type Marker string

const (
	// MarkerNone stands for a directory without a marker.
	MarkerNone Marker = ""
	// MarkerRemoved means that the cluster has removed the node.
	MarkerRemoved Marker = "removed"

	readdedMarkerPrefix = "readded-"
)

// MakeReaddedMarker returns the marker of a removed node that has since started with the file of generation, which adds it again.
func MakeReaddedMarker(generation uint64) Marker {
	return Marker(readdedMarkerPrefix + strconv.FormatUint(generation, 10))
}

// Generation returns the argument of MakeReaddedMarker, or 0 for any other marker.
func (m Marker) Generation() uint64 {
	digits, hasPrefix := strings.CutPrefix(string(m), readdedMarkerPrefix)
	if generation, err := strconv.ParseUint(digits, 10, 64); hasPrefix && err == nil {
		return generation
	}
	return 0
}

// HoldsStore reports whether path is a readable directory with any file of a store.
func HoldsStore(path string) bool {
	entries, _ := os.ReadDir(path)
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return isStoreFile(entry.Name()) })
}

// ReadMarker returns the marker of the directory at path.
func ReadMarker(path string) Marker {
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		if marker := Marker(entry.Name()); marker == MarkerRemoved || marker.Generation() != 0 {
			return marker
		}
	}
	return MarkerNone
}

// WriteMarker replaces the marker of the directory at path, atomically and durably.
func WriteMarker(path string, marker Marker) error {
	directory, err := openOSDirectory(path)
	if err == nil {
		err = errors.Join(ReplaceMarker(directory, ReadMarker(path), marker), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("set the data directory's removal marker to %q: %w", marker, err)
	}
	return nil
}

// ReplaceMarker is WriteMarker for any Directory whose marker is previous.
func ReplaceMarker(directory Directory, previous, next Marker) (err error) {
	switch {
	case previous == next:
	case next == MarkerNone:
		err = directory.Remove(string(previous))
	case previous != MarkerNone:
		err = directory.Rename(string(previous), string(next))
	default:
		var file File
		if file, err = directory.Create(string(next)); err == nil {
			err = file.Close()
		}
	}
	if err != nil {
		return err
	}
	return directory.Sync()
}
