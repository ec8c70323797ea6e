package client

import (
	"errors"
	"fmt"
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

const (
	tagWatchResponseElapsed    = 2<<3 | varintTag
	tagWatchResponseEventSlot  = multiplex.EventSlotField<<3 | varintTag
	tagWatchResponseHeartbeats = multiplex.HeartbeatsField<<3 | bytesTag
)

var errDamagedWatchResponse = errors.New("a response of a watch has an incomplete field")

// heartbeatDecoder decodes the responses of one stream with multiplex.DeltaFlag, in their order.
type heartbeatDecoder struct {
	responseCodec
	slots  []eventSlot
	fields [multiplex.FieldSlotCount]string
}

// eventSlot is empty if overlap is "". It holds no pointer to the event, which the caller may change.
type eventSlot struct {
	overlap         string
	version, digest uint64
	// strip and origin are the last of multiplex.ChangesField, or "".
	strip, origin string
}

// Unmarshal implements connect.Codec. It drops unknown fields of the response itself, which no caller sees.
func (d *heartbeatDecoder) Unmarshal(data []byte, message any) (err error) {
	response := message.(*sheafv1.WatchResponse)
	var changes changeReader
	for len(data) > 0 && err == nil {
		field, rest, isValid := cutField(data)
		switch data = rest; {
		case !isValid:
			err = errDamagedWatchResponse
		case field.tag == tagWatchResponseEvents:
			var event *sheafv1.WatchEvent
			event, err = decodeWatchEvent(field.content)
			response.Events = append(response.Events, event)
		case field.tag == tagWatchResponseEventSlot:
			err = d.fillSlot(field.number, response.Events)
		case field.tag == tagWatchResponseHeartbeats:
			response.Events, err = d.appendHeartbeats(response.Events, field.content)
		case field.tag == tagWatchResponseChanges:
			response.Events, err = d.appendChanges(response.Events, &changes, field.content)
		case field.tag == tagWatchResponseElapsed:
			response.ElapsedMs = field.number
		}
	}
	return err
}

func (d *heartbeatDecoder) fillSlot(index uint64, events []*sheafv1.WatchEvent) error {
	if index >= multiplex.MaxEventSlotCount || len(events) == 0 {
		return fmt.Errorf("a response of a watch fills slot %d after %d events, expected a slot below %d after an event",
			index, len(events), multiplex.MaxEventSlotCount)
	}
	if missingCount := int(index) + 1 - len(d.slots); missingCount > 0 {
		d.slots = append(d.slots, make([]eventSlot, missingCount)...)
	}
	event := events[len(events)-1]
	d.slots[index] = eventSlot{overlap: event.Overlap, version: event.Version, digest: event.Digest}
	return nil
}

func (d *heartbeatDecoder) appendHeartbeats(events []*sheafv1.WatchEvent, data []byte) ([]*sheafv1.WatchEvent, error) {
	events = slices.Grow(events, min(len(data), len(d.slots)))
	for len(data) > 0 {
		event, _, rest, err := d.cutReference(data)
		if err != nil {
			return nil, err
		}
		events, data = append(events, event), rest
	}
	return events, nil
}

// cutReference returns the heartbeat that the start of data stands for, and its slot.
func (d *heartbeatDecoder) cutReference(data []byte) (event *sheafv1.WatchEvent, slot *eventSlot, rest []byte, _ error) {
	var previousAgeMs uint64
	reference, rest, isValid := cutVarint(data)
	if isValid && reference&1 != 0 {
		previousAgeMs, rest, isValid = cutVarint(rest)
	}
	if !isValid {
		return nil, nil, nil, errDamagedWatchResponse
	}
	index := reference >> 1
	if index >= uint64(len(d.slots)) || d.slots[index].overlap == "" {
		return nil, nil, nil, fmt.Errorf("an event refers to slot %d, which no event has filled", index)
	}
	storage := &struct {
		event    sheafv1.WatchEvent
		residual float64
	}{}
	event, slot = &storage.event, &d.slots[index]
	event.Overlap, event.Version, event.Digest, event.Status = slot.overlap, slot.version, slot.digest, sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	event.Residual, event.PreviousAgreedAgeMs = &storage.residual, uint32(previousAgeMs)
	return event, slot, rest, nil
}
