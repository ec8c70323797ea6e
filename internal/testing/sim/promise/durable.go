package promise

import (
	"bytes"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// replicaID names one node's copy of one log.
type replicaID struct {
	holder *sim.Node
	tile   cell.TileID
}

// recordDurableValues notes the values that a block adds to their own tiles' logs. A value may span two entries.
func (c *Checker) recordDurableValues(n *sim.Node, block []byte) {
	c.visitEntries(n, block, func(entry *stored.Entry) {
		c.checkFence(n, entry)
		c.checkVoterSites(n, entry)
		c.followLog(n, entry)
		if entry.Type == stored.EntryRetainData {
			return // No owner loads a retained log, so it is no copy of a value.
		}
		id := replicaID{n, entry.Tile}
		data := c.logTails[id]
		data = append(data, entry.Data...)
		c.recordValues(n, entry.Tile, data)
		c.logTails[id] = data[:copy(data, data[max(len(data)-serialSize-len(marker), 0):])]
	})
}

func (c *Checker) recordValues(n *sim.Node, tile cell.TileID, block []byte) {
	for offset := serialSize; offset < len(block); offset += len(marker) {
		distance := bytes.Index(block[offset:], []byte(marker))
		if distance < 0 {
			return
		}
		offset += distance
		if write := c.findWriteBySerial(block[offset-serialSize:]); write != nil && write.request.tileID == tile && !slices.Contains(write.keptOn, n) {
			write.syncedOn, write.keptOn = append(write.syncedOn, n), append(write.keptOn, n)
		}
	}
}

// checkSynced requires that the values of an acknowledged request have reached the owner's disk and
// another machine's. A value that a later write may have replaced in a log rewrite is exempt.
func (c *Checker) checkSynced(request *Request) {
	owner := request.attempts[0].owner
	for _, write := range request.Writes {
		if write.IsDelete || write != write.history.writes[len(write.history.writes)-1] || len(request.attempts) > 1 {
			continue
		}
		isRemote := func(n *sim.Node) bool { return n.Machine != owner.Machine }
		if !slices.Contains(write.syncedOn, owner) || !slices.ContainsFunc(write.syncedOn, isRemote) {
			c.cluster.Failf("P1: %v is acknowledged and synced on %v, expected %s and another machine", write, write.syncedOn, owner)
		}
		c.checkSyncedInTwoSites(write, owner)
	}
}

// checkNothingLost requires that every write that took effect is live in the converged register, or
// was superseded by a write that held it.
func (c *Checker) checkNothingLost(history *keyHistory, converged cell.Register) {
	for _, write := range history.writes {
		if !write.request.IsAcknowledged() && !write.request.isObserved {
			continue
		}
		entry := findEntry(converged, write.origin)
		isLive := entry.Value == write.value && (entry.Version == write.Version || write.Version == cell.Version{})
		isCovered := history.covers(converged, cell.Version{Origin: write.origin, Timestamp: max(write.Version.Timestamp, 1)})
		if !isLive && (!isCovered || !write.IsDelete && !history.maySupersede(write)) {
			c.cluster.Failf("P1: %v with version %s is lost: no write superseded it, and the tiles converged to %s",
				write, c.formatVersion(write.Version), c.formatRegister(converged))
		}
	}
}

// maySupersede reports whether an acknowledged write superseded target, or one whose result no
// client has seen could have.
func (k *keyHistory) maySupersede(target *Write) bool {
	return slices.ContainsFunc(k.writes, func(write *Write) bool { return write.maySupersede(target) })
}

func (w *Write) maySupersede(target *Write) bool {
	if w.request.IsAcknowledged() && target.Version != (cell.Version{}) {
		return slices.Contains(w.Supersedes, target.Version)
	}
	last := w.request.attempts[len(w.request.attempts)-1]
	return w != target && w.request.mayTakeEffect() && last.end >= target.request.attempts[0].start
}
