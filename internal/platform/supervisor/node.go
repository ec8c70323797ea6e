package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/notify"
)

// logTailBytes is how much of a node's log an error message quotes.
const logTailBytes = 2048

// These name the two entries of a node's exec.Cmd.ExtraFiles.
const (
	inheritedTopologyPath = "/proc/self/fd/3"
	inheritedPipeSetting  = notify.DescriptorVariable + "=4"
)

// Node is one node across all of its runs. Group has the operations that start and stop nodes;
// use Group{node} for a single one.
type Node struct {
	set  *NodeSet
	name string

	// operationMutex serialises operations, which may block. mutex guards the fields.
	operationMutex sync.Mutex
	mutex          sync.Mutex
	entry          topology.NodeSpec
	process        *Process
	needsBootstrap bool
	// notifiedAddress is the local form of the client_address that the latest run has reported. It overrides that of entry.
	notifiedAddress string
	// isLoaded reports that the latest run has sent notify.Notifier.NotifyLoaded.
	isLoaded *atomic.Bool
	// retirement yields, once the latest run has exited, whether the node is no part of this machine.
	retirement func() bool
}

// Name returns the node's name in the topology.
func (n *Node) Name() string { return n.name }

// Machine returns the node's machine as of its latest start.
func (n *Node) Machine() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.entry.Machine
}

// ClientAddress returns the local address of the client API that the node last reported, or else the topology file's.
func (n *Node) ClientAddress() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return cmp.Or(n.notifiedAddress, n.entry.ClientAddress)
}

// URL returns the base URL of the client API.
func (n *Node) URL() string { return n.set.urlScheme + "://" + n.ClientAddress() }

// DataDirectory returns the value of the node's --data-dir.
func (n *Node) DataDirectory() string {
	return filepath.Join(n.set.options.DataDirectory, nodesDirectoryName, n.name)
}

// LogPath returns the file to which every run of the node appends its output.
func (n *Node) LogPath() string {
	return filepath.Join(n.set.options.DataDirectory, "logs", n.name+".log")
}

// PID returns the process ID, or 0 if the node is not running.
func (n *Node) PID() int {
	if current := n.Process(); current.IsRunning() {
		return current.PID()
	}
	return 0
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.Process().IsRunning() }

