package retention

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

func TestSegmentIsDurableDespiteACheckpointDuringItsCopy(t *testing.T) {
	const tile, content = 7, "abcdef"
	makePart := func(start, end uint64) *stored.Entry {
		span := stored.Span{End: uint64(len(content))}
		return &stored.Entry{Type: stored.EntryRetainData, Tile: tile, Span: span, Offset: start, Data: []byte(content[start:end])}
	}
	replay := func(s *Store, entry *stored.Entry) {
		if err := s.Replay(entry, stored.Span{}); err != nil {
			t.Fatal(err)
		}
	}
	running, restarted := NewStore(Options{Clock: new(timer.Clock)}), NewStore(Options{Clock: new(timer.Clock)})
	replay(running, makePart(0, 2))
	checkpoint := running.Capture()
	replay(running, makePart(2, 6))

	for entry := range checkpoint {
		replay(restarted, entry)
	}
	replay(restarted, makePart(2, 6))
	found := restarted.logsByTile[tile].findSegment(0)
	if found == nil || string(found.read(nil, 0, found.End, len(content))) != content {
		t.Errorf("after the restart the segment is %v, expected %q", found, content)
	}
}
