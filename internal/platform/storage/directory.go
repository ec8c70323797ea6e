package storage

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Directory is the part of a file system that a Store uses: one directory without subdirectories.
// Its methods are safe for concurrent use. A full disk is reported as syscall.ENOSPC or EDQUOT.
type Directory interface {
	// Lock excludes other processes until the result is closed. It returns ErrLocked if one holds it.
	Lock() (io.Closer, error)
	List() ([]string, error)
	OpenReadOnly(name string) (File, error)
	// Create opens an empty file, replacing the content of an existing one.
	Create(name string) (File, error)
	// Open opens an existing file for writing.
	Open(name string) (File, error)
	Rename(oldName, newName string) error
	Remove(name string) error
	// Sync makes the preceding calls of Create, Rename and Remove durable.
	Sync() error
	// CheckPath returns ErrDirectoryLost if the next process would not find this directory.
	CheckPath() error
	// HasFreeSpace returns false only if byteCount more bytes are known not to fit.
	HasFreeSpace(byteCount uint64) bool
}

// File is a file that is open either for reading or for writing.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Sync makes the file's content and size durable, whichever process wrote them.
	Sync() error
	ReadStatus() (FileStatus, error)
}

// FileStatus is the metadata of a file.
type FileStatus struct {
	// ID is the inode number, which tells a file from a copy that has taken its name.
	ID, Size uint64
}

// osDirectory is an open directory of the operating system. Its Sync needs no new file descriptor,
// because a store cannot continue after a failed Sync. Files are named relative to its descriptor, so that
// a store never changes another directory that has taken its path.
type osDirectory struct{ *os.File }

func openOSDirectory(path string) (osDirectory, error) {
	file, err := os.Open(path)
	return osDirectory{file}, err
}

// SyncDirectory makes the entries of the directory at path durable, and those that lead to it.
func SyncDirectory(path string) error {
	directory, err := openOSDirectory(path)
	if err != nil {
		return err
	}
	if err = directory.Sync(); errors.Is(err, unix.EINVAL) { // The file system does not support fsync of a directory.
		err = nil
	}
	return errors.Join(err, directory.syncParents(), directory.Close())
}

// syncParents makes the entries that lead to the directory durable, up to the root of its file system. Open or another
// program may have just created them. It skips a parent that the process may not read, and one that is read-only or does not support fsync.
func (d osDirectory) syncParents() error {
	var child, parent unix.Stat_t
	if err := unix.Fstat(int(d.Fd()), &child); err != nil {
		return err
	}
	// The kernel resolves "..", so a symbolic link in the directory's path is followed.
	for path := d.Name() + "/.."; unix.Stat(path, &parent) == nil && parent.Dev == child.Dev && parent.Ino != child.Ino; path, child = path+"/..", parent {
		directory, err := os.Open(path)
		if err == nil {
			err = errors.Join(directory.Sync(), directory.Close())
		}
		if err != nil && !errors.Is(err, os.ErrPermission) && !errors.Is(err, unix.EROFS) && !errors.Is(err, unix.EINVAL) {
			return err
		}
	}
	return nil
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

func (d osDirectory) CheckPath() error {
	opened, err := d.Stat()
	if err != nil {
		return err
	}
	named, err := os.Stat(d.Name())
	if err != nil {
		return fmt.Errorf("%w: %w", ErrDirectoryLost, err)
	}
	if !os.SameFile(opened, named) {
		return fmt.Errorf("%w: %s is now another directory", ErrDirectoryLost, d.Name())
	}
	return nil
}

func (d osDirectory) HasFreeSpace(byteCount uint64) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(d.Fd()), &status) != nil || status.Blocks == 0 || status.Bavail*uint64(status.Frsize) >= byteCount
}

func (d osDirectory) List() ([]string, error) {
	entries, err := os.ReadDir(d.Name())
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

func (d osDirectory) OpenReadOnly(name string) (File, error) { return d.openFile(name, os.O_RDONLY) }

func (d osDirectory) Create(name string) (File, error) {
	return d.openFile(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
}

func (d osDirectory) Open(name string) (File, error) { return d.openFile(name, os.O_WRONLY) }

func (d osDirectory) openFile(name string, flags int) (File, error) {
	var descriptor int
	if err := d.runSystemCall("open", name, func(directory int) (err error) {
		descriptor, err = unix.Openat(directory, name, flags|unix.O_CLOEXEC, 0o600)
		return err
	}); err != nil {
		return nil, err
	}
	return osFile{os.NewFile(uintptr(descriptor), d.join(name))}, nil
}

// runSystemCall passes the directory's descriptor to call, and repeats it after a signal.
func (d osDirectory) runSystemCall(operation, name string, call func(directory int) error) error {
	for {
		err := call(int(d.Fd()))
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &os.PathError{Op: operation, Path: d.join(name), Err: err}
		}
	}
}

func (d osDirectory) Rename(oldName, newName string) error {
	return d.runSystemCall("rename", oldName, func(directory int) error { return unix.Renameat(directory, oldName, directory, newName) })
}

const (
	// freeStepBytes takes a file system that discards freed blocks about as long as one append.
	freeStepBytes = 1 << 20
	// After each step the disk is left to the appends for as long as the step took, up to maxFreePause.
	maxFreePause = time.Millisecond
)

// Remove frees a large file in steps. Freeing the files that a checkpoint replaces all at once stalled
// every append on the disk for several milliseconds each (journal/decisions/write-path.md).
func (d osDirectory) Remove(name string) error {
	opened, _ := d.Open(name)
	file, isOpen := opened.(osFile)
	if isOpen {
		defer file.Close() // frees whatever remains
	}
	if err := d.runSystemCall("remove", name, func(directory int) error { return unix.Unlinkat(directory, name, 0) }); err != nil || !isOpen {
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

func (f osFile) ReadStatus() (FileStatus, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(f.Fd()), &status)
	return FileStatus{ID: status.Ino, Size: uint64(status.Size)}, os.NewSyscallError("fstat", err)
}
