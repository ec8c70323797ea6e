package scenario

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func TestRestartedBackupHasRejoinedOnlyOnceAnotherReplicaMayStop(t *testing.T) {
	s := startReplicaSet(t)
	s.c.Crash()
	s.RunFor(settleTime)
	s.commit(s.a, privateKey)
	appends := intercept[wire.Append](s.scenario, nil, s.c)
	s.c.Start()
	s.RunFor(settleTime)
	s.require(s.c.State() == node.StateReady, "c to be ready, since no tile prefers it")
	s.require(s.c.StateMachine().DescribeRejoin() != "", "c not to have rejoined without the log")

	s.remove(appends)
	s.waitUntil("c to rejoin", func() bool { return s.c.StateMachine().DescribeRejoin() == "" })
	s.b.Crash()
	s.requireOutcome(s.submitAt(s.a), promise.OutcomeAcknowledged)
}
