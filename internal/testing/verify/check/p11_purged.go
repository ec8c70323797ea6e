package check

import (
	"slices"
	"sort"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// A purge removes a delete, and with it the evidence of what that superseded. A view may therefore lack a write
// that some delete supersedes, but only if it also lacks all that the write superseded (siblings.findMissing).
// The rules in this file add that what was superseded never returns, and that purges happen.

// purgeTiming says how soon a delete may be purged.
type purgeTiming struct {
	minDelay time.Duration
	// wrongClocksFrom is when a wall clock was first changed, or forever. minDelay does not hold from then on.
	wrongClocksFrom time.Duration
}

func (w *write) isDelete() bool { return w.hasValue && w.value == value{} }

// mayBePurged reports whether a delete that is or supersedes w may have been purged by instant.
func (w *write) mayBePurged(instant time.Duration) bool {
	if w.deletedAt == 0 {
		w.deletedAt = w.findFirstDelete()
	}
	timing := w.key.purgeTiming
	return w.deletedAt <= instant && (instant >= timing.wrongClocksFrom || instant-w.deletedAt >= timing.minDelay)
}

// findFirstDelete returns when the first delete was sent that may be w or supersede it, or forever.
func (w *write) findFirstDelete() time.Duration {
	if w.key.foreign {
		return -w.key.purgeTiming.minDelay
	}
	first := forever
	for _, deletion := range w.key.deletes {
		if deletion.mayCover(w) {
			first = min(first, deletion.sentAt)
		}
	}
	for _, deletion := range w.key.uncertainDeletes {
		if w.sentAt <= deletion.to {
			first = min(first, deletion.from)
		}
	}
	return first
}

// indexUncertainDelete notes when a delete that was never acknowledged may have been applied. A node that was
// paused applies it when it resumes, even if the client has given up. resumedNodes kept their process although
// no probe proves it.
func (c *checker) indexUncertainDelete(proposed *proposal, resumedNodes []string) {
	request := proposed.request
	if proposed.value != (value{}) || request.start == forever || request.rejectedBy != nil {
		return
	}
	appliedBy := request.lastAttemptEnd
	for name, node := range c.environment.nodes {
		// A node that stalled during the attempt, and kept its process, may have had the request in a buffer.
		if index := node.responsive.findFirstEndingAfter(request.lastAttemptEnd); index < len(node.responsive) &&
			(node.sameProcess.intersects(request.lastAttemptEnd, request.lastAttemptEnd) || slices.Contains(resumedNodes, name)) {
			appliedBy = max(appliedBy, node.responsive[index].from)
		}
	}
	appliedBy += 2 * failureDeadline
	if c.environment.externalFaults {
		appliedBy = forever
	}
	proposed.key.uncertainDeletes = append(proposed.key.uncertainDeletes, interval{request.start, appliedBy})
}

// noteOpaqueDelete handles a listed delete that no acknowledgement named. The connection of a node's probes does not
// outlast a long pause, so only such a delete shows that a node at which its request timed out was not killed.
func (c *checker) noteOpaqueDelete(deletion *write) {
	for _, proposed := range deletion.key.proposals {
		if request := proposed.request; request.tile.Name == deletion.origin && len(request.silentNodes) > 0 {
			c.indexUncertainDelete(proposed, request.silentNodes)
		}
	}
	for _, w := range deletion.key.writes {
		w.deletedAt = 0
	}
}

// supersession says that a tile acknowledged, at some time, a write that supersedes one with this timestamp.
type supersession struct {
	at        time.Duration
	timestamp uint64
}

// noteSuperseded records the predecessors of w, which its tile acknowledged at instant.
func (t *tileTimelines) noteSuperseded(instant time.Duration, w *write) {
	for _, predecessor := range w.predecessors {
		known := t.superseded[predecessor.origin]
		if len(known) == 0 || known[len(known)-1].timestamp < predecessor.timestamp {
			t.superseded[predecessor.origin] = append(known, supersession{instant, predecessor.timestamp})
		}
	}
}

// checkStaysDeleted forbids r to list a write which tile had superseded before r began, or an earlier one of its origin.
func (c *checker) checkStaysDeleted(r *read, tile *model.Tile) {
	c.countCase(RuleStaysDeleted)
	for _, key := range r.keys {
		for _, w := range r.view[key] {
			known := key.findTimelines(tile).superseded[w.origin]
			if index := sort.Search(len(known), func(index int) bool { return known[index].timestamp >= w.timestamp }); index < len(known) && known[index].at < r.start {
				c.addViolation(RuleStaysDeleted, r.record, "%s lists %s (%s) at tile %q, although tile %q had superseded it at %v",
					key, w, w.value, r.tile.Name, tile.Name, known[index].at)
				return
			}
		}
	}
}

// purgedWrites holds writes to one key that an overlap's agreed version lacked because of a purge.
type purgedWrites struct {
	writes  siblings
	version uint64
}

// notePurged records the writes of lower that higher, a later agreed version of key, neither lists nor supersedes.
func (ch *chain) notePurged(key *key, lower, higher siblings, version uint64) {
	for _, w := range lower {
		if !slices.ContainsFunc(higher, func(listed *write) bool { return listed.mayCover(w) }) {
			purged := ch.purged[key]
			purged.writes, _ = purged.writes.join(siblings{w})
			ch.purged[key] = purgedWrites{purged.writes, max(purged.version, version)}
		}
	}
}

// checkStaysPurged forbids an agreed version to list what a lower one had purged.
func (c *checker) checkStaysPurged(r *read, overlap *model.Overlap, version uint64) {
	chain := c.findChain(overlap)
	for _, key := range r.keys {
		if purged := chain.purged[key]; purged.version < version {
			if index := slices.IndexFunc(r.view[key], purged.writes.coversDirectly); index >= 0 {
				c.addViolation(RuleStaysDeleted, r.record, "version %d of overlap %q lists %s of %s, although version %d had purged %v",
					version, overlap.Name, r.view[key][index], key, purged.version, purged.writes)
			}
		}
	}
}

// checkNoAbsentCell forbids a listing to mention a purged key.
func (c *checker) checkNoAbsentCell(record *history.Record, cells []*sheafv1.Cell) {
	if index := slices.IndexFunc(cells, func(cell *sheafv1.Cell) bool { return cell.GetVersion() == nil }); index >= 0 {
		c.addViolation(RuleCells, record, "the listing has a cell without a version for key %q", cells[index].GetKey())
	}
}

// isPurgeDue reports whether the run waited for the purge of w: it knows the nodes' delay, and w is a delete whose
// timestamp was not in the future when the writes ended.
func (c *checker) isPurgeDue(w *write) bool {
	return w.isDelete() && c.header.PurgeDelay > 0 && w.timestamp <= uint64(c.header.StartTime.Add(c.final.startedAt).UnixMicro())
}

// areEqualButForPurge compares two final reads of a key, the later of which ended at instant.
func (c *checker) areEqualButForPurge(first, second siblings, instant time.Duration) bool {
	if !slices.ContainsFunc(slices.Concat(first, second), func(w *write) bool { return w.isDelete() && !c.isPurgeDue(w) }) {
		return slices.Equal(first, second)
	}
	isPurgeable := func(w *write) bool { return w.isDelete() && w.mayBePurged(instant) }
	sortKept := func(s siblings) siblings {
		return slices.SortedFunc(slices.Values(slices.DeleteFunc(slices.Clone(s), isPurgeable)), func(a, b *write) int { return a.compare(b.version) })
	}
	return slices.Equal(first, second) || len(first) != len(second) && slices.Equal(sortKept(first), sortKept(second))
}

// checkFinalPurge forbids a key to end with a write that any acknowledged one supersedes, or with deletes alone.
func (c *checker) checkFinalPurge(final *read, key *key) {
	listed := final.view[key]
	for _, writes := range key.acknowledged {
		last := writes[len(writes)-1]
		if index := slices.IndexFunc(listed, func(w *write) bool { return w != last && last.covers(w) }); index >= 0 && !slices.Contains(listed, last) {
			c.addViolation(RuleStaysDeleted, final.record, "%s ends with %s at tile %q, which %s supersedes", key, listed[index], final.tile.Name, last)
		}
	}
	if len(key.deletes) == 0 || !all(listed, c.isPurgeDue) {
		return
	}
	c.countCase(RulePurged)
	if len(listed) > 0 {
		c.addViolation(RulePurged, final.record, "%s still has the deletes %v at tile %q", key, listed, final.tile.Name)
	}
}
