package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// Slow answers lengthen the retransmission timeout, which must not delay the refusal.
func TestOwnerRefusesOneSecondAfterSlowBackupsVanish(t *testing.T) {
	s := startReplicaSet(t)
	for range 20 {
		s.b.StallDisk(300 * time.Millisecond)
		s.c.StallDisk(300 * time.Millisecond)
		s.commit(s.a, privateKey)
	}
	s.RunFor(10 * time.Millisecond)
	s.b.Crash()
	s.c.Crash()
	s.RunFor(time.Second)
	s.requireOutcome(s.submitAt(s.a), promise.OutcomeRefused)
	s.requireConvergence()
}

// No backup has taken the tile over meanwhile.
func TestPausedOwnerAcceptsWritesThatQueuedUp(t *testing.T) {
	s := startReplicaSet(t)
	s.reserveElection(soleTile, s.a)
	s.a.Pause()
	s.RunFor(settleTime)
	queued := s.submitAt(s.a)
	s.a.Resume()
	s.RunFor(100 * time.Microsecond)
	s.commit(s.a, privateKey)
	s.requireOutcome(queued, promise.OutcomeAcknowledged)
}

// A write that was told of its commit timeout must stay aborted, so that error needs a durable abort.
func TestAbortThatIsNotDurableIsNotReportedAsCommitTimeout(t *testing.T) {
	// After an early stall the owner resigns as unhealthy before it aborts the write. After a late one it aborts first.
	for name, stallDelay := range map[string]time.Duration{"early stall": 100 * time.Millisecond, "late stall": 700 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			s := startReplicaSet(t)
			acks := intercept[wire.AppendAck](s.scenario, nil, s.a)
			attempt := s.submitAt(s.a)
			s.RunFor(stallDelay)
			s.require(attempt.Outcome == promise.OutcomePending, "a pending write when the disk stalls")
			s.a.StallDisk(settleTime)
			s.requireOutcome(attempt, promise.OutcomeUnknown)

			s.a.Machine.LosePower()
			s.remove(acks)
			s.restart(s.a)
			s.requireConvergence()
		})
	}
}

func TestRetryWindowSurvivesWipe(t *testing.T) {
	const windowSize = 128
	s := startReplicaSet(t)
	var requests []*promise.Request
	for sequence := range uint64(windowSize + 1) {
		request := makeRequest(s.a, privateKey)
		request.Producer, request.Sequence = "gateway", 2*(sequence+1)
		requests = append(requests, request)
		s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	}
	s.a.Machine.Wipe()
	s.restart(s.a)

	s.requireOutcome(s.checker.SubmitWrite(requests[1], nil), promise.OutcomeAcknowledged)
	skipped := makeRequest(s.a, privateKey)
	skipped.Producer, skipped.Sequence = "gateway", 5
	for code, request := range map[node.Code]*promise.Request{node.CodeOutOfRange: requests[0], node.CodeAborted: skipped} {
		attempt := s.checker.SubmitWrite(request, nil)
		s.requireOutcome(attempt, promise.OutcomeRefused)
		s.require(attempt.Err.Code == code, fmt.Sprintf("code %d, but the error is: %v", code, attempt.Err))
	}
	s.requireLive(s.a, privateKey, requests[windowSize].Writes[0])
}

// The lower sequence waits for the commit of the higher one, and its refusal then for a confirmation that never comes. The round
// trip of 0.9 s has lengthened that confirmation's timeouts. The checker requires that each write ends within 2 s.
func TestSkippedSequenceEndsInTimeAfterASlowCommit(t *testing.T) {
	s := startReplicaSet(t)
	for s.hopDelay < 450*time.Millisecond {
		s.hopDelay += 10 * time.Millisecond
		s.commit(s.a, privateKey)
	}
	higher, lower := makeRequest(s.a, privateKey), makeRequest(s.a, privateKey)
	higher.Producer, higher.Sequence, lower.Producer, lower.Sequence = "gateway", 2, "gateway", 1
	committed, skipped := s.checker.SubmitWrite(higher, nil), s.checker.SubmitWrite(lower, nil)
	s.requireOutcome(committed, promise.OutcomeAcknowledged)
	s.isolate(s.a)
	s.requireOutcome(skipped, promise.OutcomeRefused)
}

// makeLargeRequest returns a request near the limit of 4 MiB.
func makeLargeRequest() *promise.Request {
	request := &promise.Request{Tile: soleTile}
	for index := range 63 {
		request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: soleTile, Field: "note", Name: fmt.Sprint(index)}, TextSize: 64 << 10})
	}
	return request
}

