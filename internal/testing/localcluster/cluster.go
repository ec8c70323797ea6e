// Package localcluster starts, stops and faults node processes on this host.
//
//	cluster, err := localcluster.Start(ctx, localcluster.Options{
//		BinaryPath: "sheaf", TopologyPath: "city.json", DataDirectory: "data", Bootstrap: true})
//	...
//	defer cluster.Close()
//	machine := cluster.Machine("m1")
//	err = machine.Wipe()
//	err = machine.Restart(ctx)
//
// No node outlives the calling process, even if that process is killed. All methods are safe for
// concurrent use. The package needs Linux. Tests use it through package clustertest.
package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/affinity"
	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/faultydisk"
)

// Options configures a cluster. supervisor.Options documents the fields that it shares.
type Options struct {
	BinaryPath   string
	TopologyPath string
	// DataDirectory receives nodes/NAME, logs/NAME.log and saved/NAME for each node.
	DataDirectory        string
	CredentialsDirectory string
	Bootstrap            bool
	Machine              string
	NodeFlags            []string
	Environment          []string
	Output               *os.File
	// RelayNetwork routes peer datagrams through this process so that Network can inject faults.
	// It adds a hop to each datagram, so it is off for
	// measurements (journal/decisions/local-cluster.md).
	RelayNetwork bool
	// RelayCommand, unless empty, is a program and its arguments. It runs RunRelay, and relays in place of this process.
	RelayCommand []string
	// SiteRoundTrips delays the datagrams between the sites of the first topology, and implies RelayNetwork. It has one value
	// for all pairs of sites, or one for each pair in name order: (a, b), (a, c), (b, c). TCP is not delayed, as if each
	// client were in the site of the node that it calls.
	SiteRoundTrips []time.Duration
	// CoresByNode restricts each node that it lists to one core.
	CoresByNode map[string]int
	// Faults lists the kinds that BeginFault may get. A kind that drops datagrams implies RelayNetwork. With a fault of
	// the disk, each write and sync of a node waits for this process.
	Faults []FaultKind
	// OperationTimeout bounds each operation of a Group. The default is defaultOperationTimeout.
	OperationTimeout time.Duration
}

// Cluster is a set of node processes.
type Cluster struct {
	options   Options
	processes *supervisor.NodeSet
	network   *Network

	mutex        sync.Mutex
	topologyPath string
	entries      []topology.NodeSpec
	nodes        map[string]*Node
	disks        []*faultydisk.Disk
}

// Start starts every node and waits until all are ready. On error no process is left running.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	cluster, err := New(options)
	if err != nil {
		return nil, err
	}
	if err := cluster.Nodes().Restart(ctx); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

