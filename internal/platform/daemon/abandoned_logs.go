package daemon

import (
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/core/abandonment"
	"github.com/sarnhold-transit/sheafstore/internal/platform/atomicfile"
)

// writeAbandonedLogs is the node's Config.WriteAbandonedLogs.
func (d *daemon) writeAbandonedLogs(name string, write func(io.Writer) error) error {
	return atomicfile.Replace(filepath.Join(d.config.DataDirectory, name), write)
}

// listAbandonedFiles returns the absolute paths of those files, which stay until the operator takes them away.
func (d *daemon) listAbandonedFiles() (paths []string) {
	directory, err := filepath.Abs(d.config.DataDirectory)
	if err != nil {
		directory = d.config.DataDirectory
	}
	entries, _ := os.ReadDir(directory) // The disk checks report an unreadable directory.
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), abandonment.FilePrefix) {
			paths = append(paths, strings.ToValidUTF8(filepath.Join(directory, entry.Name()), "?"))
		}
	}
	return paths
}
