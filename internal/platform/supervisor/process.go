package supervisor

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"syscall"
	"time"
)

// stopTimeout bounds a graceful shutdown, which takes a node at most 5 s.
const stopTimeout = 10 * time.Second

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

// Process is one run of a child program, which ends with this process at the latest.
type Process struct {
	command *exec.Cmd
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

// StartProcess starts command.
func StartProcess(command *exec.Cmd) (*Process, error) {
	return StartProcessWith(command, func(command *exec.Cmd) error { return RunOnSpawnThread(command.Start) })
}

// RunOnSpawnThread runs task on a thread that never exits.
func RunOnSpawnThread(task func() error) error {
	result := make(chan error)
	spawnQueue() <- func() { result <- task() }
	return <-result
}

// StartProcessWith starts command through start, which must use a thread that outlives the process.
func StartProcessWith(command *exec.Cmd, start func(*exec.Cmd) error) (*Process, error) {
	// SIGKILL also ends a stopped child. A separate process group keeps a terminal's Ctrl-C from
	// reaching the child before the parent has decided how to shut down.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	if err := start(command); err != nil {
		return nil, err
	}
	p := &Process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // The result is in command.ProcessState.
		close(p.exited)
	}()
	return p, nil
}

// IsRunning is false for a nil Process.
func (p *Process) IsRunning() bool {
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

// PID returns the process ID, which may belong to another process once this one has exited.
func (p *Process) PID() int { return p.command.Process.Pid }

// ExitState returns nil while the process is running.
func (p *Process) ExitState() *os.ProcessState {
	if p.IsRunning() {
		return nil
	}
	return p.command.ProcessState
}

// SendSignal ignores errors: signalling one's own child fails only if it has exited.
func (p *Process) SendSignal(signal syscall.Signal) {
	_ = p.command.Process.Signal(signal)
}

// Terminate sends SIGTERM, and SIGKILL after 10 s. It returns an error if the exit was not clean.
func (p *Process) Terminate() error {
	p.SendSignal(syscall.SIGTERM)
	p.SendSignal(syscall.SIGCONT)
	select {
	case <-p.exited:
	case <-time.After(stopTimeout):
		p.kill()
		return fmt.Errorf("killed because it did not exit within %s of SIGTERM", stopTimeout)
	}
	// A process that has not yet installed its signal handler dies of SIGTERM.
	status := p.command.ProcessState.Sys().(syscall.WaitStatus)
	if status.ExitStatus() != 0 && status.Signal() != syscall.SIGTERM {
		return fmt.Errorf("shutdown ended with %s", p.command.ProcessState)
	}
	return nil
}

func (p *Process) kill() {
	p.SendSignal(syscall.SIGKILL)
	<-p.exited
}
