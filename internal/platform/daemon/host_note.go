package daemon

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"

	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// noteKind names a file beside the host's records, which explains a data directory that they do not admit yet. The next record
// replaces it. It restricts no empty node, and no earlier release reads it.
type noteKind string

const (
	// preparedNote precedes the node's first state, which may never become durable.
	preparedNote noteKind = "prepared"
	// convertedNote precedes the conversion of a directory from a release that kept no record. It is empty.
	convertedNote noteKind = "converted"
)

// preparedFormat holds the origin of that first state, and those of the two records at the time.
const preparedFormat = "%016x %016x %016x\n"

func (s *recordStore) getNotePath(kind noteKind, peerAddress string) string {
	return s.getPath(string(kind), peerAddress, strconv.Quote(s.dataDirectory))
}

func (s *recordStore) readNote(kind noteKind, peerAddress string) (content string, isFound bool) {
	if s.directory == "" {
		return "", false
	}
	bytes, err := os.ReadFile(s.getNotePath(kind, peerAddress))
	return string(bytes), err == nil
}

func (s *recordStore) writeNote(kind noteKind, peerAddress, content string) error {
	if s.directory == "" {
		return nil
	}
	return overwriteFile(s.getNotePath(kind, peerAddress), content)
}

func (s *recordStore) removeNote(kind noteKind, peerAddress string) error {
	if _, isFound := s.readNote(kind, peerAddress); !isFound {
		return nil
	}
	return errors.Join(os.Remove(s.getNotePath(kind, peerAddress)), storage.SyncDirectory(s.directory))
}

// writePreparedOrigin notes that the empty node is about to store a state of origin, unless the records admit that already.
func (s *recordStore) writePreparedOrigin(peerAddress string, origin uint64) error {
	if s.findOrigin(peerAddress, origin) == origin {
		return nil
	}
	byNamespace, byDirectory := s.getPaths(peerAddress)
	return s.writeNote(preparedNote, peerAddress, fmt.Sprintf(preparedFormat, origin, readRecord(byNamespace).origin, readRecord(byDirectory).origin))
}

// confirmPreparedOrigin returns actual, the origin of the data directory, if the previous process there has prepared it and no third
// cluster has been recorded since, and otherwise 0. It removes any other note, which must not outlast a process that may join another cluster.
func (s *recordStore) confirmPreparedOrigin(peerAddress string, actual uint64) (prepared uint64, _ error) {
	var earlierByNamespace, earlierByDirectory uint64
	content, _ := s.readNote(preparedNote, peerAddress)
	_, err := fmt.Sscanf(content, preparedFormat, &prepared, &earlierByNamespace, &earlierByDirectory)
	hasNoThirdOrigin := func(path string, earlier uint64) bool {
		return slices.Contains([]uint64{0, earlier, prepared}, readRecord(path).origin)
	}
	byNamespace, byDirectory := s.getPaths(peerAddress)
	if err == nil && prepared == actual && hasNoThirdOrigin(byNamespace, earlierByNamespace) && hasNoThirdOrigin(byDirectory, earlierByDirectory) {
		return prepared, nil
	}
	return 0, s.removeNote(preparedNote, peerAddress)
}
