// Package supervisor runs node processes on this host, and is the implementation of sheaf machine.
//
// No node outlives the calling process, even if that process is killed. All methods are safe for
// concurrent use. The package needs Linux.
package supervisor

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"sync"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// nodesDirectoryName is the subdirectory of Options.DataDirectory that holds the nodes' own.
	nodesDirectoryName = "nodes"
	// maxQuotedMachineCount keeps an error about a city of 1,000 machines readable.
	maxQuotedMachineCount = 10
)

// Options configures the nodes of a NodeSet.
type Options struct {
	// BinaryPath is the path of the sheaf executable.
	BinaryPath string
	// DataDirectory receives nodes/NAME for each node, and logs/NAME.log unless Output is set.
	DataDirectory        string
	CredentialsDirectory string
	// Bootstrap passes --bootstrap to each node until it has been seen ready. Later starts never get
	// it, so a node that has lost its log cannot silently start empty.
	Bootstrap bool
	// Machine, if set, limits the set to the nodes of that machine.
	Machine string
	// NodeFlags is appended to the command line of every node.
	NodeFlags []string
	// Environment holds KEY=VALUE pairs that are added to the environment of every node.
	Environment []string
	// Output, if set, receives the output of every node instead of the log files.
	Output *os.File
	// OpenTopology is called before each start of a node. The node inherits the file as its topology.
	OpenTopology func(nodeName string) (*os.File, error)
	// StartProcess, unless nil, starts the named node's command in place of the function of that name.
	StartProcess func(name string, command *exec.Cmd) (*Process, error)

	// usesNotifiedAddresses probes no client_address of the file, which the cluster state may have given to another
	// node. It needs a BinaryPath that uses package notify.
	usesNotifiedAddresses bool
	// onNodesDigest, unless nil, receives each notify.ComputeNodesDigest of a node's cluster state.
	onNodesDigest func(digest string)
}

// NodeSet holds the nodes that the topology places on this host.
type NodeSet struct {
	options    Options
	httpClient *http.Client
	urlScheme  string

	mutex sync.Mutex
	// entries lists every node of the current topology, on any machine.
	entries  []topology.NodeSpec
	nodes    map[string]*Node
	isClosed bool
}

// NewNodeSet prepares the nodes of entries without starting any.
func NewNodeSet(options Options, entries []topology.NodeSpec) (*NodeSet, error) {
	if options.StartProcess == nil {
		options.StartProcess = func(_ string, command *exec.Cmd) (*Process, error) { return StartProcess(command) }
	}
	s := &NodeSet{options: options, entries: entries, nodes: make(map[string]*Node)}
	if err := s.configureHTTPClient(); err != nil {
		return nil, err
	}
	s.addNodes(entries, options.Bootstrap)
	if machines := s.MachineNames(); options.Machine != "" && !slices.Contains(machines, options.Machine) {
		return nil, fmt.Errorf("%w on machine %q; its machines include %q",
			ErrNoNode, options.Machine, machines[:min(len(machines), maxQuotedMachineCount)])
	}
	environment, err := limitThreads(len(s.nodes))
	if err != nil {
		return nil, err
	}
	s.options.Environment = slices.Concat(environment, options.Environment)
	return s, nil
}

// SetEntries replaces the topology's list of nodes, and leaves running nodes as they are. Nodes that
// entries adds appear in Nodes, not yet started, and never bootstrap. Nodes that it removes leave Nodes,
// and run until they exit or are stopped, or the set is closed.
func (s *NodeSet) SetEntries(entries []topology.NodeSpec) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addNodes(entries, false)
	s.entries = entries
}

func (s *NodeSet) addNodes(entries []topology.NodeSpec, needsBootstrap bool) {
	for _, entry := range entries {
		if s.nodes[entry.Name] == nil && s.isLocal(entry) {
			s.nodes[entry.Name] = &Node{set: s, name: entry.Name, entry: entry, needsBootstrap: needsBootstrap}
		}
	}
}

func (s *NodeSet) isLocal(entry topology.NodeSpec) bool {
	return s.options.Machine == "" || entry.Machine == s.options.Machine
}

// Nodes returns the nodes of the current topology in the order of its file.
func (s *NodeSet) Nodes() Group { return s.selectNodes(s.isLocal) }

// Machine returns the nodes of one machine, or an empty group if there is no such machine.
func (s *NodeSet) Machine(name string) Group {
	return s.selectNodes(func(entry topology.NodeSpec) bool { return entry.Machine == name && s.isLocal(entry) })
}

func (s *NodeSet) selectNodes(isSelected func(topology.NodeSpec) bool) (group Group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries {
		if isSelected(entry) {
			group = append(group, s.nodes[entry.Name])
		}
	}
	return group
}

// MachineNames returns the machines of the current topology in name order.
func (s *NodeSet) MachineNames() (machines []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range s.entries {
		machines = append(machines, entry.Machine)
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

// Transport returns an HTTP transport that trusts the nodes' certificates.
func (s *NodeSet) Transport() http.RoundTripper { return s.httpClient.Transport }

// Close kills every node and waits for it. For a graceful shutdown, call Nodes().Stop first.
func (s *NodeSet) Close() {
	s.mutex.Lock()
	s.isClosed = true
	group := Group(slices.Collect(maps.Values(s.nodes)))
	s.mutex.Unlock()
	group.Kill()
}

// findEntry returns the current entry of a node that is about to start.
func (s *NodeSet) findEntry(name string) (topology.NodeSpec, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return topology.NodeSpec{}, fmt.Errorf("node %s: the node set is closed", name)
	}
	index := slices.IndexFunc(s.entries, func(entry topology.NodeSpec) bool { return entry.Name == name })
	if index < 0 {
		return topology.NodeSpec{}, fmt.Errorf("node %s is not in the current topology", name)
	}
	return s.entries[index], nil
}
