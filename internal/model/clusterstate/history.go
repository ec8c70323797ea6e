package clusterstate

import (
	"slices"
	"sort"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A restore of all machines forks the cluster's history under one origin, and no node can tell it from a power cut.
// The first controller after either event therefore skips a random number of revisions, and the state records that gap.
// The revision in every datagram then identifies its sender's history:
//
//	first copy at 7 -> 8 -> 9 -> second copy                        the discarded history
//	restored   at 7 -> gap (7, 5000123) -> 5000123 -> 5000124       the second copy's revision 9 is inside the gap
//
// If the discarded history has a gap after 7 too, the lower of the two present revisions is inside the other's gap.

const (
	// MinGapSize is the least distance between the revisions around a gap.
	MinGapSize = 1 << 10
	// gapSizeRange is the number of possible sizes. Two histories of n revisions overlap with a probability of about 2n in this.
	gapSizeRange = 1 << 26
	// maxWideGapStart keeps a revision within the 6 bytes that a datagram's header allows for. It takes about 65,000 gaps.
	maxWideGapStart = 1 << 41
	// maxGapCount bounds a delta's header at 50 kB. A state whose history has forked before the oldest listed gap passes for a descendant.
	maxGapCount = 4096
	// RecentGapCount is the number of gaps that fit in a handshake. It is also all that the previous release keeps.
	RecentGapCount = 32
)

// Gap joins two consecutive revisions. The history has none between From and To.
type Gap struct{ From, To uint64 }

// NodeBeforeGap is a node that has reported no confirmed state since before the last GapCount gaps.
type NodeBeforeGap struct {
	Node     topology.NodeID
	GapCount uint64
}

// FindGap returns the gap that contains revision, or nil. s may be nil.
func (s *State) FindGap(revision uint64) *Gap {
	if s == nil {
		return nil
	}
	index := sort.Search(len(s.Gaps), func(index int) bool { return revision < s.Gaps[index].To })
	if index == len(s.Gaps) || revision <= s.Gaps[index].From {
		return nil
	}
	return &s.Gaps[index]
}

// ListRecentGaps returns the latest RecentGapCount gaps.
func (s *State) ListRecentGaps() []Gap { return s.Gaps[max(len(s.Gaps)-RecentGapCount, 0):] }

// HasOtherHistoryThan reports that a restore separates the states, so that their generations cannot be compared. Each may be nil.
func (s *State) HasOtherHistoryThan(other *State) bool {
	return s.FindGap(other.GetRevision()) != nil || other.FindGap(s.GetRevision()) != nil
}

// GetLatestGap returns the zero Gap if there is none.
func (s *State) GetLatestGap() Gap {
	if len(s.Gaps) == 0 {
		return Gap{}
	}
	return s.Gaps[len(s.Gaps)-1]
}

// BeginRevisionAfterGap is BeginRevision with a gap whose size depends on random. nodes are those of the topology.
func (s *State) BeginRevisionAfterGap(random uint64, nodes []*topology.Peer) *State {
	next := s.BeginRevision()
	if next.Revision = s.Revision + MinGapSize; s.Revision < maxWideGapStart {
		next.Revision += random % gapSizeRange
	}
	limit := RecentGapCount
	if s.ClusterVersion.Supports(version.UnboundedForkHistory) {
		limit = maxGapCount
	}
	next.Gaps = append(slices.Clone(s.Gaps[max(len(s.Gaps)+1-limit, 0):]), Gap{s.Revision, next.Revision})
	gapCounts := map[topology.NodeID]uint64{}
	for _, entry := range s.NodesBeforeGap {
		gapCounts[entry.Node] = entry.GapCount
	}
	next.NodesBeforeGap = nil
	for _, node := range nodes {
		next.NodesBeforeGap = append(next.NodesBeforeGap, NodeBeforeGap{node.ID, gapCounts[node.ID] + 1})
	}
	return next
}

// MayReplace reports whether node, which holds the earlier revision own, may install s. own may be nil.
//
// A state inside a gap belongs to a discarded history. It is tolerated only from a node that returns for the first time
// after the restore, with a copy that was merely taken later than the controller's: with no gap and no topology of its own.
func (s *State) MayReplace(own *State, node topology.NodeID) bool {
	gap := s.FindGap(own.GetRevision())
	if gap == nil {
		return true
	}
	gapCount := uint64(len(s.Gaps) - slices.Index(s.Gaps, *gap))
	isFirstReturn := slices.ContainsFunc(s.NodesBeforeGap, func(entry NodeBeforeGap) bool { return entry.Node == node && entry.GapCount >= gapCount })
	return isFirstReturn && own.GetLatestGap().To <= gap.From && own.Document.Revision <= gap.From
}

func listNodeIDs(nodes []*topology.Peer) (ids []topology.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// AppendGaps appends | count: v | (From: v, To: v) ... |.
func AppendGaps(buffer []byte, gaps []Gap) []byte {
	buffer = codec.AppendVarints(buffer, uint64(len(gaps)))
	for _, gap := range gaps {
		buffer = codec.AppendVarints(buffer, gap.From, gap.To)
	}
	return buffer
}

// ReadGaps reads the output of AppendGaps.
func ReadGaps(d *codec.Decoder) (gaps []Gap) {
	for range d.ReadCount(2) {
		gaps = append(gaps, Gap{d.ReadVarint(), d.ReadVarint()})
	}
	return gaps
}

// appendHistory appends the last part of a delta's header:
//
//	| count: v | (From: v, To: v) ... | count: v | NodesBeforeGap: (Node: 8, GapCount: v) ... | count: v | NewNodes: 8 ... |
//	| MaxOwnerEpoch: v |
//
// Stored format 4 lacks GapCount, which is then 1.
func appendHistory(buffer []byte, s *State) []byte {
	buffer = codec.AppendVarints(AppendGaps(buffer, s.Gaps), uint64(len(s.NodesBeforeGap)))
	for _, entry := range s.NodesBeforeGap {
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, entry.Node), entry.GapCount)
	}
	return codec.AppendVarints(appendNodes(buffer, s.NewNodes), s.MaxOwnerEpoch)
}

func readHistory(d *deltaDecoder, s *State) {
	s.Gaps = ReadGaps(&d.Decoder)
	for range d.ReadCount(8) {
		entry := NodeBeforeGap{topology.NodeID(d.ReadFixed()), 1}
		if d.isFormat5 {
			entry.GapCount = d.ReadVarint()
		}
		s.NodesBeforeGap = append(s.NodesBeforeGap, entry)
	}
	s.NewNodes, s.MaxOwnerEpoch = readNodes(d), d.ReadVarint()
}
