package codec

import (
	"math"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// WatchEvent is an event on its way to a client, from this node's event loop or from the tile's owner.
type WatchEvent struct {
	node.WatchEvent
	// Size is the memory that the event is charged with.
	Size int
	// IsJSON is set if the event will reach the client in JSON.
	IsJSON bool
	// IncludesExpiry is sheaf.v1.WatchRequest.include_expiry.
	IncludesExpiry bool
	// isPartial is set if another node has announced further cells of this event.
	isPartial bool
	// omittedCount is the number of cells that did not fit in the last Append.
	omittedCount int
	// isDowngraded is set if the event was agreed when this node got it, and no longer is.
	isDowngraded bool
	// previousAgreedAgeMs is the age of PreviousAgreedAt, or 0 to omit it.
	previousAgreedAgeMs uint32
	// expiresInMs is the time from the send until Expiry, or 0 to omit it.
	expiresInMs uint32
	// encodedCells replaces Cells in an event from another node, whose Overlap has only a name.
	encodedCells []byte
	// District is nil unless the event belongs to a watch of a district.
	District *DistrictEvent
}

// NewUnreachableEvent returns the event of an overlap whose tile has no owner in reach.
func NewUnreachableEvent(overlap string, digest uint64, isPartial bool) WatchEvent {
	event := WatchEvent{isPartial: isPartial}
	event.Overlap, event.Digest = &topology.LocalOverlap{Name: overlap}, digest
	event.Status, event.Reason = node.StatusUnsettled, agreement.Reason(sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE)
	return event
}

// Expire turns an agreed event into an unsettled one, with its cells, if now is past its expiry. It reports whether it did.
func (e *WatchEvent) Expire(now time.Duration) bool {
	return now > e.Expiry && e.downgrade(agreement.ReasonTimeout)
}

func (e *WatchEvent) downgrade(reason agreement.Reason) (wasAgreed bool) {
	if e.Status != node.StatusAgreed {
		return false
	}
	e.Status, e.Reason, e.isDowngraded = node.StatusUnsettled, reason, true
	return true
}

// ChangesCopy is false for an event that has only a status.
func (e *WatchEvent) ChangesCopy() bool { return e.IsSnapshot || len(e.Cells)+len(e.encodedCells) > 0 }

// ListDowngrades returns the agreed events that this node has sent as unsettled.
func ListDowngrades(events []WatchEvent) (downgrades []*sheafv1.DowngradedEvent) {
	for index := range events {
		if event := &events[index]; event.isDowngraded {
			// Heartbeats expire under overload, which repeating them at once would amplify.
			downgrades = append(downgrades, &sheafv1.DowngradedEvent{Overlap: event.Overlap.Name, Urgent: event.ChangesCopy()})
		}
	}
	return downgrades
}

// MaxEventBytes is the size at which an event's cells are continued in another event. It leaves room
// for one more cell below the 4 MiB that gRPC libraries accept by default.
const MaxEventBytes = 3 << 20

// minSplitBytes is a WatchEvent.Size below which the longest names and the worst escapes stay below MaxEventBytes in JSON.
const minSplitBytes = 64 << 10

// AppendWatchElapsed appends sheaf.v1.WatchResponse.elapsed_ms.
func AppendWatchElapsed(buffer []byte, elapsed time.Duration) []byte {
	return appendUnlessZero(buffer, tagWatchElapsed, uint64(elapsed.Milliseconds()))
}

// AppendWatchExpiry appends one element of sheaf.v1.ForwardWatchResponse.expiries_ns.
func AppendWatchExpiry(buffer []byte, expiry time.Duration) []byte {
	return appendVarint(buffer, tagWatchExpiries, uint64(expiry))
}

// IsPartial reports whether further cells of the event follow the last Append.
func (e *WatchEvent) IsPartial() bool { return e.isPartial || e.omittedCount > 0 }

// ResumeDigest returns the digest of what a client holds after the last Append, or 0.
func (e *WatchEvent) ResumeDigest() uint64 {
	if e.IsPartial() {
		return 0
	}
	return e.Digest
}

// AdvanceToNextPart drops the cells that the last Append has included.
func (e *WatchEvent) AdvanceToNextPart() {
	e.Cells, e.IsSnapshot = e.Cells[len(e.Cells)-e.omittedCount:], false
}

// SetSendTime makes Append include the age of PreviousAgreedAt at the node time now, rounded up, and the time until Expiry, rounded down.
func (e *WatchEvent) SetSendTime(now time.Duration) {
	if e.PreviousAgreedAt != 0 {
		e.previousAgreedAgeMs = uint32((now-e.PreviousAgreedAt)/time.Millisecond) + 1
	}
	if e.IncludesExpiry {
		e.expiresInMs = uint32(max(e.Expiry-now, 0) / time.Millisecond)
	}
}

// Append appends one element of sheaf.v1.WatchResponse.events. If not all cells fit, it unsettles the event, because
// a part is not the agreed version.
func (e *WatchEvent) Append(buffer []byte) []byte {
	defer limitConcurrency(e.Size)()
	state := &e.OverlapState
	buffer, start := beginMessage(buffer, tagWatchEvents)
	buffer = append(e.appendSubject(buffer), e.encodedCells...)
	remaining := e.Cells
	var scratch []byte
	for jsonBytes := 0; len(remaining) > 0 && len(buffer)-start < MaxEventBytes; remaining = remaining[1:] {
		cellOffset := len(buffer)
		buffer = e.appendCell(buffer, &remaining[0])
		if !e.IsJSON || e.Size < minSplitBytes {
			continue
		}
		if jsonBytes += measureField((*sheafv1.WatchEvent)(nil), buffer[cellOffset:], true, &scratch); jsonBytes > MaxEventBytes && len(remaining) < len(e.Cells) {
			buffer = buffer[:cellOffset]
			break
		}
	}
	if e.omittedCount = len(remaining); e.omittedCount > 0 {
		e.downgrade(agreement.ReasonBacklog)
	}
	buffer = appendFlag(buffer, tagEventPartial, e.IsPartial())
	buffer = appendVarint(buffer, tagEventStatus, uint64(state.Status))
	buffer = appendUnlessZero(buffer, tagEventVersion, getVersion(state))
	buffer = appendUnlessZero(buffer, tagEventReason, uint64(state.Reason))
	buffer = appendFlag(buffer, tagEventSnapshot, e.IsSnapshot)
	buffer = appendUnlessZero(buffer, tagEventPreviousAge, uint64(e.previousAgreedAgeMs))
	if e.Status == node.StatusAgreed {
		buffer = appendUnlessZero(buffer, tagEventExpiresIn, uint64(e.expiresInMs))
	}
	if e.ResumeDigest() != 0 {
		buffer = appendFixed64(buffer, tagEventDigest, e.Digest)
	}
	if state.HasResidual {
		buffer = appendDouble(buffer, tagEventResidual, state.Residual)
		buffer = appendUnlessZero(buffer, tagEventResidualAge, uint64(getResidualAgeMs(state)))
	}
	return endMessage(buffer, start)
}

// DecodeForwardedEvents decodes a sheaf.v1.ForwardWatchResponse. The cells stay encoded, in the memory of data.
// An agreed event without an expiry has expired.
func DecodeForwardedEvents(data []byte) ([]WatchEvent, error) {
	var events []WatchEvent
	var expiries []uint64
	reader := fieldReader{remaining: data}
	for reader.readField() {
		switch reader.tag {
		case tagWatchEvents:
			event, err := decodeWatchEvent(reader.bytes)
			if err != nil {
				return nil, err
			}
			events = append(events, event)
		case tagWatchExpiries:
			expiries = append(expiries, reader.scalar)
		}
	}
	for index := range min(len(events), len(expiries)) {
		events[index].Expiry = time.Duration(expiries[index])
	}
	return events, reader.checkEnd("ForwardWatchResponse")
}

// decodeWatchEvent is the inverse of Append, which puts the cells next to each other. It drops previous_agreed_age_ms, which
// would lack the time of the forwarding. SetSendTime computes expires_in_ms again.
func decodeWatchEvent(data []byte) (event WatchEvent, _ error) {
	event.Overlap = new(topology.LocalOverlap)
	var fromFirstCell []byte
	reader := fieldReader{remaining: data}
	for ; reader.readField(); data = reader.remaining {
		switch reader.tag {
		case tagEventCells:
			if fromFirstCell == nil {
				fromFirstCell = data
			}
			event.encodedCells = fromFirstCell[:len(fromFirstCell)-len(reader.remaining)]
		case tagEventOverlap:
			event.Overlap.Name = string(reader.bytes)
		case tagEventDetail:
			if err := event.decodeDetail(reader.bytes); err != nil {
				return event, err
			}
		case tagEventPartial:
			event.isPartial = reader.scalar != 0
		case tagEventStatus:
			event.Status = node.Status(reader.scalar)
		case tagEventVersion:
			event.Version = reader.scalar
		case tagEventReason:
			event.Reason = agreement.Reason(reader.scalar)
		case tagEventSnapshot:
			event.IsSnapshot = reader.scalar != 0
		case tagEventExpiresIn:
			event.IncludesExpiry = true
		case tagEventDigest:
			event.Digest = reader.scalar
		case tagEventResidual:
			event.HasResidual, event.Residual = true, math.Float64frombits(reader.scalar)
		case tagEventResidualAge:
			event.ResidualAge = time.Duration(reader.scalar) * time.Millisecond
		}
	}
	return event, reader.checkEnd("WatchEvent")
}
