package topology

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"
)

const (
	// maxChangeHistorySize limits ChangeHistory.Generations to about 90 KiB of the cluster state.
	maxChangeHistorySize = 8192
	// maxHistoryDigestCount limits ChangeHistory.Digests to about 10 KiB.
	maxHistoryDigestCount = 1024
)

// ChangeHistory records when each entry and property of the file was last added, changed or removed. It replaces the
// base file in a three-way comparison (journal/bugs/topology-changes/k15-outdated-file.md). Its JSON encoding is part of the stored format.
type ChangeHistory struct {
	// StartGeneration is the generation after which the record is complete.
	StartGeneration uint64 `json:"start_generation"`
	// Generations holds the generation of the last change by the hash of the property's description.
	// A collision can only add a conflict.
	Generations map[uint64]uint64 `json:"generations,omitempty"`
	// Digests holds the File.ComputeDigest of the earlier generations, the oldest first.
	Digests []uint64 `json:"digests,omitempty"`
}

// getChangeHistory allows for a first generation and for one that an earlier release has applied, which have no record.
func (t *Topology) getChangeHistory() ChangeHistory {
	if t.Lineage.ChangeHistory == nil {
		return ChangeHistory{StartGeneration: t.File.Generation}
	}
	return *t.Lineage.ChangeHistory
}

// deriveChangeHistory returns the history of next. Beyond maxChangeHistorySize it drops whole generations, the oldest first.
func (t *Topology) deriveChangeHistory(next *File) *ChangeHistory {
	previous := t.getChangeHistory()
	history := &ChangeHistory{StartGeneration: previous.StartGeneration, Generations: map[uint64]uint64{}}
	history.Digests = append(slices.Clone(previous.Digests[max(len(previous.Digests)+1-maxHistoryDigestCount, 0):]), t.computeDigest())
	maps.Copy(history.Generations, previous.Generations)
	for _, property := range listChangedProperties(t.File, next) {
		history.Generations[xxh3.HashString(property)] = next.Generation
	}
	if excessCount := len(history.Generations) - maxChangeHistorySize; excessCount > 0 {
		history.StartGeneration = slices.Sorted(maps.Values(history.Generations))[excessCount-1]
		maps.DeleteFunc(history.Generations, func(_, generation uint64) bool { return generation <= history.StartGeneration })
	}
	return history
}

// HasUnknownBase reports that file.BaseDigest is that of no recorded generation, as when a restore has discarded the base.
func (t *Topology) HasUnknownBase(file *File) bool {
	isBase := func(digest uint64) bool { return formatDigest(digest) == file.BaseDigest }
	return file.BaseGeneration != 0 && file.BaseDigest != "" && !slices.ContainsFunc(t.getChangeHistory().Digests, isBase) && !isBase(t.computeDigest())
}

// BaseConflict is an entry or a property in which a file differs from the cluster, and which may have changed after the file's base.
type BaseConflict struct {
	Property string
	// Generation is the one that last changed Property, or 0 if the history has no record of that.
	Generation uint64
}

// ListBaseConflicts compares file, whose base is generation 1 unless it names another, with t. If the history does not cover that
// base, it lists every difference, and isExact is false.
func (t *Topology) ListBaseConflicts(file *File) (conflicts []BaseConflict, isExact bool) {
	history, base := t.getChangeHistory(), cmp.Or(file.BaseGeneration, 1)
	isExact = history.StartGeneration <= base && base <= t.File.Generation && !t.HasUnknownBase(file)
	for _, property := range listChangedProperties(t.File, file) {
		if generation := history.Generations[xxh3.HashString(property)]; generation > base || !isExact {
			conflicts = append(conflicts, BaseConflict{property, generation})
		}
	}
	return conflicts, isExact
}
