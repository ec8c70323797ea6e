package cut

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// IDs are hashes, so each of bucketCount ranges holds about 3,300 segments of a national network.
	bucketBits  = 8
	bucketCount = 1 << bucketBits
	// bucketBufferBytes is the part of a bucket that stays in memory.
	bucketBufferBytes = 8 << 10
)

// segmentStore sorts the descriptions of the segments by strip, with one bucket in memory at a time. Each is stored as:
//
//	| ID: 8 | Cutoff: v | Watermark: v | cells.Offset: v | cells.Length: v |
type segmentStore struct {
	store   *spill.Store
	buckets [bucketCount]struct {
		stored []spill.Extent
		buffer []byte
	}
}

func (s *segmentStore) addSegment(added segment) error {
	b := &s.buckets[added.ID>>(64-bucketBits)]
	b.buffer = codec.AppendVarints(codec.AppendFixed(b.buffer, added.ID), added.Cutoff, added.Watermark)
	b.buffer = codec.AppendVarints(b.buffer, uint64(added.cells.Offset), uint64(added.cells.Length))
	if len(b.buffer) < bucketBufferBytes {
		return nil
	}
	extent, err := s.store.Append(b.buffer)
	b.stored, b.buffer = append(b.stored, extent), b.buffer[:0]
	return err
}

// readBucket returns the segments of one range of IDs, in order of ID.
func (s *segmentStore) readBucket(index int) (segments []segment, _ error) {
	data, err := s.store.Read(nil, s.buckets[index].stored...)
	if err != nil {
		return nil, err
	}
	d := codec.Decoder{Input: append(data, s.buckets[index].buffer...)}
	for d.HasMore() && d.Err == nil {
		var read segment
		read.ID, read.Cutoff, read.Watermark = topology.StripID(d.ReadFixed()), d.ReadVarint(), d.ReadVarint()
		read.cells = spill.Extent{Offset: int64(d.ReadVarint()), Length: int64(d.ReadVarint())}
		segments = append(segments, read)
	}
	slices.SortFunc(segments, func(a, b segment) int { return cmp.Compare(a.ID, b.ID) })
	return segments, d.Err
}
