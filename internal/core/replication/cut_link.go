package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// An owner A that cannot reach voter C does not exclude it while voter B reaches it. If B then restarts, only an
// election with all three can verify B, and only B can hold one. A therefore resigns in favour of B.

// cutOffEvidence describes the consecutive answers in which a voter has not found silent a voter that the owner does.
type cutOffEvidence struct {
	witness                 uint64
	firstSeenAt, lastSeenAt time.Duration
}

// witnessTimeoutCount is the time, in failure timeouts, in which a witness that has just started finds a failed node silent.
const witnessTimeoutCount = 3

// findSilentVoter returns 0 if there is none.
func (o *Owner) findSilentVoter() topology.NodeID {
	for _, b := range o.backups {
		if b.member.Node != 0 && b.isSilent() {
			return b.node.ID
		}
	}
	return 0
}

// resignIfCutOff takes an answer in the owner's election, and reports whether the owner has resigned.
func (o *Owner) resignIfCutOff(v quorum.Vote) bool {
	e, now, evidence := o.log.election, o.host.Clock.Now, &o.cutOff
	witness, silent := o.findBackup(v.Node), o.findSilentVoter()
	if e.phase != phaseQuery || witness == nil || !witness.member.IsVoter || !witness.isPlaced {
		return false
	}
	if silent == 0 || silent == v.Node || v.FindsSuspectSilent || o.canCommit() || len(e.ListMissing(&o.log.header)) == 0 {
		*evidence = cutOffEvidence{}
		return false
	}
	// After a longer gap the witness may have stopped probing.
	if evidence.witness != v.Nonce || now-evidence.lastSeenAt >= suspicionProbeDuration {
		*evidence = cutOffEvidence{witness: v.Nonce, firstSeenAt: now}
	}
	if evidence.lastSeenAt = now; now-evidence.firstSeenAt < max(witnessTimeoutCount*o.host.FailureTimeout, time.Second) {
		return false
	}
	o.host.Logger.Warn("resigning in favour of a replica that reaches both others", "tile", o.log.getName(), "successor", witness.node.Name)
	o.resign(witness.node)
	return true
}
