package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// startPairsWithSharedNodes starts the overlaps a-b and x-y. Node a owns the tiles a and x, and secondOwner the tiles b and y.
func startPairsWithSharedNodes(t *testing.T, secondOwner string) *scenario {
	t.Helper()
	file := makeFile([]topology.NodeSpec{
		makeNode("a", "m-a", "b1", "b2", "b3"), makeNode("b", "m-b", "b1", "b4", "b5"),
		makeNode("b1", "m1", "a", "b"), makeNode("b2", "m2", "a", "b"), makeNode("b3", "m3", "a", "b"),
		makeNode("b4", "m4", "a", "b"), makeNode("b5", "m5", "a", "b"),
	}, topology.OverlapSpec{Name: "a-b", Tiles: []string{"a", "b"}, Strips: []topology.StripSpec{{Name: "ab"}}},
		topology.OverlapSpec{Name: "x-y", Tiles: []string{"x", "y"}, Strips: []topology.StripSpec{{Name: "xy"}}})
	file.Tiles = []topology.TileSpec{
		{Name: "a", Node: "a"}, {Name: "b", Node: secondOwner}, {Name: "x", Node: "a"}, {Name: "y", Node: secondOwner},
	}
	s := newScenario(t, file, 1, nil)
	s.startAll()
	return s
}

// One renewal serves a-b and x-y. A tile of x-y loses both backups, and the tiles of a-b keep one each (P8).
func TestTileWithoutBackupsUnsettlesNoOtherWatchOfItsNode(t *testing.T) {
	for _, test := range []struct{ name, secondOwner, stoppedTile string }{
		{"within one node", "a", "x"}, {"at the sender", "b", "x"}, {"at the receiver", "b", "y"},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := startPairsWithSharedNodes(t, test.secondOwner)
			watcher, sinks := s.GetNode("a"), map[string]*reasonSink{"a": {}, "x": {}}
			watcher.Submit(func(machine *node.Node) {
				for _, name := range []string{"a", "x"} {
					tile := watcher.Local.TilesByName[name]
					_, err := machine.StartWatch(&node.WatchRequest{
						Tile: tile, Overlaps: tile.Overlaps, Timeout: 100 * time.Millisecond, HeartbeatInterval: 250 * time.Millisecond, Sink: sinks[name],
					})
					s.require(err == nil, "the watch to start")
				}
			})
			s.RunFor(time.Second)
			sinks["a"].reasons = nil
			for _, backup := range watcher.Local.GetRouteByName(test.stoppedTile).Replicas[1:] {
				s.GetNode(backup.Name).Crash()
			}
			s.RunFor(500 * time.Millisecond)
			sinks["x"].reasons = nil
			s.RunFor(5 * time.Second)

			healthy, stopped := sinks["a"].reasons, sinks["x"].reasons
			s.require(len(stopped) > 0 && !slices.Contains(stopped, agreement.ReasonNone), fmt.Sprintf("x-y to be unsettled, but its reasons are %d", stopped))
			s.require(len(healthy) >= 20 && slices.Max(healthy) == agreement.ReasonNone, fmt.Sprintf("a-b to stay agreed, but its reasons are %d", healthy))
		})
	}
}
