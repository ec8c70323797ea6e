package converter

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxListedNodeCount bounds the names in a message.
const maxListedNodeCount = 10

// addState keeps the whole of state only if it is the latest so far.
func (c *converter) addState(d *directory, state *clusterstate.State) {
	if state == nil {
		return
	}
	d.state = &clusterstate.State{Origin: state.Origin, Revision: state.Revision, Gaps: state.Gaps}
	if state.Revision > c.state.GetRevision() {
		c.state, c.hasStoredState = state, true
	}
}

// chooseState sets state, compiled and outline.
func (c *converter) chooseState() (err error) {
	switch {
	case len(c.directories) == 0:
		return errors.New("none of the directories holds a node's data")
	case !c.hasStoredState:
		c.compiled = c.Topology
		options := clusterstate.CreationOptions{Origin: rand.Uint64() | 1, HasOldData: true, ClusterVersion: version.Snapshots.Since}
		c.state, err = clusterstate.Create(c.Topology, options)
	default:
		err = c.loadStoredState()
	}
	if err != nil {
		return err
	}
	outline, err := c.compiled.LocalizeOutline(c.compiled.Nodes[0].Name)
	if err == nil {
		c.outline = c.state.Localize(outline, outline)
	}
	return err
}

func (c *converter) loadStoredState() (err error) {
	if err := c.checkHistories(); err != nil {
		return err
	}
	if err := c.applyStateLog(); err != nil {
		return fmt.Errorf("the cluster state: %w", err)
	}
	if c.state.IsRestoring() {
		return errors.New(c.state.Restore.Describe())
	}
	c.compiled, err = c.state.Document.Compile()
	if actual, given := c.state.Document.Generation, c.Topology.File.Generation; actual != given {
		c.OnProgress(fmt.Sprintf("using generation %d of the topology from the directories, and not generation %d of the file", actual, given))
	}
	return err
}

func (c *converter) findLatestDirectory() *directory {
	return slices.MaxFunc(c.directories, func(a, b *directory) int { return cmp.Compare(a.state.GetRevision(), b.state.GetRevision()) })
}

// checkHistories compares each directory with the one that has the latest state.
func (c *converter) checkHistories() error {
	latest := c.findLatestDirectory()
	for _, d := range c.directories {
		switch {
		case d.formatVersion == 1:
			return fmt.Errorf("%s has stored format 1, but %s has run with a later release, so one is of another cluster or time; %s", d, latest, conflictAdvice)
		case d.state == nil:
		case d.state.Origin != latest.state.Origin:
			return fmt.Errorf("%s is of the cluster with identity %s, and %s of %s; %s",
				d, topology.FormatIdentity(d.state.Origin), latest, topology.FormatIdentity(latest.state.Origin), conflictAdvice)
		case d.state.HasOtherHistoryThan(latest.state):
			return fmt.Errorf("%s is of another history than %s; %s", d, latest, conflictAdvice)
		}
	}
	return nil
}

// applyStateLog takes a revision from the cluster state's log that no node with a directory had installed yet.
func (c *converter) applyStateLog() error {
	copies := c.copies[topology.StateTile]
	if len(copies) == 0 {
		return nil
	}
	greatestIndex, err := chooseByHeaders(copies)
	if err != nil {
		return err
	}
	log, err := c.readCopy(&copies[greatestIndex])
	if err != nil {
		return err
	}
	return codec.VisitFrames(log.Prefix, func(delta []byte) (err error) {
		c.state, err = c.state.ApplyDelta(delta)
		return err
	})
}

// checkNodes sets missingNodes, and refuses them if they could hold the only copies of a committed record.
func (c *converter) checkNodes() error {
	for _, d := range c.directories {
		// A node that a stored generation has removed keeps its directory.
		if c.compiled.NodesByID[d.node] == nil && !c.hasStoredState {
			return fmt.Errorf("the topology file has no node for %s; pass the file that the cluster last ran with", d)
		}
	}
	var names []string
	for _, node := range c.compiled.Nodes {
		if d := c.findDirectory(node.ID); d == nil || d.state == nil && len(d.format1Copies) == 0 && !c.hasTileCopy(d) {
			c.missingNodes, names = append(c.missingNodes, node), append(names, fmt.Sprintf("%q", node.Name))
		}
	}
	list := strings.Join(names[:min(len(names), maxListedNodeCount)], ", ")
	if quorum.CanCommitWithout(c.missingNodes, func(*topology.Peer) bool { return false }) {
		stateCopies := c.copies[topology.StateTile]
		if topology.CountFailureDomains(c.missingNodes) > 1 || len(stateCopies) == 0 {
			return fmt.Errorf("the data of %d nodes is missing, including %s; only that of one machine or site may be, since each write is on two", len(names), list)
		}
		// A log may have two voters in one site just after the cluster has been given sites. readLog checks those of the tiles.
		if _, err := c.chooseCopy(topology.StateTile, stateCopies); err != nil {
			return fmt.Errorf("the cluster state: %w", err)
		}
	}
	if len(names) > 0 {
		c.OnProgress("converting without the data of these nodes: " + list)
	}
	return nil
}

func (c *converter) hasTileCopy(d *directory) bool {
	for _, copies := range c.copies {
		if slices.ContainsFunc(copies, func(copied tileCopy) bool { return copied.directory == d }) {
			return true
		}
	}
	return false
}

// checkRemovedTiles refuses a file that lacks a stored tile. A stored state has removed such a tile on purpose.
func (c *converter) checkRemovedTiles() error {
	for tile, copies := range c.copies {
		if !c.hasStoredState && tile != topology.StateTile && c.compiled.RoutesByID[tile] == nil {
			return newUnknownTileError(copies[0].directory, uint64(tile))
		}
	}
	return nil
}

func newUnknownTileError(d *directory, tile uint64) error {
	return fmt.Errorf("the topology file would drop stored data: %s has a tile (ID %x) that it lacks; pass the file that the cluster last ran with", d, tile)
}
