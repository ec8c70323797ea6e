package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// keyCount is the number of keys that each tile writes on each of its strips.
const keyCount = 3

// cellName names a cell. Only one tile writes it, so it never has a conflict.
type cellName struct{ writer, strip, key string }

// listCells returns the cells that tile holds, or only those that it writes.
func (r *run) listCells(tile string, isWriter bool) (names []cellName) {
	for index := range keyCount {
		names = append(names, cellName{tile, tile, fmt.Sprint(index)})
		for _, writer := range permanentTiles {
			if tile != r.present.addedTile && (writer == tile || !isWriter) {
				names = append(names, cellName{writer, sharedStrip, fmt.Sprint(writer, "-", index)})
			}
		}
	}
	return names
}

// findOwner returns nil if no node serves tile.
func (r *run) findOwner(tile string) (owner *sim.Node) {
	for _, n := range r.cluster.Nodes {
		if epoch := n.GetOwnerEpoch(tile); epoch != 0 && (owner == nil || epoch > owner.GetOwnerEpoch(tile)) {
			owner = n
		}
	}
	return owner
}

func resolveKey(n *sim.Node, tile string, name cellName) node.Key {
	return node.Key{Strip: n.Local.TilesByName[tile].StripsByName[name.strip], Field: n.Local.FieldsByName[field], Name: name.key}
}

// writeValues repeats each write until it is acknowledged.
func (r *run) writeValues() {
	for range r.random.IntN(8) {
		name := pick(r.random, r.listCells(pick(r.random, r.present.listTiles()...), true)...)
		value := r.drawName("value ")
		r.waitUntil(fmt.Sprintf("the write of %v", name), func() bool { return r.tryWrite(name, value) })
		r.present.values[name] = value
	}
}

func (r *run) tryWrite(name cellName, value string) (isAcknowledged bool) {
	owner, isDone := r.findOwner(name.writer), false
	if owner == nil {
		return false
	}
	key := resolveKey(owner, name.writer, name)
	request := &node.WriteRequest{Tile: key.Strip.Tile, Writes: []node.Write{{Key: key, Value: cell.NewText(value)}}}
	request.Done = func(_ node.WriteResults, err error) { isDone, isAcknowledged = true, err == nil }
	owner.Submit(func(machine *node.Node) { machine.Write(request) })
	r.cluster.RunUntil(stepTimeout, func() bool { return isDone })
	return isAcknowledged
}

// tryRead returns the values that tile shows for names, with "" for an absent cell, or nil if the read fails.
func (r *run) tryRead(tile string, names []cellName) (values []string) {
	owner, isDone := r.findOwner(tile), false
	if owner == nil {
		return nil
	}
	request := &node.ReadTileRequest{Tile: owner.Local.TilesByName[tile], Timeout: 200 * time.Millisecond}
	for _, name := range names {
		request.Keys = append(request.Keys, resolveKey(owner, tile, name))
	}
	request.Done = func(result node.TileResult, err error) {
		isDone = true
		for index := 0; err == nil && index < len(result.Cells); index++ {
			c, shown := result.Cells[index], ""
			for _, sibling := range c.Strip.AppendSiblings(nil, c.Field, c.Register) {
				shown += sibling.Value.Text()
			}
			values = append(values, shown)
		}
	}
	owner.Submit(func(machine *node.Node) { machine.ReadTile(request) })
	r.cluster.RunUntil(time.Second, func() bool { return isDone })
	return values
}

// checkOwnValues checks the cells that tile writes, and reports whether it has answered.
func (r *run) checkOwnValues(tile string) (hasAnswered bool) {
	names := r.listCells(tile, true)
	values := r.tryRead(tile, names)
	for index, actual := range values {
		if expected := r.present.values[names[index]]; actual != expected {
			r.cluster.Failf("tile %s shows %q for %v, expected %q", tile, actual, names[index], expected)
		}
	}
	return values != nil
}

// checkContent checks the topology and every cell of every tile.
func (r *run) checkContent() {
	for _, tile := range r.present.listTiles() {
		r.waitUntil("a read of tile "+tile, func() bool { return r.checkOwnValues(tile) })
		names := r.listCells(tile, false)
		r.waitUntil(fmt.Sprintf("tile %s to have the values of the others", tile), func() bool {
			values := r.tryRead(tile, names)
			for index, actual := range values {
				if actual != r.present.values[names[index]] {
					return false
				}
			}
			return values != nil
		})
	}
	r.waitUntil(fmt.Sprintf("generation %d with the tiles %v", r.present.generation, r.present.listTiles()), func() bool {
		return !slices.ContainsFunc(r.cluster.Nodes, func(n *sim.Node) bool {
			return n.Local.Generation != r.present.generation || n.Local.GetRouteByName(cmp.Or(r.present.addedTile, permanentTiles[0])) == nil
		})
	})
}
