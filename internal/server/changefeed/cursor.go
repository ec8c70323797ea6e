package changefeed

import (
	"bytes"
	"context"
	"encoding/binary"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// A call of all tiles that resumes must tell a tile that was added or labelled while the consumer was stopped, whose missing changes
// are a loss, from one whose cursor the consumer has dropped. The called node therefore wraps each owner's cursor with a revision: the
// consumer has been sent a cursor of every tile that entered its scope from its first call up to that revision.
//
//	| wrappedCursorFormat: 1 | revision: 8, big-endian | changes.Cursor |
//
// The cursor of noTileName has the cluster's origin, as 8 big-endian bytes, in place of a changes.Cursor.

const (
	// wrappedCursorFormat differs from the first byte of a changes.Cursor.
	wrappedCursorFormat = 2
	cursorPrefixBytes   = 1 + 8
	originBytes         = 8
	// creationRevision is that of a cluster's first topology.
	creationRevision = 1
)

// addCoveredRevision returns the client's form of an owner's cursor.
func (s *Stream) addCoveredRevision(ownerCursor []byte) []byte {
	if len(s.unbegunTiles) == 0 {
		s.coveredRevision = s.documentRevision
	}
	if len(s.namedTiles) > 0 || !s.Owners.Topology().ClusterVersion.Supports(version.CursorRevisions) {
		return ownerCursor
	}
	return wrapCursor(ownerCursor, s.coveredRevision)
}

func wrapCursor(ownerCursor []byte, revision uint64) []byte {
	wrapped := append(make([]byte, 0, cursorPrefixBytes+len(ownerCursor)), wrappedCursorFormat)
	return append(binary.BigEndian.AppendUint64(wrapped, revision), ownerCursor...)
}

func encodeOrigin(local *topology.Local) []byte {
	return binary.BigEndian.AppendUint64(nil, local.Origin)
}

// hasOtherHistory reports that the cluster of local has another origin, has not reached revision, or has skipped it at a restore of directories.
func (s *Stream) hasOtherHistory(ctx context.Context, local *topology.Local, origin []byte, revision uint64) (bool, error) {
	if !bytes.Equal(origin, encodeOrigin(local)) || revision > local.DocumentRevision {
		return true, nil
	}
	if revision == local.DocumentRevision {
		return false, nil
	}
	state, err := s.GetClusterState(ctx)
	return err == nil && state.FindGap(revision) != nil, err
}

// resumeScopeCursor takes the parts of the request's cursor of noTileName, which a call of named tiles does not use.
func (s *Stream) resumeScopeCursor(ctx context.Context, local *topology.Local, origin []byte, revision uint64) error {
	if len(s.namedTiles) > 0 {
		return nil
	}
	isInvalid, err := s.hasOtherHistory(ctx, local, origin, revision)
	if err != nil {
		return err
	}
	if isInvalid {
		if err := s.ConfirmNotFound(ctx, local, noTileName, newError(connect.CodeNotFound, "the node lacks the cursor's topology")); err != nil {
			return err
		}
		if !s.Request.AllowGaps {
			return newError(connect.CodeFailedPrecondition, "the cursor under the empty name is of another cluster or of the predecessor "+
				"of a restore; to go on without the changes since, set allowGaps for one call")
		}
		revision = creationRevision
		part := &sheafv1.ForwardedChanges{Gap: sheafv1.Gap_GAP_OTHER_HISTORY, Cursor: wrapCursor(encodeOrigin(local), revision)}
		s.output = codec.AppendTileChanges(s.output, noTileName, part)
	}
	s.coveredRevision, s.scopeCursorRevision = revision, revision
	return nil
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

// mayLackAllCursors reports that the call has no tile, or that a removal may have taken the consumer's last cursor.
func (s *Stream) mayLackAllCursors() bool {
	for _, t := range s.tiles {
		if !s.hasReportedRemoval || t.cursor != nil {
			return false
		}
	}
	return true
}

// renewScopeCursor sends a call that mayLackAllCursors one that has only the revision and the origin. Its consumer would otherwise resume like a new one,
// which is owed nothing of the tiles that have entered the scope since. A consumer that has this cursor keeps it, so it stays current.
func (s *Stream) renewScopeCursor() {
	if s.scopeCursorRevision >= s.documentRevision || s.scopeCursorRevision == 0 && !s.mayLackAllCursors() {
		return
	}
	if cursor := s.addCoveredRevision(encodeOrigin(s.Owners.Topology())); len(cursor) > originBytes && s.coveredRevision > s.scopeCursorRevision {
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
