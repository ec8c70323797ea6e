// Package memdisk is a storage.Directory in memory that fails the way a Linux file system may: it
// loses or tears unsynced writes, marks pages clean when fsync fails, and runs out of space.
package memdisk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// ErrCrashed is returned by every modification after the point that CrashAfter chose.
var ErrCrashed = errors.New("the process has crashed")

// Disk is one directory. It is safe for concurrent use.
type Disk struct {
	mutex sync.Mutex
	// files is the directory as a process sees it, and syncedFiles is its durable state.
	files, syncedFiles map[string]*file
	isLocked, isFull   bool
	// fault, unless nil, is returned by the modification that follows countdown successful ones.
	fault     error
	countdown int
}

// New returns an empty disk.
func New() *Disk { return &Disk{files: map[string]*file{}, syncedFiles: map[string]*file{}} }

// Load returns a disk with a durable copy of the files in source, which has no subdirectory.
func Load(source fs.FS) (*Disk, error) {
	entries, err := fs.ReadDir(source, ".")
	if err != nil {
		return nil, err
	}
	disk := New()
	for _, entry := range entries {
		data, err := fs.ReadFile(source, entry.Name())
		if err != nil {
			return nil, err
		}
		disk.SetFile(entry.Name(), data)
	}
	return disk, nil
}

// SetFull makes the creation and growth of files fail with ENOSPC.
func (d *Disk) SetFull(isFull bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isFull = isFull
}

// CrashAfter lets count more modifications succeed. The rest have no effect, until EndProcess.
func (d *Disk) CrashAfter(count int) { d.setFault(ErrCrashed, count) }

// FailAfter lets count more modifications succeed, and fails the next one with EIO.
func (d *Disk) FailAfter(count int) { d.setFault(syscall.EIO, count) }

func (d *Disk) setFault(fault error, count int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fault, d.countdown = fault, count
}

// CancelFaults undoes SetFull, CrashAfter and FailAfter.
func (d *Disk) CancelFaults() {
	d.SetFull(false)
	d.setFault(nil, 0)
}

// EndProcess releases the lock and cancels a pending fault. Unsynced writes stay in the page cache.
func (d *Disk) EndProcess() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isLocked, d.fault = false, nil
}

// LosePower ends the process and keeps a random subset of the unsynced sectors and directory entries.
func (d *Disk) LosePower(random *rand.Rand) {
	d.EndProcess()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	names := slices.AppendSeq(slices.Collect(maps.Keys(d.files)), maps.Keys(d.syncedFiles))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		survivor := d.files[name]
		if survivor != d.syncedFiles[name] && random.IntN(2) == 0 {
			survivor = d.syncedFiles[name]
		}
		delete(d.files, name)
		if survivor != nil {
			survivor.losePower(random)
			// Both names of an unsynced rename may survive, as separate files.
			d.files[name] = &file{disk: d, data: slices.Clone(survivor.data), syncedSize: len(survivor.data)}
		}
	}
	d.syncedFiles = maps.Clone(d.files)
}

// Clone returns a durable copy of what a process would read now.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	clone := New()
	for name, original := range d.files {
		clone.SetFile(name, original.data)
	}
	return clone
}

// SetFile durably replaces the content of a file, for a test that damages it.
func (d *Disk) SetFile(name string, data []byte) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.files[name] = &file{disk: d, data: slices.Clone(data), syncedSize: len(data)}
	d.syncedFiles[name] = d.files[name]
}

// modify runs one modification, unless the injected fault is due.
func (d *Disk) modify(apply func() error) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.takeFault(); err != nil {
		return err
	}
	return apply()
}

func (d *Disk) takeFault() error {
	if d.countdown > 0 {
		d.countdown--
		return nil
	}
	err := d.fault
	if !errors.Is(err, ErrCrashed) {
		d.fault = nil
	}
	return err
}

type lock struct{ disk *Disk }

func (l lock) Close() error {
	l.disk.mutex.Lock()
	defer l.disk.mutex.Unlock()
	l.disk.isLocked = false
	return nil
}

// Lock implements storage.Directory.
func (d *Disk) Lock() (io.Closer, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isLocked {
		return nil, storage.ErrLocked
	}
	d.isLocked = true
	return lock{d}, nil
}

// CheckPath implements storage.Directory.
func (d *Disk) CheckPath() error { return nil }

// HasFreeSpace implements storage.Directory.
func (d *Disk) HasFreeSpace(uint64) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.isFull
}

// List implements storage.Directory.
func (d *Disk) List() ([]string, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Sorted(maps.Keys(d.files)), nil
}

// ReadFile returns a copy of the content of a file.
func (d *Disk) ReadFile(name string) ([]byte, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return slices.Clone(d.files[name].data), nil
}

// OpenReadOnly implements storage.Directory.
func (d *Disk) OpenReadOnly(name string) (storage.File, error) { return d.Open(name) }

// Open implements storage.Directory.
func (d *Disk) Open(name string) (storage.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[name] == nil {
		return nil, fs.ErrNotExist
	}
	return d.files[name], nil
}

// Create implements storage.Directory.
func (d *Disk) Create(name string) (storage.File, error) {
	created := &file{disk: d}
	return created, d.modify(func() error {
		if d.isFull {
			return syscall.ENOSPC
		}
		d.files[name] = created
		return nil
	})
}

// Rename implements storage.Directory.
func (d *Disk) Rename(oldName, newName string) error {
	return d.modify(func() error {
		if d.files[oldName] == nil {
			return fs.ErrNotExist
		}
		d.files[newName] = d.files[oldName]
		delete(d.files, oldName)
		return nil
	})
}

// Remove implements storage.Directory.
func (d *Disk) Remove(name string) error {
	return d.modify(func() error {
		if d.files[name] == nil {
			return fs.ErrNotExist
		}
		delete(d.files, name)
		return nil
	})
}

// Sync implements storage.Directory.
func (d *Disk) Sync() error {
	return d.modify(func() error {
		d.syncedFiles = maps.Clone(d.files)
		return nil
	})
}

// IsInjected reports whether err comes from CrashAfter, FailAfter or SetFull.
func IsInjected(err error) bool {
	return errors.Is(err, ErrCrashed) || errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC)
}
