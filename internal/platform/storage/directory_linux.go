package storage

import (
	"errors"
	"os"
	"syscall"
)

// Sync calls fdatasync, which skips the journal commit that fsync needs for the modification time.
func (f osFile) Sync() error {
	for {
		err := syscall.Fdatasync(int(f.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, syscall.EINTR) {
			return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}
