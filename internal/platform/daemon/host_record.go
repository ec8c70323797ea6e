package daemon

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// hostRecord is the content of a file outside the data directory. It describes a node as it last ran on this host.
// The zero value stands for no record.
//
//	identity: 16 hexadecimal digits \n boot ID: quoted \n data directory: quoted \n
//
// The previous release reads and writes only the identity.
type hostRecord struct {
	origin                uint64
	bootID, dataDirectory string
}

const hostRecordFormat = "%016x\n%q\n%q\n"

// recordStore finds the records of one node on this host. Each is kept under two file names.
//
// Processes in different network namespaces can use one name and address at the same time, so one file name includes the
// namespace's ID. Linux counts those IDs from each boot, and releases differ in how, so that file is authoritative only until
// a reboot. The other one has no ID. It is omitted for a loopback address, which means nothing outside its namespace.
type recordStore struct {
	// directory is empty if the process has no state directory.
	directory           string
	clusterID, nodeName string
	namespaceID         uint64
	bootID              string
}

func newRecordStore(file *topology.Local) (recordStore, error) {
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, a reboot goes unnoticed.
	store := recordStore{
		clusterID: file.ClusterID, nodeName: file.Self.Name, namespaceID: getNetworkNamespaceID(), bootID: strings.TrimSpace(string(bootID)),
	}
	stateDirectory := os.Getenv("XDG_STATE_HOME")
	if stateDirectory == "" {
		homeDirectory, err := os.UserHomeDir()
		if err != nil {
			return store, err
		}
		stateDirectory = filepath.Join(homeDirectory, ".local", "state")
	}
	store.directory = filepath.Join(stateDirectory, "sheaf")
	return store, nil
}

// getNetworkNamespaceID returns 0 before Linux 5.14. Unlike a namespace's inode number, the ID is not reused until a reboot.
func getNetworkNamespaceID() uint64 {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(descriptor)
	id, _ := unix.GetsockoptUint64(descriptor, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
	return id
}

// listPaths returns the file of the namespace, and then any file of the whole host.
func (s *recordStore) listPaths(peerAddress string) (paths []string) {
	if s.directory == "" {
		return nil
	}
	hostKey := fmt.Sprintf("%q %q %q", s.clusterID, s.nodeName, peerAddress)
	keys := []string{fmt.Sprintf("%s %d", hostKey, s.namespaceID)}
	if !topology.IsLoopbackAddress(peerAddress) {
		keys = append(keys, hostKey)
	}
	for _, key := range keys {
		digest := sha256.Sum256([]byte(key))
		paths = append(paths, filepath.Join(s.directory, fmt.Sprintf("origin-%x", digest[:12])))
	}
	return paths
}

// read returns the record of the node that has run at peerAddress, or the zero value.
func (s *recordStore) read(peerAddress string) (found hostRecord) {
	for _, path := range s.listPaths(peerAddress) {
		record := readHostRecord(path)
		if record.origin == 0 {
			continue
		}
		if record.bootID == "" || record.bootID == s.bootID {
			return record
		}
		found = record
	}
	return found
}

// write touches only the files that differ, so an ordinary restart writes nothing.
func (s *recordStore) write(peerAddress string, origin uint64, dataDirectory string) (err error) {
	record := hostRecord{origin: origin, bootID: s.bootID, dataDirectory: dataDirectory}
	for _, path := range s.listPaths(peerAddress) {
		if readHostRecord(path) != record {
			err = errors.Join(err, writeHostRecord(path, record))
		}
	}
	return err
}

// readHostRecord returns the zero value if the record is missing or incomplete.
func readHostRecord(path string) (record hostRecord) {
	content, _ := os.ReadFile(path)
	if strings.HasSuffix(string(content), "\n") {
		_, _ = fmt.Sscanf(string(content), hostRecordFormat, &record.origin, &record.bootID, &record.dataDirectory) // The rest stays zero.
	}
	return record
}

// writeHostRecord overwrites the file without truncating it first, so that a crash leaves the old or the new identity.
func writeHostRecord(path string, record hostRecord) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	size, err := fmt.Fprintf(file, hostRecordFormat, record.origin, record.bootID, record.dataDirectory)
	if err == nil {
		err = file.Truncate(int64(size))
	}
	return errors.Join(err, file.Sync(), file.Close(), storage.SyncDirectory(filepath.Dir(path)))
}

// resolveDirectory returns one path for all spellings of an existing directory.
func resolveDirectory(path string) string {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return path
	}
	resolved, err := filepath.EvalSymlinks(absolute)
	if err != nil {
		return absolute
	}
	return resolved
}
