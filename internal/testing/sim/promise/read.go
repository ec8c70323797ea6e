package promise

import (
	"errors"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// ErrNotRunning is the result of a read whose node was not running or ended first.
var ErrNotRunning = errors.New("no running process serves the request")

// Read is a read of an overlap or a tile. Its other fields are set when IsDone is.
type Read struct {
	IsDone bool
	Err    error
	Cells  Cells
	// OverlapState is set only for an overlap.
	node.OverlapState

	done func(*Read)
}

func (r *Read) finish(err error) {
	r.IsDone, r.Err = true, err
	if r.done != nil {
		r.done(r)
	}
}

func (r *Read) abandon() { r.finish(ErrNotRunning) }

func (c *Checker) listKeys(strips []*topology.LocalStrip) (keys []*keyHistory) {
	for _, strip := range strips {
		keys = append(keys, c.keysByStrip[c.qualifyStrip(strip.Strip)]...)
	}
	return keys
}

// Target says which node a read asks, and what it accepts from one that is not a confirmed owner.
type Target struct {
	// Node is the tile's latest owner if it is nil.
	Node *sim.Node
	// Session is nil or an acknowledged request of the same tile.
	Session                    *Request
	AllowsStale, IsReplicaRead bool
}

func (t Target) getConsistency() node.Consistency {
	consistency := node.Consistency{AllowsStale: t.AllowsStale, IsReplicaRead: t.IsReplicaRead}
	if t.Session != nil {
		consistency.MinPosition = t.Session.position
	}
	return consistency
}

// accepts reports false for nil, and for another tile than that of the session, whose position the API server would not pass on.
func (t Target) accepts(tile *topology.LocalTile) bool {
	return tile != nil && (t.Session == nil || t.Session.tileID == tile.ID)
}

// checkAnsweringNode runs as a read succeeds. A node that is not the confirmed owner may give nothing definitive.
func (c *Checker) checkAnsweringNode(n *sim.Node, tile *topology.LocalTile, target Target, start time.Duration, isDefinitive bool) {
	number := n.GetOwnerEpoch(tile.Name)
	if number == 0 {
		c.ReplicaReadCount++
	}
	if isDefinitive || !target.AllowsStale && target.Session == nil || number == 0 && !target.IsReplicaRead {
		c.checkNotDeposed(tile, number, start, "an answer")
	}
}

// OverlapQuery names one side of an overlap, with the parameters of node.ReadOverlapRequest.
type OverlapQuery struct {
	Target
	Tile, Overlap string
	Timeout       time.Duration
	AtVersion     uint64
}

// ReadOverlap submits a read. done, unless nil, runs when it has ended and was checked.
func (c *Checker) ReadOverlap(query OverlapQuery, done func(*Read)) *Read {
	read := &Read{done: done}
	owner, tile := c.getTile(query.Node, query.Tile)
	if !query.accepts(tile) || tile.OverlapsByName[query.Overlap] == nil {
		c.cluster.Schedule(0, read.abandon)
		return read
	}
	c.cluster.Tracef("client", "reads at %s: %+v", owner, query)
	c.countDeposedCall(owner, query.Tile)
	overlap, start := tile.OverlapsByName[query.Overlap], c.cluster.Now()
	before := c.inspectSides(overlap)
	complete := c.openCall(owner, "a read of "+query.Overlap, read.abandon)
	request := &node.ReadOverlapRequest{Consistency: query.getConsistency(), Overlap: overlap, Timeout: query.Timeout, AtVersion: query.AtVersion}
	request.Done = func(result node.OverlapResult, err error) {
		if err == nil && query.AtVersion == 0 {
			c.checkAnsweringNode(owner, tile, query.Target, start, result.Status == node.StatusAgreed)
		}
		complete(func() {
			c.cluster.Tracef("client", "read of %s at %s from %v: %s, error %v", query.Overlap, query.Tile, start, stateFormatter(result.OverlapState), err)
			if err == nil {
				read.OverlapState, read.Cells = result.OverlapState, c.addCells(Cells{}, result.Cells)
				c.checkOverlapRead(query, observation{result.OverlapState, start, c.listKeys(overlap.Strips), read.Cells}, before)
				c.checkOverlapValues(overlap, result.Cells)
			} else if failure, ok := errors.AsType[*node.Error](err); ok && failure.Code == node.CodeNotFound {
				c.checkMayBeForgotten(owner, query)
			}
			read.finish(err)
		})
	}
	owner.Submit(func(machine *node.Node) { machine.ReadOverlap(request) })
	return read
}

func (c *Checker) checkOverlapRead(query OverlapQuery, seen observation, before [2]sideState) {
	c.checkReturnedCells(seen.Overlap.Tile, seen.cells)
	switch {
	case query.AtVersion != 0:
		c.HistoricalCount++
		if seen.Status != node.StatusHistorical || seen.Version != query.AtVersion {
			c.cluster.Failf("P3: the read %+v returned %s", query, stateFormatter(seen.OverlapState))
		}
		c.checkVersionContent(seen)
		c.checkHistoricalOrder(seen)
	case seen.Status == node.StatusAgreed:
		c.checkAgreed(seen)
		c.checkHeld(seen, before)
	default:
		c.UnsettledCount++
		if seen.Status != node.StatusUnsettled || seen.Version != 0 || seen.Reason == 0 {
			c.cluster.Failf("P3: the read %+v returned %s, expected agreed, or unsettled with a reason", query, stateFormatter(seen.OverlapState))
		}
		c.checkReadYourWrites(seen.Overlap.Tile, query.Target, seen.start, seen.keys, seen.cells)
	}
}

// TileQuery names a tile, with the parameters of node.ReadTileRequest.
type TileQuery struct {
	Target
	Tile    string
	Strips  []string
	Keys    []Key
	Timeout time.Duration
	IsLocal bool
}

// ReadTile submits a read of the first page. done, unless nil, runs when it has ended and was checked.
func (c *Checker) ReadTile(query TileQuery, done func(*Read)) *Read {
	read := &Read{done: done}
	owner, request := c.resolveTileQuery(query)
	if request == nil {
		c.cluster.Schedule(0, read.abandon)
		return read
	}
	c.cluster.Tracef("client", "reads at %s: %+v", owner, query)
	c.countDeposedCall(owner, query.Tile)
	start := c.cluster.Now()
	complete := c.openCall(owner, "a read of "+query.Tile, read.abandon)
	request.Done = func(result node.TileResult, err error) {
		if err == nil {
			isDefinitive := slices.ContainsFunc(result.Cells, func(listed node.Cell) bool { return listed.IsSettled }) ||
				slices.ContainsFunc(result.Overlaps, func(state node.OverlapState) bool { return state.Status == node.StatusAgreed })
			c.checkAnsweringNode(owner, request.Tile, query.Target, start, isDefinitive)
		}
		complete(func() {
			c.cluster.Tracef("client", "read of tile %s from %v: %d cells, error %v", query.Tile, start, len(result.Cells), err)
			if err == nil {
				read.Cells = c.addCells(Cells{}, result.Cells)
				c.checkTileRead(request, query.Target, start, result, read.Cells)
			}
			read.finish(err)
		})
	}
	owner.Submit(func(machine *node.Node) { machine.ReadTile(request) })
	return read
}

func (c *Checker) resolveTileQuery(query TileQuery) (*sim.Node, *node.ReadTileRequest) {
	owner, tile := c.getTile(query.Node, query.Tile)
	if !query.accepts(tile) {
		return nil, nil
	}
	request := &node.ReadTileRequest{Consistency: query.getConsistency(), Tile: tile, Timeout: query.Timeout, IsLocal: query.IsLocal}
	for _, name := range query.Strips {
		request.Strips = append(request.Strips, tile.StripsByName[name])
	}
	for _, key := range query.Keys {
		request.Keys = append(request.Keys, key.resolve(owner.Local, tile))
	}
	if slices.Contains(request.Strips, nil) || slices.ContainsFunc(request.Keys, func(key node.Key) bool { return key.Strip == nil || key.Field == nil }) {
		return nil, nil
	}
	return owner, request
}

func (c *Checker) checkTileRead(request *node.ReadTileRequest, target Target, start time.Duration, result node.TileResult, cells Cells) {
	c.checkReturnedCells(request.Tile, cells)
	var keys []*keyHistory
	if result.NextPage == (node.Page{}) {
		keys = c.listKeys(request.Strips)
		if len(request.Strips)+len(request.Keys) == 0 {
			keys = c.listKeys(request.Tile.Strips)
		}
		for _, key := range request.Keys {
			keys = append(keys, c.getKey(c.makeKey(key)))
		}
		c.checkReadYourWrites(request.Tile, target, start, keys, cells)
	}
	settledKeys := map[*topology.LocalOverlap][]*keyHistory{}
	for _, listed := range result.Cells {
		if !listed.IsSettled {
			continue
		}
		c.SettledCellCount++
		for _, overlap := range listed.Strip.Overlaps {
			isAgreed := func(state node.OverlapState) bool {
				return state.Overlap == overlap && state.Status == node.StatusAgreed
			}
			if !slices.ContainsFunc(result.Overlaps, isAgreed) {
				c.cluster.Failf("P3: %s marks %s settled, although %s is not agreed", request.Tile.Name, c.makeKey(listed.Key), overlap.Name)
			}
			settledKeys[overlap] = append(settledKeys[overlap], c.getKey(c.makeKey(listed.Key)))
		}
	}
	for _, state := range result.Overlaps {
		if state.Status == node.StatusAgreed {
			c.checkAgreed(observation{state, start, settledKeys[state.Overlap], cells})
			c.checkOrdered(observation{state, start, settledKeys[state.Overlap], cells}, keys)
		}
	}
}
