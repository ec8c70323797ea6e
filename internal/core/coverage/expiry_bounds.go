package coverage

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Series names the values of one origin in one field. They have one TTL, so they expire about in the order of their timestamps.
type Series struct {
	Origin cell.TileID
	Field  uint32
}

// Bound is a timestamp of one series.
type Bound struct {
	Series
	Timestamp uint64
}

// ExpiryBounds summarizes which values of a strip have expired. The zero value has had none.
type ExpiryBounds struct {
	// No unexpired value of a series is below its FirstFresh, and no expired one above its LastExpired.
	// Both list the same series, in the order of their first value.
	FirstFresh, LastExpired []Bound
	indexes                 map[Series]int
}

// Reset forgets all values, and keeps the order of the series.
func (b *ExpiryBounds) Reset() {
	for index := range b.FirstFresh {
		b.FirstFresh[index].Timestamp, b.LastExpired[index].Timestamp = math.MaxUint64, 0
	}
}

// CopyFrom makes b a copy of other, in the memory that b has.
func (b *ExpiryBounds) CopyFrom(other ExpiryBounds) {
	b.FirstFresh, b.LastExpired = append(b.FirstFresh[:0], other.FirstFresh...), append(b.LastExpired[:0], other.LastExpired...)
	clear(b.indexes)
}

// AddValues widens the bounds to the values of a register of field.
func (b *ExpiryBounds) AddValues(field uint32, register cell.Register) {
	for entry := range register.Entries() {
		if !entry.IsLive() || entry.Value.Kind == cell.KindDeleted {
			continue
		}
		index := b.getIndex(Series{entry.Origin, field})
		if entry.IsExpired {
			b.LastExpired[index].Timestamp = max(b.LastExpired[index].Timestamp, entry.Timestamp)
		} else {
			b.FirstFresh[index].Timestamp = min(b.FirstFresh[index].Timestamp, entry.Timestamp)
		}
	}
}

func (b *ExpiryBounds) getIndex(series Series) int {
	if b.indexes == nil {
		b.indexes = map[Series]int{}
	}
	// A copy begins without its indexes.
	for index := len(b.indexes); index < len(b.FirstFresh); index++ {
		b.indexes[b.FirstFresh[index].Series] = index
	}
	if index, exists := b.indexes[series]; exists {
		return index
	}
	b.indexes[series] = len(b.FirstFresh)
	b.FirstFresh = append(b.FirstFresh, Bound{series, math.MaxUint64})
	b.LastExpired = append(b.LastExpired, Bound{series, 0})
	return b.indexes[series]
}

// AddBounds adds to report the bounds that have changed. They must describe the same cells as its marks. A series whose
// index differs from that in the last call is reported again. Without any, the report proves nothing by bounds.
func (r *Reporter) AddBounds(report *Report, bounds []Bound) {
	report.HasBounds = len(bounds) > 0
	// A series beyond the end may now be reported at another index, which would outdate its entry.
	r.reportedBounds = r.reportedBounds[:min(len(r.reportedBounds), len(bounds))]
	for index, bound := range bounds {
		if index == len(r.reportedBounds) {
			r.reportedBounds = append(r.reportedBounds, Bound{})
		}
		if bound != r.reportedBounds[index] {
			r.reportedBounds[index] = bound
			report.Bounds = append(report.Bounds, bound)
		}
	}
}

// boundState holds the bounds of one stream. The zero value waits for a first report.
type boundState struct {
	timestamps map[Series]uint64
	// sequences omits those of earlier streams, since the bounds cover only the writes that their own tile has held.
	sequences map[cell.TileID]uint64
	// isValid is the HasBounds of the last report.
	isValid bool
}

// SkipReport replaces Apply for an event that the client does not get. A report may lower a bound, so the stream's later ones are void.
func (s *State) SkipReport() { s.bounds = boundState{} }

func (b *boundState) apply(report Report) {
	if report.IsFirst {
		*b = boundState{timestamps: map[Series]uint64{}, sequences: map[cell.TileID]uint64{}}
	}
	if b.sequences == nil {
		return
	}
	b.isValid = report.HasBounds
	raiseSequences(b.sequences, report.Marks)
	for _, bound := range report.Bounds {
		b.timestamps[bound.Series] = bound.Timestamp
	}
}

// includes reports whether b, of a source, proves that each expired value of required is expired or superseded in the copy.
func (b *boundState) includes(required *State) bool {
	if !b.isValid || !required.bounds.isValid || !includesSequences(b.sequences, required.sequences) {
		return false
	}
	for series, lastExpired := range required.bounds.timestamps {
		if firstFresh, exists := b.timestamps[series]; exists && firstFresh <= lastExpired {
			return false
		}
	}
	return true
}
