package storage

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// directAlignment is a multiple of the sector size of common disks. A file system that needs more refuses the write.
const directAlignment = 4 << 10

// errDirectRefused means that a directWriter has written nothing, and that the caller must use the page cache.
var errDirectRefused = errors.New("direct I/O is unavailable")

// directWriter appends records with O_DIRECT, which saves the writeback of the page cache: a tenth of a lightly
// loaded node's CPU time (journal/dense-tail.md). The disk gets the same writes as from the page cache, namely
// each 4 KiB block that the record touches:
//
//	| the end of earlier records | record | zeros |
//	^ aligned                    ^ offset         ^ aligned
type directWriter struct {
	// file is a second descriptor of segment. It is nil if that segment cannot have one.
	segment File
	file    *os.File
	// buffer is aligned, and begins with the bytes from the last aligned offset up to end.
	buffer []byte
	end    int64
}

func newDirectWriter() (*directWriter, error) {
	buffer, err := unix.Mmap(-1, 0, maxCopiedBlockBytes+2*directAlignment, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	return &directWriter{buffer: buffer}, nil
}

// writeDurably writes record at offset, after which segment must hold only zeros. It reports whether it has written all of it.
func (w *directWriter) writeDurably(r *ring, segment File, record []byte, offset int64) (isComplete bool, err error) {
	if segment != w.segment {
		w.closeFile()
		// The name would do too, but the directory may have been renamed.
		w.file, _ = os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", segment.(osFile).Fd()), os.O_RDWR|unix.O_DIRECT, 0)
		w.segment, w.end = segment, 0
	}
	if w.file == nil {
		return false, errDirectRefused
	}
	headSize := int(offset % directAlignment)
	start := offset - int64(headSize)
	if w.end != offset {
		if count, err := unix.Pread(int(w.file.Fd()), w.buffer[:directAlignment], start); err != nil || count < headSize {
			w.closeFile()
			return false, errDirectRefused
		}
	}
	size := headSize + copy(w.buffer[headSize:], record)
	blocks := w.buffer[:(size+directAlignment-1)/directAlignment*directAlignment]
	clear(blocks[size:])
	count, err := r.writeDurably(w.file.Fd(), blocks, start)
	if errors.Is(err, unix.EINVAL) {
		w.closeFile()
		return false, errDirectRefused
	}
	if count < len(blocks) {
		return false, err
	}
	copy(w.buffer, blocks[size-size%directAlignment:size])
	w.end = offset + int64(len(record))
	return true, nil
}

func (w *directWriter) closeFile() {
	if w.file != nil {
		_ = w.file.Close() // Every write through it is synced.
		w.file = nil
	}
}

func (w *directWriter) close() error {
	w.closeFile()
	return unix.Munmap(w.buffer)
}
