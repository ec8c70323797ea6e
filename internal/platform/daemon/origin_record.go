package daemon

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// originRecord is the content of a file outside the data directory. It describes the cluster to which a node belonged when it
// last ran on this host. The zero value stands for no record.
type originRecord struct {
	origin uint64
	// nodesDigest covers only the names of the cluster's nodes.
	nodesDigest uint64
}

const originRecordFormat = "%016x %016x\n"

func makeOriginRecord(local *topology.Local) originRecord {
	record := originRecord{origin: local.Origin}
	for _, peer := range local.Nodes {
		record.nodesDigest += xxh3.HashString(peer.Name)
	}
	return record
}

// findOriginRecord returns the path of the record for the node of file. Nodes that can run at the same time have different records.
func findOriginRecord(file *topology.Local) (string, error) {
	stateDirectory := os.Getenv("XDG_STATE_HOME")
	if stateDirectory == "" {
		homeDirectory, err := os.UserHomeDir()
		if err != nil {
			return "", err
		}
		stateDirectory = filepath.Join(homeDirectory, ".local", "state")
	}
	key := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %d", file.ClusterID, file.Self.Name, file.Self.PeerAddress, getNetworkNamespaceID()))
	return filepath.Join(stateDirectory, "sheaf", fmt.Sprintf("origin-%x", key[:12])), nil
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

// readOriginRecord returns the zero value if the record is missing or incomplete.
func readOriginRecord(path string) (record originRecord) {
	if content, _ := os.ReadFile(path); strings.HasSuffix(string(content), "\n") {
		_, _ = fmt.Sscanf(string(content), originRecordFormat, &record.origin, &record.nodesDigest) // A missing field stays 0.
	}
	return record
}

// writeOriginRecord overwrites the file without truncating it first, so that a crash leaves the old or the new record.
func writeOriginRecord(path string, record originRecord) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	size, err := fmt.Fprintf(file, originRecordFormat, record.origin, record.nodesDigest)
	if err == nil {
		err = file.Truncate(int64(size))
	}
	return errors.Join(err, file.Sync(), file.Close(), storage.SyncDirectory(filepath.Dir(path)))
}

// deleteOriginRecord accepts a missing record.
func deleteOriginRecord(path string) error {
	if err := os.Remove(path); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return storage.SyncDirectory(filepath.Dir(path))
}
