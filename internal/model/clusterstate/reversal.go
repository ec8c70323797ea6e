package clusterstate

// A topology file does not say which generation it was edited from, so an edit of an older one silently reverts what
// was applied since. Each document therefore lists the changes that would revert it (journal/concurrent-applies.md).

import (
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxReversalCount limits Document.Reversals to 8 KiB. An outdated file reverts every change, so any part reveals it.
const maxReversalCount = 1024

// detailPattern matches the values of a change and the advice of a refusal. What remains says what is changed.
var detailPattern = regexp.MustCompile(`( changes? from |; pass --).*`)

func hashSubject(change string) uint64 {
	return xxh3.HashString(detailPattern.ReplaceAllString(change, ""))
}

// hashReversals returns the Document.Reversals of next.
func hashReversals(previous, next *topology.Topology) (hashes []uint64) {
	changes := topology.Diff(next, previous, true).Changes
	for _, change := range changes[:min(len(changes), maxReversalCount)] {
		hashes = append(hashes, hashSubject(change))
	}
	slices.Sort(hashes)
	return hashes
}

// ListReversals returns the changes and refusals of difference that revert or replace a change that d made, and
// reports whether difference certainly has other changes too.
func (d *Document) ListReversals(difference *topology.Difference) (reversals []string, hasOtherChanges bool) {
	for index, change := range slices.Concat(difference.Changes, difference.Refusals) {
		if _, isReversal := slices.BinarySearch(d.Reversals, hashSubject(change)); isReversal {
			reversals = append(reversals, change)
		} else if index < len(difference.Changes) && len(d.Reversals) < maxReversalCount {
			hasOtherChanges = true
		}
	}
	return reversals, hasOtherChanges
}
