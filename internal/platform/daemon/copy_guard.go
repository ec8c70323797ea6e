package daemon

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// copyMarkerRetryInterval applies while the marker cannot be written, as on a full disk.
	copyMarkerRetryInterval = time.Second
	// A copy of a running node has its present marker, which stays valid if the copy overwrites the files in place. The marker is
	// therefore replaced once it has been read, and after copyMarkerLifetime for the copies that leave no access time.
	copyMarkerPollInterval = 50 * time.Millisecond
	copyMarkerLifetime     = 10 * time.Second
)

// copyGuard notices that the node has started on a copy of its directory, which may lack anything that the node has stored.
// The directory's marker shows a copy of the files, and the host's record an image from before a restart of the cluster or a topology.
// Each state begins only once its condition is durable, so a crash repeats no step:
//
//	storage.CopyDetected      the node takes the marker's disk ID, so its replicas count as wiped
//	storage.CopyUnconfirmed   it has that ID; the node accepts no named token, which may have been revoked
//	storage.CopyConfirmed     a controller has confirmed the node's cluster state, and the host's record fits that
//	storage.CopyNone          every log lists the ID
//
// A directory with neither marker nor record is storage.CopyUnknown until the same end. Its peers may show it to be a copy.
type copyGuard struct {
	loop   *eventLoop
	logger *slog.Logger
	// directory keeps the guard from marking another directory that has taken the path.
	directory *os.Root
	// getMark returns that of the host's record.
	getMark       func(*topology.Local) clusterstate.Mark
	isUnconfirmed atomic.Bool
	// isReplaced reports that the node's cluster has been replaced. Its directory must then stay as it is.
	isReplaced func() bool

	// mutex guards the remaining fields once the guard has started.
	mutex  sync.Mutex
	marker storage.CopyMarker
	// writtenAt is the time of the last attempt to write marker, and writeError its result.
	writtenAt  time.Time
	writeError error
}

// checkDirectory must directly follow the start of the node.
func (g *copyGuard) checkDirectory() (err error) {
	machine, state := g.loop.node, g.loop.node.ClusterState()
	if g.marker.State = storage.CopyNone; state == nil {
		return nil
	}
	if g.marker, err = storage.ReadCopyMarker(g.directory); err != nil {
		return err
	}
	switch mark := g.getMark(machine.Topology()); {
	case g.marker.State == storage.CopyDetected || g.marker.State == storage.CopyUnconfirmed:
	case mark.Contradicts(state):
		g.marker = storage.CopyMarker{State: storage.CopyDetected}
	case g.marker.State == storage.CopyUnknown && g.marker.DiskID == 0 && mark != clusterstate.Mark{}:
		g.marker.State = storage.CopyNone
	}
	if g.marker.DiskID == 0 && g.marker.State != storage.CopyNone {
		g.marker.Revision, g.marker.DiskID = state.Revision, rand.Uint64()|1
	}
	switch g.marker.State {
	case storage.CopyNone:
	case storage.CopyUnknown:
		machine.MarkDirectoryAsUnknown(g.marker.Revision, g.marker.DiskID)
	case storage.CopyDetected:
		machine.MarkDirectoryAsCopy(g.marker.Revision, g.marker.DiskID)
	default:
		machine.MarkDirectoryAsCopy(g.marker.Revision, 0)
	}
	if g.marker.State == storage.CopyDetected || g.marker.State == storage.CopyUnconfirmed {
		g.logger.Warn("the data directory is a copy, so it counts as a lost disk until the cluster has repaired it or is restored",
			"data_directory", g.directory.Name())
		g.isUnconfirmed.Store(true)
	}
	return nil
}

// selectHandshakeMark returns transport.Config.Mark for the host's mark. A copy that only precedes the record gets none: it counts
// as rolled back anyway, and the gap of its own restore would look like that of a discarded history until the record has it too.
func (g *copyGuard) selectHandshakeMark(mark clusterstate.Mark) clusterstate.Mark {
	if g.isUnconfirmed.Load() && !mark.DiscardsAt(g.loop.node.ClusterState(), g.marker.Revision) {
		return clusterstate.Mark{}
	}
	return mark
}

