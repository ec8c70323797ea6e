package multiplex

import (
	"encoding/binary"
	"fmt"
	"time"
)

const (
	// ScheduleLifetime is how long a client follows a schedule that the node has not repeated.
	ScheduleLifetime = 2 * time.Second
	// MaxScheduleInterval is the longest interval that a client accepts.
	MaxScheduleInterval = 100 * time.Millisecond

	scheduleBytes = 16
)

// Schedule is the payload of KindSchedule. A node that is short of CPU time asks all of its clients to send their writes and
// reads at the same ticks. The requests of one tick then share their segments, and every later step on all machines:
//
//	client A    w  w w |    w   w |
//	client B      w    |  w  w    |          | is a tick
//	node                ^ one disk write, one batch of appends, and later one segment to each client
//
// The ticks are the multiples of Interval on a monotonic clock of the node. Each node has its own phase, so that a client with
// many nodes and a node's backups are not busy at the same moment. The node also admits a request at any other time
// (journal/decisions/request-ticks.md).
//
//	| Interval: 8 bytes | NodeTime: 8 bytes |
type Schedule struct {
	// Interval is 0 if requests should leave at once.
	Interval time.Duration
	// NodeTime is that clock when the node sent the frame.
	NodeTime time.Duration
}

// AppendSchedule appends a frame of KindSchedule.
func AppendSchedule(buffer []byte, schedule Schedule) []byte {
	buffer, payloadOffset := BeginFrame(buffer, KindSchedule, 0)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(schedule.Interval))
	return EndFrame(binary.BigEndian.AppendUint64(buffer, uint64(schedule.NodeTime)), payloadOffset)
}

// DecodeSchedule ignores further bytes, which a later release may add.
func DecodeSchedule(payload []byte) (Schedule, error) {
	if len(payload) < scheduleBytes {
		return Schedule{}, fmt.Errorf("a schedule has %d bytes, expected at least %d", len(payload), scheduleBytes)
	}
	interval := time.Duration(min(binary.BigEndian.Uint64(payload), uint64(MaxScheduleInterval)))
	return Schedule{Interval: interval, NodeTime: time.Duration(binary.BigEndian.Uint64(payload[8:]))}, nil
}

// GetTimeUntilTick returns the time from nodeTime until the first tick after it. interval must be positive.
func GetTimeUntilTick(nodeTime, interval time.Duration) time.Duration {
	return interval - (nodeTime%interval+interval)%interval
}
