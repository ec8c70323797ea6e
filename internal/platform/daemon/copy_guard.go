package daemon

import (
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// copyMarkerRetryInterval applies while the marker cannot be written, as on a full disk.
const copyMarkerRetryInterval = time.Second

// copyGuard notices that the node has started on a copy of its directory, which may lack anything that the node has stored.
// The directory's marker shows a copy of the files, and the host's record an image from before a restart of the cluster or a topology.
//
//	storage.CopyDetected      the node draws a disk ID, so its replicas count as wiped
//	storage.CopyUnconfirmed   that ID is durable; the node accepts no named token, which may have been revoked
//	storage.CopyNone          a controller has confirmed the node's cluster state
type copyGuard struct {
	loop   *eventLoop
	logger *slog.Logger
	// directory keeps the guard from marking another directory that has taken the path.
	directory *os.Root
	// startState is the result of checkDirectory.
	startState    storage.CopyState
	isUnconfirmed atomic.Bool
}

// checkDirectory must directly follow the start of the node. mark is that of the host's record.
func (g *copyGuard) checkDirectory(mark clusterstate.Mark) (err error) {
	g.startState = storage.CopyNone
	if state := g.loop.node.ClusterState(); state != nil {
		if g.startState, err = storage.ReadCopyState(g.directory); err != nil {
			return err
		}
		if g.startState == storage.CopyNone && (mark.IsLaterThan(state, state.Document.Generation) || mark.Discards(state)) {
			g.startState = storage.CopyDetected
		}
	}
	if g.startState != storage.CopyNone {
		g.logger.Warn("the data directory is a copy, so it counts as a lost disk until the cluster has repaired it or is restored",
			"data_directory", g.directory.Name())
		g.isUnconfirmed.Store(true)
		g.loop.node.MarkDirectoryAsCopy(g.startState == storage.CopyDetected)
	}
	return nil
}

// start runs the guard beside the event loop, until stop is called. The marker has its first state on return, unless the disk refuses it.
func (g *copyGuard) start() (stop func()) {
	isWritten := storage.WriteCopyState(g.directory, g.startState) == nil
	ctx, cancel := context.WithCancel(context.Background())
	hasEnded := make(chan struct{})
	go func() {
		defer close(hasEnded)
		if !isWritten {
			g.writeState(ctx, g.startState)
		}
		if g.startState == storage.CopyDetected && g.loop.waitUntilDurable(ctx) {
			g.writeState(ctx, storage.CopyUnconfirmed)
		}
		if g.startState != storage.CopyNone && g.waitUntilConfirmed(ctx) {
			g.isUnconfirmed.Store(false)
			g.writeState(ctx, storage.CopyNone)
		}
	}()
	return func() {
		cancel()
		<-hasEnded
	}
}

// waitUntilConfirmed returns false if ctx ends first.
func (g *copyGuard) waitUntilConfirmed(ctx context.Context) (isConfirmed bool) {
	for interval := minOriginPollInterval; !isConfirmed; interval = min(2*interval, maxOriginPollInterval) {
		if wait.Sleep(ctx, interval) != nil {
			return false
		}
		g.loop.call(func() { isConfirmed = g.loop.node.HasCurrentState() })
	}
	return true
}

// writeState repeats a failed attempt until ctx ends.
func (g *copyGuard) writeState(ctx context.Context, state storage.CopyState) {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		err := storage.WriteCopyState(g.directory, state)
		if err != nil && isFirstAttempt {
			g.logger.Warn("cannot write the marker that tells the data directory from its copies", "error", err)
		}
		if err == nil || wait.Sleep(ctx, copyMarkerRetryInterval) != nil {
			return
		}
	}
}

// waitUntilDurable waits until all that the node has queued for its disk is durable. It returns false if ctx ends first.
func (l *eventLoop) waitUntilDurable(ctx context.Context) bool {
	isDurable := make(chan struct{})
	l.call(func() { l.node.AfterDurable(func() { close(isDurable) }) })
	select {
	case <-isDurable:
		return true
	case <-ctx.Done():
		return false
	}
}
