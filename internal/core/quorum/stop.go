package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// VoterView is what one replica knows of a log's voters. Every advice to stop a machine or a site rests on it.
type VoterView struct {
	// Usable lists the voters that are verified, current and healthy. VoterCount includes the others.
	Usable     []*topology.Peer
	VoterCount int
	// Groups is from the log's header, and may outlast a change of the sites. MayHaveGroups stands in if that is not known.
	Groups        []wire.VoterGroup
	MayHaveGroups bool
	// Relays holds the relay of each voter that the replica does not reach directly.
	Relays map[topology.NodeID]*topology.Peer
}

// CanServeWithout reports whether the log stays writable once the nodes that isStopped selects have stopped.
// A voter behind a stopped relay counts as stopped, since no other relay is known to reach it.
func (v *VoterView) CanServeWithout(isStopped func(*topology.Peer) bool) bool {
	isLost := func(voter *topology.Peer) bool {
		return isStopped(voter) || v.Relays[voter.ID] != nil && isStopped(v.Relays[voter.ID])
	}
	if len(v.Groups) == 0 && !v.MayHaveGroups {
		return CanCommitWithout(v.Usable, isLost)
	}
	remaining := slices.DeleteFunc(slices.Clone(v.Usable), isLost)
	isOneGroup := slices.ContainsFunc(v.Groups, func(group wire.VoterGroup) bool {
		return !slices.ContainsFunc(remaining, func(voter *topology.Peer) bool { return !slices.Contains(group[:], voter.ID) })
	})
	return 2*len(remaining) > v.VoterCount && topology.CountFailureDomains(remaining) >= 2 && !isOneGroup
}

// FindRequiredRelay returns a stopped relay without which the log fails CanServeWithout, if that is the only cause, and otherwise nil.
func (v *VoterView) FindRequiredRelay(isStopped func(*topology.Peer) bool) *topology.Peer {
	direct := *v
	if direct.Relays = nil; v.CanServeWithout(isStopped) || !direct.CanServeWithout(isStopped) {
		return nil
	}
	for _, voter := range v.Usable {
		if relay := v.Relays[voter.ID]; relay != nil && isStopped(relay) {
			return relay
		}
	}
	return nil
}

// AddRelay records that voter is reached through relay, unless that is nil.
func (v *VoterView) AddRelay(voter topology.NodeID, relay *topology.Peer) {
	if relay == nil {
		return
	}
	if v.Relays == nil {
		v.Relays = map[topology.NodeID]*topology.Peer{}
	}
	v.Relays[voter] = relay
}

// ListGroups returns the groups of header.
func ListGroups(header *stored.Header) (groups []wire.VoterGroup) {
	for index, member := range header.Members {
		if earlier := slices.IndexFunc(header.Members[:index], member.IsGroupedWith); earlier >= 0 {
			groups = append(groups, wire.VoterGroup{header.Members[earlier].Node, member.Node})
		}
	}
	return groups
}
