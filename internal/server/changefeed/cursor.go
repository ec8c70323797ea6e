package changefeed

import (
	"encoding/binary"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

// A call of all tiles that resumes must tell a tile that was added while the consumer was stopped, whose missing first changes are a
// loss, from one whose cursor the consumer has dropped. The called node therefore wraps each owner's cursor with a revision: the
// consumer has been sent a cursor of every tile that was added from its first call up to that revision.
//
//	| wrappedCursorFormat: 1 | revision: v | changes.Cursor |

// wrappedCursorFormat differs from the first byte of a changes.Cursor.
const wrappedCursorFormat = 2

// addCoveredRevision returns the client's form of an owner's cursor.
func (s *Stream) addCoveredRevision(ownerCursor []byte) []byte {
	if len(s.unbegunTiles) == 0 {
		s.coveredRevision = s.documentRevision
	}
	if len(s.namedTiles) > 0 || !s.Owners.Topology().ClusterVersion.Supports(version.CursorRevisions) {
		return ownerCursor
	}
	wrapped := append(make([]byte, 0, 1+binary.MaxVarintLen64+len(ownerCursor)), wrappedCursorFormat)
	return append(binary.AppendUvarint(wrapped, s.coveredRevision), ownerCursor...)
}

// splitCursor returns a cursor without a revision, or a malformed one, unchanged and with revision 0.
func splitCursor(cursor []byte) (ownerCursor []byte, revision uint64) {
	if len(cursor) > 0 && cursor[0] == wrappedCursorFormat {
		if revision, size := binary.Uvarint(cursor[1:]); size > 0 {
			return cursor[1+size:], revision
		}
	}
	return cursor, 0
}
