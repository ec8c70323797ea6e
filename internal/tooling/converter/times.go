package converter

// A directory from an earlier stop holds a prefix of each log, as that of a lagging replica does. But the later directories show
// that its node has run since: the cluster state lists the nodes that have not returned after a restart of the cluster, a
// log's header the processes that have voted for it, and from cluster version 7 each directory those that its node has heard from.
// A clone's directory shows the same about those of the original.

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

const rollingCopyAdvice = "; pass --rolling-copy if they were copied one machine at a time"

// checkTimes returns an error unless all directories can be from one stop.
func (c *converter) checkTimes() error {
	if !c.hasStoredState {
		return nil
	}
	for _, d := range c.directories {
		if c.compiled.NodesByID[d.node] != nil && c.hasReturnedSinceCopy(d) {
			return fmt.Errorf("%s is from before a restart of the cluster, and %s shows that its node has run since, or a clone of it; %s",
				d, c.findLatestDirectory(), conflictAdvice)
		}
	}
	if err := c.checkProcesses(); err != nil {
		return err
	}
	if err := c.checkVoters(topology.StateTile); err != nil {
		return fmt.Errorf("the cluster state: %w", err)
	}
	for _, route := range c.compiled.Routes {
		if err := c.checkVoters(route.ID); err != nil {
			return fmt.Errorf("tile %q: %w", route.Tile, err)
		}
	}
	return nil
}

// checkProcesses refuses a directory whose node another has heard from in a later process.
func (c *converter) checkProcesses() error {
	if c.IsRollingCopy {
		return nil
	}
	var histories []storage.ProcessHistory
	for _, d := range c.directories {
		histories = append(histories, d.processes)
	}
	for _, d := range c.directories {
		showsLaterProcess := func(other *directory) bool {
			return other.processes.HasLaterProcess(uint64(d.node), d.processes, histories...)
		}
		if index := slices.IndexFunc(c.directories, showsLaterProcess); index >= 0 && c.compiled.NodesByID[d.node] != nil {
			return newOutlivedError(c.directories[index], d, conflictAdvice+rollingCopyAdvice)
		}
	}
	return nil
}

func newOutlivedError(later, earlier *directory, advice string) error {
	return fmt.Errorf("%s shows that the node of %s has run since that was copied, or a clone of it; %s", later, earlier, advice)
}

// countMissedGaps returns the number of restarts of the cluster that the state in d precedes.
func (c *converter) countMissedGaps(d *directory) uint64 {
	index := slices.IndexFunc(c.state.Gaps, func(gap clusterstate.Gap) bool { return d.state.GetRevision() < gap.To })
	if index < 0 {
		return 0
	}
	return uint64(len(c.state.Gaps) - index)
}

// hasReturnedSinceCopy reports that the controller has seen the node store a state after a gap which d precedes.
func (c *converter) hasReturnedSinceCopy(d *directory) bool {
	missedCount := c.countMissedGaps(d)
	isAbsent := slices.ContainsFunc(c.state.NodesBeforeGap, func(entry clusterstate.NodeBeforeGap) bool {
		return entry.Node == d.node && entry.GapCount >= missedCount
	})
	return d.state != nil && missedCount > 0 && !isAbsent && !slices.Contains(c.state.NewNodes, d.node)
}

// checkVoters compares the copies of one log with the greatest.
func (c *converter) checkVoters(id cell.TileID) error {
	copies := c.copies[id]
	if len(copies) == 0 {
		return nil
	}
	greatestIndex, err := chooseByHeaders(copies)
	if err != nil {
		return err
	}
	greatest := &copies[greatestIndex]
	for _, other := range copies {
		isOutlived, hasMissedBranch := other.IsOutlivedBy(&greatest.Header)
		if !isOutlived || c.IsRollingCopy && !hasMissedBranch {
			continue
		}
		advice := conflictAdvice
		if !hasMissedBranch {
			advice += rollingCopyAdvice
		}
		return newOutlivedError(greatest.directory, other.directory, advice)
	}
	// The replicas may have served before the controller heard of them, and no later copy of the log would show that.
	if id != topology.StateTile && !slices.ContainsFunc(copies, func(copied tileCopy) bool { return c.countMissedGaps(copied.directory) == 0 }) {
		return fmt.Errorf("all its copies, such as %s, are from before a restart of the cluster that %s has seen; %s; "+
			"if those nodes have not run since, start the cluster on the directories, wait until it has settled, and stop all nodes together",
			greatest.directory, c.findLatestDirectory(), conflictAdvice)
	}
	return nil
}
