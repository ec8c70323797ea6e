package daemon

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// originPollInterval keeps the handshakes with an empty peer below that peer's limit of 10 a second.
const originPollInterval = 125 * time.Millisecond

// originGuard keeps a quorum of another cluster's directories from running as that cluster.
//
// If the rest of the right cluster is down, neither those directories nor any peer can reveal the mistake, so the host
// remembers the node's origin in an origin record. A node whose directory has another origin is isolated: it exchanges only
// handshakes until every node has shown the same origin, as after a deliberate switch, or the operator deletes the record.
type originGuard struct {
	loop   *eventLoop
	logger *slog.Logger
	file   *topology.Local
	// recordPath is empty if the process has no state directory. recorded is its content at the start.
	recordPath string
	recorded   originRecord
	// topologyChanges wakes run.
	topologyChanges chan struct{}
	// isolationReason is nil unless the node is isolated.
	isolationReason atomic.Pointer[string]
	// isJoining reports that the node has started without an origin, and has none yet. It belongs to the loop.
	isJoining bool
}

func newOriginGuard(loop *eventLoop, logger *slog.Logger, file *topology.Local) *originGuard {
	path, err := findOriginRecord(file)
	g := &originGuard{loop: loop, logger: logger, file: file, recordPath: path, recorded: readOriginRecord(path), topologyChanges: make(chan struct{}, 1)}
	g.logRecordError(err)
	return g
}

func (g *originGuard) logRecordError(err error) {
	if err != nil {
		g.logger.Warn("cannot record the node's cluster on this host, so only peers can detect another cluster's directory; set XDG_STATE_HOME to a writable directory", "error", err)
	}
}

// checkDirectory isolates the node if local, its stored topology, contradicts the record. The loop must not run yet.
func (g *originGuard) checkDirectory(local *topology.Local) {
	if g.isJoining = local.Origin == 0; g.isJoining || g.recorded.origin == 0 || g.recorded.origin == local.Origin {
		return
	}
	// The node's previous process counts as an unconfirmed peer of another cluster, which stops reads of the replicas.
	g.loop.node.HandleForeignPeer(local.Self.Name, false)
	g.updateIsolation(true)
	g.logger.Warn("isolating the node", "detail", g.getIsolationReason())
}

// handleTopologyChange deletes an outdated record when an empty node joins a cluster, so that a crash before the new
// record is written does not isolate the node.
func (g *originGuard) handleTopologyChange(local *topology.Local) {
	select {
	case g.topologyChanges <- struct{}{}:
	default:
	}
	if !g.isJoining || local.Origin == 0 {
		return
	}
	if g.isJoining = false; g.recorded.origin != 0 && g.recorded.origin != local.Origin {
		g.logRecordError(deleteOriginRecord(g.recordPath))
	}
}

// run ends the isolation when it may, and keeps the record current once a controller has confirmed the node's state.
func (g *originGuard) run(ctx context.Context) {
	isConfirmed := false
	for !isConfirmed {
		if g.recordPath == "" || wait.Sleep(ctx, originPollInterval) != nil {
			return
		}
		isDisputed := g.getIsolationReason() != "" && readOriginRecord(g.recordPath).origin != 0
		g.loop.call(func() {
			g.updateIsolation(isDisputed)
			isConfirmed = g.loop.node.HasCurrentState() && g.loop.node.Topology().Origin != 0
		})
	}
	for written, current := g.recorded, g.recorded; ; written = current {
		if g.loop.call(func() { current = makeOriginRecord(g.loop.node.Topology()) }); current != written {
			g.logRecordError(writeOriginRecord(g.recordPath, current))
		}
		select {
		case <-g.topologyChanges:
		case <-ctx.Done():
			return
		}
	}
}

// updateIsolation runs in the loop. A node that only the file lists cannot show its origin, and so leaves the decision to the
// operator, unless the recorded cluster lacked it too.
func (g *originGuard) updateIsolation(isDisputed bool) {
	var pendingNames []string
	if isDisputed {
		pendingNames = g.loop.transport.CheckOrigins(time.Now())
		local := g.loop.node.Topology()
		hasRecordedNodes := makeOriginRecord(local).nodesDigest == g.recorded.nodesDigest
		for _, peer := range g.file.Nodes {
			if local.NodesByID[peer.ID] == nil && !hasRecordedNodes {
				pendingNames = append(pendingNames, peer.Name)
			}
		}
	}
	if g.loop.transport.SetIsolated(len(pendingNames) > 0); len(pendingNames) == 0 {
		g.isolationReason.Store(nil)
		return
	}
	g.isolationReason.Store(new(fmt.Sprintf("the data directory belongs to another cluster than the one that last ran here, and node %q does not run on a directory of it; "+
		"check --data-dir, and if it is right, start that node on its directory or, if it has none, delete %s", pendingNames[0], g.recordPath)))
}

// getIsolationReason returns "" unless the node is isolated. Any goroutine may call it.
func (g *originGuard) getIsolationReason() string {
	if reason := g.isolationReason.Load(); reason != nil {
		return *reason
	}
	return ""
}
