package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// expiryOwner implements expiry.Owner.
type expiryOwner struct{ *ownedTile }

func (t expiryOwner) AppendRecord(record []byte, done func(error)) {
	t.Append(record, finishFunc(done))
}

func (t expiryOwner) PublishExpiry(update section.Update) {
	t.endpoints.Join(update, agreement.DeliveryByOverlap)
	t.host.counters.ExpiredCellCount++
}

func (c *tileContent) loadAges(record *stored.Record) {
	if c.expiry != nil {
		c.expiry.LoadAges(&record.Ages)
	}
}

// checkObservationTimes refuses a write that was observed before one that it would supersede, which may be of the same request.
func (t *ownedTile) checkObservationTimes(request *WriteRequest) *Error {
	var earlierTimes map[Key]uint64
	for index := range request.Writes {
		write := &request.Writes[index]
		if write.ObservedAtMs == 0 {
			continue
		}
		if latest := max(earlierTimes[write.Key], t.findLatestObservation(write)); write.ObservedAtMs < latest {
			return NewRefusal(CodeFailedPrecondition, "writes[%d]: observedAtMs is %d, but key %q has a write that was observed later, at %d; "+
				"if that time is wrong, write the key once without observedAtMs",
				index, write.ObservedAtMs, write.Name, latest)
		}
		if index < len(request.Writes)-1 {
			if earlierTimes == nil {
				earlierTimes = map[Key]uint64{}
			}
			earlierTimes[write.Key] = write.ObservedAtMs
		}
	}
	return nil
}

// findLatestObservation returns the highest ObservedAtMs among the accepted writes that write would supersede.
func (t *ownedTile) findLatestObservation(write *Write) (observedAtMs uint64) {
	superseded := t.getAcceptedRegister(t.findCell(write.Key))
	if !write.HasPrecondition {
		superseded = write.Strip.SelectSuperseded(t.findField(write.Key), superseded)
	}
	for entry := range superseded.Entries() {
		observedAtMs = max(observedAtMs, entry.ObservedAtMs)
	}
	return observedAtMs
}
