package storage

import (
	"errors"
	"fmt"
	"os"
)

// replacementMarkerFormat names an empty file in the data directory of a cluster that another has replaced. It has the origins of
// both, so it means nothing once the directory holds another cluster. A release that does not know the file ignores it.
const replacementMarkerFormat = "cluster-%016x-replaced-by-%016x"

// FormatReplacementMarker returns the name of the file that WriteReplacementMarker creates.
func FormatReplacementMarker(replacedOrigin, newOrigin uint64) string {
	return fmt.Sprintf(replacementMarkerFormat, replacedOrigin, newOrigin)
}

// ReadReplacementMarker returns the origin of the cluster that has replaced that of origin, or 0.
func ReadReplacementMarker(path string, origin uint64) (newOrigin uint64, err error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return 0, fmt.Errorf("list the data directory: %w", err)
	}
	for _, entry := range entries {
		var replacedOrigin uint64
		_, err := fmt.Sscanf(entry.Name(), replacementMarkerFormat, &replacedOrigin, &newOrigin)
		if err == nil && entry.Name() == FormatReplacementMarker(origin, newOrigin) {
			return newOrigin, nil
		}
	}
	return 0, nil
}

// WriteReplacementMarker durably marks the directory at path. It can be repeated.
func WriteReplacementMarker(path string, replacedOrigin, newOrigin uint64) error {
	marker := FormatReplacementMarker(replacedOrigin, newOrigin)
	directory, err := openOSDirectory(path)
	if err == nil {
		err = errors.Join(ReplaceMarker(directory, MarkerNone, Marker(marker)), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("create the file %s: %w", marker, err)
	}
	return nil
}
