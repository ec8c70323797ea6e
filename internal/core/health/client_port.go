package health

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A partner blames a client port only if it can connect to another, the control. Otherwise the fault may be its own. A
// machine that is down is no control, so the link's pings choose one:
//
//	A -> B       HealthQuery(TestsClientPort)
//	B -> A       a connection attempt, which fails
//	B -> C, D    Ping, repeated with each of A's queries
//	D -> B       Pong
//	B -> D       a connection attempt, which succeeds
//	B -> A       HealthAnswer(IsPortUnreachable)
//
// If no third machine answers, the control is B's own port, as in a cluster of two machines.

const (
	// maxControlCount leaves a candidate although one more machine, or a few of one site, are down.
	maxControlCount = 3
	// controlPingCount pings all fail less than once in 100,000 tests at 2% loss each way.
	controlPingCount = 4
)

// portTest is a partner's test of the client port of one node.
type portTest struct {
	monitor *Monitor
	target  topology.NodeID
	answer  *wire.HealthAnswer
	// candidates holds the nodes that may be the control, from the failure of the first attempt until one is chosen.
	candidates []*link.Peer
	// The candidates have had pingCount pings since failedAt.
	failedAt  time.Duration
	pingCount int
}

func (m *Monitor) beginPortTest(target topology.NodeID, answer *wire.HealthAnswer) *portTest {
	t := &portTest{monitor: m, target: target, answer: answer}
	m.DialClientPort(target, t.handleFirstAttempt)
	return t
}

func (t *portTest) handleFirstAttempt(isReached bool) {
	m := t.monitor
	if isReached {
		t.answer.HasDialed = true
		return
	}
	t.failedAt = m.Clock.Now
	for _, node := range m.ListPartners(maxControlCount + 1) {
		if node != t.target {
			t.candidates = append(t.candidates, m.Link.GetPeer(node))
		}
	}
	if len(t.candidates) == 0 {
		t.dialControl(m.Self)
	}
	t.advance()
}

// advance chooses the control, or pings the candidates again.
func (t *portTest) advance() {
	m := t.monitor
	index := slices.IndexFunc(t.candidates, func(peer *link.Peer) bool { return peer.LastHeardAt >= t.failedAt })
	mayStillAnswer := func(peer *link.Peer) bool { return m.Clock.Now-t.failedAt <= peer.RoundTrip.GetTimeout(1) }
	switch {
	case len(t.candidates) == 0:
	case index >= 0:
		t.dialControl(t.candidates[index].ID)
	case t.pingCount > controlPingCount && !slices.ContainsFunc(t.candidates, mayStillAnswer):
		t.dialControl(m.Self)
	default:
		t.pingCount++
		for _, peer := range t.candidates {
			m.Link.Send(peer, wire.ClassCommit, []byte{byte(wire.TypePing)})
		}
	}
}

func (t *portTest) dialControl(control topology.NodeID) {
	t.candidates = nil
	t.monitor.DialClientPort(control, func(isReached bool) { t.answer.HasDialed, t.answer.IsPortUnreachable = true, isReached })
}
