// Package daemon runs one node as a process: it connects the node's state machine to a socket, a
// disk, a clock and the client API.
//
// Four kinds of goroutine take part. The event loop owns the node and the peer socket. The disk
// writer waits for fsync, so that the loop does not. Tasks compile the topology. The caller of Run follows
// changes of the node's addresses and orders the shutdown.
package daemon

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/bootclock"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/notify"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/transport"
	"github.com/sarnhold-transit/sheafstore/internal/server"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

const (
	// leaveTimeout bounds the handover of the node's tiles, which waits longest for a replica that must first
	// catch up. After it the tiles fail over instead.
	leaveTimeout = 2 * time.Second
	// leavePollInterval delays only the exit, not the tiles.
	leavePollInterval = 2 * time.Millisecond
	// drainTimeout is how long open requests may run after a shutdown begins. A write ends within 2 s.
	drainTimeout = 2 * time.Second
	// shutdownTimeout also leaves clients a second to read their last responses.
	shutdownTimeout = drainTimeout + time.Second
	// waitCheckInterval outlasts a normal recovery, which therefore logs no warning.
	waitCheckInterval = 3 * time.Second
)

var errShuttingDown = errors.New("the node is shutting down")

// Config holds the settings of a node process.
type Config struct {
	// Node configures the state machine. Its Topology is File.Local. Run sets its Seed and its functions.
	Node node.Config
	File TopologyFile
	// Machine, unless empty, is the machine to which the node must belong.
	Machine       string
	DataDirectory string
	// PinnedOrigin, unless 0, is that of the only cluster to which the node may belong.
	PinnedOrigin uint64
	// PeerListenAddress, unless empty, is where the datagrams for the node's peer_address arrive.
	PeerListenAddress string
	Notifier          notify.Notifier
	// CredentialsDirectory may be empty only if every address of the topology is a loopback address.
	CredentialsDirectory string
	// AllowedOrigins is as in server.Config.
	AllowedOrigins []string
	// ProfileAddress, unless empty, is a loopback address on which to serve /debug/pprof/.
	ProfileAddress string
	// DisableIOURing makes a thread block in fdatasync, as happens anyway where io_uring is unavailable.
	// That shows each sync to strace, and costs CPU and latency, which is why it is off
	// (journal/decisions/wake-ups.md). Turn it on to trace the disk, or if a policy forbids io_uring.
	DisableIOURing  bool
	SoftwareVersion string

	beforeConversion func()
}

type daemon struct {
	config                 Config
	logger                 *slog.Logger
	loop                   *eventLoop
	server                 *server.Server
	owners                 *owners.Table
	resolver               *peer.Resolver
	identityGuard          *identityGuard
	replacementGuard       *replacementGuard
	copyGuard              copyGuard
	processRecorder        *processRecorder
	peerPorts, clientPorts *portSet
	// loggedPortError is the last error of updatePorts.
	loggedPortError string
	// topology is the node's latest. topologyChanges receives a value after it has changed.
	topology        atomic.Pointer[topology.Local]
	topologyChanges chan struct{}
	serveErrors     chan error
	// loggedWait is the detail that logWait last saw. Only the event loop uses it.
	loggedWait string
	// isRejoining reports that the node was removed and added again, and has started with a state from before that.
	isRejoining bool
	addressChoice
}

// Run runs a node until ctx ends or the cluster removes the node, which are not errors, or until the node
// cannot continue. It adjusts the Go runtime's settings, so a process should run only one node.
func Run(ctx context.Context, config Config) error {
	config.Node.Finalization = version.NewLatch()
	config.Node.MeasureSlew = bootclock.NewSlewMeter(bootclock.System{}).Measure
	d := &daemon{
		config: config, logger: config.Node.Logger, loop: newEventLoop(bootclock.System{}), owners: owners.NewTable(config.File.Local),
		topologyChanges: make(chan struct{}, 1), serveErrors: make(chan error, 1),
	}
	d.topology.Store(config.File.Local)
	d.resolver = peer.NewResolver(peer.DialTCP, net.DefaultResolver.LookupIPAddr)
	d.identityGuard = newIdentityGuard(d.loop, &config)
	d.replacementGuard = newReplacementGuard(d.loop, &config)
	d.processRecorder = newProcessRecorder(&config, d.topology.Load)
	d.config.Node.OnProcess = d.processRecorder.addProcess
	err := d.run(ctx)
	if errors.Is(err, node.ErrRemoved) {
		return d.retire()
	}
	return err
}

