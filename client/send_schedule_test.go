package client

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

const testTickInterval = 24 * time.Millisecond

// scheduledConnection is a connection to a node whose clock was 0 at startTime.
type scheduledConnection struct {
	*connection
	startTime time.Time
	// sendTimes holds the node's clock at each batch. The connection's mutex guards it.
	sendTimes []time.Duration
}

func startScheduledConnection(t *testing.T) *scheduledConnection {
	time.Sleep(7 * time.Millisecond) // The client's own clock has other ticks.
	c := &scheduledConnection{connection: newConnection(endpoint{}, time.Hour), startTime: time.Now()}
	t.Cleanup(func() { c.fail(ErrClosed) })
	go func() {
		for len(c.takeFrames(nil)) > 0 {
			c.mutex.Lock()
			c.sendTimes = append(c.sendTimes, time.Since(c.startTime))
			c.mutex.Unlock()
		}
	}()
	c.deliverSchedule(t, testTickInterval, 0)
	return c
}

func (c *scheduledConnection) deliverSchedule(t *testing.T, interval, networkDelay time.Duration) {
	frame, _ := multiplex.CutFrame(multiplex.AppendSchedule(nil, multiplex.Schedule{Interval: interval, NodeTime: time.Since(c.startTime) - networkDelay}))
	if err := c.receiveSchedule(frame.Payload); err != nil {
		t.Fatal(err)
	}
}

func (c *scheduledConnection) requireSendTimes(t *testing.T, expected ...time.Duration) {
	t.Helper()
	time.Sleep(time.Second)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !slices.Equal(c.sendTimes, expected) {
		t.Errorf("batches left at %v, expected %v", c.sendTimes, expected)
	}
}

func TestWritesAndReadsLeaveAtTheNodesTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startScheduledConnection(t)
		for range 10 {
			time.Sleep(5 * time.Millisecond)
			c.startWrite(&writeRequest{})
			if _, err := c.startCall(new(sync.Pool), multiplex.KindReadOverlap, nil); err != nil {
				t.Fatal(err)
			}
			c.deliverSchedule(t, testTickInterval, time.Since(c.startTime)%(2*time.Millisecond))
		}
		c.requireSendTimes(t, testTickInterval, 2*testTickInterval, 3*testTickInterval)
	})
}

func TestLastResponseDoesNotReleaseAScheduledWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startScheduledConnection(t)
		c.startWrite(&writeRequest{})
		time.Sleep(testTickInterval + time.Millisecond)
		c.startWrite(&writeRequest{})
		if _, err := c.removeAttempt(0, true); err != nil {
			t.Fatal(err)
		}
		c.requireSendTimes(t, testTickInterval, 2*testTickInterval)
	})
}

func TestOverloadedNodeGetsFewerBatchesThanTicks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startScheduledConnection(t)
		c.writes.roundTrip = batchesPerRoundTrip * 5 * testTickInterval / 2
		c.startWrite(&writeRequest{})
		time.Sleep(testTickInterval + time.Millisecond)
		c.startWrite(&writeRequest{})
		c.requireSendTimes(t, testTickInterval, 3*testTickInterval)
	})
}

func TestScheduleDoesNotHoldOtherRequests(t *testing.T) {
	for name, send := range map[string]func(*testing.T, *scheduledConnection){
		"a large write": func(_ *testing.T, c *scheduledConnection) {
			c.startWrite(&writeRequest{body: make([]byte, maxDelayedBytes)})
		},
		"a report of a silent owner": func(t *testing.T, c *scheduledConnection) {
			if _, err := c.startCall(new(sync.Pool), multiplex.KindLocateTile, nil); err != nil {
				t.Fatal(err)
			}
		},
		"after the node has ended the schedule": func(t *testing.T, c *scheduledConnection) {
			c.deliverSchedule(t, 0, 0)
			c.startWrite(&writeRequest{})
		},
		"after the schedule's lifetime": func(_ *testing.T, c *scheduledConnection) {
			time.Sleep(multiplex.ScheduleLifetime)
			c.startWrite(&writeRequest{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startScheduledConnection(t)
				send(t, c)
				c.requireSendTimes(t, time.Since(c.startTime))
			})
		})
	}
}
