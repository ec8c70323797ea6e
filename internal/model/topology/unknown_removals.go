package topology

// UnknownRemovals stands for the tiles that stored formats 2 and 3 may have removed without keeping their names.
// Its fields are those of the first Succession after the upgrade.
type UnknownRemovals struct {
	Revision uint64 `json:"revision"`
	Time     uint64 `json:"time"`
}

// firstSuccessionRevision is the Succession.Revision of the generation that follows a cluster's first one.
const firstSuccessionRevision = 2

func (l *Lineage) deriveUnknownRemovals(succession Succession) *UnknownRemovals {
	if l.Format3Names == nil && succession.Revision > firstSuccessionRevision {
		return &UnknownRemovals{succession.Revision, succession.Time}
	}
	return l.UnknownRemovals
}

// getReuseTime returns LocalTile.ReuseTime and LocalTile.IsReuseUncertain of the tile with name.
func (l *Lineage) getReuseTime(name string) (reuseTime uint64, isUncertain bool) {
	id := NewTileID(name)
	if removals := l.UnknownRemovals; l.ReuseTimes[id] == 0 && removals != nil && l.Tiles[id] >= removals.Revision {
		return removals.Time, true
	}
	return l.ReuseTimes[id], false
}
