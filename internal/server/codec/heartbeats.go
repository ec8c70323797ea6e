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
	slots []eventSlot
}

type eventSlot struct {
	overlap         *topology.LocalOverlap
	version, digest uint64
}

// Reset must follow an AppendEvents whose output is not sent.
func (h *HeartbeatEncoder) Reset() { clear(h.slots) }

// AppendEvents appends the events of a sheaf.v1.WatchResponse as of the node time now. They must be from this node's event loop.
func (h *HeartbeatEncoder) AppendEvents(buffer []byte, events []WatchEvent, now time.Duration) []byte {
	runStart := -1
	for index := range events {
		event := &events[index]
		event.SetSendTime(now)
		if h.isRepetition(event) {
			if runStart < 0 {
				buffer, runStart = beginMessage(buffer, tagWatchHeartbeats)
			}
			buffer = appendHeartbeat(buffer, event)
			continue
		}
		if runStart >= 0 {
			buffer, runStart = endMessage(buffer, runStart), -1
		}
		buffer = h.fillSlot(event.Append(buffer), event)
	}
	if runStart >= 0 {
		buffer = endMessage(buffer, runStart)
	}
	return buffer
}

// isRepetition reports that Append would encode exactly what multiplex.HeartbeatsField stands for.
func (h *HeartbeatEncoder) isRepetition(e *WatchEvent) bool {
	hasOnlyVersion := e.Status == node.StatusAgreed && e.Reason == 0 && !e.ChangesCopy() && !e.IsPartial() && e.expiresInMs == 0 &&
		e.HasResidual && e.Residual == 0 && e.ResidualAge < time.Millisecond && e.District == nil && len(e.Coverage) == 0
	return hasOnlyVersion && e.Overlap.Index < len(h.slots) && h.slots[e.Overlap.Index] == eventSlot{e.Overlap, e.Version, e.Digest}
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
	h.slots[index] = eventSlot{e.Overlap, e.Version, e.Digest}
	return appendVarint(buffer, tagWatchEventSlot, uint64(index))
}
