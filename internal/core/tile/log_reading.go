package tile

import (
	"errors"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// MaxLogPageBytes bounds a page of a log. Copying and encrypting it takes less than a millisecond.
const MaxLogPageBytes = 128 << 10

// LogRequest asks for the next page of a tile's log, for a snapshot.
type LogRequest struct {
	Tile string
	// Origin and DocumentRevision name the cluster and the topology of the snapshot.
	Origin, DocumentRevision uint64
	// Reader is random for each snapshot.
	Reader   uint64
	Cursor   replication.Cursor
	MaxBytes uint64
}

// ReadLog passes done a page from an owner that was confirmed after the call, so its CommitEnd includes all that the tile had committed
// before. The *Error has CodeOutOfRange if the tile must be copied again, and CodeAborted if the whole snapshot must begin again.
func (h *Host) ReadLog(request LogRequest, done func(replication.Page, error)) {
	t, refusal := h.findLogOwner(request)
	if refusal != nil {
		done(replication.Page{}, refusal)
		return
	}
	t.Confirm(func(isConfirmed bool) {
		switch {
		case isConfirmed && t.isActive:
			done(t.readLogPage(request))
		case t.isActive:
			done(replication.Page{}, NewRefusal(CodeUnavailable,
				"node %q cannot confirm that it still owns tile %q, because no backup answers",
				h.Installed.Local.Self.Name, request.Tile))
		default:
			done(replication.Page{}, h.Node.NewNotOwnerError(t.section.LocalTile))
		}
	})
}

func (h *Host) findLogOwner(request LogRequest) (*ownedTile, *Error) {
	local, state := h.Installed.Local, h.Installed.State
	definition := local.TilesByName[request.Tile]
	switch {
	case state == nil || state.Origin != request.Origin || state.Document.Revision < request.DocumentRevision:
		return nil, h.newRedirection("node %q has not installed the topology of the snapshot", local.Self.Name)
	case state.Document.Revision > request.DocumentRevision:
		return nil, NewRefusal(CodeAborted, "the topology has changed to generation %d", local.Generation)
	case local.GetRouteByName(request.Tile) == nil:
		return nil, NewRefusal(CodeNotFound, "unknown tile %.80q", request.Tile)
	case definition == nil:
		return nil, h.newRedirection("node %q does not own tile %q", local.Self.Name, request.Tile)
	case h.getTile(definition) == nil || !h.getTile(definition).hasCurrentDefinition():
		return nil, h.Node.NewNotOwnerError(definition)
	}
	if refusal := h.getTile(definition).checkLostWrites(); refusal != nil {
		return nil, refusal
	}
	return h.getTile(definition), CheckSnapshotState(state)
}

// newRedirection returns a refusal after which the caller looks for the tile's owner again.
func (h *Host) newRedirection(format string, arguments ...any) *Error {
	refusal := NewRefusal(CodeUnavailable, format, arguments...)
	refusal.IsNotOwner = true
	return refusal
}

// CheckSnapshotState refuses a snapshot that would be taken under state.
func CheckSnapshotState(state *clusterstate.State) *Error {
	if state.IsRestoring() {
		return NewRefusal(CodeFailedPrecondition, "%s", state.Restore.Describe())
	}
	if state.DepartureRevision != 0 {
		return NewRefusal(CodeUnavailable, "a 'sheaf topology apply' that takes a tile from a strip is incomplete")
	}
	return nil
}

func (t *ownedTile) readLogPage(request LogRequest) (replication.Page, error) {
	// The node may have installed another topology during the confirmation.
	if _, refusal := t.host.findLogOwner(request); refusal != nil {
		return replication.Page{}, refusal
	}
	page, err := t.ReadPage(request.Reader, request.Cursor, min(request.MaxBytes, MaxLogPageBytes))
	switch {
	case errors.Is(err, replication.ErrCursorTrimmed):
		return page, NewRefusal(CodeOutOfRange, "tile %q: %v", request.Tile, err)
	case err != nil:
		return page, NewRefusal(CodeAborted, "tile %q: %v", request.Tile, err)
	}
	return page, nil
}
