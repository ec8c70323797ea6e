package client

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

// clockSampleCount frames estimate the node's clock. The least delayed one counts.
const clockSampleCount = 8

// sendSchedule is the latest multiplex.Schedule of a connection, whose mutex guards it.
type sendSchedule struct {
	interval   time.Duration
	receivedAt time.Time
	// nodeTimes holds, for each recent frame, the node's clock at receivedAt if that frame took no time to arrive.
	nodeTimes []time.Duration
}

func (c *connection) receiveSchedule(payload []byte) error {
	schedule, err := multiplex.DecodeSchedule(payload)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.writes.schedule.update(schedule, time.Now())
	}
	return err
}

func (s *sendSchedule) update(schedule multiplex.Schedule, now time.Time) {
	if len(s.nodeTimes) == clockSampleCount {
		s.nodeTimes = slices.Delete(s.nodeTimes, 0, 1)
	}
	for index := range s.nodeTimes {
		s.nodeTimes[index] += now.Sub(s.receivedAt)
	}
	s.interval, s.receivedAt, s.nodeTimes = schedule.Interval, now, append(s.nodeTimes, schedule.NodeTime)
}

func (s *sendSchedule) isActive() bool {
	return s.interval > 0 && time.Since(s.receivedAt) < multiplex.ScheduleLifetime
}

// findNextTick returns the first tick after earliest. The schedule must be active.
func (s *sendSchedule) findNextTick(earliest time.Time) time.Time {
	return earliest.Add(multiplex.GetTimeUntilTick(slices.Max(s.nodeTimes)+earliest.Sub(s.receivedAt), s.interval))
}

// scheduleSendAtTick is scheduleSend under an active schedule. An overloaded node still gets fewer batches than one for each tick:
// minDelay after the last, rounded down to a tick. It needs the mutex.
func (c *connection) scheduleSendAtTick(minDelay time.Duration) {
	q, earliest := &c.writes, time.Now()
	if spacedTime := q.sentAt.Add(minDelay - q.schedule.interval); q.inFlightBytes > 0 && spacedTime.After(earliest) {
		earliest = spacedTime
	}
	tick := q.schedule.findNextTick(earliest)
	if delay := tick.Sub(q.sentAt); q.batchDelay == 0 || delay < q.batchDelay {
		q.batchDelay = delay
		c.batchTimer.Reset(time.Until(tick))
	}
}
