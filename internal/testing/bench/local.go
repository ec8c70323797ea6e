package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/affinity"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench/floor"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// LocalOptions describes a cluster that a run starts on this machine.
type LocalOptions struct {
	// BinaryPath is the sheaf executable that the nodes run.
	BinaryPath string
	// ResponderBinaryPath, unless empty, is the sheaf executable that answers floor probes for each machine.
	ResponderBinaryPath string
	// RelayCommand is that of localcluster.Options.
	RelayCommand []string
	Generate     generate.Options
	// ParentDirectory receives the cluster's directory, and so selects the disk under test.
	ParentDirectory string
	KeepsDirectory  bool
	// UsesTLS gives the cluster credentials. Peer datagrams are encrypted in any case.
	UsesTLS   bool
	NodeFlags []string
	// A LossPercent, a Cut, or one of Faults that drops datagrams routes all peer datagrams through a relay.
	LossPercent float64
	Cut         Cut
	Faults      []Fault
	// SiteRoundTrips is that of localcluster.Options. It also applies to the floor probes.
	SiteRoundTrips []time.Duration
	// PinsNodes gives each node a core of its own, which this process then leaves.
	PinsNodes bool
}

// LocalCluster is a running cluster of node processes.
type LocalCluster struct {
	*localcluster.Cluster
	Topology             *topology.Topology
	CredentialsDirectory string
	Directory            string

	keepsDirectory bool
	isCutOneWay    bool
	// cutNodes and otherNodes are the two sides of the Cut.
	cutNodes, otherNodes []string
	ports                localcluster.PortAllocator
	responders           []*supervisor.Process
}

// StartLocalCluster generates a topology on free ports, and starts one process for each node.
func StartLocalCluster(ctx context.Context, options LocalOptions) (*LocalCluster, error) {
	if !(options.LossPercent >= 0 && options.LossPercent < 100) {
		return nil, fmt.Errorf("--loss-percent is %g, expected at least 0 and below 100", options.LossPercent)
	}
	file, err := generate.Generate(options.Generate)
	if err != nil {
		return nil, err
	}
	c := &LocalCluster{keepsDirectory: options.KeepsDirectory, isCutOneWay: options.Cut.IsOneWay}
	if c.Directory, err = os.MkdirTemp(options.ParentDirectory, "sheaf-bench-"); err != nil {
		return nil, err
	}
	if err := c.startNodes(ctx, file, options); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *LocalCluster) startNodes(ctx context.Context, file *topology.File, options LocalOptions) (err error) {
	var subjects []credentials.Subject
	for index := range file.Nodes {
		n := &file.Nodes[index]
		if n.PeerAddress, n.ClientAddress, err = c.ports.AllocateNodeAddresses(n.Name); err != nil {
			return err
		}
		subjects = append(subjects, credentials.Subject{Name: n.Name, ClientAddress: n.ClientAddress})
	}
	if c.Topology, err = topology.Compile(file); err != nil {
		return err
	}
	if options.Cut.TileCount != 0 {
		if c.cutNodes, c.otherNodes, err = options.Cut.SplitNodes(c.Topology, options.Generate.Seed); err != nil {
			return err
		}
	}
	topologyPath := filepath.Join(c.Directory, "topology.json")
	if err := localcluster.WriteTopology(topologyPath, file); err != nil {
		return err
	}
	if options.UsesTLS {
		c.CredentialsDirectory = filepath.Join(c.Directory, "credentials")
		if _, err := credentials.Create(c.CredentialsDirectory, file.ClusterID, subjects); err != nil {
			return err
		}
	}
	var kinds []localcluster.FaultKind
	for _, fault := range options.Faults {
		kinds = append(kinds, fault.getRequiredKind())
	}
	var coresByNode map[string]int
	if options.PinsNodes {
		if coresByNode, err = reserveNodeCores(file.Nodes); err != nil {
			return err
		}
	}
	c.Cluster, err = localcluster.Start(ctx, localcluster.Options{
		BinaryPath: options.BinaryPath, TopologyPath: topologyPath, DataDirectory: c.Directory, Bootstrap: true,
		CredentialsDirectory: c.CredentialsDirectory, NodeFlags: options.NodeFlags,
		RelayNetwork: options.LossPercent > 0 || c.cutNodes != nil, RelayCommand: options.RelayCommand, Faults: kinds,
		SiteRoundTrips: options.SiteRoundTrips, CoresByNode: coresByNode,
	})
	if err != nil {
		return err
	}
	if options.LossPercent > 0 {
		c.Network().SetConditions(localcluster.Conditions{LossProbability: options.LossPercent / 100})
	}
	if options.ResponderBinaryPath == "" {
		return nil
	}
	return c.startResponders(options, topologyPath)
}

func reserveNodeCores(nodes []topology.NodeSpec) (map[string]int, error) {
	cores, err := affinity.ReserveCores(len(nodes))
	if err != nil {
		return nil, fmt.Errorf("--pin-nodes needs a core for each of the %d nodes and one for the load: %w", len(nodes), err)
	}
	coresByNode := make(map[string]int, len(nodes))
	for index, node := range nodes {
		coresByNode[node.Name] = cores[index]
	}
	return coresByNode, nil
}

// startResponders gives each responder the core and the delays of its machine's first node.
func (c *LocalCluster) startResponders(options LocalOptions, topologyPath string) error {
	machines, err := floor.ResolveMachines(c.Topology.File)
	if err != nil {
		return err
	}
	arguments := []string{"bench", "floor", "--topology", topologyPath, "--data-dir", c.Directory}
	if len(options.SiteRoundTrips) > 0 {
		for index, nodeName := range machines.NodeNames {
			address, err := c.Network().RelayPort(nodeName, machines.Addresses[index])
			if err != nil {
				return err
			}
			arguments = append(arguments, "--relay-address", address)
		}
	}
	for index, name := range machines.Names {
		command := exec.Command(options.ResponderBinaryPath, slices.Concat(arguments, []string{"--name", name})...)
		command.Stderr = os.Stderr
		responder, err := c.StartBeside(machines.NodeNames[index], command)
		if err != nil {
			return err
		}
		c.responders = append(c.responders, responder)
	}
	return nil
}

// Pause implements Pauser.
func (c *LocalCluster) Pause(nodeName string) error {
	localcluster.Group{c.Node(nodeName)}.Pause()
	return nil
}

// Resume implements Pauser.
func (c *LocalCluster) Resume(nodeName string) error {
	localcluster.Group{c.Node(nodeName)}.Resume()
	return nil
}

// CheckRunning returns the exit status and last output of every node that has exited.
func (c *LocalCluster) CheckRunning() error {
	return errors.Join(c.Nodes().CheckRunning(), c.Network().CheckRunning())
}

// Close stops the nodes, and deletes the directory unless it is to be kept.
func (c *LocalCluster) Close() (err error) {
	for _, responder := range c.responders {
		err = errors.Join(err, responder.Terminate())
	}
	if c.Cluster != nil {
		if c.keepsDirectory {
			err = errors.Join(err, c.Nodes().Stop())
		}
		c.Cluster.Close()
	}
	c.ports.Release()
	if c.keepsDirectory {
		return err
	}
	return errors.Join(err, os.RemoveAll(c.Directory))
}
