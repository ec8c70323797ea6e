package converter

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/format1"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Stored format 1 does not say which records have committed, so all that a replica holds count as committed, unless its owner's
// own process has replaced them. The greatest replica must descend from each other one, and have kept all of its bytes:
//
//	replica   process 1: a b c
//	greatest  process 1: a b c, process 2: d     accepted
//	greatest  process 1: a b,   process 2: d     refused: it may be of a cluster that was started from a backup
//
// The second can also follow a crash of the owner while a backup was down. That backup's directory is then the one to leave out.
//
// An epoch that only one replica has cannot have committed, so it cannot have changed the log:
//
//	two replicas  process 1: a b
//	greatest      process 1: a b, process 2: c   refused: it may be of a cluster that was started from a copy of an idle one
//
// The last directory of a rolling copy has the same bytes, if it is a backup of that log. Only Options.IsRollingCopy tells them apart.

// format1Copy is a replica of stored format 1, whose log is in extent.
type format1Copy struct {
	*format1.Replica
	directory *directory
	extent    spill.Extent
}

// format1Logs holds the records of each tile, in the present format.
type format1Logs struct {
	extents    map[cell.TileID][]spill.Extent
	ownerEpoch uint64
}

// splitFormat1Logs sets format1Logs, if a tile has no later log. That of a later format has taken all of the tile's records.
func (c *converter) splitFormat1Logs() error {
	copiesByOwner := map[topology.NodeID][]*format1Copy{}
	for _, d := range c.directories {
		for owner, copied := range d.format1Copies {
			copiesByOwner[owner] = append(copiesByOwner[owner], copied)
		}
	}
	isWithoutLog := func(route topology.Route) bool { return len(c.copies[route.ID]) == 0 }
	if len(copiesByOwner) == 0 || !slices.ContainsFunc(c.compiled.Routes, isWithoutLog) {
		return nil
	}
	c.format1Logs = &format1Logs{extents: map[cell.TileID][]spill.Extent{}}
	// Learned cells have no epoch, so only the node's own log shows that they are of this cluster. Their writers' logs have them too.
	adopted := slices.DeleteFunc(copiesByOwner[format1.LearnedCellsOwner], func(learned *format1Copy) bool {
		return learned.directory.format1Copies[learned.directory.node] == nil
	})
	delete(copiesByOwner, format1.LearnedCellsOwner)
	greatestByOwner := map[topology.NodeID]*format1Copy{}
	for _, owner := range slices.Sorted(maps.Keys(copiesByOwner)) {
		greatest, err := c.chooseFormat1Copy(owner, copiesByOwner[owner])
		if err != nil {
			return err
		}
		greatestByOwner[owner], adopted = greatest, append(adopted, greatest)
	}
	if err := c.checkFormat1Stop(greatestByOwner); err != nil {
		return err
	}
	for _, copied := range adopted {
		if err := c.splitFormat1Log(copied); err != nil {
			return err
		}
	}
	return nil
}

func (c *converter) chooseFormat1Copy(owner topology.NodeID, copies []*format1Copy) (*format1Copy, error) {
	greatest := slices.MaxFunc(copies, func(a, b *format1Copy) int { return a.Compare(b.Replica) })
	if generation := c.compiled.File.Generation; !c.hasStoredState && greatest.Generation > generation {
		return nil, fmt.Errorf("the topology file has generation %d, but %s was written under generation %d; pass the file that the cluster last ran with",
			generation, greatest.directory, greatest.Generation)
	}
	for _, other := range copies {
		if other.Epoch.Nonce != 0 && other.Epoch.Nonce == greatest.Epoch.Nonce || other == greatest {
			continue
		}
		isContinued, err := c.continuesFormat1Copy(greatest, other)
		if err != nil {
			return nil, err
		}
		if !isContinued {
			return nil, newDivergenceError(greatest.directory, other.directory)
		}
	}
	return greatest, c.checkFormat1Commit(owner, greatest, copies)
}

