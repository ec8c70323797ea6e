package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// stopTimeout bounds a graceful shutdown. A node fails its pending writes within 2 s.
	stopTimeout = 10 * time.Second
	// logTailBytes is how much of a node's log an error message quotes.
	logTailBytes = 2048
)

// Usage is the resource use of one node or the sum over several.
type Usage struct {
	// CPUTime is user plus system time, earlier runs of the node included.
	CPUTime time.Duration
	// ResidentBytes is 0 for a node that is not running.
	ResidentBytes int64
}

// Node is one node of a cluster, across all of its runs. Group has the operations that start and
// fault nodes; use Group{node} for a single one.
type Node struct {
	cluster *Cluster
	name    string

	// operationMutex serialises operations, which may block. mutex guards the fields.
	operationMutex sync.Mutex
	mutex          sync.Mutex
	entry          topology.NodeSpec
	process        *process
	isPaused       bool
	needsBootstrap bool
	earlierCPUTime time.Duration
}

// Name returns the node's name in the topology.
func (n *Node) Name() string { return n.name }

// Machine returns the node's machine as of its latest start.
func (n *Node) Machine() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.entry.Machine
}

// ClientAddress returns the host and port of the client API as of the node's latest start.
func (n *Node) ClientAddress() string {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.entry.ClientAddress
}

// URL returns the base URL of the client API.
func (n *Node) URL() string { return n.cluster.urlScheme + "://" + n.ClientAddress() }

// DataDirectory returns the value of the node's --data-dir.
func (n *Node) DataDirectory() string { return n.cluster.joinDataPath("nodes", n.name) }

// LogPath returns the file to which every run of the node appends its output.
func (n *Node) LogPath() string { return n.cluster.joinDataPath("logs", n.name+".log") }

// PID returns the process ID, or 0 if the node is not running.
func (n *Node) PID() int {
	if current := n.getProcess(); current.isRunning() {
		return current.command.Process.Pid
	}
	return 0
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.getProcess().isRunning() }

// IsPaused reports whether the node's process is stopped by Pause.
func (n *Node) IsPaused() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.isPaused && n.process.isRunning()
}

// Exited returns a channel that is closed when the node's latest process has exited.
func (n *Node) Exited() <-chan struct{} {
	if current := n.getProcess(); current != nil {
		return current.exited
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}

// CheckRunning returns nil if the node is running, and otherwise its exit status and last output.
func (n *Node) CheckRunning() error {
	current := n.getProcess()
	if current == nil {
		return fmt.Errorf("node %s has not been started", n.name)
	}
	if current.isRunning() {
		return nil
	}
	return fmt.Errorf("node %s exited (%s)%s", n.name, current.command.ProcessState, n.quoteLogTail())
}

// ReadUsage returns the node's CPU time and resident memory.
func (n *Node) ReadUsage() Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	usage := n.process.readUsage()
	usage.CPUTime += n.earlierCPUTime
	return usage
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// quoteLogTail returns the last lines of the node's log as the suffix of an error message.
func (n *Node) quoteLogTail() string {
	file, err := os.Open(n.LogPath())
	if err != nil || n.cluster.options.Output != nil {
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
	file, entry, err := n.cluster.resolveNode(n.name)
	if err != nil {
		return err
	}
	// Otherwise the other program would answer this node's readiness probes.
	if probeListener(ctx, entry.ClientAddress) == nil {
		return fmt.Errorf("node %s: client_address %s is already in use", n.name, entry.ClientAddress)
	}
	options := &n.cluster.options
	if options.prepareStart != nil {
		if err := options.prepareStart(); err != nil {
			return fmt.Errorf("start node %s: %w", n.name, err)
		}
	}
	topologyPath := file.path
	if n.cluster.network != nil {
		topologyPath = n.cluster.joinDataPath("relay", n.name+".json")
		if err := n.cluster.network.writeTopology(file, n.name, topologyPath); err != nil {
			return err
		}
	}
	output := options.Output
	if output == nil {
		if output, err = openLog(n.LogPath()); err != nil {
			return err
		}
		defer output.Close()
	}

	n.mutex.Lock()
	defer n.mutex.Unlock()
	command := exec.Command(options.BinaryPath, "node", "--topology", topologyPath, "--name", n.name, "--data-dir", n.DataDirectory())
	if n.needsBootstrap {
		command.Args = append(command.Args, "--bootstrap")
	}
	if options.CredentialsDirectory != "" {
		command.Args = append(command.Args, "--credentials", options.CredentialsDirectory)
	}
	command.Args = append(append(command.Args, options.NodeFlags...), extraFlags...)
	// The node must use Options.CredentialsDirectory only, as the readiness check does.
	command.Env = append(append(os.Environ(), "SHEAF_CREDENTIALS="), options.Environment...)
	command.Stdout, command.Stderr = output, output
	started, err := startProcess(command)
	if err != nil {
		return fmt.Errorf("start node %s: %w", n.name, err)
	}
	n.earlierCPUTime += n.process.readUsage().CPUTime
	n.process, n.entry, n.isPaused = started, entry, false
	return nil
}

func openLog(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

func (n *Node) stop() error {
	if current := n.getProcess(); current.isRunning() {
		if err := current.terminate(stopTimeout); err != nil {
			return fmt.Errorf("node %s: %w%s", n.name, err, n.quoteLogTail())
		}
	}
	return nil
}

func (n *Node) kill() {
	if current := n.getProcess(); current.isRunning() {
		current.kill()
	}
}

func (n *Node) setPaused(isPaused bool) {
	current := n.getProcess()
	if !current.isRunning() || n.IsPaused() == isPaused {
		return
	}
	if isPaused {
		current.pause()
	} else {
		current.sendSignal(syscall.SIGCONT)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isPaused = isPaused
}

func (n *Node) wipe() error {
	n.kill()
	return os.RemoveAll(n.DataDirectory())
}

func (n *Node) save() error {
	if !n.IsPaused() {
		n.setPaused(true)
		defer n.setPaused(false)
	}
	return replaceDirectory(n.cluster.joinDataPath("saved", n.name), n.DataDirectory())
}

func (n *Node) rollBack() error {
	saved := n.cluster.joinDataPath("saved", n.name)
	if _, err := os.Stat(saved); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("node %s has no saved data directory: call Save before RollBack", n.name)
	}
	n.kill()
	return replaceDirectory(n.DataDirectory(), saved)
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
