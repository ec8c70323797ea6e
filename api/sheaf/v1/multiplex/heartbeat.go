package multiplex

// A heartbeat repeats the name, the version and the digest of an earlier event. A watch with DeltaFlag gets it as a reference to that
// event, in one or two bytes, so that all heartbeats of a connection fit in one segment. Its WatchResponse has further fields, and
// their position among the events counts (journal/decisions/delta-responses.md).
const (
	// EventSlotField is a varint below MaxEventSlotCount. The overlap, the version and the digest of the preceding event
	// replace the content of that slot, until the watch ends.
	EventSlotField = 1000
	// HeartbeatsField holds varints, each of which is twice a slot and stands for an agreed event with the slot's content, no
	// cells and a residual of 0. If the varint is odd, the next is that event's previous_agreed_age_ms.
	HeartbeatsField = 1001

	// MaxEventSlotCount bounds the memory of a watch. Further overlaps get whole heartbeats.
	MaxEventSlotCount = 1 << 12
)
