package stored

import "github.com/sarnhold-transit/sheafstore/internal/format/codec"

// RecordAges states for how long the tile has held some values that can expire; see package expiry. It needs version.Expiry.
//
//	| RecordAges: 1 | TileTimeMs: v | count: v | (Hash: 8, AgeMs: v) ... |
const RecordAges RecordType = 24

// Ages is the content of a RecordAges.
type Ages struct {
	// TileTimeMs is the tile's own time at the record. It never advances faster than true time along the log.
	TileTimeMs uint64
	Values     []Age
}

// Age describes one value, whose cell is in an earlier record.
type Age struct {
	// Hash covers the key and the version of the value.
	Hash uint64
	// AgeMs counts back from TileTimeMs.
	AgeMs uint64
}

// minAgeBytes is the shortest encoding of an Age.
const minAgeBytes = 9

func appendAges(buffer []byte, ages Ages) []byte {
	buffer = codec.AppendVarints(buffer, ages.TileTimeMs, uint64(len(ages.Values)))
	for _, age := range ages.Values {
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, age.Hash), age.AgeMs)
	}
	return buffer
}

func readAges(d *codec.Decoder) Ages {
	ages := Ages{TileTimeMs: d.ReadVarint()}
	for range d.ReadCount(minAgeBytes) {
		ages.Values = append(ages.Values, Age{Hash: d.ReadFixed(), AgeMs: d.ReadVarint()})
	}
	return ages
}
