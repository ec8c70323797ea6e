package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/notify"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// MachineOptions configures RunMachine.
type MachineOptions struct {
	Options
	TopologyPath string
	// Reloads receives a value whenever the file is to be applied.
	Reloads <-chan os.Signal
	// ControlSocketPath, unless empty, is where RequestReload does the same and gets the result.
	ControlSocketPath string
	// Apply does what 'sheaf topology apply' does with content, at any of the nodes with the given client addresses.
	// If the cluster rejects the file itself, the error matches ErrRefused.
	Apply  func(ctx context.Context, clientAddresses []string, content []byte, isDryRun bool) error
	Logger *slog.Logger
}

// ErrRefused means that a topology file may not follow the cluster's topology.
var ErrRefused = errors.New("the cluster refuses the file")

// ErrNoNode means that a machine is not, or no longer, part of the cluster.
var ErrNoNode = errors.New("the topology has no node")

// The results of a reload that is cancelled.
var (
	errStopping   = errors.New("the machine is stopping, so the file may not have been applied")
	errSuperseded = errors.New("a later reload has replaced this one")
)

// machine supervises the nodes of one machine.
type machine struct {
	MachineOptions
	nodes        *NodeSet
	supervisor   *Supervisor
	topologyCopy topologyCopy
}

// RunMachine runs and supervises the nodes of options.Machine until ctx ends, and then stops them. It fails if
// the topology is invalid, no node can start, or the cluster has removed the last node.
//
// The file may be older or newer than the cluster's topology, so the nodes are those that it lists and those
// that have a data directory. Each node decides from its cluster state whether it belongs here.
func RunMachine(ctx context.Context, options MachineOptions) error {
	m := &machine{MachineOptions: options, supervisor: New(options.Logger)}
	content, compiled, err := m.readTopology()
	if err != nil {
		return err
	}
	lock, err := lockDirectory(m.DataDirectory)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("another 'sheaf machine' uses the data directory %s", m.DataDirectory)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	requests := make(chan net.Conn)
	if m.ControlSocketPath != "" {
		closeSocket, err := listenForReloads(ctx, m.ControlSocketPath, requests)
		if err != nil {
			return err
		}
		defer func() { _ = closeSocket() }() // The next start replaces a socket that remains.
	}
	m.topologyCopy.setAccepted(content)
	m.OpenTopology, m.onNodesDigest, m.usesNotifiedAddresses = m.topologyCopy.openFile, m.topologyCopy.setClusterDigest, true
	m.supervisor.offerNewFile = m.topologyCopy.offerCandidate
	m.NodeFlags = append(slices.Clip(m.NodeFlags), "--machine", m.Machine)
	if m.nodes, err = NewNodeSet(m.Options, m.addStoredNodes(compiled.File.Nodes)); err != nil {
		return err
	}
	defer m.nodes.Close()
	m.Logger.Info("starting nodes", "nodes", m.nodes.Nodes().Names())
	if err := m.startNodes(ctx); err != nil {
		return err
	}

	// A reload cancels the previous one, which may wait indefinitely for the controller.
	var reloadDone chan struct{}
	cancelReload := func() {}
	for {
		// A reload in progress may still add a node.
		if reloadDone == nil && m.supervisor.activeCount.Load() == 0 && ctx.Err() == nil {
			cancelReload()
			return m.newNoNodeError()
		}
		var caller net.Conn
		select {
		case <-m.supervisor.idleEvents:
			continue
		case <-reloadDone:
			reloadDone = nil
			continue
		case <-ctx.Done():
		case <-m.Reloads:
		case caller = <-requests:
		}
		cancelReload()
		if reloadDone != nil {
			<-reloadDone
		}
		if ctx.Err() != nil {
			answerReload(caller, errStopping)
			m.Logger.Info("stopping nodes")
			m.supervisor.Release(m.nodes.Nodes())
			return m.nodes.Nodes().Stop()
		}
		reloadCtx, cancel := context.WithCancel(ctx)
		done := make(chan struct{})
		cancelReload, reloadDone = cancel, done
		go func() {
			defer close(done)
			answerReload(caller, m.runReload(ctx, reloadCtx))
		}()
	}
}

func (m *machine) newNoNodeError() error {
	return fmt.Errorf("%w on machine %q: the cluster has removed the nodes %q, or has them on another machine", ErrNoNode, m.Machine, m.nodes.Nodes().Names())
}

// runReload logs a failure of applyTopology, unless the reload was cancelled.
func (m *machine) runReload(ctx, reloadCtx context.Context) error {
	err := m.applyTopology(ctx, reloadCtx)
	switch {
	case err == nil:
	case ctx.Err() != nil:
		return errStopping
	case reloadCtx.Err() != nil:
		return errSuperseded
	default:
		m.Logger.Error("reload failed", "error", err)
	}
	return err
}

// maxValidatedBytes takes about half a second and 60 MB to validate.
const maxValidatedBytes = 10 << 20

// readTopology returns the operator's file, whose nodes are valid. It leaves the rest of a large file to those that use it:
// a node without a cluster state, and the controller.
func (m *machine) readTopology() (content []byte, compiled *topology.Topology, err error) {
	content, err = topology.ReadFile(m.TopologyPath)
	if err != nil {
		return nil, nil, err
	}
	if len(content) <= maxValidatedBytes {
		compiled, err = topology.ParseTopology(content)
	} else {
		compiled, err = topology.CompileSource(topology.NewSource(content), topology.ScanNodes)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", m.TopologyPath, err)
	}
	return content, compiled, nil
}

