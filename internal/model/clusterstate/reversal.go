package clusterstate

// A topology file need not say which generation it was edited from, so an edit of an older one silently reverts what
// was applied since. Each document therefore lists the changes that would revert it (journal/concurrent-applies.md).

import (
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxReversalCount limits Document.Reversals to about 8 KiB. An outdated file reverts every change, so any part reveals it.
const maxReversalCount = 1024

// detailPattern matches the values of a change and the advice of a refusal. What remains says what is changed.
var detailPattern = regexp.MustCompile(`( changes? from |; pass --).*`)

func hashSubject(change string) uint64 {
	return xxh3.HashString(detailPattern.ReplaceAllString(change, ""))
}

// hashChange includes the values. It equals hashSubject for a change without any.
func hashChange(change string) uint64 {
	change, _, _ = strings.Cut(change, "; pass --")
	return xxh3.HashString(change)
}

// entryPattern matches the entry that a change concerns, and then " is removed" if that is the change.
var entryPattern = regexp.MustCompile(`^(\w+ "(?:[^"\\]|\\.)*")( is removed)?`)

// hashEntry returns the hash of the entry that change concerns.
func hashEntry(change string) (hash uint64, isRemoval bool) {
	match := entryPattern.FindStringSubmatch(change)
	if match == nil {
		return hashSubject(change), false
	}
	return xxh3.HashString(match[1]), match[2] != ""
}

// listHashes returns the hashes of a reversal. That of its entry reveals the removal of the whole entry.
func listHashes(change string) []uint64 {
	hashes := []uint64{hashChange(change), hashSubject(change)}
	if entry, isRemoval := hashEntry(change); !isRemoval {
		hashes = append(hashes, entry)
	}
	return slices.Compact(hashes)
}

func sumChanges(changes []string) (sum uint64) {
	for _, change := range changes {
		sum += hashChange(change)
	}
	return sum
}

// hashReversals returns the Document.Reversals for the changes that would revert a generation. A list that is cut
// off has more than maxReversalCount entries, one of which is the sum of all changes.
func hashReversals(changes []string) (hashes []uint64) {
	for _, change := range changes {
		if hashes = append(hashes, listHashes(change)...); len(hashes) > maxReversalCount {
			hashes = append(hashes, sumChanges(changes))
			break
		}
	}
	slices.Sort(hashes)
	return hashes
}

// Reversal describes what a file does to the changes of the present generation.
type Reversal struct {
	// Changes lists the changes and refusals that revert or replace one.
	Changes []string
	// HasOtherChanges reports that the file certainly changes something else too.
	HasOtherChanges bool
	// IsOutdated reports that the file restores at least one entry, and is not exactly the previous generation.
	IsOutdated bool
	// IsRollback reports that it is exactly the previous generation.
	IsRollback bool
}

func (d *Document) hasReversal(hash uint64) bool {
	_, isFound := slices.BinarySearch(d.Reversals, hash)
	return isFound
}

// FindReversal compares difference, which leads from d to a file, with the changes that d made.
func (d *Document) FindReversal(difference *topology.Difference) (reversal Reversal) {
	hashCount, restoredCount := 0, 0
	for index, change := range slices.Concat(difference.Changes, difference.Refusals) {
		entry, isRemoval := hashEntry(change)
		switch {
		case d.hasReversal(hashSubject(change)):
			reversal.Changes, hashCount = append(reversal.Changes, change), hashCount+len(listHashes(change))
			if d.hasReversal(hashChange(change)) {
				restoredCount++
			}
		case isRemoval && d.hasReversal(entry):
			reversal.Changes, reversal.HasOtherChanges = append(reversal.Changes, change), true
		case index < len(difference.Changes) && len(d.Reversals) <= maxReversalCount:
			reversal.HasOtherChanges = true
		}
	}
	reversal.IsRollback = !reversal.HasOtherChanges && restoredCount > 0 && restoredCount == len(reversal.Changes) && hashCount >= len(d.Reversals)
	if len(d.Reversals) > maxReversalCount {
		reversal.IsRollback = d.hasReversal(sumChanges(difference.Changes))
	}
	reversal.IsOutdated = restoredCount > 0 && !reversal.IsRollback
	return reversal
}
