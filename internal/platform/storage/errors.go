package storage

import (
	"errors"
	"fmt"
	"syscall"
)

var (
	// ErrDiskFull means that the call changed nothing and may be retried. After any other error of
	// Append or WriteCheckpoint the store is unusable, and the node must stop.
	ErrDiskFull = errors.New("the disk is full")
	// ErrLocked means that another process has the directory open.
	ErrLocked = errors.New("the data directory is in use by another process")
	// ErrWrongIdentity means that the directory belongs to another node or cluster.
	ErrWrongIdentity = errors.New("the data directory belongs to another node")
	// ErrUnsupportedFormat means that the directory was written with another format version.
	ErrUnsupportedFormat = errors.New("the data directory has an unsupported format")
	// ErrDamaged is the class of Recovery.Damage.
	ErrDamaged = errors.New("the data directory is damaged")
	// ErrClosed is returned by every call after Close.
	ErrClosed = errors.New("the store is closed")
)

func newDamage(name, format string, arguments ...any) error {
	return fmt.Errorf("%w: file %s: %s", ErrDamaged, name, fmt.Sprintf(format, arguments...))
}

// classifyError adds ErrDiskFull to an error that a full disk or quota caused.
func classifyError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}
