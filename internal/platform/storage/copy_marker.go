package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// CopyMarkerName is a file in the data directory that describes its own inode. A copy of the directory has the same content in
// another inode. A rename, another mount point, a change of the owner and a block-level image keep the inode. A release that does not
// know the file ignores it.
const CopyMarkerName = "copy-marker"

// copyMarkerFormat holds a CopyMarker's State, a fileIdentity, and the marker's other fields.
const copyMarkerFormat = "%s %d %d %d %d %d\n"

// A copy that overwrites the marker in place keeps its inode, but truncates it first. That frees the blocks beyond its end, which neither a
// crash nor a change of the owner does. reservedLine follows copyMarkerFormat if the marker has had reservedBytes there.
const (
	reservedLine  = "reserved\n"
	reservedBytes = 16 << 10
)

// reserveBlocks reports whether it has allocated reservedBytes, on a file system that is known to keep them.
func reserveBlocks(file *os.File) bool {
	var fileSystem unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &fileSystem) != nil {
		return false
	}
	keepsBlocks := fileSystem.Type == unix.EXT4_SUPER_MAGIC || fileSystem.Type == unix.XFS_SUPER_MAGIC || fileSystem.Type == unix.TMPFS_MAGIC
	return keepsBlocks && unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, reservedBytes, reservedBytes) == nil && hasReservedBlocks(file)
}

func hasReservedBlocks(file *os.File) bool {
	const statBlockBytes = 512
	var status unix.Stat_t
	return unix.Fstat(int(file.Fd()), &status) == nil && status.Blocks*statBlockBytes >= reservedBytes
}

// unreadAccessTime precedes every modification time, so that the first read changes it also under relatime.
var unreadAccessTime = time.Unix(1e9, 0)

// CopyMarker is the content of the marker.
type CopyMarker struct {
	State CopyState
	// Revision is that of the cluster state in the copy, and DiskID the one that the copy gets. Both are 0 until a process has set them.
	Revision, DiskID uint64
}

// CopyState is what a directory's marker shows.
type CopyState string

const (
	// CopyNone stands for a directory that is not a copy, or that the cluster has repaired or restored since.
	CopyNone CopyState = "original"
	// CopyUnknown stands for a directory that has had no marker.
	CopyUnknown CopyState = "unknown"
	// CopyDetected stands for a copy that may still have the disk ID of its original.
	CopyDetected CopyState = "detected"
	// CopyUnconfirmed stands for a copy that has its own disk ID.
	CopyUnconfirmed CopyState = "unconfirmed"
	// CopyConfirmed stands for a copy whose cluster state a controller has confirmed, and which has a log from before the new disk ID.
	CopyConfirmed CopyState = "confirmed"
)

// fileIdentity holds what no program can give to a copy of a file. A field is 0 if the file system lacks it.
type fileIdentity struct {
	birthTimeNanoseconds int64
	inode                uint64
	// generation tells apart the files that have had one inode number.
	generation uint32
}

// isOfSameFile prefers the birth time, since some file systems number their inodes anew at each mount.
func (i fileIdentity) isOfSameFile(other fileIdentity) bool {
	if i.birthTimeNanoseconds != 0 && other.birthTimeNanoseconds != 0 {
		return i.birthTimeNanoseconds == other.birthTimeNanoseconds
	}
	return i.inode == other.inode && (i.generation == other.generation || i.generation == 0 || other.generation == 0)
}

func readFileIdentity(file *os.File) (identity fileIdentity, _ error) {
	descriptor := int(file.Fd())
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Fstat(descriptor, &status), unix.Fstatfs(descriptor, &fileSystem)); err != nil {
		return identity, err
	}
	// FUSE keeps inode numbers only on request, and each power cut would otherwise pass for a restore.
	if fileSystem.Type != unix.FUSE_SUPER_MAGIC {
		identity.inode, identity.generation = status.Ino, readInodeGeneration(descriptor)
	}
	var extended unix.Statx_t
	if unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &extended) == nil && extended.Mask&unix.STATX_BTIME != 0 {
		identity.birthTimeNanoseconds = extended.Btime.Sec*1e9 + int64(extended.Btime.Nsec)
	}
	return identity, nil
}

// readInodeGeneration returns 0 unless the file system supports FS_IOC_GETVERSION.
func readInodeGeneration(descriptor int) uint32 {
	// _IOR('v', 1, long) differs from FS_IOC_GETFLAGS, _IOR('f', 1, long), only in its type, on every architecture.
	const request = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8
	// The result has the size of a long, of which the kernel writes an int.
	generation, _ := unix.IoctlGetInt(descriptor, request)
	return uint32(generation)
}

// ReadCopyMarker returns the marker of directory. One with a damaged marker is a copy.
func ReadCopyMarker(directory *os.Root) (marker CopyMarker, _ error) {
	file, err := directory.Open(CopyMarkerName)
	if errors.Is(err, fs.ErrNotExist) {
		return CopyMarker{State: CopyUnknown}, nil
	}
	if err != nil {
		return marker, err
	}
	defer file.Close()
	actual, err := readFileIdentity(file)
	if err != nil {
		return marker, fmt.Errorf("read the status of %s: %w", file.Name(), err)
	}
	content, err := io.ReadAll(file)
	if err != nil || bytes.HasSuffix(content, []byte(reservedLine)) && !hasReservedBlocks(file) {
		return CopyMarker{State: CopyDetected}, nil
	}
	var recorded fileIdentity
	_, err = fmt.Sscanf(string(content), copyMarkerFormat, &marker.State, &recorded.birthTimeNanoseconds, &recorded.inode, &recorded.generation,
		&marker.Revision, &marker.DiskID)
	isValid := slices.Contains([]CopyState{CopyNone, CopyUnknown, CopyDetected, CopyUnconfirmed, CopyConfirmed}, marker.State)
	if err != nil || !isValid || !recorded.isOfSameFile(actual) {
		return CopyMarker{State: CopyDetected}, nil
	}
	return marker, nil
}

// IsCopyMarkerAccessed reports that a program has read the marker since WriteCopyMarker. It is false on a mount with noatime.
func IsCopyMarkerAccessed(directory *os.Root) bool {
	info, err := directory.Stat(CopyMarkerName)
	return err == nil && !getAccessTime(info).Equal(unreadAccessTime)
}

func getAccessTime(info fs.FileInfo) time.Time {
	return time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix())
}

// WriteCopyMarker replaces the marker of directory, atomically and durably. The marker gets a new inode, so that a restore which
// overwrites files in place, or skips unchanged ones, leaves no valid one.
func WriteCopyMarker(directory *os.Root, marker CopyMarker) error {
	return replaceFile(directory, CopyMarkerName, func(file *os.File) error {
		identity, err := readFileIdentity(file)
		if err == nil {
			_, err = fmt.Fprintf(file, copyMarkerFormat, marker.State, identity.birthTimeNanoseconds, identity.inode, identity.generation,
				marker.Revision, marker.DiskID)
		}
		if err == nil && reserveBlocks(file) {
			_, err = file.WriteString(reservedLine)
		}
		_ = directory.Chtimes(CopyMarkerName+replacementSuffix, unreadAccessTime, time.Time{}) // If this fails, the marker counts as accessed.
		return err
	})
}
