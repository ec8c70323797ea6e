package dev

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const (
	// A district has one in nodesPerDistrictNode of the nodes.
	nodesPerDistrictNode = 3
	// maxListedNodeCount keeps a message about a large district short.
	maxListedNodeCount = 8
	// queryTimeout bounds how long one fault's calls to the cluster can delay other faults.
	queryTimeout = 20 * time.Second
)

var errNoObserver = errors.New("every node is paused or killed")

// Degradations lists the faults under which a machine keeps running.
var Degradations = []localcluster.FaultKind{
	localcluster.FaultSlowDisk, localcluster.FaultStallingDisk, localcluster.FaultFullDisk, localcluster.FaultPacketLoss, localcluster.FaultClientPort,
}

func listSupportedDegradations() []localcluster.FaultKind {
	return slices.DeleteFunc(slices.Clone(Degradations), func(kind localcluster.FaultKind) bool { return kind.CheckSupport() != nil })
}

// Fault is the body of a POST to faultsPath.
type Fault struct {
	// Action is "kill", "start", "cut", "pause", "wipe", "heal" or one of Degradations.
	Action string `json:"action"`
	// The first of Machine, Node and Tile that is set selects the node: the machine's first, or the tile's
	// preferred one. With none, it is a random one. Kill, start and the degradations act on the node's whole machine.
	Machine string `json:"machine,omitempty"`
	Node    string `json:"node,omitempty"`
	Tile    string `json:"tile,omitempty"`
}

// activeFaults is the response to a GET of faultsPath.
type activeFaults struct {
	CutNodes       []string `json:"cutNodes,omitempty"`
	PausedNodes    []string `json:"pausedNodes,omitempty"`
	KilledMachines []string `json:"killedMachines,omitempty"`
}

// faultInjector applies the dashboard's faults, and knows which node can still survey the cluster.
type faultInjector struct {
	cluster *localcluster.Cluster
	network *railNetwork
	store   *client.Client
	// setSupervised starts nodes and keeps them running, or stops doing so.
	setSupervised func(nodes localcluster.Group, isSupervised bool)

	// faultMutex admits one fault at a time, so that two wipes cannot both pass the redundancy check.
	faultMutex sync.Mutex
	// endFaults holds what a heal must call.
	endFaults []func(context.Context) error

	mutex                    sync.Mutex
	observer                 *localcluster.Node
	cutNodes, killedMachines []string
}

func isResponsive(node *localcluster.Node) bool { return node.IsRunning() && !node.IsPaused() }

// selectObserver returns the node that answers the dashboard, or nil if none can. It changes only if it is
// paused, down or in excluded. A cut does not matter: surveys use the client ports, so the page sees both sides.
func (f *faultInjector) selectObserver(excluded ...*localcluster.Node) *localcluster.Node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isEligible := func(node *localcluster.Node) bool { return isResponsive(node) && !slices.Contains(excluded, node) }
	if f.observer == nil || !isEligible(f.observer) {
		// The search begins after the previous observer, so that two frozen nodes do not replace each other for ever.
		nodes := f.cluster.Nodes()
		start := slices.Index(nodes, f.observer) + 1
		nodes, f.observer = slices.Concat(nodes[start:], nodes[:start]), nil
		if index := slices.IndexFunc(nodes, isEligible); index >= 0 {
			f.observer = nodes[index]
		}
	}
	return f.observer
}

func (f *faultInjector) listActiveFaults() activeFaults {
	pausedNodes := slices.DeleteFunc(f.cluster.Nodes(), func(node *localcluster.Node) bool { return !node.IsPaused() })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return activeFaults{CutNodes: f.cutNodes, PausedNodes: pausedNodes.Names(), KilledMachines: f.killedMachines}
}

// applyFault performs fault and says what it did.
func (f *faultInjector) applyFault(ctx context.Context, fault Fault) (string, error) {
	f.faultMutex.Lock()
	defer f.faultMutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	if fault.Action == "heal" {
		return "Ended every fault, and started every node.", f.healCluster(ctx)
	}
	node, err := f.resolveTarget(ctx, fault)
	if err != nil {
		return "", err
	}
	switch fault.Action {
	case "kill":
		f.setKilled(node.Machine(), true)
		return fmt.Sprintf("Killed machine %s: %s.", node.Machine(), formatNames(f.cluster.Machine(node.Machine()).Names())), nil
	case "start":
		if !slices.Contains(f.listActiveFaults().KilledMachines, node.Machine()) {
			return "", fmt.Errorf("machine %s has not been killed", node.Machine())
		}
		f.setKilled(node.Machine(), false)
		return fmt.Sprintf("Started machine %s. Its tiles return once it has caught up.", node.Machine()), nil
	case "cut":
		return f.cutOffDistrict(node.Name(), fault.Tile)
	case "pause":
		if err := node.CheckRunning(); err != nil {
			return "", fmt.Errorf("node %s is not running", node.Name())
		}
		f.selectObserver(node)
		return fmt.Sprintf("Paused node %s.", node.Name()), f.beginFault(localcluster.FaultFreeze, localcluster.Group{node})
	case "wipe":
		return f.wipeNode(ctx, node)
	}
	kind, machine := localcluster.FaultKind(fault.Action), f.cluster.Machine(node.Machine())
	if !slices.Contains(Degradations, kind) {
		return "", fmt.Errorf(`action is %q, expected "kill", "start", "cut", "pause", "wipe", "heal" or one of %q`, fault.Action, Degradations)
	}
	f.selectObserver(machine...)
	return fmt.Sprintf("Machine %s has the fault %s until a heal.", node.Machine(), kind), f.beginFault(kind, machine)
}

