package daemon

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/identity"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/transport"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// The interval between two checks of an isolated node's peers doubles between these bounds. The first admits a node about one
// round trip after its start, and the second keeps the handshakes with an empty peer below that peer's limit of 10 a second.
const (
	minOriginPollInterval = time.Millisecond
	maxOriginPollInterval = 125 * time.Millisecond
)

// identityGuard keeps a node from serving the directory of another cluster.
//
// Such directories can hold a quorum, and if the rest of the right cluster is down, neither they nor any peer can reveal the
// mistake. The expected identity therefore comes from outside the directory: from --identity, or else from the host's record.
//
//	expected identity    the node
//	the directory's      serves
//	another              is isolated until it restarts
//	none                 is isolated until a running cluster at the addresses of its file has that identity
//
// A stopped cluster counts as running once every node has the identity, and one is not isolated, so one lost record needs no operator.
// Directories of a release that kept no record need only the former. In the last row the node displaces no other cluster.
// It then writes the record, as does an empty node that joins a cluster.
type identityGuard struct {
	loop   *eventLoop
	logger *slog.Logger
	file   *topology.Local
	// pinnedOrigin is that of --identity, or 0.
	pinnedOrigin uint64
	records      recordStore
	isolation    transport.Isolation
	// storedPeerAddress is the node's own in its cluster state if its file has renumbered it, and otherwise empty.
	storedPeerAddress string
	// isConverted reports that the directory is from a release that kept no record. The host notes that until it has one.
	isConverted bool
	// markChanges wakes run.
	markChanges chan struct{}
	// isolationReason is nil unless the node is isolated.
	isolationReason atomic.Pointer[string]
}

func newIdentityGuard(loop *eventLoop, config *Config) *identityGuard {
	g := &identityGuard{
		loop: loop, logger: config.Node.Logger, file: config.File.Local, pinnedOrigin: config.PinnedOrigin,
		markChanges: make(chan struct{}, 1),
	}
	var err error
	g.records, err = newRecordStore(config)
	g.logRecordError(err)
	_, g.isConverted = g.records.readNote(convertedNote, g.file.Self.PeerAddress)
	return g
}

func (g *identityGuard) logRecordError(err error) {
	if err != nil && g.pinnedOrigin == 0 {
		g.logger.Warn("cannot record the node's cluster on this host, so its next start needs a running cluster; "+
			"pass --identity, or set XDG_STATE_HOME to a writable directory", "error", err)
	}
}

// getExpectation returns the cluster that the node may join if its directory is empty.
func (g *identityGuard) getExpectation() identity.Expectation {
	return identity.Expectation{Origin: cmp.Or(g.pinnedOrigin, g.records.findLastOrigin(g.file.Self.PeerAddress)), IsPinned: g.pinnedOrigin != 0}
}

// mayBootstrap is false on a host that cannot record the new cluster, where a forgotten --bootstrap would never lose its effect.
func (g *identityGuard) mayBootstrap() bool {
	err := g.records.checkWritable()
	if err != nil {
		g.logger.Warn("ignoring --bootstrap, because this host cannot record whether the node has run before; "+
			"set XDG_STATE_HOME to a writable directory, or create the cluster with 'sheaf cluster init'", "error", err)
	}
	return err == nil
}

// recordFirstState is the node's Config.OnFirstState. Without it, a node that crashes before updateRecord would be isolated by the record of
// the abandoned cluster, and a creator would wait for its empty peers, which can get the state only from it.
func (g *identityGuard) recordFirstState(origin uint64) {
	g.logRecordError(g.records.writePreparedOrigin(g.file.Self.PeerAddress, origin))
}

// checkDirectory isolates the node unless the origin of local, its stored topology, is the expected one. The loop must not run yet.
func (g *identityGuard) checkDirectory(local *topology.Local) {
	preparedOrigin, err := g.records.confirmPreparedOrigin(g.file.Self.PeerAddress, local.Origin)
	g.logRecordError(err)
	// The previous release has kept the record under the address in the file.
	expected := cmp.Or(g.pinnedOrigin, preparedOrigin, g.records.findOrigin(local.Self.PeerAddress, local.Origin),
		g.records.findOrigin(g.file.Self.PeerAddress, local.Origin))
	if local.Origin == 0 || local.Origin == expected || expected == 0 && (g.hasLastRunIn(local) || g.loop.node.ResumesBootstrap()) {
		return
	}
	// The expected cluster counts as an unconfirmed peer of another cluster, which stops reads of the replicas.
	g.loop.node.HandleForeignPeer(local.Self.Name, false)
	actual := topology.FormatIdentity(local.Origin)
	switch {
	case expected == 0:
		g.setIsolation(transport.WithoutDatagrams, "")
		g.checkPeers()
		return
	case g.pinnedOrigin != 0:
		g.setIsolation(transport.WithoutSessions, fmt.Sprintf("the data directory belongs to another cluster: its identity is %s, "+
			"expected --identity %s; check --data-dir", actual, topology.FormatIdentity(expected)))
	default:
		g.setIsolation(transport.WithoutSessions, fmt.Sprintf("the data directory belongs to another cluster than the one that last ran here: "+
			"its identity is %s, expected %s; check --data-dir, and if it is right, restart with --identity %[1]s",
			actual, topology.FormatIdentity(expected)))
	}
	g.logger.Error("isolating the node", "detail", g.getIsolationReason())
}

