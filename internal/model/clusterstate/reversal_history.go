package clusterstate

// Document.Reversals covers one generation. An outdated file can agree with that one, as when it only removed what the
// one before had added, and still lack an earlier change (journal/k15-outdated-file.md).

import (
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxHistoryHashCount limits Lineage.Reversals to about 40 KiB of the cluster state.
const maxHistoryHashCount = 4096

// contextPattern matches the parts of a change that depend on the topology before it: the old value, and the effect on a strip's data.
var contextPattern = regexp.MustCompile(` changes? from .* to |, (which drops its data|whose other tiles keep its writes)`)

// hashOutcome is equal for all changes that give one property the same value.
func hashOutcome(change string) uint64 {
	return hashChange(contextPattern.ReplaceAllString(change, " "))
}

// historyIndex maps each hash of Lineage.Reversals to its generations, one for each occurrence.
type historyIndex map[uint64][]uint64

func indexHistory(lineage *topology.Lineage) historyIndex {
	index := historyIndex{}
	for generation, hashes := range lineage.Reversals {
		for _, hash := range hashes {
			index[hash] = append(index[hash], generation)
		}
	}
	return index
}

// findLatestGeneration returns 0 if no generation has any of hashes.
func (h historyIndex) findLatestGeneration(hashes ...uint64) (latest uint64) {
	for _, hash := range hashes {
		for _, generation := range h[hash] {
			latest = max(latest, generation)
		}
	}
	return latest
}

func (h historyIndex) isReversal(change string) bool { return len(h[hashOutcome(change)]) > 0 }

// subtractChanges returns the Lineage.LiveChangeCounts that remain of counts after changes. It has no entry below 1.
func (h historyIndex) subtractChanges(counts map[uint64]int, changes []string) map[uint64]int {
	remaining := map[uint64]int{}
	maps.Copy(remaining, counts)
	for _, change := range changes {
		remaining[h.findLatestGeneration(hashOutcome(change), hashSubject(change))]--
		if entry, isRemoval := hashEntry(change); isRemoval {
			for _, generation := range h[entry] {
				remaining[generation]--
			}
		}
	}
	maps.DeleteFunc(remaining, func(_ uint64, count int) bool { return count <= 0 })
	return remaining
}

// omitConsequences returns difference without the reversals that follow from the removal of a tile, or from a change that reverts nothing.
func (h historyIndex) omitConsequences(difference *topology.Difference) *topology.Difference {
	trimClause := func(change string) string {
		change, _, _ = strings.Cut(change, ", wh")
		return change
	}
	var causes []string
	for _, change := range slices.Concat(difference.Changes, difference.Refusals) {
		if _, isRemoval := hashEntry(change); !h.isReversal(change) || isRemoval && strings.HasPrefix(change, "tile ") {
			causes = append(causes, trimClause(change))
		}
	}
	consequences := map[string]bool{}
	for _, cause := range causes {
		for _, consequence := range difference.Consequences[cause] {
			consequences[consequence] = true
			// The overlap's other tile may lose the strip too. That does not explain a change of its other overlaps.
			if strings.HasPrefix(consequence, "overlap ") {
				for _, departure := range difference.Consequences[consequence] {
					consequences[departure] = true
				}
			}
		}
	}
	isOmitted := func(change string) bool { return consequences[trimClause(change)] && h.isReversal(change) }
	return &topology.Difference{
		Changes: slices.DeleteFunc(slices.Clone(difference.Changes), isOmitted), Refusals: slices.DeleteFunc(slices.Clone(difference.Refusals), isOmitted),
	}
}

// extendReversalHistory returns the Reversals and LiveChangeCounts of generation, which difference derives from previous, and which reversal reverts.
// An outdated file lacks whole generations, so any of their hashes reveals it. The longest lists are therefore truncated before the oldest is dropped.
func extendReversalHistory(previous *topology.Lineage, generation uint64, difference, reversal *topology.Difference) (map[uint64][]uint64, map[uint64]int) {
	index, history := indexHistory(previous), map[uint64][]uint64{}
	counts := index.subtractChanges(previous.LiveChangeCounts, difference.Changes)
	counts[generation] = len(slices.DeleteFunc(slices.Clone(difference.Changes), index.isReversal))
	maps.Copy(history, previous.Reversals)
	for _, change := range reversal.Changes {
		history[generation] = append(history[generation], hashOutcome(change))
	}
	// The hashes of subjects and entries come last, and so are truncated first.
	for _, change := range reversal.Changes {
		history[generation] = append(history[generation], listHashes(change)[1:]...)
	}
	if len(history) > maxHistoryHashCount {
		oldest := slices.Min(slices.Collect(maps.Keys(history)))
		delete(history, oldest)
		delete(counts, oldest)
	}
	for maxLength := maxHistoryHashCount; ; maxLength /= 2 {
		hashCount := 0
		for key, hashes := range history {
			if len(hashes) > maxLength {
				history[key] = hashes[:maxLength]
				delete(counts, key) // It could no longer be reduced to 0.
			}
			hashCount += len(history[key])
		}
		if hashCount <= maxHistoryHashCount {
			return history, counts
		}
	}
}

// HistoricalReversal describes what a file does to the changes of all recorded generations.
type HistoricalReversal struct {
	// ChangesByGeneration lists each change that reverts one, under the latest generation that it reverts.
	ChangesByGeneration map[uint64][]string
	// HasOtherChanges reports that the file reverts a change of some generation, and makes a change that does not revert that generation.
	HasOtherChanges bool
	// IsOutdated reports that it also keeps no change from that generation on, or that Reversal.IsOutdated holds without any consequences.
	IsOutdated bool
	// HasPreviousContent reports that the file has the content of the previous generation.
	HasPreviousContent bool
}

// FindHistoricalReversal compares difference, which leads from d to file, with the changes of d and its predecessors.
func (d *Document) FindHistoricalReversal(file *topology.File, difference *topology.Difference) (HistoricalReversal, error) {
	outlineFile, err := decompressFile(d.Outline)
	if err != nil {
		return HistoricalReversal{}, err
	}
	outline, err := d.compileFile(outlineFile)
	if err != nil {
		return HistoricalReversal{}, err
	}
	index := indexHistory(&outline.Lineage)
	independent := index.omitConsequences(difference)
	found := HistoricalReversal{ChangesByGeneration: map[uint64][]string{}, HasPreviousContent: file.ComputeContentDigest() == outline.Lineage.PreviousDigest}
	matchCounts, maxMatchCount, latestReverted := map[uint64]int{}, 0, uint64(0)
	for _, change := range independent.Changes {
		outcome := hashOutcome(change)
		if latest := index.findLatestGeneration(outcome); latest != 0 {
			found.ChangesByGeneration[latest], latestReverted = append(found.ChangesByGeneration[latest], change), max(latestReverted, latest)
		}
		for _, generation := range index[outcome] {
			matchCounts[generation]++
			maxMatchCount = max(maxMatchCount, matchCounts[generation])
		}
	}
	found.HasOtherChanges = maxMatchCount > 0 && maxMatchCount < len(independent.Changes)
	keepsLaterChange := false
	for generation := range index.subtractChanges(outline.Lineage.LiveChangeCounts, difference.Changes) {
		keepsLaterChange = keepsLaterChange || generation >= latestReverted
	}
	found.IsOutdated = found.HasOtherChanges && !keepsLaterChange || d.FindReversal(independent).IsOutdated
	return found, nil
}
