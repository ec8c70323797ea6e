package node

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// GetWave implements agreement.Owner.
func (t *ownedTile) GetWave(strip *section.Strip) *agreement.Wave { return t.purger.GetWave(strip) }

// HandleWave implements agreement.Owner.
func (t *ownedTile) HandleWave(strip *section.Strip) { t.purger.HandleWave(strip) }

// purgeOwner implements purge.Owner.
type purgeOwner struct{ *ownedTile }

func (t purgeOwner) AppendRecord(record []byte, done func(error)) { t.Append(record, finishFunc(done)) }

func (t purgeOwner) NewWave(strip *section.Strip, promise uint64, lacksCells bool) *agreement.Wave {
	return t.edges.NewWave(strip, promise, lacksCells)
}

func (t purgeOwner) CountLearnedCells() (shownCount, loggedCount uint64) {
	return t.loggedCount + uint64(len(t.unlogged)), t.loggedCount
}

func (t purgeOwner) MayShowUnloggedCells(strip *section.Strip) bool {
	return !isWide(strip) || t.strips[strip.Index].state != stripSealed || len(t.openNeighbours[strip.Index]) > 0
}

func (t purgeOwner) LogLearnedCells() { t.logLearnedCells(maxLogStepBytes, true) }

func (t purgeOwner) InspectBacklog(overlapIndex int) (cellCount int, isFailing bool) {
	edge := t.edges.Edges[overlapIndex]
	return edge.CountBacklogCells(), edge.HasFailedFor(0)
}

// IsInUse also keeps a cell whose floor may be in a record of learned cells that has not committed.
func (t purgeOwner) IsInUse(c *section.Cell) bool {
	return t.edges.IsInBacklog(c) || (t.pendingCount > 0 || t.shown.hasUncommittedCells()) && t.MayShowUnloggedCells(c.Strip)
}

func (t purgeOwner) PublishPurge(update section.Update) {
	t.publish(update)
	t.node.counters.PurgedKeyCount++
}

func (t purgeOwner) HandlePromise() { t.releaseWrites() }
