package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// Directory is the part of a file system that a Store uses: one directory without subdirectories.
// Its methods are safe for concurrent use. A full disk is reported as syscall.ENOSPC or EDQUOT.
type Directory interface {
	// Lock excludes other processes until the result is closed. It returns ErrLocked if one holds it.
	Lock() (io.Closer, error)
	List() ([]string, error)
	ReadFile(name string) ([]byte, error)
	// Create opens an empty file, replacing the content of an existing one.
	Create(name string) (File, error)
	// Open opens an existing file for writing.
	Open(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	// Sync makes the preceding calls of Create, Rename and Remove durable.
	Sync() error
}

// File is a file that is open for writing.
type File interface {
	io.WriterAt
	io.Closer
	// Sync makes the file's content and size durable.
	Sync() error
}

// osDirectory is an open directory of the operating system. Its Sync needs no new file descriptor,
// because a store cannot continue after a failed Sync.
type osDirectory struct{ *os.File }

func openOSDirectory(path string) (osDirectory, error) {
	file, err := os.Open(path)
	return osDirectory{file}, err
}

// makeDirectory creates path and its missing parents, and makes their entries durable.
func makeDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := makeDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	directory, err := openOSDirectory(parent)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func (d osDirectory) join(name string) string { return filepath.Join(d.Name(), name) }

// Lock locks the directory itself, since a lock file could be deleted while it is held. Closing
// the lock closes the directory, and so does a failure.
func (d osDirectory) Lock() (io.Closer, error) {
	if err := syscall.Flock(int(d.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		_ = d.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, ErrLocked
		}
		return nil, fmt.Errorf("flock: %w", err)
	}
	return d, nil
}

func (d osDirectory) List() ([]string, error) {
	entries, err := os.ReadDir(d.Name())
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (d osDirectory) ReadFile(name string) ([]byte, error) { return os.ReadFile(d.join(name)) }

func (d osDirectory) Create(name string) (File, error) {
	return d.openFile(name, os.O_CREATE|os.O_TRUNC)
}

func (d osDirectory) Open(name string) (File, error) { return d.openFile(name, 0) }

func (d osDirectory) openFile(name string, flags int) (File, error) {
	file, err := os.OpenFile(d.join(name), os.O_WRONLY|flags, 0o600)
	if err != nil {
		return nil, err
	}
	return osFile{file}, nil
}

func (d osDirectory) Rename(oldName, newName string) error {
	return os.Rename(d.join(oldName), d.join(newName))
}

const (
	// freeStepBytes takes a file system that discards freed blocks about as long as one append.
	freeStepBytes = 1 << 20
	// After each step the disk is left to the appends for as long as the step took, up to maxFreePause.
	maxFreePause = time.Millisecond
)

// Remove frees a large file in steps. Freeing the files that a checkpoint replaces all at once stalled
// every append on the disk for several milliseconds each (journal/write-path.md).
func (d osDirectory) Remove(name string) error {
	file, err := os.OpenFile(d.join(name), os.O_WRONLY, 0)
	if err != nil {
		return os.Remove(d.join(name))
	}
	defer file.Close() // frees whatever remains
	if err := os.Remove(d.join(name)); err != nil {
		return err
	}
	// A file that still has a name, such as a hard link in a backup, must keep its content.
	var status syscall.Stat_t
	if syscall.Fstat(int(file.Fd()), &status) != nil || status.Nlink > 0 {
		return nil
	}
	for size := status.Size - freeStepBytes; size > 0; size -= freeStepBytes {
		startTime := time.Now()
		if file.Truncate(size) != nil {
			break
		}
		time.Sleep(min(time.Since(startTime), maxFreePause))
	}
	return nil
}

// osFile is synced with fdatasync where the operating system has it, and with fsync elsewhere.
type osFile struct{ *os.File }
