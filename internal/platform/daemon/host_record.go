package daemon

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// recordFormat holds a hostRecord. The previous release keeps a digest in place of all but the origin, and only under the key of the
// namespace. 0971154d writes one more field, and reads a record without it.
const recordFormat = "%016x %016x %d %q %d %d\n"

// earlierGapFormat holds one of the mark's EarlierGaps. Those lines follow recordFormat, and no earlier release reads them.
const earlierGapFormat = "gap %d %d\n"

// maxInitialNamespaceID is NET_NS_INIT_ID. Earlier kernels give the initial network namespace the ID 1.
const maxInitialNamespaceID = 7

// hostRecord is the content of a record. The zero value stands for none.
type hostRecord struct {
	origin uint64
	// bootID is that of the kernel which wrote the record.
	bootID uint64
	// mark is that of the latest state that the node has stored, or of another that a controller has confirmed since.
	mark clusterstate.Mark
	// dataDirectory is an absolute path, which shows an operator where the data was.
	dataDirectory string
}

// recordStore keeps a node's host records: files outside its data directory that name the cluster to which the node belonged
// when it last ran on this host.
//
// Processes in different network namespaces can use one name and address at the same time, so those two do not identify a
// node. Each record is therefore kept under two keys. The namespace's ID reveals a wrong --data-dir, but a container gets a
// new one at each start, and a host may with another kernel. The data directory's path outlasts that, and reveals a wrong mount.
// A directory that XDG_STATE_HOME names belongs to one host or container, so it gets a third record, which outlasts a change of both.
type recordStore struct {
	// directory is empty if the process has no state directory.
	directory                          string
	clusterID, nodeName, dataDirectory string
	namespaceID, bootID                uint64
	// isDedicated reports that directory is from XDG_STATE_HOME.
	isDedicated bool
}

