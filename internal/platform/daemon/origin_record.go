package daemon

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// An origin record is a file outside the data directory. It holds, as 16 hexadecimal digits and a newline, the origin of
// the cluster to which a node belonged when it last ran on this host.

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

// readOriginRecord returns 0 if the record is missing or incomplete.
func readOriginRecord(path string) uint64 {
	content, _ := os.ReadFile(path)
	digits, isComplete := strings.CutSuffix(string(content), "\n")
	origin, err := strconv.ParseUint(digits, 16, 64)
	if err != nil || !isComplete {
		return 0
	}
	return origin
}

func writeOriginRecord(path string, origin uint64) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%016x\n", origin)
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
