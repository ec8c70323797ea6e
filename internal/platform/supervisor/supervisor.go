package supervisor

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// The delay before a restart doubles from minRestartDelay to maxRestartDelay: a single crash
	// costs little, and a node that cannot start does not flood the log.
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 10 * time.Second
	// stableRunDuration is how long a run must last to reset the delay.
	stableRunDuration = 30 * time.Second
)

// Supervisor starts a node again whenever it exits, with exponential backoff, unless the node is retired.
type Supervisor struct {
	logger *slog.Logger
	// offerNewFile, unless nil, reports whether a retired node's next start has a file that may add it again.
	offerNewFile func(nodeName string) bool
	// activeCount counts the nodes that are neither retired nor released. idleEvents receives a value after it has reached 0.
	activeCount atomic.Int64
	idleEvents  chan struct{}

	mutex sync.Mutex
	// releases holds, for each supervised node, a function that ends its goroutine and waits for it.
	releases map[*Node]func()
}

// New returns a supervisor of no nodes.
func New(logger *slog.Logger) *Supervisor {
	return &Supervisor{logger: logger, idleEvents: make(chan struct{}, 1), releases: make(map[*Node]func())}
}

// Supervise keeps the nodes running, until ctx ends or they are released.
func (s *Supervisor) Supervise(ctx context.Context, group Group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range group {
		if s.releases[node] != nil {
			continue
		}
		nodeCtx, cancel := context.WithCancel(ctx)
		var task sync.WaitGroup
		s.activeCount.Add(1)
		task.Go(func() {
			s.keepRunning(nodeCtx, node)
			if s.activeCount.Add(-1) == 0 {
				select {
				case s.idleEvents <- struct{}{}:
				default:
				}
			}
		})
		s.releases[node] = func() { cancel(); task.Wait() }
	}
}

// Release ends the supervision of the nodes and leaves their processes as they are.
func (s *Supervisor) Release(group Group) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, node := range group {
		if release := s.releases[node]; release != nil {
			release()
			delete(s.releases, node)
		}
	}
}

func (s *Supervisor) keepRunning(ctx context.Context, node *Node) {
	for delay := minRestartDelay; ; delay = min(2*delay, maxRestartDelay) {
		startTime := time.Now()
		err := runUntilExit(ctx, node)
		if ctx.Err() == nil && node.IsRetired() && s.offerNewFile != nil && s.offerNewFile(node.name) {
			s.logger.Info("starting the removed node with the file of the last reload, which lists it", "node", node.name)
			continue
		}
		if ctx.Err() != nil || s.logIfRetired(node) {
			return
		}
		if time.Since(startTime) >= stableRunDuration {
			delay = minRestartDelay
		}
		s.logger.Warn("restarting node", "node", node.name, "delay", delay, "cause", err)
		if wait.Sleep(ctx, delay) != nil {
			return
		}
	}
}

func (s *Supervisor) logIfRetired(node *Node) (isRetired bool) {
	if isRetired = node.IsRetired(); isRetired {
		s.logger.Info("the cluster's topology does not place the node on this machine, so it is not restarted", "node", node.name, "data_directory", node.DataDirectory())
	}
	return isRetired
}

// runUntilExit starts the node unless it is running, and returns why it exited or could not start.
func runUntilExit(ctx context.Context, node *Node) error {
	if err := (Group{node}).Start(ctx); err != nil {
		return err
	}
	// Seeing the node ready withdraws --bootstrap from its later starts.
	if err := node.waitUntilReady(ctx); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-node.Exited():
		return node.CheckRunning()
	}
}
