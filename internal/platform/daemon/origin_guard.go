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
	// recordPath is empty if the process has no state directory. recordedOrigin is its content at the start, or 0.
	recordPath     string
	recordedOrigin uint64
	// isolationReason is nil unless the node is isolated.
	isolationReason atomic.Pointer[string]
	// isJoining reports that the node has started without an origin, and has none yet. It belongs to the loop.
	isJoining bool
}

func newOriginGuard(loop *eventLoop, logger *slog.Logger, file *topology.Local) *originGuard {
	path, err := findOriginRecord(file)
	g := &originGuard{loop: loop, logger: logger, file: file, recordPath: path, recordedOrigin: readOriginRecord(path)}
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
	if g.isJoining = local.Origin == 0; g.isJoining || g.recordedOrigin == 0 || g.recordedOrigin == local.Origin {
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
	if !g.isJoining || local.Origin == 0 {
		return
	}
	if g.isJoining = false; g.recordedOrigin != 0 && g.recordedOrigin != local.Origin {
		g.logRecordError(deleteOriginRecord(g.recordPath))
	}
}

// run ends the isolation when it may, and records the node's origin once a controller has confirmed its state.
func (g *originGuard) run(ctx context.Context) {
	var confirmedOrigin uint64
	for confirmedOrigin == 0 {
		if g.recordPath == "" || wait.Sleep(ctx, originPollInterval) != nil {
			return
		}
		isDisputed := g.getIsolationReason() != "" && readOriginRecord(g.recordPath) != 0
		g.loop.call(func() {
			if g.updateIsolation(isDisputed); g.loop.node.HasCurrentState() {
				confirmedOrigin = g.loop.node.Topology().Origin
			}
		})
	}
	if confirmedOrigin != g.recordedOrigin {
		g.logRecordError(writeOriginRecord(g.recordPath, confirmedOrigin))
	}
}

// updateIsolation runs in the loop. A node that only the file lists cannot show its origin, and so leaves the decision to the operator.
func (g *originGuard) updateIsolation(isDisputed bool) {
	var pendingNames []string
	if isDisputed {
		pendingNames = g.loop.transport.CheckOrigins(time.Now())
		for _, peer := range g.file.Nodes {
			if g.loop.node.Topology().NodesByID[peer.ID] == nil {
				pendingNames = append(pendingNames, peer.Name)
			}
		}
	}
	if g.loop.transport.SetIsolated(len(pendingNames) > 0); len(pendingNames) == 0 {
		g.isolationReason.Store(nil)
		return
	}
	g.isolationReason.Store(new(fmt.Sprintf("the data directory belongs to another cluster than the one that last ran here, and node %q does not run on a directory of it; "+
		"check --data-dir, and if it is right, start every node or delete %s", pendingNames[0], g.recordPath)))
}

// getIsolationReason returns "" unless the node is isolated. Any goroutine may call it.
func (g *originGuard) getIsolationReason() string {
	if reason := g.isolationReason.Load(); reason != nil {
		return *reason
	}
	return ""
}