// start runs the guard beside the event loop, until stop is called. The first writeMarker must precede the loop, which may store a disk ID.
func (g *copyGuard) start() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	state := g.marker.State
	tasks.Go(func() { g.advanceState(ctx, state) })
	tasks.Go(func() { g.renewMarker(ctx) })
	return func() {
		cancel()
		tasks.Wait()
		g.writeMarker()
	}
}

// advanceState leads from state to storage.CopyNone, unless ctx ends first.
func (g *copyGuard) advanceState(ctx context.Context, state storage.CopyState) {
	machine := g.loop.node
	for state != storage.CopyNone {
		var isComplete bool
		switch state {
		case storage.CopyDetected:
			state, isComplete = storage.CopyUnconfirmed, true
		case storage.CopyUnconfirmed:
			if g.waitInLoop(ctx, machine.HasCurrentState) {
				g.isUnconfirmed.Store(false)
			}
			state, isComplete = storage.CopyConfirmed, pollUntil(ctx, g.isStateRecorded)
		default:
			state, isComplete = storage.CopyNone, g.waitInLoop(ctx, func() bool { return machine.HasCurrentState() && !machine.HasCopiedLog() })
		}
		if !isComplete || !g.loop.waitUntilDurable(ctx) {
			return
		}
		g.mutex.Lock()
		if g.marker.State = state; state == storage.CopyNone {
			g.marker = storage.CopyMarker{State: state}
		}
		g.mutex.Unlock()
		g.writeMarker()
	}
}

// isStateRecorded reports that the host's record would not show the next process a copy.
func (g *copyGuard) isStateRecorded() bool {
	var local *topology.Local
	var state *clusterstate.State
	g.loop.call(func() { local, state = g.loop.node.Topology(), g.loop.node.ClusterState() })
	return !g.getMark(local).Contradicts(state)
}

// waitInLoop is pollUntil for a condition that must run in the event loop.
func (g *copyGuard) waitInLoop(ctx context.Context, condition func() bool) bool {
	return pollUntil(ctx, func() (isMet bool) {
		g.loop.call(func() { isMet = condition() })
		return isMet
	})
}

// pollUntil returns false if ctx ends before condition holds.
func pollUntil(ctx context.Context, condition func() bool) bool {
	for interval := minOriginPollInterval; ctx.Err() == nil && wait.Sleep(ctx, interval) == nil; interval = min(2*interval, maxOriginPollInterval) {
		if condition() {
			return true
		}
	}
	return false
}

// renewMarker also repeats a failed write. It returns when ctx ends.
func (g *copyGuard) renewMarker(ctx context.Context) {
	// A file system that keeps no access time of its own may report every new marker as accessed.
	hasAccessTimes := true
	for wait.Sleep(ctx, copyMarkerPollInterval) == nil {
		g.mutex.Lock()
		age, hasFailed := time.Since(g.writtenAt), g.writeError != nil
		g.mutex.Unlock()
		if age >= copyMarkerLifetime || hasFailed && age >= copyMarkerRetryInterval || !hasFailed && hasAccessTimes && storage.IsCopyMarkerAccessed(g.directory) {
			g.writeMarker()
			// One more write covers a reader that has come between the two calls.
			if hasAccessTimes = !storage.IsCopyMarkerAccessed(g.directory); !hasAccessTimes {
				g.writeMarker()
				hasAccessTimes = !storage.IsCopyMarkerAccessed(g.directory)
			}
		}
	}
}

func (g *copyGuard) writeMarker() {
	if g.isReplaced() {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	err := storage.WriteCopyMarker(g.directory, g.marker)
	if err != nil && g.writeError == nil {
		g.logger.Warn("cannot write the marker that tells the data directory from its copies", "error", err)
	}
	g.writtenAt, g.writeError = time.Now(), err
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
