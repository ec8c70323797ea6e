package codec

import (
	"encoding/binary"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	tagWatchEventSlot  = multiplex.EventSlotField<<3 | varintType
	tagWatchHeartbeats = multiplex.HeartbeatsField<<3 | bytesType
)

// HeartbeatEncoder encodes the events of a watch with multiplex.DeltaFlag.
//
// Invariant: a slot is empty, or equals the client's once that has decoded all output so far.
type HeartbeatEncoder struct {
	// slots is indexed by LocalOverlap.Index.
	slots  []eventSlot
	fields fieldSlots
}

type eventSlot struct {
	overlap         *topology.LocalOverlap
	version, digest uint64
	// strip and origin are the last of multiplex.ChangesField, or zero.
	strip  *topology.LocalStrip
	origin string
}

// Reset must follow an AppendEvents whose output is not sent.
func (h *HeartbeatEncoder) Reset() {
	clear(h.slots)
	h.fields = fieldSlots{}
}

// AppendEvents appends the events of a sheaf.v1.WatchResponse as of the node time now. They must be from this node's event loop.
func (h *HeartbeatEncoder) AppendEvents(buffer []byte, events []WatchEvent, now time.Duration) []byte {
	var previous previousCell
	runField, runStart := tagWatchEvents, 0
	for index := range events {
		event := &events[index]
		event.SetSendTime(now)
		if field := h.selectField(event); field != runField {
			buffer = endRun(buffer, runField, runStart)
			if runField = field; field != tagWatchEvents {
				buffer, runStart = beginMessage(buffer, field)
			}
		}
		switch runField {
		case tagWatchHeartbeats:
			buffer = appendHeartbeat(buffer, event)
		case tagWatchChanges:
			buffer = h.appendChange(buffer, event, &previous)
		default:
			buffer = h.fillSlot(event.Append(buffer), event)
		}
	}
	return endRun(buffer, runField, runStart)
}

// endRun ends the consecutive events of one field. Each whole event is a message of its own.
func endRun(buffer []byte, field tag, start int) []byte {
	if field == tagWatchEvents {
		return buffer
	}
	return endMessage(buffer, start)
}

// selectField returns the shortest field of a response that stands for exactly what Append would encode.
func (h *HeartbeatEncoder) selectField(e *WatchEvent) tag {
	isPlain := e.Status == node.StatusAgreed && e.Reason == 0 && !e.IsSnapshot && len(e.encodedCells) == 0 && !e.IsPartial() && e.expiresInMs == 0 &&
		e.HasResidual && e.Residual == 0 && e.ResidualAge < time.Millisecond && e.District == nil && len(e.Coverage) == 0
	if !isPlain || e.Size >= minSplitBytes || e.Overlap.Index >= len(h.slots) || h.slots[e.Overlap.Index].overlap != e.Overlap {
		return tagWatchEvents
	}
	if slot := &h.slots[e.Overlap.Index]; len(e.Cells) == 0 && slot.version == e.Version && slot.digest == e.Digest {
		return tagWatchHeartbeats
	}
	return tagWatchChanges
}

func appendHeartbeat(buffer []byte, e *WatchEvent) []byte {
	reference := uint64(e.Overlap.Index) << 1
	if e.previousAgreedAgeMs == 0 {
		return binary.AppendUvarint(buffer, reference)
	}
	return binary.AppendUvarint(binary.AppendUvarint(buffer, reference|1), uint64(e.previousAgreedAgeMs))
}

// fillSlot follows e.Append, which unsettles an event whose cells do not fit.
func (h *HeartbeatEncoder) fillSlot(buffer []byte, e *WatchEvent) []byte {
	index := e.Overlap.Index
	if e.Status != node.StatusAgreed || e.IncludesExpiry || index >= multiplex.MaxEventSlotCount {
		return buffer
	}
	if index >= len(h.slots) {
		h.slots = append(h.slots, make([]eventSlot, index+1-len(h.slots))...)
	}
	h.slots[index] = eventSlot{overlap: e.Overlap, version: e.Version, digest: e.Digest}
	return appendVarint(buffer, tagWatchEventSlot, uint64(index))
}