// New prepares a cluster without starting any node.
func New(options Options) (*Cluster, error) {
	if slices.Contains(options.Faults, FaultClientPort) {
		options.Environment = append([]string{plainTCPSetting}, options.Environment...)
	}
	// The nodes' origin records belong to this cluster's simulated hosts.
	options.Environment = append([]string{"XDG_STATE_HOME=" + filepath.Join(options.DataDirectory, "state")}, options.Environment...)
	c := &Cluster{options: options, nodes: make(map[string]*Node)}
	if options.RelayNetwork || len(options.SiteRoundTrips) > 0 || slices.ContainsFunc(options.Faults, FaultKind.dropsDatagrams) {
		network, err := newNetwork(options.RelayCommand)
		if err != nil {
			return nil, err
		}
		c.network = network
	}
	err := c.SetTopology(options.TopologyPath)
	if err == nil && len(options.SiteRoundTrips) > 0 {
		err = c.network.addSiteDelays(c.SiteNames(), options.SiteRoundTrips)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// SetTopology makes path the topology file of every later node start, and does not apply it. Call it before
// applying a file that adds nodes or changes addresses. supervisor.NodeSet.SetEntries says what happens to the
// nodes that it adds and removes.
func (c *Cluster) SetTopology(path string) error {
	compiled, err := topology.LoadTopology(path)
	if err != nil {
		return err
	}
	file := compiled.File
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.network != nil {
		if err := c.network.addNodes(file.Nodes); err != nil {
			return err
		}
	}
	if options := c.options; c.processes != nil {
		c.processes.SetEntries(file.Nodes)
	} else if c.processes, err = supervisor.NewNodeSet(supervisor.Options{
		BinaryPath: options.BinaryPath, DataDirectory: options.DataDirectory, CredentialsDirectory: options.CredentialsDirectory,
		Bootstrap: options.Bootstrap, Machine: options.Machine, NodeFlags: options.NodeFlags, Environment: options.Environment,
		Output: options.Output, OpenTopology: func(_ string) (*os.File, error) { return os.Open(c.TopologyPath()) },
		StartProcess: func(name string, command *exec.Cmd) (*supervisor.Process, error) {
			return c.Node(name).startProcess(command, c.pinStart(name, command.Start))
		},
	}, file.Nodes); err != nil {
		return err
	}
	for _, process := range c.processes.Nodes() {
		if name := process.Name(); c.nodes[name] == nil {
			c.nodes[name] = &Node{
				Node: process, savedDirectory: filepath.Join(c.options.DataDirectory, "saved", name),
				operationTimeout: cmp.Or(c.options.OperationTimeout, defaultOperationTimeout), flags: c.network.listNodeFlags(name),
			}
			if slices.ContainsFunc(c.options.Faults, FaultKind.affectsDisk) {
				if c.nodes[name].disk, err = faultydisk.New(); err != nil {
					return fmt.Errorf("prepare the disk faults of node %s: %w", name, err)
				}
				c.disks = append(c.disks, c.nodes[name].disk)
			}
		}
	}
	c.topologyPath, c.entries = path, file.Nodes
	return nil
}

// StartBeside starts another program, on the core of the named node if that has one. The caller ends it.
func (c *Cluster) StartBeside(nodeName string, command *exec.Cmd) (*supervisor.Process, error) {
	return supervisor.StartProcessWith(command, func(*exec.Cmd) error { return supervisor.RunOnSpawnThread(c.pinStart(nodeName, command.Start)) })
}

// pinStart returns start, changed so that its process inherits the core of the named node, if any.
func (c *Cluster) pinStart(nodeName string, start func() error) func() error {
	core, isPinned := c.options.CoresByNode[nodeName]
	if !isPinned {
		return start
	}
	return func() error { return affinity.RunOnCore(core, start) }
}

// TopologyPath returns the path of the current topology file.
func (c *Cluster) TopologyPath() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.topologyPath
}

// Nodes returns the nodes of the current topology in the order of its file.
func (c *Cluster) Nodes() Group { return c.findNodes(c.processes.Nodes()) }

// Machine returns the nodes of one machine, or an empty group if there is no such machine.
func (c *Cluster) Machine(name string) Group { return c.findNodes(c.processes.Machine(name)) }

func (c *Cluster) findNodes(processes supervisor.Group) (group Group) {
	for _, process := range processes {
		group = append(group, c.Node(process.Name()))
	}
	return group
}

// MachineNames returns the machines of the current topology in name order.
func (c *Cluster) MachineNames() []string { return c.processes.MachineNames() }

// Node returns the named node, or nil if no topology of this cluster has listed it.
func (c *Cluster) Node(name string) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[name]
}

// Transport returns an HTTP transport that trusts the nodes' certificates.
func (c *Cluster) Transport() http.RoundTripper {
	return c.processes.Transport()
}

// Network returns the fault controls of the peer network, or nil unless Options.RelayNetwork is set.
func (c *Cluster) Network() *Network {
	return c.network
}

// Close kills every node and waits for it. Data and logs stay on disk. For a graceful shutdown,
// call Nodes().Stop first.
func (c *Cluster) Close() {
	if c.processes != nil {
		c.Nodes().mustFinish("Close", c.processes.Close)
	}
	if c.network != nil {
		c.network.close()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, disk := range c.disks {
		disk.Close()
	}
	c.disks = nil
}
