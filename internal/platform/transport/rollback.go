package transport

import (
	"fmt"
	"sync/atomic"
	"time"
)

// If a restore leaves one directory out, its later topology spreads to the restored nodes like any that they have missed, and
// deletes the tiles that the restore was meant to bring back. The disks cannot tell the two cases apart, but the hosts can: each
// records the generation that its node has stored. A node is rolled back while its state is of an earlier one, and no controller has
// confirmed it.
//
// One rolled-back machine is an old copy, and must catch up. Two are more than the fault model has, so they are part of a restore.
// They then give no session to a peer with a later generation, unless that is confirmed, rolled back too, or trusted by the
// operator. Both directories stay as they are. Once the restored nodes have a controller, its gap takes over.

const (
	// rollbackSurveyTime is how long a rolled-back node waits for a second one to show itself.
	rollbackSurveyTime = 5 * time.Second
	// laterPeerLifetime exceeds the interval of a refused peer's handshakes.
	laterPeerLifetime = 3 * time.Second
)

// rollback is a node's evidence of a restore.
type rollback struct {
	// recordedGeneration and isDiskTrusted are those of Config.
	recordedGeneration uint64
	isDiskTrusted      bool
	// surveyDeadline is zero until the first handshake.
	surveyDeadline time.Time
	// rolledBackPeerName is that of a node on another machine, or "".
	rolledBackPeerName string
	laterPeer          atomic.Pointer[laterPeer]
}

type laterPeer struct {
	description string
	refusedAt   time.Time
}

// DescribeLaterPeer returns why the node refuses a peer that a restore has left out, or "". Any goroutine may call it.
func (t *Transport) DescribeLaterPeer(now time.Time) string {
	if refused := t.endpoint.laterPeer.Load(); refused != nil && now.Sub(refused.refusedAt) < laterPeerLifetime {
		return refused.description
	}
	return ""
}

func (e *endpoint) isRolledBack() bool {
	return e.topology.Origin != 0 && e.topology.Generation < e.recordedGeneration && !e.conflicts.HasCurrentState()
}

// noteRolledBackPeer runs for each new session.
func (e *endpoint) noteRolledBackPeer(p *peer) {
	if p.introduction.isRolledBack && p.Machine != e.topology.Self.Machine {
		e.rolledBackPeerName = p.Name
	}
}

// refuseLaterPeer reports whether the handshake with sender must fail.
func (e *endpoint) refuseLaterPeer(p *peer, sender *introduction) (isRefused bool) {
	if !e.isRolledBack() {
		return false
	}
	if e.surveyDeadline.IsZero() {
		e.surveyDeadline = e.now.Add(rollbackSurveyTime)
	}
	if sender.Generation <= e.topology.Generation || sender.isConfirmed || sender.isRolledBack || sender.isDiskTrusted {
		return false
	}
	if e.rolledBackPeerName == "" && !e.now.Before(e.surveyDeadline) {
		return false
	}
	e.counters.drop(dropOtherCluster, 1)
	if e.rolledBackPeerName != "" {
		e.laterPeer.Store(&laterPeer{refusedAt: e.now, description: fmt.Sprintf("node %q is of another history: it has generation %d, while this "+
			"node and %q were restored to generation %d; stop it, copy its directory elsewhere, and restore it from the same backup",
			p.Name, sender.Generation, e.rolledBackPeerName, e.topology.Generation)})
	}
	return true
}
