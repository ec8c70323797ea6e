package server

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

// scheduleRepeatInterval gives a busy client eight samples of the node's clock within multiplex.ScheduleLifetime.
const scheduleRepeatInterval = multiplex.ScheduleLifetime / 8

// sentSchedule is the latest frame of multiplex.KindSchedule on one connection. Only the sender uses it.
type sentSchedule struct {
	interval time.Duration
	sentAt   time.Time
}

// appendIfDue adds a frame to output that leaves anyway, so a schedule costs no segment.
func (s *sentSchedule) appendIfDue(buffer []byte, interval time.Duration) []byte {
	if interval == s.interval && (interval == 0 || time.Since(s.sentAt) < scheduleRepeatInterval) {
		return buffer
	}
	s.interval, s.sentAt = interval, time.Now()
	return multiplex.AppendSchedule(buffer, multiplex.Schedule{Interval: interval, NodeTime: time.Duration(s.sentAt.UnixNano())})
}
