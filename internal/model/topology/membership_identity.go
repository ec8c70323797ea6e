package topology

// KeepsIdentities reports that LocalTile.Continues holds for strip under the lineage, provided that its tile still lists it.
// The lineage may lack the entries of other strips.
func (l *Lineage) KeepsIdentities(strip *LocalStrip) bool {
	nameID := NewStripID(strip.Name)
	return l.GetStripID(nameID) == strip.ID && deriveID(strip.Tile.ID, l.getMembershipRevision(nameID, strip.Tile.Name)) == strip.GetMember().Origin
}
