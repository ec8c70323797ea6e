package topology

import (
	"cmp"
	"slices"
)

// The writes of a tile stay in a strip that it leaves, so its retained changes must still name that strip.

// ListFormerStrips returns the hashes of the names of the strips that the named tiles have left, in no particular order.
func (l *Lineage) ListFormerStrips(tiles []string) (strips []StripID) {
	isListed := make(map[string]bool, len(tiles))
	for _, tile := range tiles {
		isListed[tile] = true
	}
	for nameID, strip := range l.Strips {
		if slices.ContainsFunc(strip.FormerMembers, func(former FormerMember) bool { return isListed[former.Name] }) {
			strips = append(strips, nameID)
		}
	}
	return strips
}

// addFormerStripNames sets LocalTile.FormerStripNames. tiles is parallel to File.Tiles, and may have nil elements.
func (t *Topology) addFormerStripNames(tiles []*LocalTile) {
	for nameID, strip := range t.Lineage.Strips {
		for _, former := range strip.FormerMembers {
			index, exists := t.tileIndexes.find(former.Name)
			if !exists || tiles[index] == nil || t.strips[nameID] == nil {
				continue
			}
			if tiles[index].FormerStripNames == nil {
				tiles[index].FormerStripNames = map[StripID]string{}
			}
			tiles[index].FormerStripNames[cmp.Or(former.StoredID, t.Lineage.GetStripID(nameID))] = t.strips[nameID].name
		}
	}
}
