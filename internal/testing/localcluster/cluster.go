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
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxQuotedMachineCount keeps an error about a city of 1,000 machines readable.
const maxQuotedMachineCount = 10

// Options configures a cluster.
type Options struct {
	// BinaryPath is the path of the sheaf executable.
	BinaryPath   string
	TopologyPath string
	// DataDirectory receives nodes/NAME, logs/NAME.log and saved/NAME for each node.
	DataDirectory        string
	CredentialsDirectory string
	// Bootstrap passes --bootstrap to each node until WaitUntilReady has seen it ready. Later starts
	// never get it, so a node that has lost its log cannot silently start empty.
	Bootstrap bool
	// Machine, if set, limits the cluster to the nodes of that machine.
	Machine string
	// NodeFlags is appended to the command line of every node.
	NodeFlags []string
	// Environment holds KEY=VALUE pairs that are added to the environment of every node.
	Environment []string
	// Output, if set, receives the output of every node instead of the log files.
	Output *os.File
	// RelayNetwork routes peer datagrams through this process so that Network can inject faults.
	// It adds a hop to each datagram and a topology file for each node, so it is off for
	// measurements (journal/local-cluster.md).
	RelayNetwork bool

	// prepareStart, if set, runs before each start of a node.
	prepareStart func() error
}

// Cluster is a set of node processes.
type Cluster struct {
	options    Options
	httpClient *http.Client
	urlScheme  string
	network    *Network

	mutex    sync.Mutex
	topology *topologyFile
	nodes    map[string]*Node
	isClosed bool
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
	cluster := &Cluster{options: options, nodes: make(map[string]*Node)}
	if err := cluster.configureHTTPClient(); err != nil {
		return nil, err
	}
	if options.RelayNetwork {
		cluster.network = newNetwork()
	}
	if err := cluster.SetTopology(options.TopologyPath); err != nil {
		cluster.Close()
		return nil, err
	}
	environment, err := limitThreads(len(cluster.Nodes()))
	if err != nil {
		cluster.Close()
		return nil, err
	}
	cluster.options.Environment = slices.Concat(environment, options.Environment)
	return cluster, nil
}

// SetTopology makes path the topology file of every later node start. Running nodes are not
// touched. Nodes that the file adds appear in Nodes, not yet started, and bootstrap unless the
// previous file had them on another machine. Nodes that it removes leave Nodes and keep running
// until they are stopped or the cluster is closed.
func (c *Cluster) SetTopology(path string) error {
	file, err := loadTopologyFile(path, c.network != nil)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.topology == nil && c.options.Machine != "" && !slices.Contains(file.listMachines(), c.options.Machine) {
		return fmt.Errorf("the topology has no node on machine %q; its machines include %q",
			c.options.Machine, file.listMachines()[:min(len(file.listMachines()), maxQuotedMachineCount)])
	}
	if c.network != nil {
		if err := c.network.addNodes(file.Nodes); err != nil {
			return err
		}
	}
	for _, entry := range file.Nodes {
		if c.nodes[entry.Name] != nil || !c.isLocal(entry) {
			continue
		}
		needsBootstrap := c.options.Bootstrap
		if c.topology != nil {
			_, hasMoved := c.topology.findNode(entry.Name)
			needsBootstrap = !hasMoved
		}
		c.nodes[entry.Name] = &Node{cluster: c, name: entry.Name, entry: entry, needsBootstrap: needsBootstrap}
	}
	c.topology = file
	return nil
}

func (c *Cluster) isLocal(entry topology.NodeSpec) bool {
	return c.options.Machine == "" || entry.Machine == c.options.Machine
}

// TopologyPath returns the path of the current topology file.
func (c *Cluster) TopologyPath() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.topology.path
}

// Nodes returns the nodes of the current topology in the order of its file.
func (c *Cluster) Nodes() Group {
	return c.selectNodes(c.isLocal)
}

// Machine returns the nodes of one machine, or an empty group if there is no such machine.
func (c *Cluster) Machine(name string) Group {
	return c.selectNodes(func(entry topology.NodeSpec) bool { return entry.Machine == name && c.isLocal(entry) })
}

func (c *Cluster) selectNodes(isSelected func(topology.NodeSpec) bool) Group {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var group Group
	for _, entry := range c.topology.Nodes {
		if isSelected(entry) {
			group = append(group, c.nodes[entry.Name])
		}
	}
	return group
}

// MachineNames returns the machines of the current topology in name order.
func (c *Cluster) MachineNames() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.topology.listMachines()
}

// Node returns the named node, or nil if no topology of this cluster has listed it.
func (c *Cluster) Node(name string) *Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[name]
}

// Transport returns an HTTP transport that trusts the nodes' certificates.
func (c *Cluster) Transport() http.RoundTripper {
	return c.httpClient.Transport
}

// Network returns the fault controls of the peer network, or nil unless Options.RelayNetwork is set.
func (c *Cluster) Network() *Network {
	return c.network
}

// Close kills every node and waits for it. Data and logs stay on disk. For a graceful shutdown,
// call Nodes().Stop first.
func (c *Cluster) Close() {
	c.mutex.Lock()
	c.isClosed = true
	group := make(Group, 0, len(c.nodes))
	for _, node := range c.nodes {
		group = append(group, node)
	}
	c.mutex.Unlock()
	group.Kill()
	if c.network != nil {
		c.network.close()
	}
}

// resolveNode returns the current topology file and the named node's entry in it.
func (c *Cluster) resolveNode(name string) (*topologyFile, topology.NodeSpec, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return nil, topology.NodeSpec{}, fmt.Errorf("node %s: the cluster is closed", name)
	}
	entry, isListed := c.topology.findNode(name)
	if !isListed {
		return nil, topology.NodeSpec{}, fmt.Errorf("node %s is not in topology %s", name, c.topology.path)
	}
	return c.topology, entry, nil
}

func (c *Cluster) joinDataPath(elements ...string) string {
	return filepath.Join(c.options.DataDirectory, filepath.Join(elements...))
}
