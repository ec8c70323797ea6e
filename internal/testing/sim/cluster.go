// Package sim runs the production node and storage code against a simulated network, disk and clock.
// A run is a pure function of its seed and of the calls made on the Cluster.
//
// This package is the harness: it has no workload and checks no promise. Package promise records
// and checks what clients see, and package randomized draws topologies, workloads and faults.
package sim

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Latency is a delay that is uniform between Min and Max.
type Latency struct{ Min, Max time.Duration }

// Draw returns one delay.
func (l Latency) Draw(random *rand.Rand) time.Duration {
	if l.Max <= l.Min {
		return l.Min
	}
	return l.Min + time.Duration(random.Int64N(int64(l.Max-l.Min)))
}

// Options holds the settings of a Cluster. Start from NewOptions.
type Options struct {
	Seed    uint64
	Network Conditions
	// GetPathDelay is the first value of that field of Network.
	GetPathDelay func(from, to *Node) time.Duration
	// DiskLatency is the duration of one append with its fsync.
	DiskLatency Latency
	// CheckpointLatency is the time from a checkpoint's issue until it is read and installed.
	CheckpointLatency Latency
	// BatchLatency is the time from an input until Flush, during which further inputs join it.
	BatchLatency Latency
	// CycleInterval, unless 0, paces each node like the event loop of a busy core. It must exceed DiskLatency.Max.
	CycleInterval time.Duration
	// TaskLatency is the duration of a node.Task.
	TaskLatency Latency
	// DatagramCost, unless 0, is the CPU time for each datagram sent or received that a node reports to the controller.
	DatagramCost time.Duration
	// WriteCost adds to that for each write that the node has committed. No node may then restart.
	WriteCost time.Duration
	// OutsideCostFactor, unless 0, is what that work costs a one-core machine outside the node, over the node's part. The node then
	// reports the machine's busy share, and no more CPU time than the core leaves it.
	OutsideCostFactor float64
	// BusyShare is the argument of node.Node.SetPressure for each node.
	BusyShare float64
	// DiscardsDiskWrites keeps the latency of the disks and stores nothing, so that every start finds
	// an empty disk. It saves the memory of a large experiment in which no node restarts.
	DiscardsDiskWrites bool
	// ClusterVersion, unless 0, is the version at which the cluster is created. See Cluster.FinalizeUpgrade.
	ClusterVersion version.Cluster
	// Configure, unless nil, adjusts the configuration of a node before each start.
	Configure func(*node.Config)
	// Trace, unless nil, receives one line for each event.
	Trace io.Writer
}

// NewOptions returns the settings of a healthy local network with solid-state disks.
func NewOptions(seed uint64) Options {
	return Options{
		Seed:              seed,
		Network:           Conditions{Latency: Latency{400 * time.Microsecond, 1200 * time.Microsecond}},
		DiskLatency:       Latency{500 * time.Microsecond, 1500 * time.Microsecond},
		CheckpointLatency: Latency{2 * time.Millisecond, 20 * time.Millisecond},
		BatchLatency:      Latency{10 * time.Microsecond, 50 * time.Microsecond},
		TaskLatency:       Latency{time.Millisecond, 20 * time.Millisecond},
	}
}

// Hooks observe a cluster. Each may be nil, and none may retain a slice.
type Hooks struct {
	// OnSend sees every datagram that a node emits, before the network can lose it.
	OnSend func(from *Node, datagram wire.Datagram)
	// OnReceive sees every datagram that reaches a node's state machine.
	OnReceive func(*Packet)
	// OnDurable sees every block when its append has returned.
	OnDurable func(n *Node, block []byte)
	// OnReplay sees every block that a starting process reads.
	OnReplay func(n *Node, block []byte)
	// OnOwnerEpochBegin runs inside the state machine when a node begins to serve a tile. It may only inspect.
	OnOwnerEpochBegin func(n *Node, tile *topology.LocalTile, ownerEpoch uint64)
	// OnRevision runs inside a state machine when Cluster.State has changed, and Cluster.Topology with it.
	OnRevision func(previous *clusterstate.State)
	// OnInstall runs after OnRevision, and also when a node installs a revision that another already has.
	OnInstall func(n *Node, state *clusterstate.State)
	// MayStart can keep a node from starting.
	MayStart func(n *Node) bool
	// OnProcessEnd runs just before a process ends for any reason. Its open requests never complete.
	OnProcessEnd func(n *Node)
	// OnFatalError sees a node stop for a reason that no restart repairs. Without it the run fails.
	OnFatalError func(n *Node, err error)
	// OnWipe runs when a node has got an empty disk.
	OnWipe func(n *Node)
	// OnReachabilityChange runs after a start, a stop or a change of the partitions.
	OnReachabilityChange func()
}

// Cluster is a set of simulated machines. It is not safe for concurrent use.
type Cluster struct {
	Clock
	Hooks
	Options Options
	Random  *rand.Rand
	Network Network
	// Topology is the latest generation with its lineage, and TopologyFile the same as the operator wrote it.
	Topology, TopologyFile *topology.Topology
	// State is the highest revision that any node has installed, or nil.
	State *clusterstate.State
	// HasBegunFinalization reports that FinalizeUpgrade has been called.
	HasBegunFinalization bool
	// ForeignOrigin, unless 0, is that of another cluster, whose states are neither recorded nor checked.
	ForeignOrigin uint64
	// lostOrigins lists those of the first revisions that a rollback has revived. They count as foreign too.
	lostOrigins []uint64
	// Nodes and Machines are in order of first appearance.
	Nodes    []*Node
	Machines []*Machine

	nodesByID      map[topology.NodeID]*Node
	machinesByName map[string]*Machine
	// pastOwners lists the nodes that have ever served each tile.
	pastOwners map[string][]*Node
	// digests caches that of each file.
	digests map[*topology.Topology]uint64
	// placements holds the latest replicas of each tile that a cluster state has had.
	placements map[cell.TileID][]topology.NodeID
	// accessSections holds those of the first node that has installed each revision.
	accessSections map[revisionID]accessSections
	// tileIDs holds the latest ID of each name that a cluster state has had.
	tileIDs map[string]cell.TileID
	// controller is the node that took the cluster state with the highest owner epoch.
	controller      *Node
	controllerEpoch uint64
	offered         []offeredTopology
}

