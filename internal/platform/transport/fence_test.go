package transport

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func (r *conflictRecorder) NoteRemovedPeer(topology.NodeID) bool { return r.fencesPeers }

func (r *conflictRecorder) HandleFence(revision uint64) { r.fenceRevision = revision }

// The initiator has a controller, and so would ignore a mere removal notice of another history.
func TestRemovedPeerObeysTheFenceOfAConfirmedNode(t *testing.T) {
	const forkRevision, restoredRevision = 5, 3000
	restored := &clusterstate.State{Revision: restoredRevision, Gaps: []clusterstate.Gap{{From: forkRevision, To: restoredRevision}}}
	for _, test := range []struct {
		revision                             uint64
		isFenced, isConfirmed, hasController bool
		expected                             uint64
	}{
		{forkRevision, true, true, false, restoredRevision}, {forkRevision, false, true, true, 0}, {forkRevision, true, false, false, 0},
		{forkRevision + 1, true, true, true, restoredRevision}, {forkRevision + 1, true, true, false, 0},
	} {
		n := newTestNetwork(t)
		initiator := &conflictRecorder{hasCurrentState: true, hasController: true, state: &clusterstate.State{Revision: test.revision}}
		responder := &conflictRecorder{hasCurrentState: test.isConfirmed, hasController: test.hasController, state: restored}
		responder.fencesPeers = test.isFenced
		n.endpoints[1].topology.Self.ID = topology.NewNodeID("n1")
		n.setVersion(0, 7, 2)
		n.setVersion(1, 7, 1)
		n.endpoints[0].conflicts, n.endpoints[1].conflicts = responder, initiator
		n.send(1, "refused")
		n.expectReceived(0)
		if initiator.fenceRevision != test.expected {
			t.Errorf("%+v: the initiator got a fence of revision %d", test, initiator.fenceRevision)
		}
	}
}

func TestFirstHandshakeOfADiscardedHistoryIsRefusedDuringTheGracePeriod(t *testing.T) {
	n := newTestNetwork(t)
	restored := &clusterstate.State{Revision: 3000, Gaps: []clusterstate.Gap{{From: 1, To: 3000}}}
	initiator := &conflictRecorder{hasCurrentState: true, hasController: true, state: &clusterstate.State{Revision: 5}}
	n.endpoints[0].conflicts = &conflictRecorder{hasCurrentState: true, hasController: true, fencesPeers: true, state: restored}
	n.endpoints[1].conflicts = initiator
	n.endpoints[1].topology.Self.ID = topology.NewNodeID("n1")
	n.setVersion(0, 7, 2)
	n.setVersion(1, 7, 1)
	n.endpoints[0].addPeer(n.endpoints[1].topology.Self).expiresAt = n.endpoints[0].now.Add(topology.RemovalGracePeriod)
	n.send(1, "refused")
	n.expectReceived(0)
	if initiator.fenceRevision != restored.Revision {
		t.Errorf("the initiator got a fence of revision %d, expected %d", initiator.fenceRevision, restored.Revision)
	}
}

func TestFencedPeerOfADiscardedHistoryKeepsItsSessionDuringTheGracePeriod(t *testing.T) {
	n := newTestNetwork(t)
	id := n.endpoints[1].topology.Self.ID
	restored := &clusterstate.State{Revision: 3000, Gaps: []clusterstate.Gap{{From: 1, To: 3000}}}
	restored.Losses = clusterstate.Losses{Nodes: []clusterstate.LostNode{{ID: id, Revision: 1}}, AbandonmentRevision: restored.Revision}
	n.endpoints[0].conflicts = &conflictRecorder{hasCurrentState: true, hasController: true, state: restored}
	n.endpoints[1].conflicts = &conflictRecorder{hasCurrentState: true, state: &clusterstate.State{Revision: 5}}
	n.setAddresses(n.addresses[0].String())
	for _, payload := range []string{"ping", "fence"} {
		n.send(0, payload)
		n.expectReceived(1, payload)
	}
}
