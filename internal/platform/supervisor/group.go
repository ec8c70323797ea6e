package supervisor

import (
	"context"
	"errors"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Group is a set of nodes that an operation applies to concurrently. An operation does nothing
// to a node that is already in the state that it asks for.
type Group []*Node

// Names returns the names of the nodes.
func (g Group) Names() []string {
	names := make([]string, len(g))
	for index, node := range g {
		names[index] = node.name
	}
	return names
}

// Start starts the nodes that are not running, with extraFlags after Options.NodeFlags, and returns
// once each accepts connections. They may still be recovering; see WaitUntilReady.
func (g Group) Start(ctx context.Context, extraFlags ...string) error {
	// A starting node holds the whole topology in memory, so only one per core loads at a time. It may then idle for seconds.
	tasks, ctx := errgroup.WithContext(ctx)
	slots := make(chan struct{}, runtime.GOMAXPROCS(0))
	for _, node := range g {
		slots <- struct{}{}
		tasks.Go(func() error { return node.startInSlot(ctx, extraFlags, slots) })
	}
	return tasks.Wait()
}

// startInSlot returns once the node listens. It releases the caller's entry of slots as soon as the node has loaded or failed.
func (n *Node) startInSlot(ctx context.Context, extraFlags []string, slots <-chan struct{}) error {
	releaseSlot := sync.OnceFunc(func() { <-slots })
	defer releaseSlot()
	if err := ctx.Err(); err != nil {
		return err
	}
	n.operationMutex.Lock()
	err := n.start(ctx, extraFlags)
	n.operationMutex.Unlock()
	if err != nil {
		return err
	}
	return n.waitUntilListening(ctx, releaseSlot)
}

// WaitUntilReady waits until /readyz of each node has answered 200. It fails at once if one exits.
func (g Group) WaitUntilReady(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentProbes)
	for _, node := range g {
		tasks.Go(func() error { return node.waitUntilReady(ctx) })
	}
	return tasks.Wait()
}

// Restart stops the nodes that are running, starts all with the current topology, and
// waits until they are ready.
func (g Group) Restart(ctx context.Context) error {
	if err := g.Stop(); err != nil {
		return err
	}
	if err := g.Start(ctx); err != nil {
		return err
	}
	return g.WaitUntilReady(ctx)
}

// Stop shuts the nodes down with SIGTERM, paused ones too, and waits for them. A node that takes
// longer than 10 s is killed. The error lists the nodes whose shutdown was not clean.
func (g Group) Stop() error { return g.Apply((*Node).stop) }

// Kill sends SIGKILL and waits until the processes are gone.
func (g Group) Kill() {
	_ = g.Apply(func(node *Node) error { node.KillLocked(); return nil })
}

// CheckRunning returns the exit status and last output of every node that is not running.
func (g Group) CheckRunning() error { return g.Apply((*Node).CheckRunning) }

// Apply runs operation on every node concurrently. The node is neither started nor stopped meanwhile.
func (g Group) Apply(operation func(*Node) error) error {
	errs := make([]error, len(g))
	var tasks errgroup.Group
	for index, node := range g {
		tasks.Go(func() error {
			node.operationMutex.Lock()
			defer node.operationMutex.Unlock()
			errs[index] = operation(node)
			return nil
		})
	}
	return errors.Join(tasks.Wait(), errors.Join(errs...))
}
