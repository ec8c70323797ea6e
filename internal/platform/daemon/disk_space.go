package daemon

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// statBlockBytes is the unit of st_blocks.
const statBlockBytes = 512

// reservedSegmentBytes is the size of the store's largest segment.
const reservedSegmentBytes = 16 << 20

// measureSpace passes the space of the data directory to the metrics, the status and the node. They keep their values after a failure,
// which CheckFiles reports.
func (w *diskWriter) measureSpace(dataDirectory string) {
	space, capacityBytes, err := readDiskSpace(dataDirectory)
	if err != nil {
		return
	}
	w.isNearlyFull.Store(!w.store.HasCheckpointSpace(reservedSegmentBytes))
	w.loop.metrics.diskCapacityBytes.Set(float64(capacityBytes))
	w.loop.metrics.diskFreeBytes.Set(float64(space.FreeBytes))
	// A file system without a size, such as ramfs, reports no blocks.
	if capacityBytes != 0 {
		w.loop.submitCompletion(w.loop.skipIfStopped(func(n *node.Node) { n.SetDiskSpace(space) }))
	}
}

// readDiskSpace skips a file that is deleted meanwhile. capacityBytes is the size of the file system.
func readDiskSpace(dataDirectory string) (space node.DiskSpace, capacityBytes uint64, err error) {
	var fileSystem unix.Statfs_t
	var directory unix.Stat_t
	entries, err := os.ReadDir(dataDirectory)
	if err = errors.Join(err, unix.Statfs(dataDirectory, &fileSystem), unix.Stat(dataDirectory, &directory)); err != nil {
		return space, 0, err
	}
	space = node.DiskSpace{DeviceID: directory.Dev, FreeBytes: fileSystem.Bavail * uint64(fileSystem.Frsize)}
	for _, entry := range entries {
		var file unix.Stat_t
		if unix.Lstat(filepath.Join(dataDirectory, entry.Name()), &file) == nil {
			space.UsedBytes += uint64(file.Blocks) * statBlockBytes
		}
	}
	return space, fileSystem.Blocks * uint64(fileSystem.Frsize), nil
}
