package cut

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestSegmentsAreSortedInBoundedMemory(t *testing.T) {
	store, random := &segmentStore{store: spill.NewStore(new(spill.MemoryFile))}, rand.New(rand.NewPCG(1, 2))
	expected := make([]segment, 400_000)
	for index := range expected {
		strip := snapshot.Strip{ID: topology.StripID(random.Uint64()), Cutoff: random.Uint64(), Watermark: random.Uint64N(1000)}
		expected[index] = segment{strip, spill.Extent{Offset: random.Int64(), Length: int64(index)}}
		if err := store.addSegment(expected[index]); err != nil {
			t.Fatal(err)
		}
	}
	var actual []segment
	for index := range bucketCount {
		if bufferBytes := cap(store.buckets[index].buffer); bufferBytes > 2*bucketBufferBytes {
			t.Fatalf("bucket %d keeps %d bytes, expected at most %d", index, bufferBytes, 2*bucketBufferBytes)
		}
		segments, err := store.readBucket(index)
		if err != nil {
			t.Fatal(err)
		}
		actual = append(actual, segments...)
	}
	slices.SortFunc(expected, func(a, b segment) int { return cmp.Compare(a.ID, b.ID) })
	if !slices.Equal(actual, expected) {
		t.Errorf("the %d segments that were read differ from the %d that were added", len(actual), len(expected))
	}
}