// checkFormat1Commit refuses a greatest replica whose log was changed by a process of owner that no other replica has seen.
// Of two replicas, the absent third may have seen it.
func (c *converter) checkFormat1Commit(owner topology.NodeID, greatest *format1Copy, copies []*format1Copy) error {
	others := slices.DeleteFunc(slices.Clone(copies), func(other *format1Copy) bool { return other == greatest })
	isConfirmed := slices.ContainsFunc(others, func(other *format1Copy) bool {
		return other.Epoch.Incarnation == greatest.Epoch.Incarnation || other.End == greatest.End
	})
	isOnBackup := greatest.directory.node != owner
	if len(others) < 2 || isConfirmed || isOnBackup && c.IsRollingCopy {
		return nil
	}
	err := newLaterRunError(greatest.directory, others[0].directory, others[1].directory)
	if isOnBackup {
		return fmt.Errorf("%w; if you copied them one machine at a time from a running cluster, pass --rolling-copy", err)
	}
	return err
}

func newLaterRunError(later, first, second *directory) error {
	return fmt.Errorf("%s has run since %s and %s were stopped, so its log diverges from theirs; %s", later, first, second, conflictAdvice)
}

// continuesFormat1Copy reports that greatest descends from all of other, whose epoch another process may have begun.
func (c *converter) continuesFormat1Copy(greatest, other *format1Copy) (bool, error) {
	ancestorIndex := slices.IndexFunc(greatest.Ancestors, func(ancestor format1.Ancestor) bool { return ancestor.Nonce == other.Epoch.Nonce })
	switch hasNonces := greatest.Epoch.Nonce != 0 && other.Epoch.Nonce != 0; {
	case hasNonces && ancestorIndex < 0:
		return false, nil
	case hasNonces && !greatest.IsFrozen:
		ancestor := greatest.Ancestors[ancestorIndex]
		// A later epoch of the same process has aborted the rest of other.
		return other.End <= ancestor.Length || other.Epoch.Count < ancestor.Count, nil
	}
	log, err := c.store.Read(nil, greatest.extent)
	if err != nil {
		return false, err
	}
	otherLog, err := c.store.Read(nil, other.extent)
	isPrefix, _ := isLogPrefix(otherLog, other.Start, log, greatest.Start)
	return isPrefix || other.End == 0, err
}

// checkFormat1Stop refuses a directory that has run on after two others had stopped together. A rolling copy restarts each
// node before it stops the next, so of two nodes that back each other up, one has seen the other's next process.
func (c *converter) checkFormat1Stop(greatestByOwner map[topology.NodeID]*format1Copy) error {
	isOutlivedOn := func(holder *directory, owner topology.NodeID) bool {
		copied := holder.format1Copies[owner]
		return copied != nil && copied.Epoch.Incarnation < greatestByOwner[owner].Epoch.Incarnation
	}
	outlived := slices.DeleteFunc(slices.Clone(c.directories), func(d *directory) bool { return !isOutlivedOn(d, d.node) })
	for _, first := range outlived {
		for _, second := range outlived {
			if first != second && isOutlivedOn(first, second.node) && isOutlivedOn(second, first.node) {
				return newLaterRunError(greatestByOwner[first.node].directory, first, second)
			}
		}
	}
	return nil
}

func (c *converter) splitFormat1Log(copied *format1Copy) error {
	log, err := c.store.Read(nil, copied.extent)
	if err != nil {
		return err
	}
	tileLogs := map[cell.TileID][]byte{}
	if err := format1.SplitLog(tileLogs, log); err != nil {
		return fmt.Errorf("%s: a record of stored format 1: %w", copied.directory, err)
	}
	for tile, records := range tileLogs {
		if c.compiled.RoutesByID[tile] == nil && !c.hasStoredState {
			return newUnknownTileError(copied.directory, uint64(tile))
		}
		extent, err := c.store.Append(records)
		if err != nil {
			return err
		}
		c.format1Logs.extents[tile] = append(c.format1Logs.extents[tile], extent)
	}
	c.format1Logs.ownerEpoch = max(c.format1Logs.ownerEpoch, copied.ComputeOwnerEpoch())
	return nil
}
