package server

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
)

func TestScheduleAccompaniesRepliesWhileItIsNewOrDue(t *testing.T) {
	const interval = 12 * time.Millisecond
	local := loadExampleTopology(t)
	synctest.Test(t, func(t *testing.T) {
		var current atomic.Int64
		startTime := time.Now()
		getSchedule := func() multiplex.Schedule {
			return multiplex.Schedule{Interval: time.Duration(current.Load()), NodeTime: time.Since(startTime)}
		}
		connection := newTestConnection(startPipeServer(t, New(Config{
			Backend: new(testNode), Owners: owners.NewTable(local), GetSchedule: getSchedule,
		})))
		defer connection.Close()
		for _, step := range []struct {
			delay, interval time.Duration
			hasSchedule     bool
		}{
			{0, 0, false}, {0, interval, true}, {scheduleRepeatInterval - 1, interval, false}, {1, interval, true},
			{0, 2 * interval, true}, {0, 0, true}, {multiplex.ScheduleLifetime, 0, false},
		} {
			time.Sleep(step.delay)
			current.Store(int64(step.interval))
			connection.sendFrame(t, multiplex.KindPing, 0, nil)
			frame, err := connection.frames.ReadResponse()
			requireNoError(t, err)
			if step.hasSchedule {
				expected := multiplex.Schedule{Interval: step.interval, NodeTime: time.Since(startTime)}
				if actual, err := multiplex.DecodeSchedule(frame.Payload); frame.Kind != multiplex.KindSchedule || actual != expected {
					t.Fatalf("at %+v a frame of kind %d has %+v and error %v, expected %+v", step, frame.Kind, actual, err, expected)
				}
				frame, err = connection.frames.ReadResponse()
				requireNoError(t, err)
			}
			if frame.Kind != multiplex.KindPing {
				t.Fatalf("at %+v a frame has kind %d, expected the ping's reply", step, frame.Kind)
			}
		}
	})
}
