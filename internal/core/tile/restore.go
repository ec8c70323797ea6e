package tile

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// While the cluster state has an incomplete restore, each owner epoch runs a restore.ClosedTile in place of an ownedTile. An
// owner epoch of the wrong kind ends at once with a handover to the same node, and until then serves no client either.

// RestoreRequest is a request of 'sheaf snapshot restore'.
type RestoreRequest struct {
	restore.TileRequest
	// Done receives an *Error unless the request succeeded.
	Done func(restore.Status, error)
}

// closedTileHost implements restore.Host.
type closedTileHost Host

func (h *closedTileHost) HandleActivation(t *restore.ClosedTile) {
	h.closedTiles[t.ID] = t
	if !h.Node.ClaimOwnerEpoch(t.ID, t.OwnerEpoch()) {
		return
	}
	if t.IsBranchEmpty() {
		t.Inspect(func(restore.Status, error) {})
	}
	h.Directory.Observe(t.ID, h.Installed.Local.Self.ID, t.OwnerEpoch())
	if !h.Installed.State.IsRestoring() {
		t.Reload()
	}
}

func (h *closedTileHost) HandleDeactivation(t *restore.ClosedTile) {
	delete(h.closedTiles, t.ID)
	h.Node.HandleDeactivation(t.ID)
}

func (h *closedTileHost) EstimateFootprint(size restore.Size) wire.Footprint {
	// After the restore, the tile's load is counted in its place.
	if !h.Installed.State.IsRestoring() {
		return wire.Footprint{}
	}
	encodedBytes := uint64(size.EncodedBytes)
	return wire.Footprint{ContentBytes: estimateContentBytes(encodedBytes, size.CellCount), RewriteBytes: encodedBytes}
}

func (h *Host) listClosedTiles() (tiles []*restore.ClosedTile) {
	for index := 0; len(h.closedTiles) > 0 && index < len(h.Installed.Local.Tiles); index++ {
		if t := h.closedTiles[h.Installed.Local.Tiles[index].ID]; t != nil {
			tiles = append(tiles, t)
		}
	}
	return tiles
}

// openClosedTiles follows the end of a restore.
func (h *Host) openClosedTiles() {
	if h.Installed.State.IsRestoring() {
		return
	}
	for _, t := range h.listClosedTiles() {
		t.Reload()
	}
}

// appendClosedReports lets the controller repair and move the closed tiles too.
func (h *Host) appendClosedReports(reports []wire.TileReport) []wire.TileReport {
	for _, t := range h.listClosedTiles() {
		reports = append(reports, t.Describe())
	}
	return reports
}

// HasClosedWrites returns that field of wire.Report.
func (h *Host) HasClosedWrites() bool {
	return slices.ContainsFunc(h.listClosedTiles(), (*restore.ClosedTile).HasWrites)
}

// lacksSnapshot reports that the content is from a replica which has not caught up with the restore of its tile.
func (c *tileContent) lacksSnapshot() bool {
	return c.host.Installed.State.IsRestoredTile(c.section.LocalTile) && !c.restoreSummary.IsComplete()
}

// Restore submits a request.
func (h *Host) Restore(request *RestoreRequest) {
	state, closed, open := h.Installed.State, h.closedTiles[request.Tile], h.tiles[request.Tile]
	switch {
	case state.GetRevision() < max(request.Revision, 1):
		err := NewRefusal(CodeUnavailable, "node %q has not installed revision %d yet", h.Installed.Local.Self.Name, request.Revision)
		err.IsNotOwner = true
		request.Done(restore.Status{}, err)
	case request.Attempt != 0 && request.Attempt != state.Restore.Attempt:
		request.Done(restore.Status{}, NewRefusal(CodeFailedPrecondition, "%v", controller.ErrRestoreSuperseded))
	case request.Attempt != 0 && state.Restore.Phase == clusterstate.RestoreNone && request.Part == nil:
		request.Done(restore.Status{HasWrites: true}, nil)
	case state.Find(request.Tile) == nil || h.Installed.Local.GetRoute(request.Tile) == h.Installed.Local.StateRoute:
		request.Done(restore.Status{}, NewRefusal(CodeFailedPrecondition,
			"another restore or a 'sheaf topology apply' has replaced a tile since this command began; repeat it"))
	case closed != nil && state.IsRestoring():
		h.callClosedTile(closed, request)
	case open != nil && !state.IsRestoring() && request.Part == nil:
		open.inspectForRestore(request.Done)
	default:
		request.Done(restore.Status{}, h.newRestoreOwnerError(request))
	}
}

func (h *Host) newRestoreOwnerError(request *RestoreRequest) *Error {
	local := h.Installed.Local
	err := NewRefusal(CodeUnavailable, "node %q does not own tile %q", local.Self.Name, local.GetRoute(request.Tile).Tile)
	err.IsNotOwner = true
	if !local.IsPlaced(request.Tile) || h.Node.IsStopped() {
		return err
	}
	if detail := h.Logs.GetLog(request.Tile).DescribeWait(); detail != "" {
		err.Message += ": " + detail
	}
	return err
}

func (t *ownedTile) inspectForRestore(done func(restore.Status, error)) {
	// A deposed owner's write is a write too.
	if t.restoreSummary.HasWrites() {
		done(restore.Status{HasWrites: true}, nil)
		return
	}
	t.Confirm(func(isConfirmed bool) {
		if isConfirmed {
			done(restore.Status{HasWrites: t.restoreSummary.HasWrites()}, nil)
		} else {
			done(restore.Status{}, t.newUnconfirmedError())
		}
	})
}

func (h *Host) callClosedTile(t *restore.ClosedTile, request *RestoreRequest) {
	name := h.Installed.Local.GetRoute(t.ID).Tile
	done := func(status restore.Status, err error) {
		switch {
		case errors.Is(err, restore.ErrMissingParts):
			err = NewRefusal(CodeFailedPrecondition, "tile %q: %v; repeat the command", name, err)
		case err != nil:
			err = &Error{
				Code: CodeUnavailable, Message: fmt.Sprintf("tile %q: %v", name, err), IsNotOwner: errors.Is(err, replication.ErrNotOwner),
			}
		}
		request.Done(status, err)
	}
	if request.Part == nil {
		t.Inspect(done)
	} else if err := h.checkLoadable(t, request); err != nil {
		request.Done(restore.Status{}, err)
	} else {
		size := request.Part.Measure()
		h.chargeWrite(size.EncodedBytes, size.CellCount)
		t.LoadPart(request.Part, done)
	}
}

func (h *Host) checkLoadable(t *restore.ClosedTile, request *RestoreRequest) *Error {
	local := h.Installed.Local
	if request.Attempt == 0 || !h.Installed.State.IsRestoredTile(local.TilesByID[t.ID]) {
		return NewRefusal(CodeFailedPrecondition, "tile %q was not created by this restore", local.GetRoute(t.ID).Tile)
	}
	exhaustedNode := t.FindVoterOutOfMemory()
	// The saved cluster may have used its replica share, and its snapshot must fit on equal machines.
	if h.Memory.IsOutOfMemory() {
		exhaustedNode = local.Self
	}
	if exhaustedNode != nil {
		return NewRefusal(CodeResourceExhausted, "node %q has reached its memory limit; raise GOMEMLIMIT, or restore on more machines",
			exhaustedNode.Name)
	}
	return nil
}

// InspectRunsTile reports that the node owns tile, open or closed, for the simulator.
func (h *Host) InspectRunsTile(tile cell.TileID) bool {
	return h.Owns(tile) || h.closedTiles[tile] != nil
}
