package restore

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// Size describes uncompressed records of a snapshot. A cell that is sent in pieces counts once for each.
type Size struct{ EncodedBytes, CellCount int }

func (s *Size) addRecord(record *stored.Record, encodedBytes int) {
	s.EncodedBytes += encodedBytes
	for d := (codec.Decoder{Input: record.Cells}); d.HasMore(); s.CellCount++ {
		_, _, _ = d.ReadFixed(), d.ReadBytes(), d.ReadBytes()
	}
}

// Measure returns the size of the part's records.
func (p *Part) Measure() (size Size) {
	var record stored.Record
	for _, encoded := range p.Records {
		if record.Decode(encoded) == nil {
			size.addRecord(&record, len(encoded))
		}
	}
	return size
}
