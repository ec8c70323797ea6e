package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// GetTree implements agreement.Owner.
func (t *ownedTile) GetTree(strip *section.Strip) *agreement.StripTree {
	return t.purger.GetTree(strip)
}

// HandleTree implements agreement.Owner.
func (t *ownedTile) HandleTree(strip *section.Strip) {
	t.purger.HandleTree(strip)
	t.sequences.Find(strip).HandleViews()
}

// purgeOwner implements purge.Owner.
type purgeOwner struct{ *ownedTile }

func (t purgeOwner) AppendRecord(record []byte, done func(error)) { t.Append(record, finishFunc(done)) }

func (t purgeOwner) NewTree(strip *section.Strip, cutoff uint64, lacksCells bool) *agreement.StripTree {
	return t.endpoints.NewTree(strip, cutoff, lacksCells)
}

func (t purgeOwner) CountLearnedCells() (shownCount, loggedCount uint64) {
	return t.loggedCount + uint64(len(t.unlogged)), t.loggedCount
}

func (t purgeOwner) MayShowUnloggedCells(strip *section.Strip) bool {
	return t.strips[strip.Index].unloggedCount > 0 && t.mayShowUncommittedCells(strip)
}

// mayShowUncommittedCells also covers the learned cells of strip that have been appended and have not committed.
func (t purgeOwner) mayShowUncommittedCells(strip *section.Strip) bool {
	return !isWide(strip) || t.strips[strip.Index].state != stripSealed || len(t.openNeighbours[strip.Index]) > 0
}

func (t purgeOwner) LogLearnedCells() { t.logLearnedCells(maxLogStepBytes, true) }

func (t purgeOwner) InspectBacklog(overlapIndex int) (cellCount int, isFailing bool) {
	endpoint := t.endpoints.Endpoints[overlapIndex]
	return endpoint.CountDueCells(), endpoint.HasFailedFor(0)
}

// IsInUse also keeps a cell whose floor may be in a record of learned cells that has not committed.
func (t purgeOwner) IsInUse(c *section.Cell) bool {
	return t.endpoints.IsInBacklog(c) || t.hidden.getRegister(c) != "" ||
		(t.pendingCount > 0 || t.shown.hasUncommittedCells()) && t.mayShowUncommittedCells(c.Strip)
}

func (t purgeOwner) PublishPurge(update section.Update) {
	if !update.Register.IsEmpty() {
		// A broadcast would bring the remaining readings without their marks' prefixes.
		t.endpoints.Join(update, agreement.DeliveryByOverlap)
		return
	}
	t.publish(update)
	t.host.counters.PurgedKeyCount++
}

func (t purgeOwner) HandleCutoff() { t.releaseWrites() }
