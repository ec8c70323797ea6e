package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// The broadcast of a request's wide-strip write overtakes the tile's round, so the agreed version has
// that write and not the request's other one.
func TestTileReadShowsAllOrNoneOfItsOwnRequest(t *testing.T) {
	file := makeLineFile("m-f")
	slices.Reverse(file.Overlaps[0].Tiles)
	s := newScenario(t, file, 1, nil)
	s.startAll()
	c, f := s.GetNode("c"), s.GetNode("f")
	tile, rounds := c.Local.TilesByName["c"], intercept[wire.Exchange](s, c, f)
	var result *node.TileResult
	c.Submit(func(machine *node.Node) {
		machine.ReadTile(&node.ReadTileRequest{
			Tile: tile, Strips: []*topology.LocalStrip{tile.StripsByName["line"], tile.StripsByName["border"]}, Timeout: time.Second,
			Done: func(page node.TileResult, _ error) { result = &page },
		})
	})
	s.waitUntil("the round to begin", rounds.hasMatched)
	request := makeRequest(c, lineKey)
	request.Writes = append(request.Writes, &promise.Write{Key: borderKey})
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	s.waitUntil("the broadcast to arrive", func() bool {
		return len(f.StateMachine().InspectTiles().InspectStrip(f.Local.TilesByName["f"].StripsByName["line"])) == 1
	})
	s.Network.Deliver(rounds.packets[0])
	s.waitUntil("the read to end", func() bool { return result != nil })
	s.require(result.Overlaps[0].Status == node.StatusAgreed, "the first round to be agreed")
	s.require(len(result.Cells) != 1, "the page to list both writes or neither")
}
