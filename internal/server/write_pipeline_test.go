package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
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
	server := New(Config{Owners: NewOwners(loadExampleTopology(t)), Backend: &testNode{startTime: time.Now()}})
	return stalledPipeline{server.newWritePipeline(context.WithValue(t.Context(), callContextKey{}, new(call)), mayForward), t}
}

func (p stalledPipeline) submitWrite() *pendingWrite {
	data, err := proto.Marshal(newSequencedRequest(p.acceptedCount+1, newPositionWrite("train", 1)))
	requireNoError(p.t, err)
	defer p.submitBatch(1)
	return p.acceptRequest(p.server.owners.snapshot.Load(), data, nil)
}

// requireFailure requires that exactly the next write fails, between writeTimeout and maxWriteDuration after arrival.
func (p stalledPipeline) requireFailure(arrival time.Time) {
	p.t.Helper()
	var results []*pendingWrite
	for len(results) == 0 {
		var err error
		results, _, err = p.waitForResults(p.t.Context(), nil)
		requireNoError(p.t, err)
	}
	code, isRefused := codec.ClassifyError(results[0].err)
	if len(results) != 1 || results[0].err == nil || code != connect.CodeUnavailable || isRefused {
		p.t.Errorf("%d results, the first with error %v, expected one unknown outcome", len(results), results[0].err)
	}
	if duration := time.Since(arrival); duration < writeTimeout || duration > maxWriteDuration {
		p.t.Errorf("the write failed after %v of simulated time, expected %v to %v", duration, writeTimeout, maxWriteDuration)
	}
}

func TestEachWriteThatWaitsForTheEventLoopFailsAtItsOwnDeadline(t *testing.T) {
	for _, mayForward := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			pipeline := newStalledPipeline(t, mayForward)
			// The second pass begins after the pipeline's timer has stopped.
			for range 2 {
				var arrivals []time.Time
				for range 3 {
					time.Sleep(400 * time.Millisecond)
					arrivals = append(arrivals, time.Now())
					pipeline.submitWrite()
				}
				for _, arrival := range arrivals {
					pipeline.requireFailure(arrival)
				}
			}
		})
	}
}

func TestDeadlineOfAForwardedWriteIncludesItsLocalAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, arrival := newStalledPipeline(t, true), time.Now()
		write := pipeline.submitWrite()
		time.Sleep(700 * time.Millisecond)
		write.handleLocalResult("", errDeposed)
		pipeline.requireFailure(arrival)
		if synctest.Wait(); pipeline.relay.queueCount.Load() != 0 {
			t.Error("the relay still forwards the write, expected that its attempts end at the deadline")
		}
	})
}

func TestExpiredWriteIsNotForwardedAndDoesNotFailALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipeline, arrival := newStalledPipeline(t, true), time.Now()
		expired := pipeline.submitWrite()
		pipeline.requireFailure(arrival)
		later, arrival := pipeline.submitWrite(), time.Now()
		expired.handleLocalResult("", errDeposed)
		later.handleLocalResult("", errDeposed)
		pipeline.requireFailure(arrival)
		if _, isRefused := codec.ClassifyError(expired.err); !isRefused {
			t.Errorf("the expired write ended with %v, expected that it was not sent", expired.err)
		}
	})
}
