package localcluster

import (
	"context"

	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
)

// Group is a set of nodes that an operation applies to concurrently: a cluster, a machine or any
// selection, such as Group{cluster.Node("n0")}. An operation does nothing to a node that is already
// in the state it asks for. An operation that outlasts Options.OperationTimeout returns an error, or panics if it
// has no error result.
type Group []*Node

// Processes returns the group as package supervisor takes it. The methods of supervisor.Group
// document those of the same name here.
func (g Group) Processes() supervisor.Group {
	processes := make(supervisor.Group, len(g))
	for index, node := range g {
		processes[index] = node.Node
	}
	return processes
}

// Names returns the names of the nodes.
func (g Group) Names() []string { return g.Processes().Names() }

// Start starts the nodes that are not running, and returns once each accepts connections.
func (g Group) Start(ctx context.Context, extraFlags ...string) error {
	ctx, cancel := context.WithTimeout(ctx, g.getTimeout())
	defer cancel()
	return g.Processes().Start(ctx, extraFlags...)
}

// WaitUntilReady waits until each node is ready.
func (g Group) WaitUntilReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, g.getTimeout())
	defer cancel()
	return g.Processes().WaitUntilReady(ctx)
}

// Restart stops the nodes, starts them with the current topology file, and waits until they are ready.
func (g Group) Restart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, g.getTimeout())
	defer cancel()
	return g.Processes().Restart(ctx)
}

// Stop shuts the nodes down with SIGTERM, paused ones too, and waits for them.
func (g Group) Stop() error { return g.runWithTimeout("Stop", g.Processes().Stop) }

// Kill sends SIGKILL and waits until the processes are gone.
func (g Group) Kill() { g.mustFinish("Kill", g.Processes().Kill) }

// Pause sends SIGSTOP and waits until the processes have stopped.
func (g Group) Pause() {
	g.mustFinish("Pause", func() { _ = g.apply(func(node *Node) error { node.pause(); return nil }) })
}

// Resume continues the paused nodes.
func (g Group) Resume() {
	g.mustFinish("Resume", func() { _ = g.apply(func(node *Node) error { node.resume(); return nil }) })
}

// Wipe kills the nodes and deletes their data directories. It does not start them again.
func (g Group) Wipe() error {
	return g.runWithTimeout("Wipe", func() error { return g.apply((*Node).wipe) })
}

// Save copies each node's data directory for RollBack, replacing any earlier copy. A running node is
// paused meanwhile, so the copy is what a crash would have left.
func (g Group) Save() error {
	return g.runWithTimeout("Save", func() error { return g.apply((*Node).save) })
}

// RollBack kills the nodes and restores the data directories that Save copied. It does not start
// them again.
func (g Group) RollBack() error {
	return g.runWithTimeout("RollBack", func() error { return g.apply((*Node).rollBack) })
}

// CheckRunning returns the exit status and last output of every node that is not running.
func (g Group) CheckRunning() error { return g.Processes().CheckRunning() }

// ReadUsage returns the sum of the nodes' CPU time and resident memory.
func (g Group) ReadUsage() Usage {
	var total Usage
	for _, node := range g {
		usage := node.ReadUsage()
		total.CPUTime += usage.CPUTime
		total.ResidentBytes += usage.ResidentBytes
	}
	return total
}

func (g Group) apply(operation func(*Node) error) error {
	nodes := make(map[*supervisor.Node]*Node, len(g))
	for _, node := range g {
		nodes[node.Node] = node
	}
	return g.Processes().Apply(func(process *supervisor.Node) error { return operation(nodes[process]) })
}
