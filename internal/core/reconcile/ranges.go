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
//
// Each step travels in an Exchange. For one differing cell in a large overlap:
//
//	A -> B   the summaries of 16 ranges      B finds that one of them differs
//	B -> A   the summaries of its 16 parts   A finds a small one that differs, and adds that range's cells to its backlog
//	A -> B   those cells                     B joins them, and answers with its own cell where that holds more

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

// Step computes one step of the search. It scans the overlap in parts, so that a large one does not stall the node. A cell
// that changes meanwhile can make a range differ needlessly, and is in the backlog anyway.
type Step struct {
	backlog *Backlog
	scan    section.Scan
	// The scan adds the cells of the ranges in isSent to the backlog, and those in byPrefix to summaries.
	depth     uint8
	isSent    map[uint64]bool
	summaries []wire.RangeSummary
	byPrefix  map[uint64]*wire.RangeSummary
	// received is the neighbour's step during the first scan. next is this side's during the second.
	received, next *wire.Ranges
}

// BeginSearch starts the first step of a search for differing cells.
func (b *Backlog) BeginSearch() *Step {
	s := &Step{backlog: b, next: &wire.Ranges{}}
	s.beginScan(0, nil, []uint64{0})
	return s
}

// ContinueSearch starts the step that answers the neighbour's.
func (b *Backlog) ContinueSearch(received *wire.Ranges) *Step {
	var prefixes []uint64
	for index := range received.Summaries {
		prefixes = append(prefixes, received.Summaries[index].Prefix)
	}
	s := &Step{backlog: b, received: received}
	s.beginScan(received.Depth, received.Requests, prefixes)
	return s
}

func (s *Step) beginScan(depth uint8, sent, summarized []uint64) {
	s.depth, s.isSent, s.summaries, s.byPrefix = depth, map[uint64]bool{}, make([]wire.RangeSummary, len(summarized)), map[uint64]*wire.RangeSummary{}
	for _, prefix := range sent {
		s.isSent[prefix] = true
	}
	for index, prefix := range summarized {
		s.summaries[index].Prefix, s.byPrefix[prefix] = prefix, &s.summaries[index]
	}
	if len(sent)+len(summarized) > 0 {
		s.scan = section.NewScan(s.backlog.Strips)
	}
}

// Continue visits up to twice maxCellCount cells. When it is done, it returns the step to send, or nil if the search has ended.
func (s *Step) Continue(maxCellCount int, now time.Duration) (next *wire.Ranges, isDone bool) {
	if !s.scan.Continue(maxCellCount, func(c *section.Cell) { s.visitCell(c, now) }) {
		return nil, false
	}
	if s.next == nil {
		s.compareSummaries()
		return s.Continue(maxCellCount, now)
	}
	if s.next.Summaries = s.summaries; len(s.summaries)+len(s.next.Requests) == 0 {
		return nil, true
	}
	return s.next, true
}

func (s *Step) visitCell(c *section.Cell, now time.Duration) {
	prefix, register := getPrefix(c, s.depth), c.Register()
	if s.backlog.FindStaged != nil {
		if staged := s.backlog.FindStaged(c); staged != "" {
			register = section.Update{Cell: c, Register: staged}.GetJoined()
		}
	}
	if register.IsEmpty() {
		return
	}
	if summary := s.byPrefix[prefix]; summary != nil {
		child := &summary.Children[getPrefix(c, s.depth+1)%wire.RangeFanOut]
		child.Digest += c.ComputeDigestWith(register).Low
		child.Count++
	}
	if s.isSent[prefix] && !c.Register().IsEmpty() {
		s.backlog.Add(c, "", false, now)
	}
}

// compareSummaries decides which ranges to send, to request and to split, and begins the second scan.
func (s *Step) compareSummaries() {
	var sent, split []uint64
	received, next := s.received, &wire.Ranges{Depth: s.depth + 1}
	for index, summary := range s.summaries {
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
	s.next = next
	s.beginScan(next.Depth, sent, split)
}
