package supervisor

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// lockDirectory creates directory and locks it until the result is closed or this process exits.
// If another process holds the lock, the error matches syscall.EWOULDBLOCK.
func lockDirectory(directory string) (io.Closer, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	file, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory, err), file.Close())
	}
	return file, nil
}
