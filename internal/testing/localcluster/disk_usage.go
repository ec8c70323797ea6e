package localcluster

import (
	"io/fs"
	"path/filepath"
	"syscall"
)

// statBlockBytes is the unit of syscall.Stat_t.Blocks.
const statBlockBytes = 512

// MeasureDiskBytes returns the space allocated to the nodes' data directories. It ignores a file that is removed meanwhile.
func (g Group) MeasureDiskBytes() (byteCount int64) {
	for _, node := range g {
		_ = filepath.Walk(node.DataDirectory(), func(_ string, info fs.FileInfo, err error) error {
			if err == nil {
				byteCount += info.Sys().(*syscall.Stat_t).Blocks * statBlockBytes
			}
			return nil
		})
	}
	return byteCount
}