func (f *faultInjector) beginFault(kind localcluster.FaultKind, nodes localcluster.Group) error {
	if err := kind.CheckSupport(); err != nil {
		return fmt.Errorf("this host does not permit the fault %s: %w", kind, err)
	}
	end, err := f.cluster.BeginFault(kind, nodes)
	if end != nil {
		f.endFaults = append(f.endFaults, end)
	}
	return err
}

func (f *faultInjector) resolveTarget(ctx context.Context, fault Fault) (*localcluster.Node, error) {
	switch {
	case fault.Machine != "":
		if nodes := f.cluster.Machine(fault.Machine); len(nodes) > 0 {
			return nodes[0], nil
		}
		return nil, fmt.Errorf("machine is %q, expected one of %s", fault.Machine, formatNames(f.cluster.MachineNames()))
	case fault.Node != "":
		return f.resolveNode(fault.Node)
	case fault.Tile != "":
		return f.resolvePreferredNode(ctx, fault.Tile)
	}
	nodes := slices.DeleteFunc(f.cluster.Nodes(), func(node *localcluster.Node) bool { return !isResponsive(node) })
	if len(nodes) == 0 {
		return nil, errNoObserver
	}
	return nodes[rand.IntN(len(nodes))], nil
}

// resolveNode fails also for a node that a later generation added, because another process runs it.
func (f *faultInjector) resolveNode(name string) (*localcluster.Node, error) {
	if node := f.cluster.Node(name); node != nil {
		return node, nil
	}
	return nil, fmt.Errorf("node is %q, expected one that this 'sheaf dev' runs: %s", name, formatNames(f.cluster.Nodes().Names()))
}

// resolvePreferredNode asks the cluster, because the tile may have been added or moved since the start.
func (f *faultInjector) resolvePreferredNode(ctx context.Context, tile string) (*localcluster.Node, error) {
	observer := f.selectObserver()
	if observer == nil {
		return nil, errNoObserver
	}
	routing, err := f.store.Service(observer.ClientAddress()).GetTopology(ctx, &sheafv1.GetTopologyRequest{})
	if err != nil {
		return nil, fmt.Errorf("look up tile %q: %w", tile, err)
	}
	for _, route := range routing.Tiles {
		if route.Name == tile {
			return f.resolveNode(route.Node)
		}
	}
	return nil, fmt.Errorf("tile %q is not in the topology", tile)
}

func formatNames(names []string) string {
	if len(names) > maxListedNodeCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedNodeCount], ", "), len(names)-maxListedNodeCount)
	}
	return strings.Join(names, ", ")
}

// setKilled sends SIGKILL to the nodes of a machine and keeps them down, or starts them again.
func (f *faultInjector) setKilled(machine string, isKilled bool) {
	nodes := f.cluster.Machine(machine)
	f.setSupervised(nodes, !isKilled)
	if isKilled {
		f.selectObserver(nodes...)
		nodes.Kill()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.killedMachines = slices.DeleteFunc(slices.Clone(f.killedMachines), func(name string) bool { return name == machine })
	if isKilled {
		f.killedMachines = append(f.killedMachines, machine)
	}
}

// cutOffDistrict isolates node and the nodes around tile or, if the initial topology lacks that, around the node's first tile.
func (f *faultInjector) cutOffDistrict(node, tile string) (string, error) {
	if f.cluster.Network() == nil {
		return "", errors.New("cutting off needs the relay, which is off because the topology has peer addresses other than IPv4 loopback")
	}
	if index := slices.IndexFunc(f.network.Routes, func(route topology.Route) bool { return route.Node.Name == node }); f.network.RoutesByTile[tile] == nil && index >= 0 {
		tile = f.network.Routes[index].Tile
	}
	names := f.network.listNearestNodes(node, tile, len(f.network.Nodes)/nodesPerDistrictNode)
	district := slices.DeleteFunc(f.cluster.Nodes(), func(node *localcluster.Node) bool { return !slices.Contains(names, node.Name()) })
	if err := f.beginFault(localcluster.FaultCut, district); err != nil {
		return "", err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.cutNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.cutNodes, names))))
	return fmt.Sprintf("Cut off the district of %s.", formatNames(names)), nil
}

// wipeNode refuses unless redundancy is restored, because a second lost disk can lose acknowledged writes.
func (f *faultInjector) wipeNode(ctx context.Context, node *localcluster.Node) (string, error) {
	observer := f.selectObserver(node)
	if observer == nil {
		return "", fmt.Errorf("node %s was not wiped: no other node is running", node.Name())
	}
	status, err := f.store.Service(observer.ClientAddress()).GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{})
	if err != nil {
		return "", fmt.Errorf("check redundancy before wiping node %s: %w", node.Name(), err)
	}
	if !status.RedundancyRestored {
		return "", fmt.Errorf("node %s was not wiped: redundancy is reduced, so that could lose acknowledged writes; heal first", node.Name())
	}
	if err := (localcluster.Group{node}).Wipe(); err != nil {
		return "", err
	}
	if slices.Contains(f.listActiveFaults().KilledMachines, node.Machine()) {
		return fmt.Sprintf("Deleted the data of node %s. It stays down until machine %s is started.", node.Name(), node.Machine()), nil
	}
	return fmt.Sprintf("Killed node %s and deleted its data. It restarts and recovers from the other replicas.", node.Name()), nil
}

func (f *faultInjector) healCluster(ctx context.Context) (err error) {
	for _, end := range f.endFaults {
		err = errors.Join(err, end(ctx))
	}
	f.endFaults = nil
	for _, machine := range f.listActiveFaults().KilledMachines {
		f.setKilled(machine, false)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.cutNodes = nil
	return err
}
