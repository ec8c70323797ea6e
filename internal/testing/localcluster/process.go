package localcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// commandStopTimeout is how long a program of StartCommand may take to exit after SIGTERM.
const commandStopTimeout = 10 * time.Second

// spawnQueue returns the channel of the goroutine that creates every child process.
//
// Linux sends the parent-death signal when the thread that created the child exits, not the process
// (prctl(2), PR_SET_PDEATHSIG), and Go ends a thread whenever a goroutine exits while locked to it.
// This goroutine keeps its thread until the process ends.
var spawnQueue = sync.OnceValue(func() chan<- func() {
	queue := make(chan func())
	go func() {
		runtime.LockOSThread()
		for spawn := range queue {
			spawn()
		}
	}()
	return queue
})

// process is one run of a node.
type process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

func startProcess(command *exec.Cmd) (*process, error) {
	// SIGKILL also ends a stopped child. A separate process group keeps a terminal's Ctrl-C from
	// reaching the child before the parent has decided how to shut down.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	started := make(chan error)
	spawnQueue() <- func() { started <- command.Start() }
	if err := <-started; err != nil {
		return nil, err
	}
	p := &process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // The result is in command.ProcessState.
		close(p.exited)
	}()
	return p, nil
}

// StartCommand starts a program other than a node, which also ends with this process. stop returns an error
// if its exit was not clean.
func StartCommand(command *exec.Cmd) (stop func() error, err error) {
	p, err := startProcess(command)
	if err != nil {
		return nil, err
	}
	return func() error { return p.terminate(commandStopTimeout) }, nil
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// sendSignal ignores errors: signalling one's own child fails only if it has exited.
func (p *process) sendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal)
}

// terminate sends SIGTERM, and SIGKILL after timeout. It returns an error if the exit was not clean.
func (p *process) terminate(timeout time.Duration) error {
	p.sendSignal(syscall.SIGTERM)
	p.sendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(timeout):
		p.kill()
		return fmt.Errorf("killed because it did not exit within %s of SIGTERM", timeout)
	}
	// A process that has not yet installed its signal handler dies of SIGTERM.
	status := p.command.ProcessState.Sys().(syscall.WaitStatus)
	if status.ExitStatus() != 0 && status.Signal() != syscall.SIGTERM {
		return fmt.Errorf("shutdown ended with %s", p.command.ProcessState)
	}
	return nil
}

func (p *process) kill() {
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// pause returns once every thread has stopped or the process has exited.
func (p *process) pause() {
	p.sendSignal(syscall.SIGSTOP)
	for {
		err := unix.Waitid(unix.P_PID, p.command.Process.Pid, &unix.Siginfo{}, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil)
		if !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

func (p *process) readUsage() Usage {
	if p == nil {
		return Usage{}
	}
	if p.isRunning() {
		if entry, err := procfs.NewProc(p.command.Process.Pid); err == nil {
			if stat, err := entry.Stat(); err == nil {
				return Usage{CPUTime: time.Duration(stat.CPUTime() * float64(time.Second)), ResidentBytes: int64(stat.ResidentMemory())}
			}
		}
	}
	if p.isRunning() {
		return Usage{}
	}
	return Usage{CPUTime: p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()}
}
