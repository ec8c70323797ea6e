package generate

import (
	"cmp"
	"fmt"
	"math"
	"net"
	"slices"
	"strconv"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// DefaultBasePort leaves room for 4,692 nodes on one host below port 16384, where the lowest
	// common range of ephemeral ports begins.
	DefaultBasePort = 7000
	defaultHost     = "127.0.0.1"
	// defaultNodesPerMachine is the ratio in a city of 2,000 one-tile nodes on 500 machines.
	defaultNodesPerMachine = 4
)

// Deployment says where the tiles of a topology run. Zero values select the defaults.
type Deployment struct {
	// NodeCount defaults to one node for each machine if Hosts lists the machines, and otherwise to one for each tile.
	NodeCount int
	// MachineCount defaults to the number of Hosts, or else to one for every four nodes and at least three.
	MachineCount int
	// SiteCount, unless 0, divides the machines into that many sites of consecutive ones. It raises the default MachineCount.
	SiteCount int
	// Hosts has one host for each machine, or one loopback host for all. It defaults to 127.0.0.1.
	Hosts []string
	// BasePort is the first port on each host. A host's node k has peer port BasePort+2k and client
	// port BasePort+2k+1.
	BasePort int
	// GroupsNeighbours swaps tiles between the nodes so that fewer overlaps join two nodes. The commands set it. It is
	// off for tests and experiments, which derive a tile's node from its number (journal/decisions/placement.md).
	GroupsNeighbours bool
}

// Deploy replaces the nodes of file with n0, n1, ... on machines m0, m1, ..., gives each node a run
// of consecutive entries of file.Tiles, places the backups, and validates the file.
func (d Deployment) Deploy(file *topology.File) error {
	d, err := d.applyDefaults(len(file.Tiles))
	if err != nil {
		return err
	}
	file.Nodes = make([]topology.NodeSpec, d.NodeCount)
	nodeCountsByHost := map[string]int{}
	for index := range file.Nodes {
		machine := index * d.MachineCount / d.NodeCount
		host := d.Hosts[machine]
		port := d.BasePort + 2*nodeCountsByHost[host]
		if port+1 > math.MaxUint16 {
			return fmt.Errorf("base port %d leaves no ports for node %d of host %q", d.BasePort, nodeCountsByHost[host]+1, host)
		}
		nodeCountsByHost[host]++
		file.Nodes[index] = topology.NodeSpec{
			Name:          "n" + strconv.Itoa(index),
			Machine:       "m" + strconv.Itoa(machine),
			PeerAddress:   net.JoinHostPort(host, strconv.Itoa(port)),
			ClientAddress: net.JoinHostPort(host, strconv.Itoa(port+1)),
		}
		if d.SiteCount > 0 {
			file.Nodes[index].Site = "s" + strconv.Itoa(machine*d.SiteCount/d.MachineCount)
		}
	}
	nodeIndexes := make([]int, len(file.Tiles))
	for index := range nodeIndexes {
		nodeIndexes[index] = index * d.NodeCount / len(file.Tiles)
	}
	if d.GroupsNeighbours && d.NodeCount < len(file.Tiles) {
		nodeIndexes = reduceCut(file, nodeIndexes)
	}
	for index, nodeIndex := range nodeIndexes {
		file.Tiles[index].Node = file.Nodes[nodeIndex].Name
	}
	return topology.Place(file)
}

func (d Deployment) applyDefaults(tileCount int) (Deployment, error) {
	if len(d.Hosts) == 0 {
		d.Hosts = []string{defaultHost}
	}
	d.BasePort = cmp.Or(d.BasePort, DefaultBasePort)
	isOneHost := len(d.Hosts) == 1 && topology.IsLoopbackAddress(net.JoinHostPort(d.Hosts[0], "0"))
	if !isOneHost {
		d.MachineCount = cmp.Or(d.MachineCount, len(d.Hosts))
		// The tiles of one process share their packets and fsyncs.
		d.NodeCount = cmp.Or(d.NodeCount, max(d.MachineCount, 2))
	}
	d.NodeCount = cmp.Or(d.NodeCount, max(tileCount, d.MachineCount, d.SiteCount, 2))
	d.MachineCount = cmp.Or(d.MachineCount, min(d.NodeCount, max(d.NodeCount/defaultNodesPerMachine, topology.BackupCount+1, d.SiteCount)))
	switch {
	case d.NodeCount < 2 || d.NodeCount > topology.MaxNodeCount:
		return d, fmt.Errorf("node count is %d, expected 2 to %d", d.NodeCount, topology.MaxNodeCount)
	case d.MachineCount < 2 || d.MachineCount > d.NodeCount:
		return d, fmt.Errorf("machine count is %d, expected 2 to %d (the node count)", d.MachineCount, d.NodeCount)
	case d.SiteCount < 0 || d.SiteCount > d.MachineCount:
		return d, fmt.Errorf("site count is %d, expected 0 to %d (the machine count)", d.SiteCount, d.MachineCount)
	case d.BasePort < 1 || d.BasePort >= math.MaxUint16:
		return d, fmt.Errorf("base port is %d, expected 1 to %d", d.BasePort, math.MaxUint16-1)
	case isOneHost:
		d.Hosts = slices.Repeat(d.Hosts, d.MachineCount)
	case len(d.Hosts) != d.MachineCount:
		return d, fmt.Errorf("host count is %d, expected one for each of the %d machines", len(d.Hosts), d.MachineCount)
	}
	return d, nil
}
