package promise

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// replicaState is what one process has synced for one tile.
type replicaState struct {
	fence  stored.Fence
	header stored.Header
	// awaitsEpoch is set from a higher fence until an epoch with its number.
	awaitsEpoch bool
	// servedOwnerEpoch is the highest owner epoch that had served the tile when the fence was stored.
	servedOwnerEpoch uint64
}

// checkFence requires that a fenced replica takes nothing from an earlier epoch. A write would be lost
// only if that epoch's records also won a later election, which random faults rarely reach.
func (c *Checker) checkFence(n *sim.Node, entry *stored.Entry) {
	replicas := c.getRecord(n).replicas
	if replicas[entry.Tile] == nil {
		replicas[entry.Tile] = &replicaState{}
	}
	state, number := replicas[entry.Tile], entry.Header.Epoch.Number
	isBroken := false
	switch entry.Type {
	case stored.EntryFence:
		isBroken = entry.Fence.Number < state.fence.Number
		state.fence, state.awaitsEpoch = entry.Fence, entry.Fence.Number > state.header.Epoch.Number
		state.servedOwnerEpoch = c.getTileHistory(entry.Tile).findOwnerEpochBefore(c.cluster.Now()).number
	case stored.EntryInstall:
		c.checkAdoption(n, entry, state)
		delete(c.getRecord(n).replayedHeaders, entry.Tile)
		c.checkVoterMachines(n, entry)
		state.header, state.awaitsEpoch = entry.Header, state.awaitsEpoch && number < state.fence.Number
		isBroken = number != 0 && state.awaitsEpoch && state.fence.Candidate.Node != n.ID
		c.recordHeader(n, entry)
	case stored.EntryAppend:
		// An owner that has fenced itself for a change of voters keeps its own records.
		isBroken = state.awaitsEpoch && state.fence.Candidate.Node != n.ID
	}
	if isBroken {
		c.cluster.Failf("P1: %s changes its replica of %s for an epoch below its fence %d", n, c.cluster.DescribeTile(entry.Tile), state.fence.Number)
	}
}

// checkAdoption requires that the winner of an election continues the latest owner epoch. It shows an election by
// replaced replicas even if no client uses their owner.
func (c *Checker) checkAdoption(n *sim.Node, entry *stored.Entry, state *replicaState) {
	header := &entry.Header
	// The replicas of a removed tile answer without their logs, but store no further epoch, so none commits.
	// Those of an abandoned attempt to create a tile may elect, but never serve, which checkNewOwnerEpoch would show.
	if placement := c.cluster.State.Find(entry.Tile); placement == nil || header.Revision < placement.AttemptRevision ||
		!state.awaitsEpoch || state.fence.Candidate.Node != n.ID || header.Epoch.Number != state.fence.Number {
		return
	}
	if adopted := header.Ancestors[0].Epoch.Number; adopted != 0 && adopted < state.servedOwnerEpoch {
		c.cluster.Failf("P9: %s wins an election of %s with the log of epoch %d, but owner epoch %d had already served",
			n, c.cluster.DescribeTile(entry.Tile), adopted, state.servedOwnerEpoch)
	}
}

// ExpectColocatedVoters reports that a test gives tile two voters on one machine, as an earlier release could.
func (c *Checker) ExpectColocatedVoters(tile string) {
	c.getTileHistory(c.cluster.GetTileID(tile)).hasColocatedVoters = true
}

// checkVoterMachines requires that no header has two voters on one machine, so that any two voters can commit.
func (c *Checker) checkVoterMachines(n *sim.Node, entry *stored.Entry) {
	var machines []*sim.Machine
	for _, member := range entry.Header.Members {
		if !member.IsVoter {
			continue
		}
		machine := c.cluster.GetNodeByID(member.Node).Machine
		if slices.Contains(machines, machine) && !c.getTileHistory(entry.Tile).hasColocatedVoters {
			c.cluster.Failf("P8: %s stores a header of %s with two voters on %s", n, c.cluster.DescribeTile(entry.Tile), machine.Name)
		}
		machines = append(machines, machine)
	}
}

func (c *Checker) recordHeader(n *sim.Node, entry *stored.Entry) {
	history := c.getTileHistory(entry.Tile)
	if placement := c.cluster.State.Find(entry.Tile); placement != nil && entry.Header.Revision < placement.AttemptRevision {
		return
	}
	if history.electees[entry.Header.OwnerEpoch] == nil {
		history.electees[entry.Header.OwnerEpoch] = n
	}
	for _, member := range append([]stored.Member{{Process: stored.Process{Node: n.ID}}}, entry.Header.Members...) {
		if holder := c.cluster.GetNodeByID(member.Node); !slices.Contains(history.holders, holder) {
			history.holders = append(history.holders, holder)
		}
	}
}

// recordReplayedHeader keeps the last header of each tile that a starting process reads from its disk.
func (c *Checker) recordReplayedHeader(n *sim.Node, entry *stored.Entry) {
	if entry.Type == stored.EntryInstall {
		c.getRecord(n).replayedHeaders[entry.Tile] = entry.Header
	}
}

// listRunningHeaders returns the header of tile at each running holder, whether its process has stored or replayed that.
func (c *Checker) listRunningHeaders(tile cell.TileID) (headers []stored.Header) {
	for _, n := range c.getTileHistory(tile).holders {
		record := c.getRecord(n)
		if header, isReplayed := record.replayedHeaders[tile]; isReplayed && n.IsRunning() {
			headers = append(headers, header)
		} else if state := record.replicas[tile]; state != nil {
			headers = append(headers, state.header)
		}
	}
	return headers
}

// HasVerifiedMajority reports that the latest header at the running replicas of a tile lists two of their
// processes in each of its sets of voters. P8 then has no exception.
func (c *Checker) HasVerifiedMajority(tile cell.TileID) bool {
	var latest stored.Header
	headers := c.listRunningHeaders(tile)
	for _, header := range headers {
		if header.Epoch.Compare(latest.Epoch) > 0 {
			latest = header
		}
	}
	for _, header := range headers {
		latest.MergeHolders(&header)
	}
	isVerified := func(member stored.Member) bool {
		n := c.cluster.GetNodeByID(member.Node)
		return n.IsRunning() && n.Nonce == member.Nonce
	}
	// Of four voters, any one may be missing, or both temporary ones.
	lacksPermanentVoterAndAnother := func(isInSet func(stored.Member) bool) bool {
		missing := slices.DeleteFunc(slices.Clone(latest.Members), func(member stored.Member) bool { return !isInSet(member) || isVerified(member) })
		return len(missing) >= 2 && slices.ContainsFunc(missing, func(member stored.Member) bool { return !member.IsTemporary })
	}
	return latest.HasTwoOfEachSet(isVerified) && !lacksPermanentVoterAndAnother(func(member stored.Member) bool { return member.IsVoter }) &&
		!lacksPermanentVoterAndAnother(func(member stored.Member) bool { return member.WasVoter })
}