// Exited returns a channel that is closed when the node's latest process has exited.
func (n *Node) Exited() <-chan struct{} {
	if current := n.Process(); current != nil {
		return current.exited
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}

// CheckRunning returns nil if the node is running, and otherwise its exit status and last output.
func (n *Node) CheckRunning() error {
	current := n.Process()
	if current == nil {
		return fmt.Errorf("node %s has not been started", n.name)
	}
	if current.IsRunning() {
		return nil
	}
	return fmt.Errorf("node %s exited (%s)%s", n.name, current.ExitState(), n.quoteLogTail())
}

// IsRetired reports whether the node has exited because the cluster's topology does not place it on this machine.
func (n *Node) IsRetired() bool {
	n.mutex.Lock()
	process, retirement := n.process, n.retirement
	n.mutex.Unlock()
	return process != nil && !process.IsRunning() && retirement()
}

// Process returns the node's latest run, or nil before the first.
func (n *Node) Process() *Process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// quoteLogTail returns the last lines of the node's log as the suffix of an error message.
func (n *Node) quoteLogTail() string {
	file, err := os.Open(n.LogPath())
	if err != nil || n.set.options.Output != nil {
		return ""
	}
	defer file.Close()
	_, seekErr := file.Seek(-logTailBytes, io.SeekEnd) // Fails if the log is shorter.
	content, _ := io.ReadAll(file)
	tail := strings.TrimSpace(string(content))
	if _, wholeLines, hasNewline := strings.Cut(tail, "\n"); seekErr == nil && hasNewline {
		tail = wholeLines
	}
	return fmt.Sprintf("; %s ends with:\n%s", n.LogPath(), tail)
}

// The methods below require operationMutex.

func (n *Node) start(ctx context.Context, extraFlags []string) error {
	if n.IsRunning() {
		return nil
	}
	entry, err := n.set.findEntry(n.name)
	if err != nil {
		return err
	}
	options := &n.set.options
	// Otherwise the other program would answer this node's readiness probes.
	if !options.usesNotifiedAddresses && probeListener(ctx, entry.ClientAddress) == nil {
		return fmt.Errorf("node %s: client_address %s is already in use", n.name, entry.ClientAddress)
	}
	topologyFile, err := options.OpenTopology(n.name)
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.name, err)
	}
	defer topologyFile.Close()
	output := options.Output
	if output == nil {
		if output, err = openLog(n.LogPath()); err != nil {
			return err
		}
		defer output.Close()
	}
	messages, pipe, err := os.Pipe()
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.name, err)
	}
	defer pipe.Close()

	n.mutex.Lock()
	defer n.mutex.Unlock()
	command := exec.Command(options.BinaryPath, "node", "--topology", inheritedTopologyPath, "--name", n.name, "--data-dir", n.DataDirectory())
	if options.BinaryPath == RunningExecutable {
		command.Args[0] = os.Args[0]
	}
	if n.needsBootstrap {
		command.Args = append(command.Args, "--bootstrap")
	}
	if options.CredentialsDirectory != "" {
		command.Args = append(command.Args, "--credentials", options.CredentialsDirectory)
	}
	command.Args = append(append(command.Args, options.NodeFlags...), extraFlags...)
	// The node must use Options.CredentialsDirectory only, as the readiness check does.
	command.Env = append(append(os.Environ(), "SHEAF_CREDENTIALS=", inheritedPipeSetting), options.Environment...)
	command.Stdout, command.Stderr, command.ExtraFiles = output, output, []*os.File{topologyFile, pipe}
	started, err := options.StartProcess(n.name, command)
	if err != nil {
		return errors.Join(fmt.Errorf("start node %s: %w", n.name, err), messages.Close())
	}
	if options.usesNotifiedAddresses {
		entry.ClientAddress = ""
	}
	isLoaded := new(atomic.Bool)
	n.process, n.entry, n.notifiedAddress, n.isLoaded = started, entry, "", isLoaded
	n.retirement = sync.OnceValue(func() bool {
		defer messages.Close()
		return notify.ReadMessages(messages, func() { isLoaded.Store(true) }, n.setNotifiedAddress, func(digest string) {
			if options.onNodesDigest != nil {
				options.onNodesDigest(digest)
			}
		})
	})
	go n.retirement()
	return nil
}

// setNotifiedAddress replaces any other host with loopback. The node then listens on all interfaces, and the host may be
// unreachable from here: behind address translation, without DNS, or until a renumbering is applied.
func (n *Node) setNotifiedAddress(address string) {
	if _, port, err := net.SplitHostPort(address); err == nil && !topology.IsLoopbackAddress(address) {
		address = net.JoinHostPort("127.0.0.1", port)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.notifiedAddress = address
}

func openLog(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func (n *Node) stop() error {
	if current := n.Process(); current.IsRunning() {
		if err := current.Terminate(); err != nil && !n.hasFailedToStart() {
			return fmt.Errorf("node %s: %w%s", n.name, err, n.quoteLogTail())
		}
	}
	return nil
}

// hasFailedToStart reports that the latest run, which must have ended, exited by itself before it listened. It has logged
// the cause, and would have failed without a shutdown too.
func (n *Node) hasFailedToStart() bool {
	n.mutex.Lock()
	process, waitForMessages := n.process, n.retirement
	n.mutex.Unlock()
	if !n.set.options.usesNotifiedAddresses || !process.ExitState().Exited() {
		return false
	}
	waitForMessages()
	return n.ClientAddress() == ""
}

// KillLocked is Group.Kill for an operation of Group.Apply.
func (n *Node) KillLocked() {
	if current := n.Process(); current.IsRunning() {
		current.kill()
	}
}
