package check

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// A chain keeps its newest versions only. A read can report an older one only by breaking RuleChain's order
// or by lasting for hundreds of versions.
const (
	maxChainCells    = 1 << 16
	maxChainVersions = 2048
	minChainVersions = 8
)

// agreedVersion is what the history has shown of one agreed version of an overlap.
type agreedVersion struct {
	number uint64
	view   view
	// complete is false while only some of its cells are known.
	complete bool
	// readStart and reportedAt delimit the first read that reported the version as agreed.
	readStart, reportedAt time.Duration
}

// chain holds the agreed versions of an overlap in ascending order.
type chain struct {
	versions []*agreedVersion
	purged   map[*key]purgedWrites
}

func (c *checker) findChain(overlap *model.Overlap) *chain {
	if c.chains[overlap] == nil {
		c.chains[overlap] = &chain{purged: map[*key]purgedWrites{}}
	}
	return c.chains[overlap]
}

func (ch *chain) search(number uint64) (int, bool) {
	return slices.BinarySearchFunc(ch.versions, number, func(v *agreedVersion, number uint64) int { return cmp.Compare(v.number, number) })
}

// findVersion returns the index of the version with the given number, which it adds if necessary.
func (ch *chain) findVersion(number uint64, cellCount int) int {
	if limit := min(maxChainVersions, max(minChainVersions, maxChainCells/(cellCount+1))); len(ch.versions) > limit {
		ch.versions = slices.Delete(ch.versions, 0, len(ch.versions)-limit/2)
	}
	index, found := ch.search(number)
	if !found {
		ch.versions = slices.Insert(ch.versions, index, &agreedVersion{number: number, view: view{}, reportedAt: forever})
	}
	return index
}

// checkAgreed judges a read that reports the overlap as agreed. complete says whether r covers all its keys.
func (c *checker) checkAgreed(r *read, overlap *model.Overlap, number uint64, complete bool) {
	c.checkVersionOrder(r.record, r.start, overlap, number)
	c.checkVersionContent(r, overlap, number, complete)
	c.checkBothTilesHeld(r, overlap)
}

// checkVersionOrder forbids a version below one that was reported before the read began.
func (c *checker) checkVersionOrder(record *history.Record, start time.Duration, overlap *model.Overlap, number uint64) {
	c.countCase(RuleChain)
	chain := c.findChain(overlap)
	index := chain.findVersion(number, 0)
	for _, higher := range chain.versions[index+1:] {
		if higher.reportedAt < start {
			c.addViolation(RuleChain, record, "overlap %q is agreed at version %d, although %d was reported at %v, before the read began at %v",
				overlap.Name, number, higher.number, higher.reportedAt, start)
			break
		}
	}
	if agreed := chain.versions[index]; agreed.reportedAt == forever {
		agreed.readStart, agreed.reportedAt = start, record.End
	}
}

// checkVersionContent requires r to equal every other read of the version, and the version to lie between
// its neighbours in the chain. complete says whether r covers the whole overlap.
func (c *checker) checkVersionContent(r *read, overlap *model.Overlap, number uint64, complete bool) {
	c.checkOrdered(r, r.keys)
	chain := c.findChain(overlap)
	index := chain.findVersion(number, len(r.keys))
	agreed := chain.versions[index]
	if agreed.complete || len(agreed.view) > 0 {
		c.countCase(RuleIdentical)
		for _, key := range r.keys {
			if expected, known := agreed.view[key]; (known || agreed.complete) && !slices.Equal(expected, r.view[key]) {
				c.addViolation(RuleIdentical, r.record, "overlap %q at version %d: %s is %v at tile %q, but another read had %v",
					overlap.Name, number, key, r.view[key], r.tile.Name, expected)
				break
			}
		}
	}
	if agreed.complete {
		return
	}
	c.checkStaysPurged(r, overlap, number)
	if complete {
		agreed.view, agreed.complete = maps.Clone(r.view), true
	} else {
		for _, key := range r.keys {
			agreed.view[key] = r.view[key]
		}
	}
	for _, lower := range slices.Backward(chain.versions[:index]) {
		if c.checkInclusion(r.record, overlap, lower, agreed); lower.complete {
			break
		}
	}
	for _, higher := range chain.versions[index+1:] {
		if c.checkInclusion(r.record, overlap, agreed, higher); higher.complete {
			break
		}
	}
}

func (c *checker) checkInclusion(record *history.Record, overlap *model.Overlap, lower, higher *agreedVersion) {
	compared := lower.view
	if !higher.complete {
		compared = higher.view
	}
	for key := range compared {
		actual := higher.view[key]
		if missing := actual.findMissing(lower.view[key], record.End); missing != nil {
			c.addViolation(RuleChain, record, "overlap %q: version %d has %v for %s, which lacks %s of version %d",
				overlap.Name, higher.number, actual, key, missing, lower.number)
			return
		}
		c.findChain(overlap).notePurged(key, lower.view[key], actual, higher.number)
	}
}

// checkBothTilesHeld applies P3(b) and the first half of P3(a). At some time during the read each tile held
// the version plus only writes that arrived during the read. So the version includes all that either tile
// had shown before, and (through noteHeld) both tiles show all of it afterwards.
func (c *checker) checkBothTilesHeld(r *read, overlap *model.Overlap) {
	c.countCase(RuleFresh)
	c.countCase(RuleHeld)
	for _, tile := range overlap.Tiles {
		if missing := r.findUnseenAcknowledged(tile); missing != nil {
			c.addViolation(RuleFresh, r.record, "overlap %q is agreed with %v for %s, which lacks %s: acknowledged at %v, before the read began at %v",
				overlap.Name, r.view[missing.key], missing.key, missing, missing.request.acknowledgedAt, r.start)
		} else if missing := c.findUnseenHeld(r, tile); missing != nil {
			c.addViolation(RuleHeld, r.record, "overlap %q is agreed with %v for %s, which lacks %s: tile %q held it before the read began at %v",
				overlap.Name, r.view[missing.key], missing.key, missing, tile.Name, r.start)
		}
		c.checkStaysDeleted(r, tile)
		c.noteHeld(r, tile)
	}
}

// checkHeld requires a tile's own state to include all that the tile was shown or reported to hold. A new
// owner may have to learn the cells of a two-tile strip again, but those of a wide strip commit before they are shown,
// unless the network is slow.
func (c *checker) checkHeld(r *read) {
	c.countCase(RuleHeld)
	wide := *r
	wide.keys = slices.DeleteFunc(slices.Clone(r.keys), func(k *key) bool { return len(k.strip.Tiles) <= 2 || c.lacksOnlyUncommittedWrites(r, k) })
	if missing := cmp.Or(c.findUnseenHeldIn(scopeEpoch, r, r.tile), c.findUnseenHeldIn(scopeDisks, &wide, r.tile)); missing != nil {
		c.addViolation(RuleHeld, r.record, "tile %q has %v for %s, which lacks %s: an earlier read showed it there or reported it as agreed",
			r.tile.Name, r.view[missing.key], missing.key, missing)
	} else if c.findUnseenHeldIn(scopeDisks, r, r.tile) != nil {
		c.report.RegressedReads++
	}
}
