package cut

import (
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// segment is one member's share of a strip. Its Watermark is that of the prefix, and is the implicit floor of every key.
//
//	cells: | (key: bytes, register: bytes) ... |, in order of key
type segment struct {
	snapshot.Strip
	cells spill.Extent
}

// reducedLog is one tile's share of the snapshot. The extents are ranges of data.
type reducedLog struct {
	data      []byte
	segments  []segment
	producers spill.Extent
}

func reduceLog(state *clusterstate.State, local *topology.Local, definition *topology.LocalTile, log Log) (*reducedLog, error) {
	replay := tile.NewReplay(state, local, definition)
	err := replay.Load(log.Prefix, nil)
	if err != nil {
		return nil, err
	}
	var watermarks []uint64
	for _, strip := range replay.Strips() {
		watermarks = append(watermarks, strip.Watermark)
	}
	changes := tailChanges{}
	err = replay.Load(log.Tail, changes.observeRecord)
	if err != nil {
		return nil, err
	}
	r := new(reducedLog)
	for index, strip := range replay.Strips() {
		r.addSegment(snapshot.Strip{ID: strip.ID, Cutoff: replay.GetCutoff(strip), Watermark: watermarks[index]}, strip.Cells, changes)
	}
	// The producers include the tail, so that a request's receipt is in the snapshot exactly if its writes are.
	start := len(r.data)
	for _, record := range replay.ListProducerRecords() {
		r.data = codec.AppendBytes(r.data, record.Append(nil))
	}
	r.producers = r.getExtentFrom(start)
	return r, nil
}

func (r *reducedLog) addSegment(strip snapshot.Strip, cells []*section.Cell, changes tailChanges) {
	start := len(r.data)
	strip.Cutoff = max(strip.Cutoff, strip.Watermark)
	for _, c := range slices.SortedFunc(slices.Values(cells), func(a, b *section.Cell) int { return strings.Compare(a.Key, b.Key) }) {
		if register := changes.getRegister(c); register != "" {
			r.data = codec.AppendBytes(codec.AppendBytes(r.data, c.Key), register)
			strip.Cutoff = max(strip.Cutoff, register.GetFloor())
		}
	}
	if len(r.data) > start || strip.Cutoff > 0 {
		r.segments = append(r.segments, segment{strip, r.getExtentFrom(start)})
	}
}

func (r *reducedLog) getExtentFrom(start int) spill.Extent {
	return spill.Extent{Offset: int64(start), Length: int64(len(r.data) - start)}
}
