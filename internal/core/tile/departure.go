package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The owner takes its tile's part in the cluster state's topology.Departure; package agreement shows the messages.
// Each phase ends with the commit of an empty record, which also commits all that the tile appended before it.

// departureInterval is the time between two checks of a phase.
const departureInterval = 20 * time.Millisecond

type departurePhase uint8

const (
	// departureNone has no part for the tile.
	departureNone departurePhase = iota
	// departureFencing ends when the tile's earlier writes have an outcome. The replicas that store its record have
	// the departure's revision, and elect no node that lacks it.
	departureFencing
	// departureSealing ends when each sealing strip has all cells of its leaving neighbours in the log.
	departureSealing
	departureComplete
)

// stripDeparture is a strip's role. A leaving strip refuses writes, and a sealing one is not opened again.
type stripDeparture struct{ isLeaving, isSealing bool }

type departure struct {
	revision        uint64
	phase           departurePhase
	isRecordPending bool
	timer           timer.Timer
}

func (d *departure) beginFencing() {
	d.phase = departureFencing
	d.timer.SetAfter(0)
}

func (d *departure) isPending() bool {
	return d.phase == departureFencing || d.phase == departureSealing
}

// getCompletedRevision returns wire.TileReport.DepartureRevision.
func (d *departure) getCompletedRevision() uint64 {
	if d.phase != departureComplete {
		return 0
	}
	return d.revision
}

// followDeparture keeps the roles of an outdated definition, since the generation that replaced it relies on them.
func (t *ownedTile) followDeparture() {
	if t.followTopology(); t.exceedsEpochLimit {
		t.updateSuspensions()
	}
	d, local := &t.departure, t.section.Local
	if d.revision == local.DepartureRevision {
		return
	}
	d.revision, d.phase = local.DepartureRevision, departureNone
	wholeTile := topology.Membership{Tile: t.section.ID, Strip: topology.WholeTile}
	if wholeTile.IsIn(local.Departure.Leaving) {
		d.beginFencing()
	}
	for index, strip := range t.section.Strips {
		membership := topology.Membership{Tile: t.section.ID, Strip: strip.ID}
		role := stripDeparture{membership.IsIn(local.Departure.Leaving), membership.IsIn(local.Departure.Sealing)}
		if t.strips[index].stripDeparture = role; role.isLeaving || role.isSealing {
			d.beginFencing()
			t.GetTree(strip)
			t.purger.Schedule()
		}
		if tree := t.purger.FindTree(index); tree != nil {
			tree.SetDeparture(local, false)
		}
	}
}

func (t *ownedTile) advanceDeparture() {
	d := &t.departure
	if !d.isPending() {
		return
	}
	if d.timer.SetAfter(departureInterval); d.isRecordPending || t.CheckWritable() != nil {
		return
	}
	if t.pendingCount == 0 {
		t.sealStrips()
	}
	if (d.phase == departureFencing || !slices.ContainsFunc(t.section.Strips, t.isAwaitingSeal)) && t.CheckWritable() == nil {
		d.isRecordPending = true
		t.Append([]byte{byte(stored.RecordCells)}, &departureRecord{t, d.revision})
	}
}

// isAwaitingSeal also waits for the end of a join, so that the strip keeps a member that can give later ones a cutoff and the cells.
func (t *ownedTile) isAwaitingSeal(strip *section.Strip) bool {
	logging := &t.strips[strip.Index]
	return logging.isSealing && (logging.state != stripSealed || !t.purger.FindTree(strip.Index).HasFinalCells() || t.purger.IsJoining(strip))
}

// departureRecord is the pending record that ends a phase.
type departureRecord struct {
	tile     *ownedTile
	revision uint64
}

// Finish implements replication.Pending.
func (r *departureRecord) Finish(err error) {
	t, d := r.tile, &r.tile.departure
	if d.isRecordPending = false; err != nil || !t.isActive || r.revision != d.revision {
		return
	}
	if d.phase++; d.phase == departureComplete {
		t.host.Node.HandleDepartureCompletion()
		return
	}
	for index := range t.strips {
		if t.strips[index].isLeaving {
			t.purger.FindTree(index).SetDeparture(t.section.Local, true)
		}
	}
}
