package controller

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Temporary replicas are optional, so a node loses them as soon as its writes need their memory or disk space. That must precede
// a full disk, since their removal is a write too.

const (
	// yieldInterval lets a node free the removed replicas and report that, before it loses more.
	yieldInterval = 3 * time.Second
	// yieldBackoff is how long it then gets no new one.
	yieldBackoff = 5 * time.Minute
)

// recordDeficit sets nodeModel.deficit. It ignores the reservations, which a report may include already.
func (p *plan) recordDeficit(node *nodeModel) {
	record := p.nodes[node.ID]
	if !node.isAlive || record.yieldedAt != 0 && p.Clock.Now-record.yieldedAt < yieldInterval {
		return
	}
	node.deficit = replicaSize{node.growthBytes - record.getSpareBytes(), -node.disk.spareBytes}
	if record.getSpareBytes() == 0 {
		// The report does not say by how much the node has passed its spare bytes.
		node.deficit.memoryBytes += node.marginBytes
	}
}

func (n *nodeModel) hasDeficit() bool { return n.deficit.memoryBytes > 0 || n.deficit.diskBytes > 0 }

func (p *plan) hasYieldedRecently(node *nodeModel) bool {
	yieldedAt := p.nodes[node.ID].yieldedAt
	return node.hasDeficit() || yieldedAt != 0 && p.Clock.Now-yieldedAt < yieldBackoff
}

// yieldTemporaryReplicas removes all of the tile's if one is on a node with a deficit, and reports whether it has. An owner
// excludes a temporary voter only once none is placed. They stay while the tile needs one as its owner or as one of two voters.
func (p *plan) yieldTemporaryReplicas(tile tileModel) bool {
	temporaries := p.listNodes(tile.TemporaryReplicas)
	if tile.Tile == topology.StateTile || p.dissolvedCount >= maxDissolvedCount || !slices.ContainsFunc(temporaries, (*nodeModel).hasDeficit) {
		return false
	}
	ready := slices.DeleteFunc(slices.Clone(tile.Replicas), func(id topology.NodeID) bool { return !tile.isReady(id) })
	if len(ready) < 2 || !slices.Contains(ready, tile.report.owner) {
		return false
	}
	size := tile.getReplicaSize()
	for _, node := range temporaries {
		if node.hasDeficit() {
			p.nodes[node.ID].yieldedAt = p.Clock.Now
		}
		node.deficit = replicaSize{node.deficit.memoryBytes - size.memoryBytes, node.deficit.diskBytes - size.diskBytes}
	}
	p.dissolvedCount++
	p.removeTemporaryReplicas(tile, func(*nodeModel) bool { return true })
	return true
}
