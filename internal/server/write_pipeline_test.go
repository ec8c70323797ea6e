package server

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

// maxWriteDuration is the limit of promise P5.
const maxWriteDuration = 2 * time.Second

var errDeposed = &node.Error{Code: node.CodeUnavailable, IsRefused: true, IsNotOwner: true}

// stalledPipeline belongs to a node whose event loop never runs, so no attempt gets a result unless the test gives it one.
type stalledPipeline struct {
	*writePipeline
	t *testing.T
}

func newStalledPipeline(t *testing.T, mayForward bool) stalledPipeline {
	server := New(Config{Owners: owners.NewTable(loadExampleTopology(t)), Backend: &testNode{startTime: time.Now()}})
	return stalledPipeline{server.newWritePipeline(context.WithValue(t.Context(), callContextKey{}, new(call)), mayForward), t}
}

func (p stalledPipeline) submitWrite() *pendingWrite {
	data, err := proto.Marshal(newSequencedRequest(p.acceptedCount+1, newPositionWrite("train", 1)))
	requireNoError(p.t, err)
	defer p.submitBatch(1)
	return p.acceptRequest(data, nil)
}

// requireFailure requires that exactly the next write fails, between writeTimeout and maxWriteDuration after arrival.
func (p stalledPipeline) requireFailure(receivedAt time.Time) {
	p.t.Helper()
	var results []*pendingWrite
	for len(results) == 0 {
		<-p.hasProgress
		results, _ = p.takeResults(nil)
	}
	code, isRefused := codec.ClassifyError(results[0].Err)
	if len(results) != 1 || results[0].Err == nil || code != connect.CodeUnavailable || isRefused {
		p.t.Errorf("%d results, the first with error %v, expected one unknown outcome", len(results), results[0].Err)
	}
	if duration := time.Since(receivedAt); duration < writeTimeout || duration > maxWriteDuration {
		p.t.Errorf("the write failed after %v of simulated time, expected %v to %v", duration, writeTimeout, maxWriteDuration)
	}
}

func TestEachWriteThatWaitsForTheEventLoopFailsAtItsOwnDeadline(t *testing.T) {
	for _, mayForward := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			pipeline := newStalledPipeline(t, mayForward)
			// The second pass begins after the pipeline's timer has stopped.
			for range 2 {
				var receiveTimes []time.Time
				for range 3 {
					time.Sleep(400 * time.Millisecond)
					receiveTimes = append(receiveTimes, time.Now())
					pipeline.submitWrite()
				}
				for _, receivedAt := range receiveTimes {
					pipeline.requireFailure(receivedAt)
				}
			}
		})
	}
}

func TestDeadlineOfAForwardedWriteIncludesItsLocalAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, receivedAt := newStalledPipeline(t, true), time.Now()
		write := pipeline.submitWrite()
		time.Sleep(700 * time.Millisecond)
		write.handleLocalResult("", errDeposed)
		pipeline.requireFailure(receivedAt)
		if synctest.Wait(); pipeline.relay.queueCount.Load() != 0 {
			t.Error("the relay still forwards the write, expected that its attempts end at the deadline")
		}
	})
}

func TestExpiredWriteIsNotForwardedAndDoesNotFailALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, receivedAt := newStalledPipeline(t, true), time.Now()
		expired := pipeline.submitWrite()
		pipeline.requireFailure(receivedAt)
		later, receivedAt := pipeline.submitWrite(), time.Now()
		expired.handleLocalResult("", errDeposed)
		later.handleLocalResult("", errDeposed)
		pipeline.requireFailure(receivedAt)
		if _, isRefused := codec.ClassifyError(expired.Err); !isRefused {
			t.Errorf("the expired write ended with %v, expected that it was not sent", expired.Err)
		}
	})
}

// requireResults ends the iteration of the event loop, requires that the next results have the expected codes, and releases them.
func (p stalledPipeline) requireResults(expected ...connect.Code) {
	p.t.Helper()
	p.server.backend.(*testNode).signals.NotifyAll()
	var actual []connect.Code
	for len(actual) < len(expected) {
		<-p.hasProgress
		results, _ := p.takeResults(nil)
		for _, result := range results {
			code, _ := codec.ClassifyError(result.Err)
			if actual = append(actual, code); result.Err == nil {
				p.t.Errorf("write %d committed, expected a failure", result.ordinal)
			}
		}
		p.releaseResults(results)
	}
	if !slices.Equal(actual, expected) {
		p.t.Fatalf("the results have the codes %v, expected %v", actual, expected)
	}
}

var errAborted = &node.Error{Code: node.CodeAborted, IsRefused: true}

func TestRefusalDoesNotWaitForEarlierWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, startTime := newStalledPipeline(t, false), time.Now()
		writes := []*pendingWrite{pipeline.submitWrite(), pipeline.submitWrite(), pipeline.submitWrite()}
		writes[1].handleLocalResult("", &node.Error{Code: node.CodeUnavailable, IsRefused: true})
		pipeline.requireResults(connect.CodeUnavailable, connect.CodeUnavailable)
		if delay := time.Since(startTime); delay < maxBlockingDuration || delay > 100*time.Millisecond {
			t.Errorf("the refusal waited for %v of simulated time, expected %v to 100 ms", delay, maxBlockingDuration)
		}
		// The late outcome of the first request is dropped, and the third still gets its own.
		time.Sleep(time.Second)
		writes[0].handleLocalResult("", nil)
		writes[2].handleLocalResult("", errAborted)
		pipeline.requireResults(connect.CodeAborted)
		if usage := pipeline.server.limits.pendingWriteBytes.Usage.Load(); usage != 0 {
			t.Errorf("%d bytes of writes are pending, expected 0", usage)
		}
		// Later requests reuse the memory of those that were answered.
		for range 10 {
			pipeline.submitWrite().request.Done("", errAborted)
		}
		pipeline.requireResults(slices.Repeat([]connect.Code{connect.CodeAborted}, 10)...)
	})
}

func TestUnorderedResultPassesAnEarlierWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, receivedAt := newStalledPipeline(t, false), time.Now()
		pipeline.isUnordered = true
		pipeline.submitWrite()
		pipeline.submitWrite().handleLocalResult("", &node.Error{Code: node.CodeUnavailable, IsRefused: true})
		if pipeline.requireResults(connect.CodeUnavailable); time.Since(receivedAt) > 0 {
			t.Errorf("the second result waited for %v of simulated time, expected 0", time.Since(receivedAt))
		}
		pipeline.requireFailure(receivedAt)
	})
}

func TestResultsOfOneIterationShareAWakeUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline := newStalledPipeline(t, false)
		for range 2 {
			pipeline.submitWrite().handleLocalResult("", errAborted)
		}
		if len(pipeline.hasProgress) > 0 {
			t.Error("the sender was notified during the iteration, expected a notification after it")
		}
		pipeline.requireResults(connect.CodeAborted, connect.CodeAborted)
	})
}

func TestDeadlineDoesNotWaitForAnIterationThatStallsAfterAResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, receivedAt := newStalledPipeline(t, false), time.Now()
		pipeline.submitWrite()
		pipeline.submitWrite().handleLocalResult("", errAborted)
		if <-pipeline.hasProgress; time.Since(receivedAt) > 2*time.Second {
			t.Errorf("the sender was notified after %v of simulated time, expected at most 2 s", time.Since(receivedAt))
		}
		pipeline.requireResults(connect.CodeUnavailable, connect.CodeAborted)
	})
}
