package identity

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

type testNode struct {
	*Judge
	clock       timer.Clock
	isConfirmed bool
	refusals    []string
}

func newTestNode(isConfirmed bool) *testNode {
	n := &testNode{isConfirmed: isConfirmed}
	n.clock.Now = time.Minute
	n.Judge = NewJudge(n, &n.clock, slog.New(slog.DiscardHandler))
	return n
}

func (n *testNode) HasCurrentState() bool { return n.isConfirmed }

func (n *testNode) HandleRefusal(reason string) { n.refusals = append(n.refusals, reason) }

func TestOnlyAnUnconfirmedNodeYieldsAndOnlyToAConfirmedPeer(t *testing.T) {
	for description, report := range map[string]func(*Judge, Peer){
		"another cluster": (*Judge).HandleOtherCluster, "another history": (*Judge).HandleOtherState,
	} {
		for _, test := range []struct{ isConfirmed, isPeerConfirmed, isDisputed, isRefused bool }{
			{true, true, false, false}, {true, false, false, false}, {false, false, true, false}, {false, true, true, true},
		} {
			n := newTestNode(test.isConfirmed)
			report(n.Judge, Peer{Name: "first", IsConfirmed: test.isPeerConfirmed})
			report(n.Judge, Peer{Name: "second", IsConfirmed: test.isPeerConfirmed})
			isRefused := len(n.refusals) == 1 && strings.Contains(n.Refusal(), description+` than that of node "first"`)
			if n.IsDisputed() != test.isDisputed || isRefused != test.isRefused || (n.Refusal() != "") != isRefused || n.IsMuted() {
				t.Errorf("%s, %+v: disputed: %t, muted: %t, refusals: %q", description, test, n.IsDisputed(), n.IsMuted(), n.refusals)
			}
			n.isConfirmed = true
			if n.IsDisputed() != test.isRefused {
				t.Errorf("%s, %+v: after a confirmation, the directory is disputed: %t", description, test, n.IsDisputed())
			}
		}
	}
}

func TestForkedLogRefusesAndMutesAConfirmedNode(t *testing.T) {
	for _, mustYield := range []bool{false, true} {
		n := newTestNode(true)
		n.HandleForkedLog("peer", mustYield)
		if n.IsMuted() != mustYield || n.IsDisputed() != mustYield || (len(n.refusals) == 1) != mustYield {
			t.Errorf("mustYield %t: muted: %t, disputed: %t, refusals: %q", mustYield, n.IsMuted(), n.IsDisputed(), n.refusals)
		}
	}
}

// makeLaterView returns the view of replica 1 of a state that has a gap after revision 10, and a later topology.
func makeLaterView(peers map[topology.NodeID]*link.Peer) StateView {
	replicas := []*topology.Peer{{ID: 1, Machine: "a"}, {ID: 2, Machine: "b"}, {ID: 3, Machine: "c"}}
	local := &topology.Local{Self: replicas[0]}
	local.SetRoutes(nil, &topology.Route{Replicas: replicas})
	state := &clusterstate.State{Revision: 5002, Gaps: []clusterstate.Gap{{From: 10, To: 5000}}, Document: &clusterstate.Document{Revision: 5001}}
	return StateView{State: state, Local: local, GetPeer: func(id topology.NodeID) *link.Peer { return peers[id] }}
}

func TestRevisionSharesTheHistoryOnlyOutsideKnownAndPossibleGaps(t *testing.T) {
	state := makeLaterView(nil).State
	for revision, expected := range map[uint64]bool{0: true, 10: true, 11: false, 4999: false, 5000: true, 5003: true, 5002 + clusterstate.MinGapSize: false} {
		if actual := MayShareHistory(state, revision); actual != expected {
			t.Errorf("revision %d may share the history: %t, expected %t", revision, actual, expected)
		}
	}
}

func TestLaterStateIsWithheldForADelayOrWhileBothOtherReplicasAreRestored(t *testing.T) {
	n, peers := newTestNode(false), map[topology.NodeID]*link.Peer{1: {}, 2: {Revision: 10}, 3: {Revision: 5002}}
	view := makeLaterView(peers)
	expectWithheld := func(revision uint64, expected bool) {
		t.Helper()
		peers[2].LastHeardAt, peers[3].LastHeardAt = n.clock.Now, n.clock.Now
		if actual := n.WithholdsState(view, revision); actual != expected {
			t.Errorf("at %v the state is withheld from revision %d: %t, expected %t", n.clock.Now, revision, actual, expected)
		}
	}
	expectWithheld(0, false)
	expectWithheld(5000, false)
	expectWithheld(10, true)
	n.clock.Now += restoreDelay
	expectWithheld(10, false)
	peers[3].Revision = 9
	expectWithheld(10, true)
	view.IsDiskTrusted = true
	expectWithheld(10, false)
	view.IsDiskTrusted, n.isConfirmed = false, true
	expectWithheld(10, false)
}

// K228: a site with a temporary replica was wiped and took the revision of a lagging site, and the current one refused its directory.
func TestOldCopiesInOneFailureDomainAreNoRestore(t *testing.T) {
	for secondSite, expected := range map[string]bool{"west": false, "south": true} {
		n := newTestNode(false)
		restored := &link.Peer{Revision: 10, LastHeardAt: n.clock.Now}
		view := makeLaterView(map[topology.NodeID]*link.Peer{1: {}, 2: restored, 3: restored})
		for index, site := range []string{"east", "west", secondSite} {
			view.Local.StateRoute.Replicas[index].Site = site
		}
		if actual := n.HasMissedRestore(view); actual != expected {
			t.Errorf("with old copies in west and %s, the node has missed a restore: %t, expected %t", secondSite, actual, expected)
		}
	}
}
