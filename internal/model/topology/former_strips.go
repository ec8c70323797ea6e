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

// indexFormerStoredIDs returns Local.FormerStoredIDs.
func (l *Lineage) indexFormerStoredIDs() (storedIDs map[StripID]bool) {
	for nameID, strip := range l.Strips {
		for _, former := range strip.FormerMembers {
			if storedIDs == nil {
				storedIDs = map[StripID]bool{}
			}
			storedIDs[l.getStoredID(nameID, former)] = true
		}
	}
	return storedIDs
}

func (l *Lineage) getStoredID(nameID StripID, former FormerMember) StripID {
	return cmp.Or(former.StoredID, l.GetStripID(nameID))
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
			tiles[index].FormerStripNames[t.Lineage.getStoredID(nameID, former)] = t.strips[nameID].name
		}
	}
}
