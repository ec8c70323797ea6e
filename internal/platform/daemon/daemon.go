// Package daemon runs one node as a process: it connects the node's state machine to a socket, a
// disk, a clock and the client API.
//
// Three kinds of goroutine take part. The event loop owns the node and the peer socket. The disk
// writer waits for fsync, so that the loop does not. The caller of Run orders the shutdown.
package daemon

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime/debug"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/transport"
	"github.com/sarnhold-transit/sheafstore/internal/server"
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
	// Node configures the state machine. Run sets its Seed and OnOwnerChange.
	Node node.Config
	// Generation comes from CheckGeneration.
	Generation    Generation
	DataDirectory string
	// CredentialsDirectory may be empty only if every address of the topology is a loopback address.
	CredentialsDirectory string
	// ProfileAddress, unless empty, is a loopback address on which to serve /debug/pprof/.
	ProfileAddress string
	// DisableIOURing makes a thread block in fdatasync, as happens anyway where io_uring is unavailable.
	// That shows each sync to strace, and costs CPU and latency, which is why it is off
	// (journal/wake-ups.md). Turn it on to trace the disk, or if a policy forbids io_uring.
	DisableIOURing  bool
	SoftwareVersion string
}

type daemon struct {
	config Config
	logger *slog.Logger
	loop   *eventLoop
	server *server.Server
	// loggedWait is the detail that logWait last saw. Only the event loop uses it.
	loggedWait string
}

// Run runs a node until ctx ends, which is not an error, or until the node cannot continue.
// It adjusts the Go runtime's settings, so a process should run only one node.
func Run(ctx context.Context, config Config) (err error) {
	local := config.Node.Topology
	d := &daemon{config: config, logger: config.Node.Logger, loop: newEventLoop()}
	owners := server.NewOwners(local)
	d.config.Node.OnOwnerChange = owners.Update
	identity, err := loadCredentials(config.CredentialsDirectory, local)
	if err != nil {
		return err
	}
	if config.ProfileAddress != "" {
		profiler, err := startProfileServer(config.ProfileAddress)
		if err != nil {
			return err
		}
		defer profiler.Close()
	}
	d.loop.prefaulter = reserveHeap(local.PreferredTileCount)
	// The data directory is locked first, so that a second process reports it and not a busy port.
	disk, err := d.loadNode()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.close()) }()
	if err := d.startNode(); err != nil {
		return err
	}

	if d.loop.transport, err = openTransport(config.Node, &identity.Peer); err != nil {
		return err
	}
	defer d.loop.transport.Close()
	listener, err := net.Listen("tcp", getListenAddress(local.Self.ClientAddress))
	if err != nil {
		return fmt.Errorf("listen on client_address %s: %w", local.Self.ClientAddress, err)
	}
	d.server = server.New(server.Config{
		Topology:        local,
		Backend:         d.loop,
		Owners:          owners,
		FailureTimeout:  config.Node.FailureTimeout,
		Logger:          d.logger,
		Security:        newSecurity(identity),
		SoftwareVersion: config.SoftwareVersion,
		Collectors:      append(d.loop.transport.NewCollectors(), d.loop.metrics.getCollectors()...),
	})
	// Parsing the whole topology and replaying the log take far more memory than the node keeps.
	debug.FreeOSMemory()
	d.logger.Info("node started", "cluster_id", local.ClusterID, "generation", local.Generation, "tile_count", local.PreferredTileCount,
		"peer_address", local.Self.PeerAddress, "client_address", local.Self.ClientAddress, "tls", identity.TLSConfig != nil)

	defer d.startStoringGeneration(ctx)()
	go d.loop.run(newRuntimeTuner(local.PreferredTileCount))
	defer d.loop.close()
	serveResult := make(chan error, 1)
	go func() { serveResult <- d.server.Serve(rawListener{listener.(*net.TCPListener)}) }()
	err = d.supervise(ctx, serveResult)
	d.shutDown()
	return err
}

// supervise returns when the process must end: with nil if ctx ended, and otherwise with the cause.
func (d *daemon) supervise(ctx context.Context, serveResult <-chan error) error {
	waitReports := time.NewTicker(waitCheckInterval)
	defer waitReports.Stop()
	for {
		select {
		case <-ctx.Done():
			d.leaveCluster()
			return nil
		case <-waitReports.C:
			d.loop.Submit(d.logWait)
		case err := <-serveResult:
			return err
		case err := <-d.loop.stopCauses:
			return err
		}
	}
}

// logWait logs what a node that is not ready waits for, whenever that changes. It runs in the event loop.
func (d *daemon) logWait(n *node.Node) {
	state, detail := n.State()
	if state != node.StateReady && detail != d.loggedWait {
		d.logger.Warn("not ready", "detail", detail)
	}
	d.loggedWait = detail
}

// loadNode builds the event loop's node from the data directory.
func (d *daemon) loadNode() (disk *diskWriter, err error) {
	rand.Read(d.config.Node.Seed[:]) // documented never to fail
	d.loop.node = node.New(d.config.Node)
	d.loop.disk, err = openDiskWriter(d.config, d.loop.node.Replay, d.loop)
	return d.loop.disk, err
}

func (d *daemon) startNode() error {
	if err := d.config.Generation.refusal; err != nil {
		return err
	}
	d.loop.node.SetTime(d.loop.Now(), time.Now())
	if err := d.loop.node.Start(); err != nil {
		return fmt.Errorf("start node %q: %w", d.config.Node.Topology.Self.Name, err)
	}
	return nil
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

func openTransport(config node.Config, identity *credentials.PeerIdentity) (*transport.Transport, error) {
	address := config.Topology.Self.PeerAddress
	connection, err := net.ListenPacket("udp", getListenAddress(address))
	if err != nil {
		return nil, fmt.Errorf("listen on peer_address %s: %w", address, err)
	}
	return transport.New(connection.(*net.UDPConn), transport.Config{Topology: config.Topology, Identity: identity, Logger: config.Logger})
}