func (d *daemon) run(ctx context.Context) (err error) {
	if d.config.File.absence != nil && !storage.HoldsStore(d.config.DataDirectory) {
		d.config.Notifier.NotifyRetired()
		return d.config.File.absence
	}
	if d.config.ProfileAddress != "" {
		profiler, err := startProfileServer(d.config.ProfileAddress)
		if err != nil {
			return err
		}
		defer profiler.Close()
	}
	if d.loop.yielder, err = newYielder(); err != nil {
		return err
	}
	defer d.loop.yielder.close()
	d.loop.prefaulter = reserveHeap(d.config.File.Local.PreferredTileCount)
	d.config.Node.MemoryLimitBytes = applyMemoryLimit(d.config.File.Local)
	// The data directory is locked first, so that a second process reports it and not a busy port.
	disk, err := d.loadNode(ctx)
	if errors.Is(err, storage.ErrWrongIdentity) && d.config.File.absence != nil {
		d.config.Notifier.NotifyRetired()
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	if err := d.completeFile(); err != nil {
		return err
	}
	if err := d.checkRemovalMarker(); err != nil {
		return err
	}
	local, err := d.startNode()
	if err != nil {
		return err
	}
	directory, err := os.OpenRoot(d.config.DataDirectory)
	if err != nil {
		return err
	}
	defer directory.Close()
	d.copyGuard = copyGuard{loop: d.loop, logger: d.logger, directory: directory, getMark: d.identityGuard.getMark}
	d.copyGuard.isReplaced = func() bool { return d.replacementGuard.getRefusalReason() != "" }
	if err := d.copyGuard.checkDirectory(); err != nil {
		return err
	}
	identity, reloader, err := loadCredentials(d.config.CredentialsDirectory, local)
	if err != nil {
		return err
	}
	if err := d.openTransport(local, &identity.Peer); err != nil {
		return err
	}
	defer d.loop.transport.Close()
	if d.relocation != nil {
		d.identityGuard.storedPeerAddress = d.relocation.storedPeerAddress
	}
	d.identityGuard.checkDirectory(local)
	if err := d.replacementGuard.checkDirectory(local); err != nil {
		return err
	}
	surveys := new(surveyFilter)
	d.server = server.New(server.Config{
		BeginSurvey:        surveys.beginSurvey,
		Backend:            d.loop,
		Yield:              d.loop.gate.pass,
		GetSchedule:        d.loop.getSchedule,
		Owners:             d.owners,
		FileNodes:          d.listFileNodes(),
		Dial:               d.resolver.Dial,
		TryAddresses:       d.tryAddresses,
		CheckStorage:       disk.checkStorage,
		IsDiskNearlyFull:   disk.isNearlyFull.Load,
		ListAbandonedFiles: d.listAbandonedFiles,
		GetIsolationReason: d.getIsolationReason,
		GetRefusalReason:   d.getRefusalReason,
		IsUnconfirmedCopy:  d.copyGuard.isUnconfirmed.Load,
		FailureTimeout:     d.config.Node.FailureTimeout,
		Finalization:       d.config.Node.Finalization,
		MemoryLimit:        d.config.Node.MemoryLimitBytes,
		Logger:             d.logger,
		Security:           reloader,
		AllowedOrigins:     d.config.AllowedOrigins,
		SoftwareVersion:    d.config.SoftwareVersion,
		Collectors:         append(d.loop.transport.NewCollectors(), d.loop.metrics.getCollectors()...),
	})
	// Parsing the whole topology and replaying the log take far more memory than the node keeps.
	debug.FreeOSMemory()
	d.config.Notifier.NotifyLoaded()
	if d.replacementGuard.getRefusalReason() == "" {
		stopProcessRecorder := d.processRecorder.start(directory)
		defer stopProcessRecorder()
	}
	d.replacementGuard.waitForNotices()

	d.loop.tuner = newRuntimeTuner(local.PreferredTileCount, &d.loop.tasks, surveys)
	d.loop.tuner.hasExtraTiles = d.loop.node.HasExtraTiles
	d.loop.stalls.logger = d.logger
	d.copyGuard.writeMarker()
	go d.loop.run()
	disk.startChecks(d.config.DataDirectory)
	defer d.loop.close()
	stopCopyGuard := d.copyGuard.start()
	defer stopCopyGuard()
	stopReplacementGuard := d.replacementGuard.start(d.server.EndStreams)
	defer stopReplacementGuard()
	defer d.shutDown()
	d.clientPorts = d.newClientPorts()
	if err := d.clientPorts.start(local, d.config.File.Local); err != nil {
		return err
	}
	d.logger.Info("node started", "cluster_id", local.ClusterID, "generation", local.Generation, "tile_count", local.PreferredTileCount,
		"peer_address", local.Self.PeerAddress, "client_address", local.Self.ClientAddress, "tls", identity.TLSConfig != nil)
	guardContext, cancelGuard := context.WithCancel(ctx)
	defer cancelGuard()
	go d.identityGuard.run(guardContext)
	go d.resolver.Refresh(guardContext, d.topology.Load)
	if reloader != nil {
		go d.followCredentials(guardContext, reloader, identity)
	}
	go d.followMemoryLimit(guardContext)
	return d.supervise(ctx)
}

// supervise returns when the process must end: with nil if ctx ended, and otherwise with the cause.
func (d *daemon) supervise(ctx context.Context) error {
	checks := time.NewTicker(waitCheckInterval)
	defer checks.Stop()
	for {
		select {
		case <-ctx.Done():
			d.leaveCluster()
			return nil
		case <-checks.C:
			d.loop.Submit(d.logWait)
			d.loop.Submit(d.stopIfOnOtherMachine)
			d.updatePorts()
		case <-d.topologyChanges:
			d.updatePorts()
		case err := <-d.serveErrors:
			return err
		case err := <-d.loop.stopCauses:
			return err
		}
	}
}

// logWait logs what a node that is not ready waits for, whenever that changes. It runs in the event loop.
func (d *daemon) logWait(n *node.Node) {
	state, detail := n.State()
	detail = cmp.Or(d.getIsolationReason(), detail)
	if state != node.StateReady && detail != d.loggedWait {
		d.logger.Warn("not ready", "detail", detail)
	}
	d.loggedWait = detail
}

// loadNode builds the event loop's node from the data directory.
func (d *daemon) loadNode(ctx context.Context) (disk *diskWriter, err error) {
	rand.Read(d.config.Node.Seed[:]) // documented never to fail
	d.config.Node.LoadTopology, d.config.Node.OnTopologyChange, d.config.Node.OnOwnerChange = d.config.File.Load, d.handleTopologyChange, d.owners.Update
	d.config.Node.TopologyDigest, d.config.Node.DialClientPort = d.config.File.digest, d.dialClientPort
	d.config.Node.Bootstrap = d.config.Node.Bootstrap && d.identityGuard.mayBootstrap()
	d.config.Node.Expectation, d.config.Node.OnFirstState = d.identityGuard.getExpectation(), d.identityGuard.recordFirstState
	d.config.Node.WriteAbandonedLogs, d.config.beforeConversion = d.writeAbandonedLogs, d.identityGuard.recordConversion
	d.config.Node.IsPeerOutdated = func(id topology.NodeID) bool { return d.loop.transport.IsPeerOutdated(id) }
	d.config.Node.IsPeerOnOldCopy = func(id topology.NodeID) bool { return d.loop.transport.IsPeerOnOldCopy(id) }
	d.config.Node.CoreCount = d.loop.usage.usage.CoreCount
	d.config.Node.RunInParallel = func(task func()) { go task() }
	d.loop.node = node.New(d.config.Node)
	d.loop.disk, err = openDiskWriter(ctx, d.config, d.loop.node.Replay, d.loop)
	return d.loop.disk, err
}

// startNode returns the topology of the stored cluster state, or else that of the file.
func (d *daemon) startNode() (*topology.Local, error) {
	d.loop.node.SetTime(d.loop.Now(), time.Now())
	startErr := d.loop.node.Start()
	local := d.loop.node.Topology()
	if err := d.checkMembership(local); err != nil && (startErr == nil || local.Revision == 0) {
		d.config.Notifier.NotifyRetired()
		return nil, err
	}
	if startErr != nil {
		return nil, fmt.Errorf("start node %q: %w", local.Self.Name, startErr)
	}
	return local, nil
}

// leaveCluster hands the node's tiles over and has it excluded as a voter. The server keeps answering and
// forwarding meanwhile, so no request fails.
func (d *daemon) leaveCluster() {
	d.logger.Info("handing tiles over")
	d.loop.Submit((*node.Node).BeginLeave)
	hasLeft := make(chan bool, 1)
	for deadline := time.Now().Add(leaveTimeout); time.Now().Before(deadline); {
		time.Sleep(leavePollInterval)
		if d.loop.Submit(func(n *node.Node) { hasLeft <- n.HasLeft() }); <-hasLeft {
			return
		}
	}
	d.logger.Warn("the handover did not finish, so the remaining tiles fail over", "timeout", leaveTimeout)
}

// shutDown stops accepting requests, lets the open ones finish, and fails those that do not.
func (d *daemon) shutDown() {
	d.logger.Info("shutting down")
	stopNode := func() { d.loop.Submit(func(*node.Node) { d.loop.stopNode(errShuttingDown) }) }
	defer stopNode()
	defer time.AfterFunc(drainTimeout, stopNode).Stop()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if err := d.server.Shutdown(ctx); err != nil {
		d.logger.Warn("closed client connections that were still active", "error", err)
	}
}

func (d *daemon) openTransport(local *topology.Local, identity *credentials.PeerIdentity) error {
	if address := d.config.PeerListenAddress; address != "" && d.config.CredentialsDirectory == "" && !topology.IsLoopbackAddress(address) {
		return fmt.Errorf("--peer-listen-address is %q, expected a loopback address unless --credentials is given", address)
	}
	config := transport.Config{
		Topology: local, FileNodes: d.listFileNodes(), HasPortMapping: d.config.PeerListenAddress != "", Identity: identity, Logger: d.logger,
		Conflicts: d.loop.node, Finalization: d.config.Node.Finalization, IsDiskTrusted: d.config.Node.TrustLocalDisk,
		Mark: d.copyGuard.selectHandshakeMark(d.identityGuard.getMark(local)), IsCopy: d.copyGuard.isUnconfirmed.Load(),
		OnUnresolvedPeer: d.resolver.AddSessionAddress,
	}
	if d.relocation != nil {
		config.IsRelocated, config.UnmovedPeers = true, d.relocation.unmovedPeers
		d.hasStartedRelocated = true
	}
	d.peerPorts = d.newPeerPorts(config)
	return d.peerPorts.start(local, d.config.File.Local)
}
