package clusterstate

// Document.Reversals covers one generation. An outdated file can agree with that one, as when it only removed what the
// one before had added, and still lack an earlier change (journal/k15-outdated-file.md).

import (
	"maps"
	"regexp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxHistoryHashCount limits Lineage.Reversals to about 40 KiB of the cluster state.
const maxHistoryHashCount = 4096

// contextPattern matches the parts of a change that depend on the topology before it: the old value, and the effect on a strip's data.
var contextPattern = regexp.MustCompile(` changes? from .* to |, (which drops its data|whose other tiles keep its writes)$`)

// hashOutcome is equal for all changes that give one property the same value.
func hashOutcome(change string) uint64 {
	return hashChange(contextPattern.ReplaceAllString(change, " "))
}

// extendReversalHistory returns a copy of history with the reversal of generation. An outdated file lacks whole generations, so
// any of their hashes reveals it. The longest lists are therefore truncated before the oldest generation is dropped.
func extendReversalHistory(history map[uint64][]uint64, generation uint64, reversal *topology.Difference) map[uint64][]uint64 {
	extended := map[uint64][]uint64{}
	maps.Copy(extended, history)
	for _, change := range slices.Concat(reversal.Changes, reversal.IneffectiveChanges) {
		extended[generation] = append(extended[generation], hashOutcome(change))
	}
	// The subjects reveal a file that gives a property a value of its own. They come last, and so are truncated first.
	for _, change := range reversal.Changes {
		if subject := hashSubject(change); subject != hashChange(change) {
			extended[generation] = append(extended[generation], subject)
		}
	}
	if len(extended) > maxHistoryHashCount {
		delete(extended, slices.Min(slices.Collect(maps.Keys(extended))))
	}
	for maxLength := maxHistoryHashCount; ; maxLength /= 2 {
		hashCount := 0
		for key, hashes := range extended {
			extended[key] = hashes[:min(len(hashes), maxLength)]
			hashCount += len(extended[key])
		}
		if hashCount <= maxHistoryHashCount {
			return extended
		}
	}
}

// HistoricalReversal describes what a file does to the changes of all recorded generations.
type HistoricalReversal struct {
	// ChangesByGeneration lists each change that reverts one, under the latest generation that it reverts.
	ChangesByGeneration map[uint64][]string
	// IsOutdated reports that the file reverts a change of some generation, and makes a change that does not revert that generation.
	IsOutdated bool
	// LatestAffectedGeneration is the latest generation of which the file reverts or replaces a change, or 0.
	LatestAffectedGeneration uint64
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
	generationsByHash := map[uint64][]uint64{}
	for generation, hashes := range outline.Lineage.Reversals {
		for _, hash := range hashes {
			generationsByHash[hash] = append(generationsByHash[hash], generation)
		}
	}
	changesByGeneration, matchCounts, maxMatchCount := map[uint64][]string{}, map[uint64]int{}, 0
	for _, change := range difference.Changes {
		generations := generationsByHash[hashOutcome(change)]
		if len(generations) == 0 {
			continue
		}
		latest := slices.Max(generations)
		changesByGeneration[latest] = append(changesByGeneration[latest], change)
		for _, generation := range generations {
			matchCounts[generation]++
			maxMatchCount = max(maxMatchCount, matchCounts[generation])
		}
	}
	found := HistoricalReversal{
		ChangesByGeneration: changesByGeneration, IsOutdated: maxMatchCount > 0 && maxMatchCount < len(difference.Changes),
		HasPreviousContent: file.ComputeContentDigest() == outline.Lineage.PreviousDigest,
	}
	for _, change := range slices.Concat(difference.Changes, difference.IneffectiveChanges) {
		for _, generation := range slices.Concat(generationsByHash[hashOutcome(change)], generationsByHash[hashSubject(change)]) {
			found.LatestAffectedGeneration = max(found.LatestAffectedGeneration, generation)
		}
	}
	return found, nil
}
