package client

import (
	"io"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

func TestRequestsAreHeldOnlyForASlowNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 30 * time.Millisecond
		for _, test := range []struct {
			roundTrip, gap time.Duration
			expectedCount  uint64
		}{
			{minBatchingRoundTrip, 0, 1}, {minBatchingRoundTrip - 1, 0, 2},
			{roundTrip, roundTrip/batchesPerRoundTrip - 1, 1}, {roundTrip, roundTrip / batchesPerRoundTrip, 2}, {time.Second, maxBatchDelay, 2},
		} {
			c := startUnansweredConnection(t)
			c.writes.roundTrip = test.roundTrip
			c.startWrite(&writeRequest{})
			synctest.Wait()
			time.Sleep(test.gap)
			c.startWrite(&writeRequest{})
			if actual := c.countSentWrites(); actual != test.expectedCount {
				t.Errorf("with %+v, %d of 2 unanswered requests left", test, actual)
			}
			if time.Sleep(test.roundTrip / batchesPerRoundTrip); c.countSentWrites() != 2 {
				t.Errorf("with %+v, the second request is still held", test)
			}
		}
	})
}

func TestDistanceHoldsRequestsLessThanLoad(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		firstSample  time.Duration
		isCommit     bool
		laterSamples time.Duration
		expected     time.Duration
	}{
		"remote":            {24 * millisecond, true, 24 * millisecond, 2 * millisecond},
		"remote and busy":   {24 * millisecond, true, 36 * millisecond, 6 * millisecond},
		"near and busy":     {2 * millisecond, true, 24 * millisecond, 8 * millisecond},
		"remote, a refusal": {millisecond, false, 24 * millisecond, 2 * millisecond},
	} {
		queue := writeQueue{roundTrip: minBatchingRoundTrip}
		queue.addSample(test.firstSample, test.isCommit)
		for range 100 {
			queue.addSample(test.laterSamples, true)
		}
		if actual := queue.computeBatchInterval().Round(10 * time.Microsecond); actual != test.expected {
			t.Errorf("%s: batches are %v apart, expected %v", name, actual, test.expected)
		}
	}
}

func startUnansweredConnection(t *testing.T) *connection {
	c := newConnection(endpoint{}, time.Hour)
	t.Cleanup(func() { c.fail(ErrClosed) })
	go c.sendFrames(io.Discard)
	return c
}

func (c *connection) countSentWrites() uint64 {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writes.sentCount
}

func TestWritesStayWithinTheWindowAndAreAnsweredInAnyOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, requests := startUnansweredConnection(t), make([]writeRequest, 6)
		for index := range requests {
			requests[index].body = make([]byte, multiplex.WriteWindowBytes/4)
			c.startWrite(&requests[index])
		}
		for answerCount, index := range []uint64{2, 0, 5, 1, 4, 3} {
			if actual, expected := c.countSentWrites(), uint64(min(4+answerCount, 6)); actual != expected {
				t.Fatalf("%d requests left after %d responses, expected %d", actual, answerCount, expected)
			}
			if request, err := c.removeAttempt(index, true); request != &requests[index] {
				t.Fatalf("response %d went to another request, with error %v", index, err)
			}
			if _, err := c.removeAttempt(index, true); err == nil {
				t.Fatalf("a second response to write %d was accepted", index)
			}
		}
	})
}

func TestSilentWriteFailsAfterOneResponseTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startUnansweredConnection(t)
		c.startWrite(&writeRequest{})
		synctest.Wait()
		if _, err := c.removeAttempt(0, true); err != nil {
			t.Fatal(err)
		}
		time.Sleep(c.responseTimeout / 10)
		start := time.Now()
		c.startWrite(&writeRequest{})
		if <-c.ctx.Done(); (time.Since(start) - c.responseTimeout).Abs() > time.Second {
			t.Errorf("the connection failed after %v, expected %v", time.Since(start), c.responseTimeout)
		}
	})
}

func TestLargeWriteHasTimeForItsUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, bytesPerSecond = 3_600_000, 200_000
		c := newConnection(endpoint{}, 3*time.Second)
		defer c.fail(ErrClosed)
		go c.sendFrames(io.Discard)
		go c.monitorSilence()
		if _, err := c.startCall(new(sync.Pool), multiplex.KindWatchOwners, nil); err != nil {
			t.Fatal(err)
		}
		c.startWrite(&writeRequest{body: make([]byte, size)})
		if time.Sleep(size / bytesPerSecond * time.Second); c.ctx.Err() != nil {
			t.Error("the connection failed during the upload")
		}
		if time.Sleep(time.Minute); c.ctx.Err() == nil {
			t.Error("the connection outlasted a minute of silence")
		}
	})
}
