package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ReadOverlap submits a read of one overlap.
func (n *Node) ReadOverlap(request *ReadOverlapRequest) {
	if err := n.checkServing(); err != nil {
		request.Done(OverlapResult{}, err)
		return
	}
	edge := n.engine.GetEdge(request.Overlap)
	if request.AtVersion == 0 {
		edge.Read(request.Timeout, func(outcome *agreement.Outcome) {
			n.countRead(outcome)
			request.Done(OverlapResult{describeOutcome(edge, outcome), n.listCells(edge, &outcome.View)}, nil)
		})
		return
	}
	view, isFound := edge.FindVersion(request.AtVersion)
	if !isFound {
		request.Done(OverlapResult{}, newRefusal(CodeNotFound, "overlap %q: version %d was not agreed in the last 5 s, or is no longer in memory",
			request.Overlap.Name, request.AtVersion))
		return
	}
	state := OverlapState{Overlap: request.Overlap, Status: StatusHistorical, Version: request.AtVersion}
	request.Done(OverlapResult{state, n.listCells(edge, &view)}, nil)
}

func (n *Node) countRead(outcome *agreement.Outcome) {
	if outcome.Version != 0 {
		n.counters.AgreedReadCount++
	} else {
		n.counters.UnsettledReadCount++
	}
}

func describeOutcome(edge *agreement.Edge, outcome *agreement.Outcome) OverlapState {
	state := OverlapState{
		Overlap: edge.Overlap, Status: StatusAgreed, Version: outcome.Version, Reason: outcome.Reason, MessageCount: edge.MessageCount,
		HasResidual: outcome.Estimate.IsKnown, Residual: outcome.Estimate.Residual, ResidualAge: outcome.Estimate.Age,
	}
	if outcome.Version == 0 {
		state.Status = StatusUnsettled
	}
	return state
}

// describeLocally returns the outcome of a read that asks no neighbour.
func describeLocally(edge *agreement.Edge) *agreement.Outcome {
	return &agreement.Outcome{Reason: agreement.ReasonLocalRead, Estimate: edge.EstimateResidual()}
}

func describeCell(c *section.Cell, register cell.Register) Cell {
	return Cell{Key: Key{c.Strip.LocalStrip, c.Field, c.Name()}, Register: register}
}

// minSharedCellCount is the length from which building a list costs far more than remembering it.
const minSharedCellCount = 256

// overlapContent identifies the cells of one state of one overlap.
type overlapContent struct {
	edge   *agreement.Edge
	digest section.Digest
}

// listCells returns every cell of a view of edge. The reads that end together share one list, so that
// the event loop's time and memory are not the product of the reads and the cells.
func (n *Node) listCells(edge *agreement.Edge, view *section.View) []Cell {
	content := overlapContent{edge, view.Digest}
	cells, isShared := n.sharedCells[content]
	if !isShared {
		if cells = appendChanges(make([]Cell, 0, view.CountCells()), view, &section.View{}); len(cells) >= minSharedCellCount {
			n.sharedCells[content] = cells
		}
	}
	return cells
}

// appendChanges appends the cells of view that differ from previous.
func appendChanges(cells []Cell, view, previous *section.View) []Cell {
	view.VisitChanges(previous, func(c *section.Cell, register cell.Register) { cells = append(cells, describeCell(c, register)) })
	return cells
}

// InspectStrip returns the cells that a tile holds now, for the simulator's measurements.
func (n *Node) InspectStrip(strip *topology.LocalStrip) []Cell {
	view := n.store.TakeView([]*section.Strip{n.store.GetStrip(strip)})
	return appendChanges(nil, &view, &section.View{})
}
