package scenario

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const (
	producerRetention = 10 * time.Second
	maxProducerCount  = 16
)

func startWithProducerExpiry(t *testing.T, minRewriteBytes int) replicaSet {
	t.Helper()
	s := newReplicaSet(t, "abc", 1, func(config *node.Config) {
		config.ProducerRetention, config.MaxProducerCount, config.MinRewriteBytes = producerRetention, maxProducerCount, minRewriteBytes
	})
	s.startAll()
	return s
}

// commitAs commits the first request of producer.
func (s replicaSet) commitAs(producer string) *promise.Request {
	s.t.Helper()
	request := s.makeRequestAs(producer)
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	return request
}

func (s replicaSet) makeRequestAs(producer string) *promise.Request {
	request := makeRequest(s.a, privateKey)
	request.Producer, request.Sequence = producer, 1
	return request
}

func (s replicaSet) requireRefusal(request *promise.Request, code node.Code, messageSuffix string) {
	s.t.Helper()
	attempt := s.checker.SubmitWrite(request, nil)
	s.requireOutcome(attempt, promise.OutcomeRefused)
	s.require(attempt.Err.Code == code && strings.HasSuffix(attempt.Err.Message, messageSuffix), fmt.Sprintf("code %d and %q, but the error is: %v", code, messageSuffix, attempt.Err))
}

func TestForgottenProducerIsRefusedByEveryLaterOwner(t *testing.T) {
	for name, minRewriteBytes := range map[string]int{"log": noLogRewrites, "log rewrites": 1} {
		t.Run(name, func(t *testing.T) {
			s := startWithProducerExpiry(t, minRewriteBytes)
			forgotten, active := s.commitAs("@1000:idle"), s.commitAs("@500:active")
			for sequence := range uint64(30) {
				s.RunFor(producerRetention / 10)
				request := s.makeRequestAs(active.Producer)
				request.Sequence = sequence + 2
				s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
			}
			for range 200 {
				s.commit(s.a, privateKey)
			}
			for _, fault := range []func(){func() {}, s.a.Crash, s.b.Machine.Wipe, s.a.Machine.Wipe} {
				fault()
				for _, machine := range []*sim.Machine{s.a.Machine, s.b.Machine, s.c.Machine} {
					machine.SetWallClock(-time.Duration(s.Random.Int64N(int64(60*365*24*time.Hour))), true)
				}
				s.startAll()
				s.requireRefusal(forgotten, node.CodeOutOfRange, "a stamp above 1000")
				s.requireRefusal(s.makeRequestAs("@999:new"), node.CodeOutOfRange, "a stamp above 1000")
				s.requireOutcome(s.checker.SubmitWrite(active, nil), promise.OutcomeAcknowledged)
			}
			s.commitAs("@1001:new")
			s.requireConvergence()
		})
	}
}

// A request that followed the record in the log would give a later owner the producer without its earlier receipts.
func TestProducerWaitsForRecordThatForgetsIt(t *testing.T) {
	s := startWithProducerExpiry(t, noLogRewrites)
	first := s.commitAs("@1000:gateway")
	s.RunFor(producerRetention - time.Second)
	record := intercept(s.scenario, s.a, nil, func(m *wire.Append) bool { return strings.Contains(string(m.Data), first.Producer) })
	s.waitUntil("the record to be sent", record.hasMatched)
	second := s.makeRequestAs(first.Producer)
	second.Sequence = 2
	s.requireRefusal(second, node.CodeUnavailable, "retry")
	s.requireRefusal(s.makeRequestAs("@1000:other"), node.CodeUnavailable, "retry")

	s.waitUntil("the record to be aborted", func() bool { return s.a.StateMachine().Summarize().AbortCount > 0 })
	s.RunFor(300 * time.Millisecond)
	s.requireOutcome(s.checker.SubmitWrite(first, nil), promise.OutcomeAcknowledged)
	s.remove(record)
	s.RunFor(settleTime)
	s.requireRefusal(first, node.CodeOutOfRange, "a stamp above 1000")
	s.requireConvergence()
}

func TestFullProducerTableForgetsOnlyIDsWithIssueTime(t *testing.T) {
	s := startWithProducerExpiry(t, 1)
	var withIssueTime, withoutIssueTime []*promise.Request
	// The issue time of a clock that is far ahead must not lock out the other clients.
	s.commitAs("@900000000000000:ahead")
	for index := range 4 * maxProducerCount {
		withIssueTime, withoutIssueTime = append(withIssueTime, s.commitAs(fmt.Sprintf("@%d:cli", index+1))), append(withoutIssueTime, s.commitAs(fmt.Sprint("gateway-", index)))
	}
	s.requireRefusal(withIssueTime[len(withIssueTime)-maxProducerCount-1], node.CodeOutOfRange, "")
	s.requireRefusal(s.makeRequestAs("one-more"), node.CodeResourceExhausted, "")
	s.requireRefusal(s.makeRequestAs("@18446744073709551615:last"), node.CodeInvalidArgument, "")

	// No wall clock shortens the retry window.
	s.a.Machine.SetWallClock(1000*time.Hour, false)
	s.RunFor(producerRetention - 2*time.Second)
	for _, request := range append(withoutIssueTime, withIssueTime[len(withIssueTime)-1]) {
		s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	}
	s.RunFor(producerRetention)
	s.commitAs("one-more")
	s.commitAs("@1000:cli")
	s.requireOutcome(s.checker.SubmitWrite(withoutIssueTime[len(withoutIssueTime)-1], nil), promise.OutcomeAcknowledged)
	s.requireConvergence()
}

func TestReceiptsOfManyProducersStayWithinTheirLimit(t *testing.T) {
	const receiptBytes, producerCount, requestCount, keyCount = 32 << 10, 30, 20, 200
	s := startConfiguredLine(t, func(config *node.Config) { config.ReceiptBytes = receiptBytes })
	var last node.WriteResults
	for index := range producerCount * requestCount {
		var err error
		last, err = s.writeBulk("c", keyCount, fmt.Sprint("gateway-", index/requestCount), uint64(index%requestCount+1))
		s.require(err == nil, fmt.Sprint("the write to commit, but it returned ", err))
	}
	s.c.Crash()
	s.start(s.c)
	retried, err := s.writeBulk("c", keyCount, fmt.Sprint("gateway-", producerCount-1), requestCount)
	s.require(err == nil && retried == last, fmt.Sprint("the last request to return its first result; the error is ", err))

	// All results would take 3 MB.
	s.RunFor(time.Minute)
	s.require(s.c.StateMachine().EstimateMemory() < 12*receiptBytes, fmt.Sprint("little state, but it has ", s.c.StateMachine().EstimateMemory()))
	s.c.Machine.Wipe()
	s.start(s.c)
	for producer := range producerCount - 1 {
		var refusal *node.Error
		_, err := s.writeBulk("c", keyCount, fmt.Sprint("gateway-", producer), requestCount)
		s.require(errors.As(err, &refusal) && refusal.Code == node.CodeOutOfRange, fmt.Sprint("out_of_range for a dropped result, but the error is ", err))
		_, err = s.writeBulk("c", 1, fmt.Sprint("gateway-", producer), requestCount+1)
		s.require(err == nil, fmt.Sprint("the next sequence to commit, but it returned ", err))
	}
}
