package promise

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Key names a cell independently of any tile. In the keys that the checker returns, a strip or a field that a later
// generation has added under a used name has a qualified name, such as "border#2", so its history begins empty. The
// checker counts those identities itself, by following the names from one generation to the next.
type Key struct{ Strip, Field, Name string }

func (k Key) String() string { return k.Strip + "/" + k.Field + "/" + k.Name }

func trimQualifier(name string) string {
	name, _, _ = strings.Cut(name, "#")
	return name
}

// identityTable holds the qualified names of the tiles, of the strips, or of the fields.
type identityTable[ID comparable] struct {
	names  map[ID]string
	counts map[string]int
}

// record notes a name and its ID in a new generation. It reports false unless the ID is new exactly if isNew is set.
func (t *identityTable[ID]) record(name string, id ID, isNew bool) bool {
	if _, isKnown := t.names[id]; isKnown || !isNew {
		return isKnown != isNew
	}
	if t.names == nil {
		t.names, t.counts = map[ID]string{}, map[string]int{}
	}
	if t.names[id], t.counts[name] = name, t.counts[name]+1; t.counts[name] > 1 {
		t.names[id] = fmt.Sprintf("%s#%d", name, t.counts[name])
	}
	return true
}

func (t *identityTable[ID]) qualify(name string, id ID) string {
	if qualified, isKnown := t.names[id]; isKnown {
		return qualified
	}
	return name + "#unknown"
}

// recordIdentities requires that a strip keeps its ID while one of its tiles does, and a tile or a field while its name does.
func (c *Checker) recordIdentities(previous *topology.Topology, tiles []*topology.LocalTile, hasNewTiles bool) {
	for _, field := range c.latestTopology.Fields {
		if !c.fields.record(field.Name, field.ID, previous == nil || previous.FieldsByName[field.Name] == nil) {
			c.cluster.Failf("P11: field %s has the ID of a removed field, or has lost its own", field.Name)
		}
		c.fieldsByKeyName[c.fields.names[field.ID]] = field
	}
	for _, tile := range tiles {
		if !c.tileNames.record(tile.Name, tile.ID, hasNewTiles || previous == nil || previous.RoutesByTile[tile.Name] == nil) {
			c.cluster.Failf("P11: tile %s has the ID of a removed tile, or has lost its own", tile.Name)
		}
		for _, strip := range tile.Strips {
			if strip.MemberIndex == 0 && !c.strips.record(strip.Name, strip.ID, previous == nil || !hasCommonMember(previous.GetStrip(strip.Name), strip.Strip)) {
				c.cluster.Failf("P11: strip %s has the ID of a removed strip, or has lost its own", strip.Name)
			}
			c.stripsByStoredID[strip.GetMember().StoredID] = strip.Strip
			if origin := strip.GetMember().Origin; !slices.Contains(c.originsByTile[tile.Name], origin) {
				c.originsByTile[tile.Name] = append(c.originsByTile[tile.Name], origin)
			}
		}
	}
}

func hasCommonMember(previous, next *topology.Strip) bool {
	return previous != nil && slices.ContainsFunc(previous.Members, func(a topology.Member) bool {
		return slices.ContainsFunc(next.Members, func(b topology.Member) bool { return a.Name == b.Name })
	})
}

func (c *Checker) qualifyStrip(strip *topology.Strip) string {
	return c.strips.qualify(strip.Name, strip.ID)
}

func (c *Checker) makeKey(key node.Key) Key {
	return Key{c.qualifyStrip(key.Strip.Strip), c.fields.qualify(key.Field.Name, key.Field.ID), key.Name}
}

// QualifyKey returns the key that its names mean in the latest generation.
func (c *Checker) QualifyKey(key Key) Key {
	if strip := c.cluster.Topology.GetStrip(trimQualifier(key.Strip)); strip != nil {
		key.Strip = c.qualifyStrip(strip)
	}
	if field := c.cluster.Topology.FieldsByName[trimQualifier(key.Field)]; field != nil {
		key.Field = c.fields.qualify(field.Name, field.ID)
	}
	return key
}

// findStrip returns nil unless the latest generation has the strip with a qualified name.
func (c *Checker) findStrip(name string) *topology.Strip {
	if strip := c.cluster.Topology.GetStrip(trimQualifier(name)); strip != nil && c.qualifyStrip(strip) == name {
		return strip
	}
	return nil
}

// hasField reports whether the latest generation has the field with a qualified name.
func (c *Checker) hasField(name string) bool {
	field := c.cluster.Topology.FieldsByName[trimQualifier(name)]
	return field != nil && c.fields.qualify(field.Name, field.ID) == name
}

// resolve returns a nil Strip or Field if the node's generation does not have its name.
func (k Key) resolve(local *topology.Local, tile *topology.LocalTile) node.Key {
	return node.Key{Strip: tile.StripsByName[trimQualifier(k.Strip)], Field: local.FieldsByName[trimQualifier(k.Field)], Name: k.Name}
}

// getOrigin returns the origin with which member, which is tile or its neighbour, writes the key.
func (k Key) getOrigin(tile *topology.LocalTile, member cell.TileID) cell.TileID {
	strip := tile.StripsByName[trimQualifier(k.Strip)]
	return strip.Members[strip.MemberIndexes[member]].Origin
}

// hasMembership reports that tile is a member of strip, which may be of another generation, and has not left it in between.
func hasMembership(tile *topology.LocalTile, strip *topology.Strip) bool {
	if tile.StripsByName[strip.Name] == nil {
		return false
	}
	index, isMember := strip.MemberIndexes[tile.ID]
	return isMember && strip.Members[index].StoredID == tile.StripsByName[strip.Name].GetMember().StoredID
}

// bindRequest gives a request the identities that its names have at the node of its first attempt. If that node
// lacks one, the latest generation decides. Later attempts go only to a node at which the names mean the same.
func (c *Checker) bindRequest(request *Request) {
	n, tile := c.getTile(request.Node, request.Tile)
	local, writes := n.Local, slices.Concat(request.Writes, request.Checks)
	isUndefined := func(write *Write) bool {
		return tile == nil || write.resolve(local, tile).Strip == nil || write.resolve(local, tile).Field == nil
	}
	if slices.ContainsFunc(writes, isUndefined) {
		local, tile = c.getLatestDefinition(request.Tile)
	}
	for _, write := range writes {
		if !isUndefined(write) {
			key := write.resolve(local, tile)
			request.tileID, write.Key, write.origin, write.kind = tile.ID, c.makeKey(key), key.Strip.GetMember().Origin, key.Field.Type
		}
	}
}

func (c *Checker) getLatestDefinition(tile string) (*topology.Local, *topology.LocalTile) {
	return &topology.Local{FieldsByName: c.latestTopology.FieldsByName}, c.latestTiles[tile]
}

// IsDefined reports that the latest generation has the tile, the memberships and the fields of a submitted request.
func (c *Checker) IsDefined(request *Request) bool {
	local, tile := c.getLatestDefinition(request.Tile)
	return c.resolveRequest(request, local, tile) != nil
}
