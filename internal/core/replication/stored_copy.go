package replication

import (
	"iter"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// StoredCopy describes a replica in the directory of a stopped node.
type StoredCopy struct {
	wire.LogState
	Node  topology.NodeID
	Fence stored.Fence
	// CommitEnd is an offset up to which the log is known to be committed.
	CommitEnd uint64
}

func (c *StoredCopy) makeVote() quorum.Vote {
	// No process has this even nonce, so no vote is verified.
	restarted := stored.Process{Node: c.Node, Nonce: 2}
	return quorum.Vote{Process: restarted, Answer: &wire.Answer{Log: c.LogState, Fence: c.Fence}}
}

// IsOutlivedBy reports that the node has voted for the later header since c was copied. hasMissedBranch is set if all replicas
// have restarted in between, which they do not during a rolling backup.
func (c *StoredCopy) IsOutlivedBy(header *stored.Header) (isOutlived, hasMissedBranch bool) {
	vote := c.makeVote()
	isOutlived = header.Epoch.Number > c.Header.Epoch.Number && isRolledBack(&vote, header)
	return isOutlived, isOutlived && precedesLatestBranch(&vote, header)
}

// HasCommitsOutside reports that c has committed bytes beyond the start of a branch of header, of which it has never heard.
func (c *StoredCopy) HasCommitsOutside(header *stored.Header) bool {
	return slices.ContainsFunc(header.Branches, func(branch stored.Branch) bool {
		return branch.Number > c.Fence.Number && c.CommitEnd > branch.BaseLength
	})
}

// StoredReplicas replays the replicas of a directory outside a node. The zero value is empty.
type StoredReplicas struct {
	DiskID   uint64
	replicas map[cell.TileID]*replica
}

// Replay is Host.Replay.
func (s *StoredReplicas) Replay(entry *stored.Entry) error {
	if entry.Type == stored.EntryDisk {
		s.DiskID = entry.DiskID
		return nil
	}
	if s.replicas == nil {
		s.replicas = map[cell.TileID]*replica{}
	}
	if s.replicas[entry.Tile] == nil {
		s.replicas[entry.Tile] = &replica{}
	}
	return s.replicas[entry.Tile].apply(entry)
}

// ListCopies yields each replica that has an epoch, in no particular order. node is the directory's.
func (s *StoredReplicas) ListCopies(node topology.NodeID) iter.Seq2[cell.TileID, StoredCopy] {
	return func(yield func(cell.TileID, StoredCopy) bool) {
		for tile, r := range s.replicas {
			if !r.isEmpty() && !yield(tile, StoredCopy{r.getState(), node, r.fence, r.commitEnd}) {
				return
			}
		}
	}
}

// ReadLog returns the retained bytes of the replica of tile, which may end in a part of a record.
func (s *StoredReplicas) ReadLog(tile cell.TileID) []byte {
	log := &s.replicas[tile].log
	return log.read(nil, log.start, log.end)
}

// ChooseStoredCopy returns the index of the copy that an election among all of them would adopt after a restart. conflictIndex is
// -1, unless that election would wait because the headers show the copy with that index to be of another history or time.
func ChooseStoredCopy(copies []StoredCopy) (greatestIndex, conflictIndex int) {
	var ballot quorum.Ballot
	for _, copied := range copies {
		ballot.SetVote(copied.makeVote())
	}
	greatest, header := ballot.FindGreatest()
	greatestIndex = slices.IndexFunc(copies, func(copied StoredCopy) bool { return copied.Node == greatest.Node })
	isLater := isLaterCopy(&ballot, greatest)
	return greatestIndex, slices.IndexFunc(ballot.Votes, func(v quorum.Vote) bool {
		return haveForked(getAnsweredHistory(greatest.Node, greatest.Answer), getAnsweredHistory(v.Node, v.Answer)) ||
			contradictsRoot(&ballot, &v, greatest) || isLater && isRolledBack(&v, &header)
	})
}
