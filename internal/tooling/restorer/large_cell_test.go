package restorer

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// joiningCluster joins the registers that each tile receives, as a tile does for one key.
type joiningCluster struct {
	emptyCluster
	registers    map[cell.TileID]cell.Register
	maxPartBytes int
}

func (c *joiningCluster) CallTile(ctx context.Context, request *restore.TileRequest) (restore.Status, error) {
	if request.Part == nil {
		return c.emptyCluster.CallTile(ctx, request)
	}
	c.maxPartBytes = max(c.maxPartBytes, len(bytes.Join(request.Part.Records, nil)))
	for _, encoded := range request.Part.Records {
		var record stored.Record
		must(0, restore.ValidateRecord(encoded))
		must(0, record.Decode(encoded))
		for d := (codec.Decoder{Input: record.Cells}); d.HasMore(); {
			_, _ = d.ReadFixed(), d.ReadBytes()
			c.registers[request.Tile] = cell.Join(c.registers[request.Tile], cell.Register(d.ReadBytes()))
		}
	}
	return restore.Status{IsClosed: true}, nil
}

func TestCellWithManyLargeReadingsIsRestoredInSmallParts(t *testing.T) {
	const tileCount, textBytes = 12, 64 << 10
	file := must(generate.Generate(generate.Options{TileCount: tileCount, Seed: 1}))
	file.Fields, file.Overlaps = []topology.FieldSpec{{Name: "report", Type: "text"}}, nil
	for index, tile := range file.Tiles[1:] {
		tiles := []string{file.Tiles[index].Name, tile.Name}
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: tile.Name, Tiles: tiles, Strips: []topology.StripSpec{{Name: "line"}}})
	}
	compiled := must(topology.Compile(file))
	delta := must(clusterstate.Create(compiled, clusterstate.CreationOptions{Origin: 1})).AppendDelta(nil, 0)
	var register cell.Register
	for _, route := range compiled.Routes {
		written, _ := cell.Register("").Write(route.ID, 1, cell.NewText(strings.Repeat("x", textBytes)))
		register = cell.Join(register, written)
	}
	var saved bytes.Buffer
	writer := snapshot.NewWriter(&saved, snapshot.Header{Time: time.Unix(1, 0), ClusterState: delta})
	must(0, writer.BeginStrip(snapshot.Strip{ID: topology.NewStripID("line")}))
	must(0, writer.AddCell(section.AppendKey(nil, compiled.FieldsByName["report"], "inspection"), register))
	must(writer.Close())

	state, outline, err := clusterstate.DecodeOutline(delta)
	source := must(NewSource(must(snapshot.NewReader(bytes.NewReader(saved.Bytes()), int64(saved.Len()))), state, must(outline, err)))
	cluster := &joiningCluster{registers: map[cell.TileID]cell.Register{}}
	cluster.state = must((*clusterstate.State)(nil).ApplyDelta(delta))
	cluster.state.Origin = 2
	must(Restore(t.Context(), cluster, source, Options{Attempt: 1, WorkerCount: 1}))
	if cluster.maxPartBytes > 2*defaultPartBytes || len(cluster.registers) != tileCount {
		t.Errorf("%d tiles got parts of up to %d bytes, expected %d and at most %d", len(cluster.registers), cluster.maxPartBytes, tileCount, 2*defaultPartBytes)
	}
	for tile, actual := range cluster.registers {
		if count := actual.Summarize().LiveCount; count != tileCount || len(actual) != len(register) {
			t.Errorf("tile %x has %d readings in %d bytes, expected %d in %d", tile, count, len(actual), tileCount, len(register))
		}
	}
}
