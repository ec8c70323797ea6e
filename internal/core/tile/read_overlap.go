package tile

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// overlapRead is a ReadOverlapRequest that waits for its round and for the tile's confirmation.
type overlapRead struct {
	pendingRead
	request *ReadOverlapRequest
	outcome agreement.Outcome
}

// ReadOverlap submits a read of one overlap.
func (h *Host) ReadOverlap(request *ReadOverlapRequest) {
	overlap := request.Overlap
	switch t := h.getTile(overlap.Tile); {
	case t == nil && request.AtVersion != 0:
		request.Done(OverlapResult{}, h.Node.NewNotOwnerError(overlap.Tile))
	case t == nil:
		h.readReplica(overlap.Tile, request.Consistency, 0, func(content *tileContent, err error) {
			if err == nil {
				err = content.checkRejoined(request.Consistency, overlap.Strips...)
			}
			if err != nil {
				request.Done(OverlapResult{}, err)
				return
			}
			content.listCells(overlap, h.Store.TakeView(content.section.ListStrips(overlap)), func(cells []Cell, _ *section.View) {
				request.Done(OverlapResult{OverlapState: describeUnconfirmed(overlap), Cells: cells}, nil)
			})
		})
	case request.AtVersion != 0:
		t.readVersion(request)
	default:
		r := &overlapRead{request: request}
		r.begin(t, request.Consistency, request.Timeout, r.finish)
		r.readEndpoint(t.endpoints.Endpoints[overlap.Index], request.Timeout, &r.outcome)
		r.completeOne()
	}
}

func (r *overlapRead) finish() {
	err := r.checkAnswerable()
	if err == nil {
		err = r.tile.checkRejoined(r.consistency, r.request.Overlap.Strips...)
	}
	if err != nil {
		r.request.Done(OverlapResult{}, err)
		return
	}
	endpoint := r.tile.endpoints.Endpoints[r.request.Overlap.Index]
	state := r.describeRound(endpoint, &r.outcome)
	r.tile.host.countRead(&state)
	r.tile.answerOverlap(r.request, state, r.outcome.View)
}

func (t *ownedTile) answerOverlap(request *ReadOverlapRequest, state OverlapState, view section.View) {
	cellCount := view.CountCells()
	if cellCount >= min(minSharedCellCount, t.host.Store.ScanCellCount) {
		t.answerLargeOverlap(request, state, view)
		return
	}
	buffer := takeCellBuffer(&overlapBuffers, cellCount)
	request.Done(OverlapResult{state, appendChanges(buffer.cells, &view, &section.View{}), buffer}, nil)
}

func (t *ownedTile) answerLargeOverlap(request *ReadOverlapRequest, state OverlapState, view section.View) {
	t.listCells(request.Overlap, view, func(cells []Cell, replacement *section.View) {
		switch {
		case !t.isActive:
			request.Done(OverlapResult{}, t.host.Node.NewNotOwnerError(request.Overlap.Tile))
		case replacement != nil && state.Status == StatusHistorical:
			request.Done(OverlapResult{}, newMissingVersionError(request))
		case replacement != nil:
			state.withdrawAgreement()
			fallthrough
		default:
			request.Done(OverlapResult{OverlapState: state, Cells: cells}, nil)
		}
	})
}

func newMissingVersionError(request *ReadOverlapRequest) *Error {
	return NewRefusal(CodeNotFound, "overlap %q: version %d was not agreed in the last 5 s, or is no longer in memory", request.Overlap.Name, request.AtVersion)
}

func (t *ownedTile) readVersion(request *ReadOverlapRequest) {
	view, isFound := t.endpoints.Endpoints[request.Overlap.Index].FindVersion(request.AtVersion)
	if !isFound {
		t.refuseIfConfirmed(newMissingVersionError(request), func(err error) { request.Done(OverlapResult{}, err) })
		return
	}
	state := OverlapState{Overlap: request.Overlap, Status: StatusHistorical, Version: request.AtVersion}
	t.answerOverlap(request, state, view)
}

func describeOutcome(endpoint *agreement.Endpoint, outcome *agreement.Outcome) OverlapState {
	state := OverlapState{
		Overlap: endpoint.Overlap, Status: StatusAgreed, Version: outcome.Version, Reason: outcome.Reason, MessageCount: endpoint.MessageCount,
		HasResidual: outcome.Estimate.IsKnown, Residual: outcome.Estimate.Residual, ResidualAge: outcome.Estimate.Age,
	}
	if outcome.Version == 0 {
		state.Status = StatusUnsettled
	}
	return state
}

// describeUnconfirmed returns the state of an overlap at a node that does not own its tile.
func describeUnconfirmed(overlap *topology.LocalOverlap) OverlapState {
	return OverlapState{Overlap: overlap, Status: StatusUnsettled, Reason: agreement.ReasonOwnerUnconfirmed}
}

// hidePurged returns "" for a purged key, which counts as never written.
func hidePurged(register cell.Register) cell.Register {
	if register.IsEmpty() {
		return ""
	}
	return register
}

func describeCell(c *section.Cell, register cell.Register) Cell {
	return Cell{Key: Key{c.Strip.LocalStrip, c.Field, c.Name()}, Register: hidePurged(register), ChangeNumber: c.GetChangeNumber(register)}
}

// appendChanges appends the cells of view that differ from previous.
func appendChanges(cells []Cell, view, previous *section.View) []Cell {
	view.VisitChanges(previous, func(c *section.Cell, register cell.Register) {
		if len(cells) == cap(cells) && len(cells) >= minSharedCellCount {
			cells = slices.Grow(cells, 2*len(cells)) // append would copy a long list five times.
		}
		cells = append(cells, describeCell(c, register))
	})
	return cells
}
