package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxDiskEvidenceAge is the age up to which a durable write shows that the disk works. It also bounds the rate of test writes.
const maxDiskEvidenceAge = time.Second

// stopEvidence is what a check requests for ListRequiredMachines, because no owner observes it. It is zero in a check with a maxAge.
type stopEvidence struct {
	// A write to the local disk must have ended after minWriteTime.
	minWriteTime time.Duration
	// otherBackups lists the nodes with which this one would have to commit if an owner stopped.
	otherBackups []*contact
}

func (h *Host) requestStopEvidence() (evidence stopEvidence) {
	for _, l := range h.logs {
		if !l.isVoter() {
			continue
		}
		evidence.minWriteTime = max(h.Clock.Now-maxDiskEvidenceAge, 1)
		for _, c := range l.listOtherVoters() {
			if l.owner == nil && c != l.leader.contact && !slices.Contains(evidence.otherBackups, c) {
				evidence.otherBackups = append(evidence.otherBackups, c)
				c.beginLinkTest()
			}
		}
	}
	if evidence.minWriteTime != 0 {
		h.Health.RequestWriteSince(evidence.minWriteTime)
	}
	return evidence
}

func (h *Host) awaitsStopEvidence(check Check) bool {
	return !h.isDiskShownWorking(check) && !h.Health.HasFault || slices.ContainsFunc(check.otherBackups, func(c *contact) bool {
		return !c.isSilent() && !c.isShownReachable(check) && h.Clock.Now < time.Duration(check.startTime)+reachTimeout
	})
}

// linkTest probes a node until it answers or for reachTimeout. It raises no suspicion, so that a survey causes no failover.
type linkTest struct {
	linkTestStartTime uint64
	linkTestTimer     timer.Timer
}

// linkTestInterval gives a survey of 200 ms five attempts.
const linkTestInterval = 40 * time.Millisecond

func (c *contact) beginLinkTest() {
	c.linkTestStartTime = c.sendUntrackedProbe()
	c.linkTestTimer.SetAfter(linkTestInterval)
}

func (c *contact) continueLinkTest() {
	if c.grant.RequestTime < c.linkTestStartTime && c.host.Clock.Now <= time.Duration(c.linkTestStartTime)+reachTimeout {
		c.sendUntrackedProbe()
		c.linkTestTimer.SetAfter(linkTestInterval)
	}
}

func (h *Host) isDiskShownWorking(check Check) bool {
	return check.minWriteTime == 0 || h.Health.HasWrittenSince(check.minWriteTime)
}

func (c *contact) isShownReachable(check Check) bool { return c.grant.RequestTime > check.startTime }

func (l *Log) isVoter() bool { return l.header.GetMember(l.host.self.Node).IsVoter }

func (l *Log) listOtherVoters() []*contact {
	return slices.DeleteFunc(l.listReplicas(), func(c *contact) bool { return !l.header.GetMember(c.node.ID).IsVoter })
}

// ListRequiredMachines returns the machines and sites without which a log that the node owns or backs up would stop, each with one such log and the reason.
func (h *Host) ListRequiredMachines(check Check) map[string]string {
	reasons := map[string]string{}
	for _, l := range h.logs {
		var voters, replicas []*topology.Peer
		switch {
		case l.owner != nil:
			voters, replicas = l.owner.listUsableVoters(check)
		case l.leader.contact != nil && l.isVoter() && check.ends != nil:
			voters, replicas = l.listReachableVoters(check)
		}
		view := quorum.VoterView{Usable: voters, VoterCount: l.header.CountVoters(), Groups: quorum.ListGroups(&l.header)}
		for _, voter := range voters {
			if relay := h.findRelay(voter.ID); relay != nil {
				view.AddRelay(voter.ID, relay)
				replicas = append(replicas, relay)
			}
		}
		for _, replica := range replicas {
			for _, name := range []string{replica.Machine, replica.Site} {
				// A backup's view says nothing about a stop of its own site.
				if name == "" || reasons[name] != "" || l.owner == nil && h.Topology.Self.IsIn(name) {
					continue
				}
				isStopped := func(node *topology.Peer) bool { return node.IsIn(name) }
				if relay := view.FindRequiredRelay(isStopped); relay != nil {
					reasons[name] = fmt.Sprintf("the other voters of tile %q reach each other only through node %q; drain its machine, or restore the link between their sites", l.getName(), relay.Name)
				} else if !view.CanServeWithout(isStopped) {
					reasons[name] = fmt.Sprintf("tile %q lacks healthy, current voters on two other machines that reach each other", l.getName())
				}
			}
		}
	}
	return reasons
}

// findRelay returns the relay of the path to node, or nil if that is direct.
func (h *Host) findRelay(node topology.NodeID) *topology.Peer {
	if node == h.self.Node {
		return nil
	}
	return h.Topology.NodesByID[h.Link.GetPeer(node).Relay]
}

// ListRelayedPaths returns that field of wire.Report.
func (h *Host) ListRelayedPaths() (paths []wire.RelayedPath) {
	for _, c := range h.contacts {
		if len(c.backups) > 0 && c.peer.Relay != 0 {
			paths = append(paths, wire.RelayedPath{Node: c.node.ID, Relay: c.peer.Relay})
		}
	}
	return paths
}

// listUsableVoters returns quorum.VoterView.Usable as the owner sees it, and all replicas.
func (o *Owner) listUsableVoters(check Check) (voters, replicas []*topology.Peer) {
	h := o.host
	if replicas = append(replicas, h.Topology.Self); !h.Health.IsUnhealthy() && h.isDiskShownWorking(check) {
		voters = append(voters, h.Topology.Self)
	}
	for _, b := range o.backups {
		if replicas = append(replicas, b.node); o.isStable() && b.isReadyVoter() && b.isShownCurrent(check) && !b.isUnhealthy() {
			voters = append(voters, b.node)
		}
	}
	return voters, replicas
}

// listReachableVoters returns quorum.VoterView.Usable as a backup sees it, and the voters on other machines. The
// backup's links and disk say nothing about a stop of its own machine.
func (l *Log) listReachableVoters(check Check) (voters, replicas []*topology.Peer) {
	self := l.host.Topology.Self
	if l.host.isDiskShownWorking(check) {
		voters = append(voters, self)
	}
	for _, c := range l.listOtherVoters() {
		if c == l.leader.contact || c.isShownReachable(check) {
			voters = append(voters, c.node)
		}
		if c.node.Machine != self.Machine {
			replicas = append(replicas, c.node)
		}
	}
	return voters, replicas
}

// isStable reports that the present epoch has committed, and that no other has begun.
func (o *Owner) isStable() bool { return o.epoch == epochCommitted && !o.isFenced() }

// isReady reports that the replica is a verified voter, holds the log and is not shutting down.
func (b *backup) isReady() bool { return b.isVerified() && b.isCurrent() && !b.isLeaving() }