// addStoredNodes returns entries with each node that has a data directory here placed on this machine.
func (m *machine) addStoredNodes(entries []topology.NodeSpec) []topology.NodeSpec {
	entries = slices.Clone(entries)
	// A new machine has no such directory, and each node reports any other failure.
	directories, _ := os.ReadDir(filepath.Join(m.DataDirectory, nodesDirectoryName))
	for _, directory := range directories {
		name := directory.Name()
		if !storage.HoldsStore(filepath.Join(m.DataDirectory, nodesDirectoryName, name)) {
			continue
		}
		if index := slices.IndexFunc(entries, func(entry topology.NodeSpec) bool { return entry.Name == name }); index >= 0 {
			entries[index].Machine = m.Machine
		} else {
			entries = append(entries, topology.NodeSpec{Name: name, Machine: m.Machine})
		}
	}
	return entries
}

// startNodes starts and supervises every node. One node that cannot start must not stop the others.
// If none can, the cause is shared, such as missing credentials, and the command should fail.
func (m *machine) startNodes(ctx context.Context) error {
	nodes := m.nodes.Nodes()
	errs := make([]error, len(nodes))
	// One node loads at a time, which bounds the machine's memory. Their waits between loading and listening overlap.
	slots := make(chan struct{}, 1)
	var tasks sync.WaitGroup
	for index, node := range nodes {
		slots <- struct{}{}
		tasks.Go(func() {
			if err := node.startInSlot(ctx, nil, slots); ctx.Err() == nil {
				errs[index] = err
			}
		})
	}
	tasks.Wait()
	remaining := slices.DeleteFunc(nodes, m.supervisor.logIfRetired)
	if len(remaining) == 0 {
		return m.newNoNodeError()
	}
	if !slices.Contains(errs, nil) {
		return errors.Join(errs...)
	}
	m.supervisor.Supervise(ctx, remaining)
	return nil
}

// applyTopology submits the operator's file. Supervision lasts as long as ctx; reloadCtx ends only the waiting.
func (m *machine) applyTopology(ctx, reloadCtx context.Context) error {
	content, compiled, err := m.readTopology()
	if err != nil {
		return err
	}
	entries := compiled.File.Nodes
	addresses := m.listClientAddresses(entries)
	checkErr := m.Apply(reloadCtx, addresses, content, true)
	if errors.Is(checkErr, ErrRefused) {
		return checkErr
	}
	nodeNames := map[string]bool{}
	for _, entry := range entries {
		nodeNames[entry.Name] = entry.Machine == m.Machine
	}
	// An added node waits until the cluster has it. So it starts even if this machine cannot submit the
	// file, as without admin.token.
	m.topologyCopy.setCandidate(content, notify.ComputeNodesDigest(compiled.Nodes), nodeNames)
	m.startAddedNodes(ctx, content, entries)
	if checkErr == nil {
		checkErr = m.Apply(reloadCtx, addresses, content, false)
	}
	if checkErr != nil {
		return fmt.Errorf("the added nodes were started, but the file may not have been applied: %w", checkErr)
	}
	m.topologyCopy.setAccepted(content)
	if err := m.stopRemovedNodes(entries); err != nil {
		return err
	}
	m.Logger.Info("reload complete")
	return nil
}

// listClientAddresses returns those of this machine's running nodes, and then those of the file.
func (m *machine) listClientAddresses(entries []topology.NodeSpec) (addresses []string) {
	for _, node := range m.nodes.Nodes() {
		if address := node.ClientAddress(); address != "" && node.IsRunning() {
			addresses = append(addresses, address)
		}
	}
	for _, entry := range entries {
		addresses = append(addresses, entry.ClientAddress)
	}
	return addresses
}

// startAddedNodes gives content, which the cluster may yet refuse, only to the nodes that it adds.
// It also tries a retired node again if the file lists it.
func (m *machine) startAddedNodes(ctx context.Context, content []byte, entries []topology.NodeSpec) {
	previous := m.nodes.Nodes()
	m.nodes.SetEntries(m.addStoredNodes(entries))
	nodes := m.nodes.Nodes()
	m.stopNodes(slices.DeleteFunc(slices.Clone(previous), func(node *Node) bool { return slices.Contains(nodes, node) }))
	for _, node := range nodes {
		if m.isListed(node, entries) {
			m.topologyCopy.offerUnapplied(node.name, content, node.IsRetired() || !slices.Contains(previous, node))
			if node.IsRetired() {
				m.supervisor.Release(Group{node})
			}
			m.supervisor.Supervise(ctx, Group{node})
		}
	}
}

// stopRemovedNodes retires the nodes that the applied topology lacks, unless they have done that by themselves.
func (m *machine) stopRemovedNodes(entries []topology.NodeSpec) (err error) {
	removed := slices.DeleteFunc(m.nodes.Nodes(), func(node *Node) bool { return node.IsRetired() || m.isListed(node, entries) })
	m.stopNodes(removed)
	for _, node := range removed {
		err = errors.Join(err, storage.WriteMarker(node.DataDirectory(), storage.MarkerRemoved))
	}
	return err
}

func (m *machine) isListed(node *Node, entries []topology.NodeSpec) bool {
	return slices.ContainsFunc(entries, func(entry topology.NodeSpec) bool { return entry.Name == node.name && entry.Machine == m.Machine })
}

func (m *machine) stopNodes(nodes Group) {
	m.supervisor.Release(nodes)
	if err := nodes.Stop(); err != nil {
		m.Logger.Warn("shutdown was not clean", "error", err)
	}
}