func TestFullQueueRefusesAndDrains(t *testing.T) {
	s := startReplicaSet(t)
	var attempts []*promise.Attempt
	for range 8 {
		attempts = append(attempts, s.checker.SubmitWrite(makeLargeRequest(), nil))
	}
	s.requireOutcome(attempts[7], promise.OutcomeRefused)
	s.require(attempts[7].Err.Code == node.CodeResourceExhausted, "the last request to be refused as overload")
	s.requireOutcome(attempts[0], promise.OutcomeAcknowledged)
	s.requireConvergence()
	s.commit(s.a, privateKey)
}

func TestPartOfRecordOnBackupCountsNotAtAll(t *testing.T) {
	s := startReplicaSet(t)
	request := makeLargeRequest()
	firstPart := observe(s.scenario, nil, s.a, func(m *wire.AppendAck) bool { return m.Next > 0 })
	s.checker.SubmitWrite(request, nil)
	s.waitUntil("a backup to sync the first part of the record", firstPart.hasMatched)
	s.a.Machine.Wipe()
	s.requireConvergence()
	s.requireLive(s.a, request.Writes[0].Key)
}

func TestReusedSequenceIsRefused(t *testing.T) {
	s := startReplicaSet(t)
	submit := func(sequence uint64) *promise.Attempt {
		request := makeRequest(s.a, privateKey)
		request.Producer, request.Sequence = "gateway", sequence
		return s.checker.SubmitWrite(request, nil)
	}
	requireRefusal := func(attempt *promise.Attempt) {
		s.requireOutcome(attempt, promise.OutcomeRefused)
		s.require(attempt.Err.Code == node.CodeAlreadyExists && strings.Contains(attempt.Err.Message, "sequence 7"),
			fmt.Sprint("already_exists with the highest sequence, 7, but the error is: ", attempt.Err))
	}
	s.requireOutcome(submit(1), promise.OutcomeAcknowledged)
	pending := submit(7)
	requireRefusal(submit(7))
	s.requireOutcome(pending, promise.OutcomeAcknowledged)
	for _, fault := range []func(){func() {}, s.a.Crash, s.a.Machine.Wipe} {
		fault()
		s.startAll()
		requireRefusal(submit(1))
	}
	s.requireConvergence()
}

// A write that is accepted just before the verdict of silence must not delay the answer to its retry.
func TestNoWriteIsPendingOneSecondIntoOutboundPartition(t *testing.T) {
	s := startReplicaSet(t)
	s.commit(s.a, privateKey)
	s.Network.Block([]*sim.Node{s.a}, []*sim.Node{s.b, s.c})
	s.RunFor(500 * time.Millisecond)
	request := makeRequest(s.a, privateKey)
	request.Producer, request.Sequence, request.Node = "gateway", 1, s.a
	first := s.checker.SubmitWrite(request, nil)
	s.RunFor(500 * time.Millisecond)
	retry := s.checker.SubmitWrite(request, nil)
	s.RunFor(100 * time.Millisecond)
	s.require(first.Outcome != promise.OutcomePending && retry.Outcome == promise.OutcomeRefused,
		fmt.Sprintf("a failed write and a refused retry, but they are %v and %v", first.Outcome, retry.Outcome))
	s.requireConvergence()
}

// Each write to the owner's disk is shorter than a stall, but a record waits for two and misses its commit timeout.
func TestSlowLocalDiskIsNotReportedAsMissingBackup(t *testing.T) {
	const writeDuration, submitInterval = 800 * time.Millisecond, 50 * time.Millisecond
	s := startReplicaSet(t)
	// A node that can compare its disk with others gives the tile up before a write times out.
	intercept[wire.HealthQuery](s.scenario, s.a, nil)
	recordDurable := s.OnDurable
	s.OnDurable = func(n *sim.Node, block []byte) {
		if recordDurable(n, block); n == s.a {
			n.StallDisk(writeDuration)
		}
	}
	var attempts []*promise.Attempt
	for range 100 {
		attempts = append(attempts, s.submitAt(s.a))
		s.RunFor(submitInterval)
	}
	s.OnDurable = recordDurable
	s.RunFor(settleTime)
	failureCount := 0
	for _, attempt := range attempts {
		if attempt.Err != nil {
			failureCount++
			s.require(strings.Contains(attempt.Err.Message, "local disk"), fmt.Sprintf("an error that names the local disk, but it is: %v", attempt.Err))
		}
	}
	s.require(failureCount > 0, "a write to fail")
	s.requireConvergence()
}
