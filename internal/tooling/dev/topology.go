package dev

import (
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// The default city is large enough for a district to be cut off, and small enough for two cores.
const (
	cityTileCount    = 48
	cityOverlapCount = 130
	cityNodeCount    = 12
	cityMachineCount = 12
)

// minNodeBytes is a lower bound of the private memory of an idle node (journal/decisions/local-cluster.md).
const minNodeBytes = 6 << 20

// prepareTopology returns the topology to run and its path, after checking that it can run here.
func prepareTopology(options Options) (*topology.Topology, string, error) {
	path, hint := options.TopologyPath, "change the addresses in "+options.TopologyPath
	if path == "" {
		path, hint = filepath.Join(options.DataDirectory, "dev-topology.json"), "choose other ports with --base-port"
		file, err := loadOrGenerateCity(path, options.BasePort, options.SiteCount)
		if err != nil {
			return nil, "", err
		}
		// The check comes first: the file may belong to a 'sheaf dev' that is still running.
		if err := checkPorts(file, hint); err != nil {
			return nil, "", err
		}
		if err := localcluster.WriteTopology(path, file); err != nil {
			return nil, "", err
		}
	}
	compiled, err := topology.LoadTopology(path)
	if err != nil {
		return nil, "", err
	}
	return compiled, path, errors.Join(checkMemory(len(compiled.Nodes)), checkPorts(compiled.File, hint))
}

// loadOrGenerateCity prefers the city of an earlier run, to which the nodes' data belongs.
func loadOrGenerateCity(path string, basePort, siteCount int) (*topology.File, error) {
	file, err := topology.Load(path)
	if errors.Is(err, os.ErrNotExist) {
		file, err = generate.Generate(generate.Options{
			ClusterID:    "dev",
			TileCount:    cityTileCount,
			OverlapCount: cityOverlapCount,
			Deployment:   generate.Deployment{NodeCount: cityNodeCount, MachineCount: cityMachineCount, SiteCount: siteCount},
		})
		if err == nil {
			generate.AddDispatchProperties(file)
		}
	}
	if err != nil {
		return nil, err
	}
	sites := map[string]bool{}
	for _, node := range file.Nodes {
		sites[node.Site] = true
	}
	delete(sites, "")
	if siteCount != 0 && siteCount != len(sites) {
		return nil, fmt.Errorf("--sites is %d, expected %d as in %s, to which the data belongs", siteCount, len(sites), path)
	}
	if maxBasePort := math.MaxUint16 + 1 - 2*len(file.Nodes); basePort < 1 || basePort > maxBasePort {
		return nil, fmt.Errorf("--base-port is %d, expected 1 to %d", basePort, maxBasePort)
	}
	for index := range file.Nodes {
		file.Nodes[index].ClientAddress = net.JoinHostPort("127.0.0.1", strconv.Itoa(basePort+index))
		file.Nodes[index].PeerAddress = net.JoinHostPort("127.0.0.1", strconv.Itoa(basePort+len(file.Nodes)+index))
	}
	return file, nil
}

func checkPorts(file *topology.File, hint string) error {
	for _, node := range file.Nodes {
		for _, address := range []string{node.ClientAddress, node.PeerAddress} {
			err := localcluster.CheckAddressFree(address)
			if errors.Is(err, syscall.EADDRINUSE) {
				return fmt.Errorf("address %s of node %s is already in use, perhaps by another 'sheaf dev': stop that program, or %s", address, node.Name, hint)
			}
			if err != nil {
				return fmt.Errorf("node %s cannot listen on this host (%w): %s", node.Name, err, hint)
			}
		}
	}
	return nil
}

// checkMemory refuses a topology that would certainly exhaust the host's memory.
func checkMemory(nodeCount int) error {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	memory, err := filesystem.Meminfo()
	if err != nil {
		return err
	}
	if requiredBytes := uint64(nodeCount) * minNodeBytes; memory.MemAvailableBytes != nil && requiredBytes > *memory.MemAvailableBytes {
		return fmt.Errorf("%d node processes need at least %d MiB and %d MiB are available: create the topology with fewer --nodes",
			nodeCount, requiredBytes>>20, *memory.MemAvailableBytes>>20)
	}
	return nil
}

// canRelay reports whether the peer traffic can pass through the relay, which cutting off needs.
func canRelay(compiled *topology.Topology) bool {
	return !slices.ContainsFunc(compiled.Nodes, func(node *topology.Peer) bool {
		return !topology.IsLoopbackAddress(node.PeerAddress) || strings.HasPrefix(node.PeerAddress, "[")
	})
}

// checkStoredAddresses fails if a started node has another address in the cluster state of an earlier run.
func checkStoredAddresses(nodes localcluster.Group, compiled *topology.Topology) error {
	for _, node := range nodes {
		if actual, expected := node.ClientAddress(), compiled.NodesByName[node.Name()].ClientAddress; actual != expected {
			return fmt.Errorf("node %s has the client_address %s in its data directory, expected %s: use the --base-port or --topology of the earlier run, or another --data-dir",
				node.Name(), actual, expected)
		}
	}
	return nil
}