// hasLastRunIn reports that the node has last run on this host in the cluster of local, at another path or before a renumbering.
// The record of another cluster refutes nothing there.
func (g *identityGuard) hasLastRunIn(local *topology.Local) bool {
	return g.records.findLastOrigin(local.Self.PeerAddress) == local.Origin ||
		g.storedPeerAddress != "" && g.records.findLastOrigin(g.storedPeerAddress) == local.Origin
}

// recordConversion is storage.Options.BeforeConversion.
func (g *identityGuard) recordConversion() {
	g.isConverted = true
	g.logRecordError(g.records.writeNote(convertedNote, g.file.Self.PeerAddress, ""))
}

// predatesRecords reports that the node's state is from a release that kept no record. Its upgrade stops the cluster, and so ends with a gap.
func (g *identityGuard) predatesRecords() bool {
	state := g.loop.node.ClusterState()
	return g.isConverted && len(state.Gaps) == 0 && !state.ClusterVersion.Supports(version.Finalization)
}

func (g *identityGuard) setIsolation(isolation transport.Isolation, reason string) {
	g.isolation = isolation
	g.loop.transport.SetIsolation(isolation)
	g.isolationReason.Store(&reason)
}

// checkPeers runs in the loop. It ends the isolation of a node without an expected identity when it may.
func (g *identityGuard) checkPeers() {
	check, local := g.loop.transport.CheckOrigins(time.Now()), g.loop.node.Topology()
	if g.isolation != transport.WithoutDatagrams {
		return
	}
	if refusal := g.loop.node.DescribeRefusal(); refusal != "" {
		g.setIsolation(transport.WithoutDatagrams, refusal)
		return
	}
	pendingNames := check.PendingNames
	for _, peer := range g.file.Nodes {
		// The directory's cluster lacks this node, so it may be the running part of another one.
		if local.NodesByID[peer.ID] == nil {
			pendingNames = append(pendingNames, peer.Name)
		}
	}
	isClusterRunning := slices.ContainsFunc(check.ConfirmedNames, func(name string) bool {
		listed := g.file.NodesByName[name]
		return listed != nil && listed.PeerAddress == local.NodesByName[name].PeerAddress
	})
	actual := topology.FormatIdentity(local.Origin)
	switch {
	case isClusterRunning || len(pendingNames) == 0 && (check.HasAdmittedPeer || g.predatesRecords()):
		g.setIsolation(transport.NotIsolated, "")
	case len(pendingNames) == 0:
		g.setIsolation(transport.WithoutDatagrams, fmt.Sprintf("this host has no record of the node's cluster, and no other node shows one, so "+
			"the directories may be those of another; check --data-dir, and if it is right, restart with --identity %s", actual))
	default:
		g.setIsolation(transport.WithoutDatagrams, fmt.Sprintf("this host has no record of the node's cluster, and node %q does not run on a "+
			"directory of it; check --data-dir, and if it is right, start every node, or restart with --identity %s", pendingNames[0], actual))
	}
}

func (g *identityGuard) handleMarkChange() {
	select {
	case g.markChanges <- struct{}{}:
	default:
	}
}

// run waits for the end of the isolation, and then keeps the record current.
func (g *identityGuard) run(ctx context.Context) {
	for interval := minOriginPollInterval; g.getIsolationReason() != ""; interval = min(2*interval, maxOriginPollInterval) {
		if wait.Sleep(ctx, interval) != nil {
			return
		}
		g.loop.call(g.checkPeers)
	}
	for {
		var recheck <-chan time.Time
		if isCurrent := g.updateRecord(ctx); !isCurrent {
			recheck = time.After(maxOriginPollInterval)
		}
		select {
		case <-g.markChanges:
		case <-recheck:
		case <-ctx.Done():
			return
		}
	}
}

// updateRecord writes a mark only once its state is durable, so that a crash never looks like a rollback. It replaces one that the
// state contradicts only after a controller has confirmed the node, and until then returns false.
func (g *identityGuard) updateRecord(ctx context.Context) (isCurrent bool) {
	var local *topology.Local
	var state *clusterstate.State
	var isConfirmed bool
	isDurable := make(chan struct{})
	g.loop.call(func() {
		local, state, isConfirmed = g.loop.node.Topology(), g.loop.node.ClusterState(), g.loop.node.HasCurrentState()
		g.loop.node.AfterDurable(func() { close(isDurable) })
	})
	select {
	case <-isDurable:
	case <-ctx.Done():
		return true
	}
	if local.Origin == 0 {
		return true
	}
	if previous := g.getMark(local); !isConfirmed && (previous.IsLaterThan(state, local.Generation) || previous.Discards(state)) {
		return false
	}
	mark := clusterstate.NewMark(state, local.Generation)
	g.logRecordError(g.records.write(local.Self.PeerAddress, g.records.newRecord(local.Origin, mark)))
	return true
}

// getMark describes the latest state that the node of local has stored on this host.
func (g *identityGuard) getMark(local *topology.Local) clusterstate.Mark {
	record := g.records.readOwnRecord(local.Self.PeerAddress)
	if record.origin != local.Origin {
		return clusterstate.Mark{}
	}
	return record.mark
}

// getIsolationReason returns "" unless the node is isolated. Any goroutine may call it.
func (g *identityGuard) getIsolationReason() string {
	if reason := g.isolationReason.Load(); reason != nil {
		return *reason
	}
	return ""
}
