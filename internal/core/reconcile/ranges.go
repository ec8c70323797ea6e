package reconcile

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// After a restart the backlogs are lost, and unequal digests are the only sign of a difference. The
// two sides then take turns: each compares the other's range digests with its own, splits the ranges
// that differ, and adds the cells of small differing ranges to the backlog. The traffic is
// proportional to the number of differences times the depth. A step scans the overlap in memory
// twice; a stored tree would save that and cost every write an update at each level.

const (
	// maxLeafCellCount is the size of a range whose cells cost about as much as its summary.
	maxLeafCellCount = 4
	// maxSummaryCount bounds a step to about 80 kB. With more differing ranges than this the
	// difference is large, and the remaining ranges are sent whole.
	maxSummaryCount = 512
	// A range whose cell counts differ by one part in skewDivisor is sent whole by the fuller side.
	skewDivisor = 4
)

func getPrefix(c *section.Cell, depth uint8) uint64 {
	return c.KeyHash >> (64 - uint(depth)*wire.RangeBits)
}

func (b *Backlog) visitCells(visit func(*section.Cell, *section.State)) {
	for _, strip := range b.Strips {
		for _, c := range strip.Cells {
			if state := c.Current(); !state.Register.IsEmpty() {
				visit(c, state)
			}
		}
	}
}

func (b *Backlog) summarize(depth uint8, prefixes []uint64) []wire.RangeSummary {
	if len(prefixes) == 0 {
		return nil
	}
	summaries, byPrefix := make([]wire.RangeSummary, len(prefixes)), make(map[uint64]*wire.RangeSummary, len(prefixes))
	for index, prefix := range prefixes {
		summaries[index].Prefix, byPrefix[prefix] = prefix, &summaries[index]
	}
	b.visitCells(func(c *section.Cell, state *section.State) {
		if summary := byPrefix[getPrefix(c, depth)]; summary != nil {
			child := &summary.Children[getPrefix(c, depth+1)%wire.RangeFanOut]
			child.Digest += state.Digest.Low
			child.Count++
		}
	})
	return summaries
}

func (b *Backlog) addRanges(depth uint8, prefixes []uint64, now time.Duration) {
	if len(prefixes) == 0 {
		return
	}
	isListed := make(map[uint64]bool, len(prefixes))
	for _, prefix := range prefixes {
		isListed[prefix] = true
	}
	b.visitCells(func(c *section.Cell, _ *section.State) {
		if isListed[getPrefix(c, depth)] {
			b.Add(c, "", false, now)
		}
	})
}

// BeginSearch returns the first step of a search for differing cells.
func (b *Backlog) BeginSearch() *wire.Ranges {
	return &wire.Ranges{Summaries: b.summarize(0, []uint64{0})}
}

// ContinueSearch handles the neighbour's step, and returns the next one or nil.
func (b *Backlog) ContinueSearch(received *wire.Ranges, now time.Duration) *wire.Ranges {
	b.addRanges(received.Depth, received.Requests, now)
	var prefixes, sent, split []uint64
	for index := range received.Summaries {
		prefixes = append(prefixes, received.Summaries[index].Prefix)
	}
	next := &wire.Ranges{Depth: received.Depth + 1}
	for index, summary := range b.summarize(received.Depth, prefixes) {
		for childIndex, own := range summary.Children {
			other, prefix := received.Summaries[index].Children[childIndex], summary.Prefix<<wire.RangeBits|uint64(childIndex)
			larger, smaller := max(own.Count, other.Count), min(own.Count, other.Count)
			isSkewed := larger > maxLeafCellCount && larger-smaller >= larger/skewDivisor
			switch {
			case own == other:
			case larger > maxLeafCellCount && !isSkewed && len(split) < maxSummaryCount && next.Depth < wire.MaxRangeDepth:
				split = append(split, prefix)
			default:
				// The receiver of a cell answers with its own if that holds more, so one direction
				// covers every key that the fuller side has. A later search finds the others.
				if own.Count >= other.Count {
					sent = append(sent, prefix)
				}
				if own.Count < other.Count || !isSkewed && other.Count > 0 {
					next.Requests = append(next.Requests, prefix)
				}
			}
		}
	}
	b.addRanges(next.Depth, sent, now)
	if next.Summaries = b.summarize(next.Depth, split); len(next.Summaries) == 0 && len(next.Requests) == 0 {
		return nil
	}
	return next
}
