package transport

import (
	"bytes"
	"net/netip"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const newOrigin, replacedOrigin = 7, 9

// replacementNetwork has a node of the new cluster as endpoint 0, and one of otherOrigin as endpoint 1.
type replacementNetwork struct {
	*testNetwork
	newNode *conflictRecorder
	notices []Replacement
}

func newReplacementNetwork(t *testing.T, otherOrigin uint64) *replacementNetwork {
	state := &clusterstate.State{Restore: clusterstate.Restore{Replaced: clusterstate.ReplacedCluster{Origin: replacedOrigin}}}
	n := &replacementNetwork{testNetwork: newTestNetwork(t), newNode: &conflictRecorder{state: state}}
	n.setVersion(0, newOrigin, 1)
	n.setVersion(1, otherOrigin, 1)
	n.endpoints[0].conflicts, n.endpoints[1].conflicts = n.newNode, &conflictRecorder{hasCurrentState: true}
	n.endpoints[1].onReplaced = func(replacement Replacement) { n.notices = append(n.notices, replacement) }
	return n
}

func (n *replacementNetwork) expectNotice(isExpected bool) {
	n.t.Helper()
	n.deliverAll()
	var expected []Replacement
	if isExpected {
		expected = []Replacement{{ReplacedOrigin: replacedOrigin, NewOrigin: newOrigin}}
	}
	if !slices.Equal(n.notices, expected) {
		n.t.Errorf("endpoint 1 got the notices %v, expected %v", n.notices, expected)
	}
}

func TestOnlyTheReplacedClusterObeysANoticeWhoeverDials(t *testing.T) {
	for _, otherOrigin := range []uint64{replacedOrigin, replacedOrigin + 1, newOrigin, 0} {
		for initiator := range 2 {
			n := newReplacementNetwork(t, otherOrigin)
			n.send(initiator, "greeting")
			n.expectNotice(otherOrigin == replacedOrigin)
		}
	}
}

func TestNewNodeYieldsToNoNodeOfTheReplacedCluster(t *testing.T) {
	for otherOrigin, expectedCount := range map[uint64]int{replacedOrigin: 0, replacedOrigin + 1: 1} {
		n := newReplacementNetwork(t, otherOrigin)
		n.send(0, "refused")
		n.expectReceived(1)
		if len(n.newNode.refusals) != expectedCount {
			t.Errorf("origin %d: the new node got the refusals %v, expected %d", otherOrigin, n.newNode.refusals, expectedCount)
		}
	}
}

func TestNoticeNeedsNoCommonNames(t *testing.T) {
	for _, id := range []topology.NodeID{2, 3} {
		n := newReplacementNetwork(t, replacedOrigin)
		n.endpoints[0].topology.Self.ID = id
		n.send(1, "refused")
		n.expectNotice(true)
	}
}

func TestNoticeNeedsTheClusterKey(t *testing.T) {
	n := newReplacementNetwork(t, replacedOrigin)
	n.endpoints[0].identity = deriveIdentity(t, "other", "n0")
	n.send(1, "refused")
	n.expectNotice(false)
}

func TestUnrequestedNoticeIsSentBeyondTheLimitOfAnswers(t *testing.T) {
	n := newReplacementNetwork(t, replacedOrigin)
	n.endpoints[0].noticeLimiter.SetBurst(0)
	(&Transport{endpoint: n.endpoints[0]}).SendReplacementNotice(n.endpoints[0].getReplacedOrigin(), []netip.AddrPort{n.addresses[1]})
	n.collectPackets(0)
	n.expectNotice(true)
}

func TestAlteredNoticeIsDropped(t *testing.T) {
	n := newReplacementNetwork(t, replacedOrigin)
	n.endpoints[0].sendNotice(n.addresses[1])
	n.collectPackets(0)
	notice := n.inFlight[0]
	n.inFlight = nil
	for index := headerSize; index < noticeSize; index++ {
		altered, truncated := notice, notice
		altered.content, truncated.content = bytes.Clone(notice.content), notice.content[:index]
		altered.content[index] ^= 1
		n.inFlight = append(n.inFlight, altered, truncated)
	}
	n.expectNotice(false)
	n.inFlight = append(n.inFlight, notice, notice)
	n.expectNotice(true)
}

func TestReplacedNodeTellsItsPeerAndAdmitsNoEmptyNode(t *testing.T) {
	for _, otherOrigin := range []uint64{replacedOrigin, 0} {
		n := newReplacementNetwork(t, otherOrigin)
		n.setVersion(0, replacedOrigin, 1)
		n.endpoints[0].ownReplacement = Replacement{ReplacedOrigin: replacedOrigin, NewOrigin: newOrigin}
		n.send(1, "dropped")
		n.expectNotice(otherOrigin == replacedOrigin)
		n.expectReceived(0)
	}
}
