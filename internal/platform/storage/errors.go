package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

var (
	// ErrDiskFull means that the call changed nothing and may be retried. After any error of Append
	// or WriteCheckpoint that is not IsRetryable, the store is unusable and the node must stop.
	ErrDiskFull = errors.New("the disk is full")
	// ErrNoDescriptor means that WriteCheckpoint could not open a file, changed nothing and may be
	// retried. Append opens a file only for the finalization: without a spare segment it extends the current one.
	ErrNoDescriptor = errors.New("no file descriptor is available")
	// errNewFileDeleted means that another process deleted a file before the manifest named it. The call changed nothing.
	errNewFileDeleted = errors.New("a new file was deleted")
	// ErrLocked means that another process has the directory open.
	ErrLocked = errors.New("the data directory is in use by another process")
	// ErrWrongIdentity means that the directory belongs to another node or cluster.
	ErrWrongIdentity = errors.New("the data directory belongs to another node")
	// ErrUnsupportedFormat means that the directory was written with another format version.
	ErrUnsupportedFormat = errors.New("the data directory has an unsupported format")
	// ErrDamaged is the class of Recovery.Damage.
	ErrDamaged = errors.New("the data directory is damaged")
	// ErrDirectoryLost means that the path of an open store no longer leads to its files.
	ErrDirectoryLost = errors.New("the data directory was deleted, renamed, replaced or unmounted")
	// ErrClosed is returned by every call after Close.
	ErrClosed = errors.New("the store is closed")
)

func newDamage(name, format string, arguments ...any) error {
	return fmt.Errorf("%w: file %s: %s", ErrDamaged, name, fmt.Sprintf(format, arguments...))
}

// IsRetryable reports whether err has left the store unchanged and usable.
func IsRetryable(err error) bool {
	return errors.Is(err, ErrDiskFull) || errors.Is(err, ErrNoDescriptor) || errors.Is(err, errNewFileDeleted)
}

// classifyNewFileError is classifyError for an operation on a file that the store has just created.
func classifyNewFileError(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", errNewFileDeleted, err)
	}
	return classifyError(err)
}

// classifyError adds ErrDiskFull or ErrNoDescriptor to an error that such a shortage caused.
func classifyError(err error) error {
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) {
		return fmt.Errorf("%w: %w", ErrNoDescriptor, err)
	}
	return err
}
