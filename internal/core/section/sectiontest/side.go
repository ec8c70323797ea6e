// Package sectiontest builds one side of a small overlap for the tests of other packages.
package sectiontest

import (
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const topologyText = `{
  "format_version": 1, "cluster_id": "test", "generation": 1,
  "nodes": [
    {"name": "west", "machine": "m0", "peer_address": "127.0.0.1:7000", "client_address": "127.0.0.1:8000", "backups": ["central"]},
    {"name": "central", "machine": "m1", "peer_address": "127.0.0.1:7001", "client_address": "127.0.0.1:8001", "backups": ["west"]}],
  "fields": [{"name": "position", "type": "integer", "residual_unit": 100}],
  "tiles": [{"name": "west", "node": "west"}, {"name": "central", "node": "central"}],
  "overlaps": [{"name": "border", "tiles": ["west", "central"], "strips": [
    {"name": "tunnel", "maps": {"position": [{}, {"scale": -1, "offset": 52000}]}}]}]
}`

// Side is the tile "west" or "central". They share one strip with one field, whose residual unit is
// 100; position x at one tile is 52000 - x at the other.
type Side struct {
	Clock timer.Clock
	Store *section.Store
	Tile  *section.Tile
	Strip *section.Strip
	Field *topology.Field
}

// NewSide returns an empty side with unlimited history.
func NewSide(t interface{ Fatal(...any) }, name string) *Side {
	file, err := topology.Parse([]byte(topologyText))
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	local, err := compiled.Localize(name)
	if err != nil {
		t.Fatal(err)
	}
	s := &Side{Field: local.Fields[0]}
	s.Store = section.NewStore(local, &s.Clock)
	s.Store.HistoryLimit, s.Tile = math.MaxInt, s.Store.NewTile(local.TilesByName[name])
	s.Strip = s.Tile.Strips[0]
	return s
}

// GetCell returns the cell of a key, and creates it on first use.
func (s *Side) GetCell(name string) *section.Cell {
	key := section.AppendKey(nil, s.Field, name)
	if c := s.Strip.FindCell(key); c != nil {
		return c
	}
	return s.Strip.CreateCell(s.Field, key)
}

// Write commits a position and returns the cell with its new register.
func (s *Side) Write(name string, position int64) section.Update {
	c := s.GetCell(name)
	delta, _ := c.Register().Write(s.Tile.ID, 1, cell.NewInteger(position))
	s.Store.Join(section.Update{Cell: c, Register: delta})
	return section.Update{Cell: c, Register: c.Register()}
}

// Import returns the other side's update as one of this side, without joining it.
func (s *Side) Import(update section.Update) section.Update {
	return section.Update{Cell: s.GetCell(update.Cell.Name()), Register: update.Register}
}

// TakeView returns the current state of the strip.
func (s *Side) TakeView() section.View { return s.Store.TakeView(s.Tile.Strips) }
