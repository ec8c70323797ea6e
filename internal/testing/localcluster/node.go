package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/faultydisk"
)

// Usage is the resource use of one node or the sum over several.
type Usage struct {
	// CPUTime is user plus system time, earlier runs of the node included.
	CPUTime time.Duration
	// ResidentBytes is 0 for a node that is not running.
	ResidentBytes int64
}

// Node is a node whose process and disk can be faulted. Group has the operations; use Group{node}
// for a single one.
type Node struct {
	*supervisor.Node
	// savedDirectory receives the copy that Save makes.
	savedDirectory   string
	operationTimeout time.Duration
	// pausedProcess is the run that Pause has stopped, if any.
	pausedProcess atomic.Pointer[supervisor.Process]
	// disk is nil unless Options.Faults has a fault of the disk.
	disk *faultydisk.Disk
	// flags are added to each start.
	flags []string
	// binaryPath, unless nil, replaces Options.BinaryPath.
	binaryPath atomic.Pointer[string]

	mutex sync.Mutex
	// runs holds every process that the node has had.
	runs []*supervisor.Process
}

// startProcess calls start, which starts command, on a thread that outlives the process.
func (n *Node) startProcess(command *exec.Cmd, start func() error) (*supervisor.Process, error) {
	n.selectBinary(command)
	command.Args = append(command.Args, n.flags...)
	runOnThread := supervisor.RunOnSpawnThread
	if n.disk != nil {
		runOnThread = n.disk.RunOnThread
	}
	process, err := supervisor.StartProcessWith(command, func(*exec.Cmd) error { return runOnThread(start) })
	if err == nil {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.runs = append(n.runs, process)
	}
	return process, err
}

// IsPaused reports whether the node's process is stopped by Pause.
func (n *Node) IsPaused() bool { return n.pausedProcess.Load().IsRunning() }

// ReadUsage returns the node's CPU time and resident memory.
func (n *Node) ReadUsage() (usage Usage) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, process := range n.runs {
		if state := process.ExitState(); state != nil {
			usage.CPUTime += state.UserTime() + state.SystemTime()
		} else if entry, err := procfs.NewProc(process.PID()); err == nil {
			stat, _ := entry.Stat() // It is zero if the process has just exited.
			usage = Usage{usage.CPUTime + time.Duration(stat.CPUTime()*float64(time.Second)), int64(stat.ResidentMemory())}
		}
	}
	return usage
}

// The methods below are operations of Group.apply.

// pause returns once every thread has stopped or the process has exited.
func (n *Node) pause() {
	current := n.Process()
	if !current.IsRunning() || n.IsPaused() {
		return
	}
	current.SendSignal(syscall.SIGSTOP)
	for errors.Is(unix.Waitid(unix.P_PID, current.PID(), &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
		continue
	}
	n.pausedProcess.Store(current)
}

func (n *Node) resume() {
	if paused := n.pausedProcess.Swap(nil); paused.IsRunning() {
		paused.SendSignal(syscall.SIGCONT)
	}
}

func (n *Node) wipe() error {
	n.KillLocked()
	return os.RemoveAll(n.DataDirectory())
}

func (n *Node) save() error {
	if !n.IsPaused() {
		n.pause()
		defer n.resume()
	}
	return replaceDirectory(n.savedDirectory, n.DataDirectory())
}

func (n *Node) rollBack() error {
	if _, err := os.Stat(n.savedDirectory); errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("node %s has no saved data directory: call Save before RollBack", n.Name())
	}
	n.KillLocked()
	return replaceDirectory(n.DataDirectory(), n.savedDirectory)
}

func replaceDirectory(destination, source string) error {
	if err := os.RemoveAll(destination); err != nil {
		return err
	}
	return os.CopyFS(destination, os.DirFS(source))
}