// NewCluster returns a cluster with empty disks and no running node.
func NewCluster(compiled *topology.Topology, options Options) *Cluster {
	c := &Cluster{
		Options:        options,
		Random:         rand.New(rand.NewPCG(options.Seed, 0)),
		nodesByID:      map[topology.NodeID]*Node{},
		machinesByName: map[string]*Machine{},
		pastOwners:     map[string][]*Node{},
		digests:        map[*topology.Topology]uint64{},
		placements:     map[cell.TileID][]topology.NodeID{},
		accessSections: map[revisionID]accessSections{},
		tileIDs:        map[string]cell.TileID{},
	}
	c.Network = Network{cluster: c, Conditions: options.Network, GetPathDelay: options.GetPathDelay, blocked: map[[2]*Node]bool{}}
	c.SetTopology(compiled)
	return c
}

// SetTopology makes compiled the latest generation and every machine's file, which only bootstraps a cluster. See Apply.
func (c *Cluster) SetTopology(compiled *topology.Topology) {
	c.Topology, c.TopologyFile = compiled, compiled
	c.AddNodes(compiled)
	for _, machine := range c.Machines {
		machine.InstallTopology()
	}
}

// AddNodes creates those nodes of compiled that the cluster lacks, and gives their machines that file. It starts none.
func (c *Cluster) AddNodes(compiled *topology.Topology) (added []*Node) {
	for _, peer := range compiled.Nodes {
		if c.nodesByID[peer.ID] != nil {
			continue
		}
		machine := c.machinesByName[peer.Machine]
		if machine == nil {
			machine = &Machine{cluster: c, Name: peer.Machine, clockRate: 1}
			c.Machines, c.machinesByName[peer.Machine] = append(c.Machines, machine), machine
		}
		n := newNode(c, peer, machine)
		c.Nodes, machine.Nodes, c.nodesByID[peer.ID] = append(c.Nodes, n), append(machine.Nodes, n), n
		machine.Topology, added = compiled, append(added, n)
	}
	return added
}

// GetNode returns the named node, or nil.
func (c *Cluster) GetNode(name string) *Node { return c.nodesByID[topology.NewNodeID(name)] }

// GetNodeByID returns the node with the given ID, or nil.
func (c *Cluster) GetNodeByID(id topology.NodeID) *Node { return c.nodesByID[id] }

// GetTileID returns the ID of the latest tile that has had a name.
func (c *Cluster) GetTileID(tile string) cell.TileID {
	return cmp.Or(c.tileIDs[tile], topology.NewTileID(tile))
}

// GetOwner returns the node that serves the named tile with the highest owner epoch, or else its preferred node.
func (c *Cluster) GetOwner(tile string) *Node {
	owner := c.ListReplicas(tile)[0]
	// A node that is out of date may serve a removed tile with the same name.
	getOwnerEpoch := func(n *Node) uint64 {
		if n.GetOwnerEpoch(tile) == 0 || n.Local.GetRoute(c.GetTileID(tile)) == nil {
			return 0
		}
		return n.GetOwnerEpoch(tile)
	}
	for _, n := range c.pastOwners[tile] {
		if getOwnerEpoch(n) > getOwnerEpoch(owner) {
			owner = n
		}
	}
	return owner
}

// ListReplicas returns the nodes on which State, or else Topology, places the named tile, the preferred one first.
// A removed tile keeps its last placement.
func (c *Cluster) ListReplicas(tile string) (nodes []*Node) {
	for _, id := range c.placements[c.GetTileID(tile)] {
		nodes = append(nodes, c.nodesByID[id])
	}
	if nodes != nil {
		return nodes
	}
	for _, peer := range c.Topology.RoutesByTile[tile].Replicas {
		nodes = append(nodes, c.nodesByID[peer.ID])
	}
	return nodes
}

// StartAll starts every node that is not running and has not been removed.
func (c *Cluster) StartAll() {
	for _, n := range c.Nodes {
		if !n.IsRemoved {
			n.Start()
		}
	}
}

// WaitUntilReady reports whether every node is ready within timeout.
func (c *Cluster) WaitUntilReady(timeout time.Duration) bool {
	return c.PollUntil(timeout, 10*time.Millisecond, func() bool {
		for _, n := range c.Nodes {
			if !n.IsReady() && !n.IsRemoved {
				return false
			}
		}
		return true
	})
}

// IsTracing lets a frequent event skip the arguments of Tracef.
func (c *Cluster) IsTracing() bool { return c.Options.Trace != nil && c.err == nil }

// Tracef writes one line of the trace.
func (c *Cluster) Tracef(subject, format string, arguments ...any) {
	if c.IsTracing() {
		fmt.Fprintf(c.Options.Trace, "%11.6f %-8s %s\n", c.now.Seconds(), subject, fmt.Sprintf(format, arguments...))
	}
}

func (c *Cluster) reportReachabilityChange() {
	if c.OnReachabilityChange != nil {
		c.OnReachabilityChange()
	}
}
