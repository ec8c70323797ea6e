package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/sarnhold-transit/sheafstore/internal/platform/generation"
)

// machine supervises the nodes of one machine and applies new topology generations to them.
type machine struct {
	nodes        *NodeSet
	supervisor   *Supervisor
	logger       *slog.Logger
	sourcePath   string
	topologyCopy topologyCopy
}

// RunMachine runs and supervises the nodes of options.Machine until ctx ends, and then stops them.
// Each value from reloads reads topologyPath again and restarts the nodes one at a time. RunMachine
// fails if the topology is invalid or may not follow the one that the nodes ran, or if no node can start.
func RunMachine(ctx context.Context, topologyPath string, options Options, reloads <-chan os.Signal, logger *slog.Logger) error {
	m := &machine{supervisor: New(logger), logger: logger, sourcePath: topologyPath}
	candidate, err := generation.LoadCandidate(topologyPath)
	if err != nil {
		return err
	}
	lock, err := lockDirectory(options.DataDirectory)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("another 'sheaf machine' uses the data directory %s", options.DataDirectory)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	if err := candidate.CheckAgainstLatest(filepath.Join(options.DataDirectory, nodesDirectoryName)); err != nil {
		return err
	}
	m.topologyCopy.content.Store(new(candidate.Content))
	options.OpenTopology = m.topologyCopy.openFile
	if m.nodes, err = NewNodeSet(options, candidate.Topology.File.Nodes); err != nil {
		return err
	}
	defer m.nodes.Close()
	logger.Info("starting nodes", "generation", candidate.Topology.File.Generation, "nodes", m.nodes.Nodes().Names())
	if err := m.startNodes(ctx); err != nil {
		return err
	}

	// A reload cancels the previous one, which may wait indefinitely for a node to become ready.
	var rollout sync.WaitGroup
	cancelRollout := func() {}
	for {
		select {
		case <-ctx.Done():
		case <-reloads:
		}
		cancelRollout()
		rollout.Wait()
		if ctx.Err() != nil {
			logger.Info("stopping nodes")
			m.supervisor.Release(m.nodes.Nodes())
			return m.nodes.Nodes().Stop()
		}
		rolloutCtx, cancel := context.WithCancel(ctx)
		cancelRollout = cancel
		rollout.Go(func() {
			if err := m.applyTopology(ctx, rolloutCtx); err != nil && rolloutCtx.Err() == nil {
				logger.Error("reload failed", "error", err)
			}
		})
	}
}

// startNodes starts and supervises every node. One node that cannot start must not stop the others.
// If none can, the cause is shared, such as missing credentials, and the command should fail.
func (m *machine) startNodes(ctx context.Context) error {
	nodes := m.nodes.Nodes()
	var errs []error
	for _, node := range nodes {
		if err := (Group{node}).Start(ctx); err != nil && ctx.Err() == nil {
			errs = append(errs, err)
		}
	}
	if len(errs) == len(nodes) {
		return errors.Join(errs...)
	}
	m.supervisor.Supervise(ctx, nodes)
	return nil
}

// applyTopology restarts the nodes with the operator's file. Supervision lasts as long as ctx;
// rolloutCtx ends only the waiting.
func (m *machine) applyTopology(ctx, rolloutCtx context.Context) error {
	previousNodes := m.nodes.Nodes()
	generationNumber, err := m.adoptTopology()
	if err != nil {
		return fmt.Errorf("the nodes keep their topology: %w", err)
	}
	nodes := m.nodes.Nodes()
	m.logger.Info("restarting nodes one at a time", "generation", generationNumber)
	removed := slices.DeleteFunc(slices.Clone(previousNodes), func(node *Node) bool { return slices.Contains(nodes, node) })
	m.stopNodes(removed)
	m.supervisor.Supervise(ctx, nodes) // Starts the added nodes, which the others may need as backups.
	for _, node := range nodes {
		if !slices.Contains(previousNodes, node) {
			continue
		}
		m.stopNodes(Group{node})
		err := Group{node}.Restart(rolloutCtx)
		m.supervisor.Supervise(ctx, Group{node})
		if err != nil {
			return fmt.Errorf("the remaining nodes were not restarted: %w", err)
		}
		m.logger.Info("node is ready", "node", node.name, "generation", generationNumber)
	}
	m.logger.Info("reload complete", "generation", generationNumber)
	return nil
}

func (m *machine) stopNodes(nodes Group) {
	m.supervisor.Release(nodes)
	if err := nodes.Stop(); err != nil {
		m.logger.Warn("shutdown was not clean", "error", err)
	}
}

// adoptTopology makes the operator's file the topology of later starts, unless the step to it is
// unsafe. An unchanged file is accepted, so that a reload can also roll out a new binary.
func (m *machine) adoptTopology() (generationNumber uint64, err error) {
	next, err := generation.LoadCandidate(m.sourcePath)
	if err != nil {
		return 0, err
	}
	if err := next.CheckStepFrom(*m.topologyCopy.content.Load()); err != nil {
		return 0, err
	}
	m.topologyCopy.content.Store(new(next.Content))
	m.nodes.SetEntries(next.Topology.File.Nodes)
	return next.Topology.File.Generation, nil
}
