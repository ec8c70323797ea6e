// Package converter is 'sheaf snapshot convert'. It makes a snapshot from the data directories of a stopped cluster, of any
// released format, and never writes them.
//
// A committed record is on two failure domains, so with the directories of all but one it is in the greatest replica of its log.
// That holds only if all directories are of one cluster and one stop. No majority decides that, since most may be wrong. Instead,
// every other replica must be explained by the greatest, or the command refuses:
//
//	directory.go     the files name the cluster_id and the nodes of the topology, each node once
//	state.go         the cluster states have one identity and one history; one failure domain at most lacks its directories
//	times.go         no node has run since its directory was copied, as far as the other directories show
//	tile_logs.go     the greatest replica of each tile holds or supersedes all that another has committed
//	format1_logs.go  the same for stored format 1, which has neither an identity nor a commit offset
//	horizon.go       no tile holds a write that is later than the log of the tile that made it
//
// Memory grows with the largest directory and the topology. The logs wait in a spill.Store.
package converter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/cut"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/saver"
)

// conflictAdvice ends each refusal of directories that do not belong together.
const conflictAdvice = "pass the directories of one cluster from one stop; those of one machine may be left out if you know them to be wrong or old"

// Options holds the input of Convert.
type Options struct {
	// Topology is the cluster's file. A cluster state in the directories takes its place.
	Topology *topology.Topology
	// Paths lists data directories of nodes, or of machines with those in "nodes".
	Paths []string
	// IsRollingCopy states that the directories were copied one machine at a time, while the others ran.
	IsRollingCopy bool
	// TemporaryFile must be safe for concurrent use.
	TemporaryFile spill.File
	OnProgress    func(description string)
}

type converter struct {
	Options
	store       *spill.Store
	progress    *saver.Progress
	directories []*directory
	// copies holds the replicas of stored format 2 and later.
	copies map[cell.TileID][]tileCopy

	// state is the latest in the directories, or else one that stands for Topology. compiled and outline come from its document.
	state          *clusterstate.State
	hasStoredState bool
	compiled       *topology.Topology
	outline        *topology.Local
	// missingNodes lists the nodes of compiled that have no directory.
	missingNodes []*topology.Peer
	// format1Logs holds the logs that stored format 1 has for the tiles. It is nil if no tile needs one.
	format1Logs *format1Logs
	horizons    horizons
}

// Convert writes a snapshot to output.
func Convert(ctx context.Context, output io.Writer, options Options) error {
	c := &converter{
		Options: options, store: spill.NewStore(options.TemporaryFile), progress: saver.NewProgress(options.OnProgress),
		copies: map[cell.TileID][]tileCopy{},
	}
	beganAt := time.Now()
	if err := c.readDirectories(ctx); err != nil {
		return err
	}
	for _, step := range []func() error{c.chooseState, c.checkNodes, c.checkRemovedTiles, c.splitFormat1Logs} {
		if err := step(); err != nil {
			return err
		}
	}
	merger, err := cut.NewMerger(c.state.OmitAccessData(), c.compiled, c.store)
	if err != nil {
		return err
	}
	if err := c.progress.AddLogs(ctx, merger, len(c.compiled.Routes), c.readLog); err != nil {
		return err
	}
	if err := errors.Join(c.checkTimes(), c.horizons.check(c.compiled)); err != nil {
		return err
	}
	return c.progress.WriteSnapshot(ctx, merger, output, beganAt)
}

// readLog returns the log of the tile of definition. It is safe for concurrent use.
func (c *converter) readLog(definition *topology.LocalTile) (log cut.Log, err error) {
	copies := c.copies[definition.ID]
	greatestIndex := -1
	if len(copies) == 0 {
		log, err = c.readAbsentLog(definition)
	} else if greatestIndex, err = c.chooseCopy(definition.ID, copies); err == nil {
		log, err = c.readCopy(&copies[greatestIndex])
	}
	var content *tile.Replay
	if err == nil {
		content, err = c.replayLog(definition, log.Prefix)
	}
	if err == nil && greatestIndex >= 0 {
		err = c.checkDominance(definition, copies, greatestIndex, log.Prefix, content)
	}
	if err != nil {
		return log, fmt.Errorf("tile %q: %w", definition.Name, err)
	}
	c.horizons.addTile(content)
	return log, nil
}

func (c *converter) replayLog(definition *topology.LocalTile, records []byte) (*tile.Replay, error) {
	replay := tile.NewReplay(c.state, c.outline, definition)
	err := replay.Load(records, nil)
	if err == nil && replay.HasDroppedCells() && !c.hasStoredState {
		err = errors.New("the log has a strip or a field that the file does not give the tile")
	}
	if err != nil && !c.hasStoredState {
		return nil, fmt.Errorf("the topology file would drop stored data: %w; pass the file that the cluster last ran with", err)
	}
	return replay, err
}

// readAbsentLog handles a tile of which no directory has a replica of stored format 2 or later.
func (c *converter) readAbsentLog(definition *topology.LocalTile) (cut.Log, error) {
	switch placement := c.state.Find(definition.ID); {
	case placement.IsNew:
		return cut.Log{}, nil
	case c.format1Logs == nil || placement.CreatedRevision != 0:
		return cut.Log{}, fmt.Errorf("no directory has its log; %s", conflictAdvice)
	}
	records, err := c.store.Read(nil, c.format1Logs.extents[definition.ID]...)
	return cut.Log{Prefix: records, OwnerEpoch: c.format1Logs.ownerEpoch}, err
}
