package converter

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/format1"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// machineSubdirectory holds the nodes' directories inside that of 'sheaf machine'.
const machineSubdirectory = "nodes"

// directory is what remains in memory of one node's data.
type directory struct {
	path, nodeName string
	node           topology.NodeID
	formatVersion  uint32
	diskID         uint64
	processes      storage.ProcessHistory
	// state is nil if the node has installed none. Its Document and Placements are kept only while it is the latest.
	state *clusterstate.State
	// format1Copies holds the replicas of stored format 1 by their owner.
	format1Copies map[topology.NodeID]*format1Copy
}

func (d *directory) String() string { return fmt.Sprintf("%s (node %q)", d.path, d.nodeName) }

// tileCopy is a replica of stored format 2 or later.
type tileCopy struct {
	replication.StoredCopy
	directory *directory
	extent    spill.Extent
}

// listNodePaths replaces the directory of a machine with those of its nodes.
func listNodePaths(paths []string) (nodePaths []string, _ error) {
	for _, path := range paths {
		entries, err := os.ReadDir(filepath.Join(path, machineSubdirectory))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		if err != nil || storage.HoldsStore(path) {
			nodePaths = append(nodePaths, path)
			continue
		}
		for _, entry := range entries {
			if !entry.Type().IsRegular() {
				nodePaths = append(nodePaths, filepath.Join(path, machineSubdirectory, entry.Name()))
			}
		}
	}
	return nodePaths, nil
}

func (c *converter) readDirectories(ctx context.Context) error {
	paths, err := listNodePaths(c.Paths)
	if err != nil {
		return err
	}
	for index, path := range paths {
		if err := context.Cause(ctx); err != nil {
			return err
		}
		c.progress.ReportIfDue("reading directories: %d of %d", index, len(paths))
		switch err := c.readDirectory(path); {
		case errors.Is(err, storage.ErrNoStore):
			c.OnProgress(fmt.Sprintf("%s is left out: %v", path, err))
		case errors.Is(err, storage.ErrLocked):
			return fmt.Errorf("%s: %w; stop every node first, or use 'sheaf snapshot save'", path, err)
		case errors.Is(err, storage.ErrDamaged):
			return fmt.Errorf("%s: %w; the directories of one machine may be left out", path, err)
		case err != nil:
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return nil
}

func (c *converter) readDirectory(path string) error {
	store, err := storage.OpenStopped(path)
	if err != nil {
		return err
	}
	defer store.Close()
	name := store.Identity.NodeName
	d := &directory{path: path, nodeName: name, node: topology.NewNodeID(name), formatVersion: store.FormatVersion}
	d.processes = storage.ReadProcessHistory(filepath.Join(path, storage.ProcessHistoryName))
	if actual, expected := store.Identity.ClusterID, c.Topology.File.ClusterID; actual != expected {
		return fmt.Errorf("its cluster_id is %q, expected %q as in the topology file", actual, expected)
	}
	if other := c.findDirectory(d.node); other != nil {
		return fmt.Errorf("%s is of the same node; pass one directory for each node", other)
	}
	c.directories = append(c.directories, d)
	content := directoryContent{format1: format1.Directory{}}
	replayBlock := content.replayBlock
	if d.formatVersion == 1 {
		replayBlock = content.format1.Replay
	}
	if err := store.VisitBlocks(replayBlock); err != nil {
		return err
	}
	return c.addContent(d, &content)
}

func (c *converter) findDirectory(node topology.NodeID) *directory {
	if index := slices.IndexFunc(c.directories, func(d *directory) bool { return d.node == node }); index >= 0 {
		return c.directories[index]
	}
	return nil
}

// directoryContent is one directory while it is read.
type directoryContent struct {
	replicas replication.StoredReplicas
	state    *clusterstate.State
	format1  format1.Directory
}

func (content *directoryContent) replayBlock(block []byte) error {
	return codec.VisitFrames(block, func(frame []byte) error {
		var entry stored.Entry
		err := entry.Decode(frame)
		switch {
		case err != nil:
		case entry.Type == stored.EntryClusterState:
			content.state, err = content.state.ApplyDelta(entry.Data)
		case entry.Type == stored.EntryFormat1:
			content.format1[topology.NodeID(entry.Tile)], err = format1.DecodeFrozen(slices.Clone(entry.Data))
		default:
			err = content.replicas.Replay(&entry)
		}
		return err
	})
}

// addContent moves the logs of d to the spill store.
func (c *converter) addContent(d *directory, content *directoryContent) error {
	d.diskID, d.format1Copies = content.replicas.DiskID, map[topology.NodeID]*format1Copy{}
	c.addState(d, content.state)
	for tile, copied := range content.replicas.ListCopies(d.node) {
		extent, err := c.store.Append(content.replicas.ReadLog(tile))
		if err != nil {
			return err
		}
		c.copies[tile] = append(c.copies[tile], tileCopy{copied, d, extent})
	}
	for _, owner := range slices.Sorted(maps.Keys(content.format1)) {
		replica := content.format1[owner]
		if replica.IsEmpty() {
			continue
		}
		extent, err := c.store.Append(replica.Log)
		if err != nil {
			return err
		}
		replica.Log = nil
		d.format1Copies[owner] = &format1Copy{replica, d, extent}
	}
	return nil
}
