package changefeed

import (
	"bytes"
	"encoding/binary"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// A call of all tiles that resumes must tell a tile that was added or labelled while the consumer was stopped, whose missing changes
// are a loss, from one whose cursor the consumer has dropped. The called node therefore wraps each owner's cursor with a revision: the
// consumer has been sent a cursor of every tile that entered its scope from its first call up to that revision.
//
//	| wrappedCursorFormat: 1 | revision: 8, big-endian | changes.Cursor |

const (
	// wrappedCursorFormat differs from the first byte of a changes.Cursor.
	wrappedCursorFormat = 2
	cursorPrefixBytes   = 1 + 8
)

// addCoveredRevision returns the client's form of an owner's cursor.
func (s *Stream) addCoveredRevision(ownerCursor []byte) []byte {
	if len(s.unbegunTiles) == 0 {
		s.coveredRevision = s.documentRevision
	}
	if len(s.namedTiles) > 0 || !s.Owners.Topology().ClusterVersion.Supports(version.CursorRevisions) {
		return ownerCursor
	}
	wrapped := append(make([]byte, 0, cursorPrefixBytes+len(ownerCursor)), wrappedCursorFormat)
	return append(binary.BigEndian.AppendUint64(wrapped, s.coveredRevision), ownerCursor...)
}

// renewCursors sends each cursor again that lacks the present revision. Otherwise that revision would be lost with the cursor of the tile
// which has just entered the call, if the consumer drops it while the other tiles are idle.
func (s *Stream) renewCursors() error {
	s.renewScopeCursor()
	for _, t := range s.tiles {
		if ownerCursor, _ := splitCursor(t.cursor); t.hasSentCursor && t.cursor != nil {
			renewed := s.addCoveredRevision(ownerCursor)
			if bytes.Equal(renewed, t.cursor) {
				continue
			}
			if err := s.appendPart(t, &sheafv1.ForwardedChanges{Cursor: renewed}); err != nil {
				return err
			}
			t.cursor = renewed
		}
	}
	return nil
}

// renewScopeCursor sends a call without tiles a cursor that has only the revision. Its consumer would otherwise resume like a new one,
// which is owed nothing of the tiles that have entered the scope since. A consumer that has this cursor keeps it, so it stays current.
func (s *Stream) renewScopeCursor() {
	if len(s.tiles) > 0 && s.scopeCursorRevision == 0 || s.scopeCursorRevision >= s.documentRevision {
		return
	}
	if cursor := s.addCoveredRevision(nil); cursor != nil && s.coveredRevision > s.scopeCursorRevision {
		s.output = codec.AppendTileChanges(s.output, noTileName, &sheafv1.ForwardedChanges{Cursor: cursor})
		s.scopeCursorRevision = s.coveredRevision
	}
}

// splitCursor returns a cursor without a revision, or a malformed one, unchanged and with revision 0.
func splitCursor(cursor []byte) (ownerCursor []byte, revision uint64) {
	if len(cursor) >= cursorPrefixBytes && cursor[0] == wrappedCursorFormat {
		return cursor[cursorPrefixBytes:], binary.BigEndian.Uint64(cursor[1:])
	}
	return cursor, 0
}
