package server

import "github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"

// scheduleRepeatInterval gives a busy client eight samples of the node's clock within multiplex.ScheduleLifetime.
const scheduleRepeatInterval = multiplex.ScheduleLifetime / 8

// sentSchedule is the latest frame of multiplex.KindSchedule on one connection. Only the sender uses it.
type sentSchedule multiplex.Schedule

// appendIfDue adds a frame to output that leaves anyway, so a schedule costs no segment.
func (s *sentSchedule) appendIfDue(buffer []byte, current multiplex.Schedule) []byte {
	if current.Interval == s.Interval && (current.Interval == 0 || current.NodeTime-s.NodeTime < scheduleRepeatInterval) {
		return buffer
	}
	*s = sentSchedule(current)
	return multiplex.AppendSchedule(buffer, current)
}
