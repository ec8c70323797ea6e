package supervisor

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// topologyCopy is the content that a machine's nodes run from, instead of the operator's file. A node
// that crashes while the operator edits that file therefore never reads a part of it.
type topologyCopy struct{ content atomic.Pointer[[]byte] }

// openFile returns the content as a file in memory, so a start needs no free disk space.
func (c *topologyCopy) openFile() (*os.File, error) {
	descriptor, err := unix.MemfdCreate("topology", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("memfd_create: %w", err)
	}
	file := os.NewFile(uintptr(descriptor), "topology")
	if _, err := file.Write(*c.content.Load()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
