package check

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

type tileStrip struct {
	tile  *model.Tile
	strip *model.Strip
}

type overlapSide struct {
	overlap *model.Overlap
	tile    *model.Tile
}

// finalState collects the reads that follow the last write and the last fault.
type finalState struct {
	startedAt time.Duration
	// local holds the last local read of each key, taken before any read could have caused a round.
	local  map[tileStrip]map[*key]*read
	agreed map[overlapSide]*read
}

func newFinalState() finalState {
	return finalState{local: map[tileStrip]map[*key]*read{}, agreed: map[overlapSide]*read{}}
}

func (f *finalState) noteLocalRead(phase history.Phase, r *read) {
	if phase != history.PhaseConverging {
		return
	}
	for _, k := range r.keys {
		location := tileStrip{r.tile, k.strip}
		if f.local[location] == nil {
			f.local[location] = map[*key]*read{}
		}
		f.local[location][k] = r
	}
}

func (f *finalState) noteAgreedRead(phase history.Phase, r *read, overlap *model.Overlap) {
	if phase == history.PhaseFinal {
		f.agreed[overlapSide{overlap, r.tile}] = r
	}
}

// checkFinalState requires every tile of a strip to end with the same siblings, and every overlap to be
// agreed on them. The siblings must be concurrent, cover every acknowledged write, and (RuleCells) be merged
// by the field's rule: together that fixes them as a function of the writes.
func (c *checker) checkFinalState() {
	converged := view{}
	for _, strip := range c.strips {
		for _, key := range c.keysByStrip[strip] {
			if !key.foreign && (len(key.acknowledged) > 0 || key.uncertainFrom != forever) {
				converged[key] = c.checkFinalKey(key)
			}
		}
		for _, overlap := range strip.Overlaps {
			for _, tile := range overlap.Tiles {
				c.checkFinalAgreement(overlapSide{overlap, tile}, strip, converged)
			}
		}
	}
	c.checkUnknownAtomicity(converged)
}

// checkFinalKey returns the siblings with which the key ended on the first tile that answered.
func (c *checker) checkFinalKey(key *key) siblings {
	var first *read
	for _, tile := range key.strip.Tiles {
		c.countCase(RuleConvergent)
		final := c.final.local[tileStrip{tile, key.strip}][key]
		if final == nil {
			c.addViolation(RuleConvergent, nil, "tile %q answered no read of %s after the faults ended", tile.Name, key)
			continue
		}
		c.checkNeverLost(final, key)
		c.checkFinalPurge(final, key)
		if superseded := final.view[key].findSuperseded(siblings.covers); superseded != nil {
			c.addViolation(RuleConvergent, final.record, "%s ends as %v at tile %q, although %s is superseded", key, final.view[key], tile.Name, superseded)
		}
		if first == nil {
			first = final
		} else if !c.areEqualButForPurge(first.view[key], final.view[key], max(first.record.End, final.record.End)) {
			c.addViolation(RuleConvergent, final.record, "%s ends as %v at tile %q and as %v at tile %q",
				key, first.view[key], first.tile.Name, final.view[key], tile.Name)
		}
	}
	if first == nil {
		return nil
	}
	return first.view[key]
}

func (c *checker) checkFinalAgreement(side overlapSide, strip *model.Strip, converged view) {
	c.countCase(RuleConvergent)
	final := c.final.agreed[side]
	if final == nil {
		c.addViolation(RuleConvergent, nil, "overlap %q was never agreed at tile %q after the faults ended", side.overlap.Name, side.tile.Name)
		return
	}
	for _, key := range c.keysByStrip[strip] {
		if !key.foreign && !c.areEqualButForPurge(final.view[key], converged[key], final.record.End) {
			c.addViolation(RuleConvergent, final.record, "%s changed from %v to %v with no write", key, converged[key], final.view[key])
		}
	}
}

// checkOpaqueWrite validates a version that a read lists and no acknowledgement named: it must be a write
// with an unknown outcome, with that origin and value, that has not appeared under another version.
func (c *checker) checkOpaqueWrite(record *history.Record, w *write) {
	if w.key.foreign {
		return
	}
	c.countCase(RuleKnownWrite)
	var ineffective *proposal
	isMatched, sentAt := false, forever
	for _, proposed := range w.key.proposals {
		if proposed.request.tile.Name != w.origin || proposed.value != w.value {
			continue
		}
		// Equal values (deletes, above all) make the request ambiguous, so sentAt is the earliest candidate's.
		sentAt = min(sentAt, proposed.request.start)
		if !c.mayTakeEffect(proposed.request, record.End) {
			ineffective = proposed
		} else if !isMatched && proposed.observed == nil {
			proposed.observed, isMatched = w, true
		}
	}
	if isMatched {
		if w.sentAt = sentAt; w.isDelete() {
			c.noteOpaqueDelete(w)
		}
		return
	}
	if ineffective != nil {
		c.addViolation(RuleNoEffect, record, "%s lists %s (%s), whose request %s", w.key, w, w.value, ineffective.request.describeFailure())
		return
	}
	c.addViolation(RuleKnownWrite, record, "%s lists %s (%s), which no request matches or which repeats a write under a second version", w.key, w, w.value)
}

// checkOpaqueCount validates the versions that appear in `supersedes` and that no acknowledgement named.
func (c *checker) checkOpaqueCount(key *key, opaque siblings) {
	if key.foreign || len(opaque) == 0 {
		return
	}
	// An opaque write took effect before the last write that supersedes one was acknowledged.
	var lastAcknowledgedAt time.Duration
	for _, writes := range key.acknowledged {
		for _, w := range writes {
			if slices.ContainsFunc(w.predecessors, func(predecessor *write) bool { return predecessor.request == nil }) {
				lastAcknowledgedAt = max(lastAcknowledgedAt, w.request.acknowledgedAt)
			}
		}
	}
	available := map[string]int{}
	for _, proposed := range key.proposals {
		if c.mayTakeEffect(proposed.request, lastAcknowledgedAt) {
			available[proposed.request.tile.Name]++
		}
	}
	for _, w := range opaque {
		c.countCase(RuleKnownWrite)
		if available[w.origin]--; available[w.origin] < 0 {
			c.addViolation(RuleKnownWrite, nil, "%s: a write supersedes %s, which no request matches", key, w)
		}
	}
}
