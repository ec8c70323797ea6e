package daemon

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/generation"
)

// generationRetryInterval is the delay before the topology is stored again after a failure.
const generationRetryInterval = 5 * time.Second

// Generation is the result of comparing a node's topology file with the one in its data directory.
// It does not retain the file, which takes far more memory than a node keeps.
type Generation struct {
	// refusal is reported once the data directory is known to be this node's.
	refusal error
	// unstored is nil if the data directory has the file.
	unstored generation.Compressed
	// isUnchecked reports that the data directory had no file to compare with.
	isUnchecked bool
}

// CheckGeneration returns the value of Config.Generation.
func CheckGeneration(candidate *generation.Candidate, dataDirectory string, logger *slog.Logger) Generation {
	isStored, err := candidate.CheckAgainstStored(dataDirectory)
	if errors.Is(err, generation.ErrUnreadable) {
		logger.Warn("the topology file was not compared with the previous one", "error", err)
	} else if isStored || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Generation{refusal: err}
	}
	return Generation{unstored: candidate.Compress(), isUnchecked: err != nil}
}

// isProven reports that n has shown the file to work. Storing it sooner would lock out the previous file.
// An unchecked file may drop data that the node holds only as a backup, which shows once it owns the tile.
func (g Generation) isProven(n *node.Node, local *topology.Local) bool {
	if g.isUnchecked && slices.ContainsFunc(local.Tiles, func(tile *topology.LocalTile) bool { return tile.Route.Node == local.Self && !n.IsServing(tile) }) {
		return false
	}
	state, _ := n.State()
	return state == node.StateReady
}

// startStoringGeneration stores the topology once it is proven. It must precede the event loop, and stop must follow it.
func (d *daemon) startStoringGeneration(ctx context.Context) (stop func()) {
	var storing sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	if pending := d.config.Generation; pending.unstored != nil {
		d.config.Generation = Generation{}
		d.loop.observe = func(n *node.Node) bool {
			isProven := pending.isProven(n, d.config.Node.Topology)
			if isProven {
				storing.Go(func() { d.storeGeneration(ctx, pending.unstored) })
			}
			return isProven
		}
	}
	return func() { cancel(); storing.Wait() }
}

// storeGeneration makes one attempt, and repeats it after a failure until ctx ends.
func (d *daemon) storeGeneration(ctx context.Context, unstored generation.Compressed) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := unstored.Store(d.config.DataDirectory)
		if err == nil {
			return
		}
		if isFirstAttempt {
			d.logger.Warn("cannot store the topology, so a restart compares its file with an earlier one; retrying", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(generationRetryInterval):
		}
	}
}
