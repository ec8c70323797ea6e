package quorum

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestCanServeWithoutCountsGroupsAndRelays(t *testing.T) {
	makePeer := func(id topology.NodeID, site string) *topology.Peer {
		peer := &topology.Peer{ID: id}
		peer.Machine, peer.Site = "machine of "+site, site
		return peer
	}
	a, b, c, d := makePeer(1, "a"), makePeer(2, "b"), makePeer(3, "c"), makePeer(4, "d")
	for name, test := range map[string]struct {
		groups        []wire.VoterGroup
		relay         *topology.Peer
		expected      bool
		expectedRelay *topology.Peer
	}{
		"direct":                     {expected: true},
		"group of the remaining two": {groups: []wire.VoterGroup{{a.ID, b.ID}}},
		"group with the stopped one": {groups: []wire.VoterGroup{{a.ID, c.ID}}, expected: true},
		"stopped relay":              {relay: c, expectedRelay: c},
		"running relay":              {relay: d, expected: true},
	} {
		view := VoterView{Usable: []*topology.Peer{a, b, c}, VoterCount: 3, Groups: test.groups}
		view.AddRelay(b.ID, test.relay)
		isStopped := func(node *topology.Peer) bool { return node == c }
		if actual, relay := view.CanServeWithout(isStopped), view.FindRequiredRelay(isStopped); actual != test.expected || relay != test.expectedRelay {
			t.Errorf("%s: got %t and the relay %v, expected %t and %v", name, actual, relay, test.expected, test.expectedRelay)
		}
	}
}
