package scenario

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// saveSnapshotFile writes the cells of a converged cluster.
func (s *scenario) saveSnapshotFile() []byte {
	cells := map[topology.StripID][]node.Cell{}
	for _, route := range s.Topology.Routes {
		owner := s.GetOwner(route.Tile)
		for _, strip := range owner.Local.TilesByName[route.Tile].Strips {
			cells[strip.ID] = owner.StateMachine().InspectTiles().InspectStrip(strip)
		}
	}
	var file bytes.Buffer
	writer := snapshot.NewWriter(&file, snapshot.Header{ClusterState: s.State.AppendDelta(nil, 0)})
	getKey := func(c node.Cell) []byte { return section.AppendKey(nil, c.Field, c.Name) }
	for _, id := range slices.Sorted(maps.Keys(cells)) {
		s.require(writer.BeginStrip(snapshot.Strip{ID: id}) == nil, "a strip")
		slices.SortFunc(cells[id], func(a, b node.Cell) int { return cmp.Compare(string(getKey(a)), string(getKey(b))) })
		for _, c := range cells[id] {
			s.require(writer.AddCell(getKey(c), c.Register) == nil, "a cell")
		}
	}
	_, err := writer.Close()
	s.require(err == nil, "a file")
	return file.Bytes()
}
