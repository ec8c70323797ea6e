package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// changeSource draws the changes of a tile with three overlaps of two strips each, and more fields than a watch has slots.
type changeSource struct {
	random   *rand.Rand
	overlaps []*topology.LocalOverlap
	fields   []*topology.Field
}

func newChangeSource() *changeSource {
	s, tile := &changeSource{random: rand.New(rand.NewPCG(2, 0))}, &topology.LocalTile{ID: 1, Name: "own"}
	for index := range 12 {
		kind := []cell.Kind{cell.KindInteger, cell.KindNumber, cell.KindText}[index%3]
		s.fields = append(s.fields, &topology.Field{ID: topology.FieldID(index + 1), Name: fmt.Sprint("field-", index), Type: kind})
	}
	maps := topology.FieldMaps{}.Add(s.fields[0], sheaf.Map{Offset: 1000})
	for index := range 3 {
		overlap := &topology.LocalOverlap{Name: fmt.Sprint("overlap-", index), Index: index, Tile: tile, ToOverlap: []topology.FieldMaps{maps, nil}}
		members := []topology.Member{{Tile: 1, Origin: 1, Name: "own"}, {Tile: 2, Origin: 2, Name: fmt.Sprint("neighbour-", index), ToRoot: maps}}
		for position := 2 * index; position < 2*index+2; position++ {
			strip := &topology.Strip{Name: fmt.Sprint("strip-", position), Members: members}
			overlap.Strips = append(overlap.Strips, &topology.LocalStrip{Strip: strip, Tile: tile, Index: position})
		}
		s.overlaps = append(s.overlaps, overlap)
	}
	return s
}

func (s *changeSource) drawRegister(field *topology.Field, origin cell.TileID) cell.Register {
	random := s.random
	entry := cell.Entry{Version: cell.Version{Origin: origin, Timestamp: 1 + random.Uint64()>>(2+random.IntN(62))}}
	entry.Value = map[cell.Kind]cell.Value{
		cell.KindInteger: cell.NewInteger(int64(random.Uint64()) >> (10 + random.IntN(54))),
		cell.KindNumber:  cell.NewNumber(random.NormFloat64()),
		cell.KindText:    cell.NewText(strings.Repeat("é", random.IntN(100))),
	}[field.Type]
	switch random.IntN(20) {
	case 0:
		entry.Value = cell.Deleted
	case 1:
		entry.IsExpired = true
	case 2:
		entry.ObservedAtMs = 5
	case 3:
		return ""
	}
	return cell.Register("").Supersede(entry)
}

func (s *changeSource) drawEvent(now time.Duration) codec.WatchEvent {
	random := s.random
	event := drawWatchEvent(random, s.overlaps, now)
	for range random.IntN(4) {
		field, origin := s.fields[random.IntN(1+random.IntN(len(s.fields)))], cell.TileID(1+random.IntN(2))
		key := node.Key{Strip: event.Overlap.Strips[random.IntN(2)], Field: field, Name: []string{"k", "ké", "kè", "key-1", "key-12", "x"}[random.IntN(6)]}
		register := s.drawRegister(field, origin)
		if random.IntN(10) == 0 {
			register = cell.Join(register, s.drawRegister(field, 3-origin))
		}
		event.Cells = append(event.Cells, node.Cell{Key: key, Register: register, IsSettled: random.IntN(50) == 0})
		event.Version, event.Digest = random.Uint64N(1000), random.Uint64()
	}
	return event
}

func TestChangesDecodeAsWholeEventsDo(t *testing.T) {
	const now = time.Minute
	source, encoder, decoder := newChangeSource(), new(codec.HeartbeatEncoder), new(heartbeatDecoder)
	for range 3000 {
		events := make([]codec.WatchEvent, source.random.IntN(20))
		var whole []byte
		for index := range events {
			events[index] = source.drawEvent(now)
			sent := events[index]
			sent.SetSendTime(now)
			whole = sent.Append(whole)
		}
		if source.random.IntN(10) == 0 {
			encoder.AppendEvents(nil, slices.Clone(events), now)
			encoder.Reset()
		}
		var expected, actual sheafv1.WatchResponse
		if err := proto.Unmarshal(whole, &expected); err != nil {
			t.Fatal(err)
		}
		data := encoder.AppendEvents(nil, events, now)
		if len(data) > 0 {
			damaged, copied := slices.Clone(data), *decoder
			damaged[source.random.IntN(len(data))], copied.slots = byte(source.random.Uint32()), slices.Clone(decoder.slots)
			_ = copied.Unmarshal(damaged, new(sheafv1.WatchResponse)) // It may succeed, and must not panic.
		}
		if err := decoder.Unmarshal(data, &actual); err != nil || !proto.Equal(&actual, &expected) {
			t.Fatalf("decoded %v with error %v, expected %v", &actual, err, &expected)
		}
		clear(data) // The connection reuses its buffer.
		if !proto.Equal(&actual, &expected) {
			t.Fatalf("the events became %v when their input changed, expected %v", &actual, &expected)
		}
	}
}

func TestSmallChangeOmitsItsNames(t *testing.T) {
	source, encoder := newChangeSource(), new(codec.HeartbeatEncoder)
	overlap, events := source.overlaps[0], make([]codec.WatchEvent, 100)
	for index := range events {
		entry := cell.Entry{Version: cell.Version{Origin: 2, Timestamp: 1<<50 + uint64(index)}, Value: cell.NewInteger(50_000_000)}
		key := node.Key{Strip: overlap.Strips[0], Field: source.fields[0], Name: fmt.Sprint("train-", index)}
		event := &events[index]
		event.OverlapState = node.OverlapState{Overlap: overlap, Status: node.StatusAgreed, Version: 1<<40 + uint64(index), HasResidual: true}
		event.Cells, event.Digest = []node.Cell{{Key: key, Register: cell.Register("").Supersede(entry)}}, source.random.Uint64()
	}
	if actual := len(encoder.AppendEvents(nil, events, 0)) / len(events); actual > 25 {
		t.Errorf("a change of one integer takes %d bytes, expected at most 25", actual)
	}
}