func newRecordStore(config *Config) (recordStore, error) {
	file := config.File.Local
	absolutePath, err := filepath.Abs(config.DataDirectory)
	if err != nil {
		return recordStore{}, err
	}
	store := recordStore{clusterID: file.ClusterID, nodeName: file.Self.Name, dataDirectory: absolutePath, namespaceID: getNetworkNamespaceID()}
	store.bootID = getBootID()
	stateDirectory := os.Getenv("XDG_STATE_HOME")
	store.isDedicated = stateDirectory != ""
	if !store.isDedicated {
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

// getBootID returns a digest of the kernel's boot ID, or a constant if that cannot be read.
func getBootID() uint64 {
	content, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	digest := sha256.Sum256(content)
	return binary.LittleEndian.Uint64(digest[:])
}

// getPaths returns the two files of the node at peerAddress, or "". The previous release uses the first.
func (s *recordStore) getPaths(peerAddress string) (byNamespace, byDirectory string) {
	if s.directory == "" {
		return "", ""
	}
	byNamespace = s.getPath("origin", peerAddress, strconv.FormatUint(s.namespaceID, 10))
	return byNamespace, s.getPath("origin", peerAddress, strconv.Quote(s.dataDirectory))
}

// getNodePath returns the third file of the node at peerAddress, or "". It isolates no node that has data.
func (s *recordStore) getNodePath(peerAddress string) string {
	if !s.isDedicated {
		return ""
	}
	return s.getPath("node", peerAddress, "")
}

func (s *recordStore) getPath(prefix, peerAddress, keySuffix string) string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %q %q %s", s.clusterID, s.nodeName, peerAddress, keySuffix))
	return filepath.Join(s.directory, fmt.Sprintf("%s-%x", prefix, digest[:12]))
}

// findOrigin returns the origin that is recorded for peerAddress, or 0. Of two different ones it prefers that which is not actual.
func (s *recordStore) findOrigin(peerAddress string, actual uint64) uint64 {
	byNamespace, byDirectory := s.getPaths(peerAddress)
	first, second := readRecord(byNamespace).origin, readRecord(byDirectory).origin
	if first == actual {
		first, second = second, first
	}
	return cmp.Or(first, second)
}

// findLastOrigin returns that of the cluster in which the node at peerAddress has last run on this host, on any directory, or 0.
func (s *recordStore) findLastOrigin(peerAddress string) uint64 {
	byNamespace, byDirectory := s.getPaths(peerAddress)
	record := readRecord(byNamespace)
	isFromPreviousRelease := record.dataDirectory == ""
	if s.namespaceID > maxInitialNamespaceID && record.bootID != s.bootID && !isFromPreviousRelease {
		// The ID belonged to an unrelated namespace before the reboot.
		record = hostRecord{}
	}
	return cmp.Or(record.origin, readRecord(byDirectory).origin, readRecord(s.getNodePath(peerAddress)).origin)
}

// newRecord describes this process as a node of the cluster with origin.
func (s *recordStore) newRecord(origin uint64, mark clusterstate.Mark) hostRecord {
	return hostRecord{origin: origin, bootID: s.bootID, mark: mark, dataDirectory: s.dataDirectory}
}

// readOwnRecord returns the record of the node that has last run on this very directory at peerAddress.
func (s *recordStore) readOwnRecord(peerAddress string) hostRecord {
	_, byDirectory := s.getPaths(peerAddress)
	return readRecord(byDirectory)
}

// checkWritable returns why no record can be written, or nil.
func (s *recordStore) checkWritable() error {
	if s.directory == "" {
		return errors.New("neither XDG_STATE_HOME nor HOME is set")
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(s.directory, "probe-")
	if err != nil {
		return err
	}
	_, err = file.WriteString("\n")
	return errors.Join(err, file.Close(), os.Remove(file.Name()))
}

// write touches only the files that differ, so an ordinary restart writes nothing.
func (s *recordStore) write(peerAddress string, record hostRecord) (err error) {
	byNamespace, byDirectory := s.getPaths(peerAddress)
	for _, path := range []string{byNamespace, byDirectory, s.getNodePath(peerAddress)} {
		if path != "" && readRecord(path) != record {
			err = errors.Join(err, writeRecord(path, record))
		}
	}
	if err != nil {
		return err
	}
	return errors.Join(s.removeNote(preparedNote, peerAddress), s.removeNote(convertedNote, peerAddress))
}

// readRecord returns the zero value if the record is missing or incomplete.
func readRecord(path string) (record hostRecord) {
	content, _ := os.ReadFile(path)
	if strings.HasSuffix(string(content), "\n") {
		// The origin is read even if the rest fails.
		_, _ = fmt.Sscanf(string(content), recordFormat, &record.origin, &record.bootID, &record.mark.Generation,
			&record.dataDirectory, &record.mark.Gap.From, &record.mark.Gap.To)
		_, rest, _ := strings.Cut(string(content), "\n")
		lines := strings.NewReader(rest)
		for index := range record.mark.EarlierGaps {
			var gap clusterstate.Gap
			if _, err := fmt.Fscanf(lines, earlierGapFormat, &gap.From, &gap.To); err != nil {
				break
			}
			record.mark.EarlierGaps[index] = gap
		}
	}
	return record
}

func writeRecord(path string, record hostRecord) error {
	content := fmt.Appendf(nil, recordFormat, record.origin, record.bootID, record.mark.Generation,
		record.dataDirectory, record.mark.Gap.From, record.mark.Gap.To)
	for _, gap := range record.mark.EarlierGaps {
		if gap != (clusterstate.Gap{}) {
			content = fmt.Appendf(content, earlierGapFormat, gap.From, gap.To)
		}
	}
	return overwriteFile(path, string(content))
}

// overwriteFile does not truncate the file first, so that a crash leaves the old or the new identity.
func overwriteFile(path, content string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	size, err := file.WriteString(content)
	if err == nil {
		err = file.Truncate(int64(size))
	}
	return errors.Join(err, file.Sync(), file.Close(), storage.SyncDirectory(filepath.Dir(path)))
}
