package tile

import "github.com/sarnhold-transit/sheafstore/internal/model/cell"

// checkMemory admits only deletes of existing keys while the memory of a replica is exhausted, since their purge frees it.
func (t *ownedTile) checkMemory(request *WriteRequest) *Error {
	exhaustedNode := t.FindVoterOutOfMemory()
	if t.host.IsMemoryExhausted {
		exhaustedNode = t.host.Installed.Local.Self
	} else if exhaustedNode == nil {
		return nil
	}
	for index := range request.Writes {
		if write := &request.Writes[index]; write.Value.Kind != cell.KindDeleted || t.findCell(write.Key) == nil {
			return NewRefusal(CodeResourceExhausted, "node %q has reached its memory limit, so tile %q accepts only deletes of existing keys; delete keys, move tiles or raise GOMEMLIMIT",
				exhaustedNode.Name, request.Tile.Name)
		}
	}
	return nil
}

// needsRewriteForMemory reports that a replica's memory is exhausted, and that a log rewrite would free a third of logLength.
func (t *ownedTile) needsRewriteForMemory(logLength uint64) bool {
	return (t.host.IsMemoryExhausted || t.FindVoterOutOfMemory() != nil) && logLength > t.estimateRewriteBytes()*3/2
}
