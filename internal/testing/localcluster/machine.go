package localcluster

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

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// machine supervises the nodes of one machine and applies new topology generations to them.
type machine struct {
	cluster      *Cluster
	supervisor   *Supervisor
	logger       *slog.Logger
	sourcePath   string
	topologyCopy *topologyCopy
}

// RunMachine runs and supervises the nodes of options.Machine until ctx ends, and then stops them.
// Each value from reloads reads options.TopologyPath again and restarts the nodes one at a time.
// RunMachine fails if the topology is invalid, or if no node can start.
func RunMachine(ctx context.Context, options Options, reloads <-chan os.Signal, logger *slog.Logger) error {
	m := &machine{
		supervisor:   NewSupervisor(logger),
		logger:       logger,
		sourcePath:   options.TopologyPath,
		topologyCopy: &topologyCopy{directory: filepath.Join(options.DataDirectory, "topologies")},
	}
	compiled, err := topology.LoadTopology(m.sourcePath)
	if err != nil {
		return err
	}
	lock, err := lockDirectory(m.topologyCopy.directory)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return fmt.Errorf("another 'sheaf machine' uses the data directory %s", options.DataDirectory)
	} else if err != nil {
		return err
	}
	defer lock.Close()
	// The machine may have missed generations, so an unsafe step is left for its nodes to refuse. They
	// store only hashes of names, and cannot say what was removed.
	if err := m.topologyCopy.checkStepFromStoredCopy(compiled); err != nil {
		logger.Warn("the topology is not a safe successor of the one that this machine ran before", "error", err)
	}
	if options.TopologyPath, err = m.topologyCopy.replace(compiled.File); err != nil {
		return err
	}
	options.prepareStart = m.topologyCopy.restore
	if m.cluster, err = New(options); err != nil {
		return err
	}
	defer m.cluster.Close()
	logger.Info("starting nodes", "generation", compiled.File.Generation, "nodes", m.cluster.Nodes().Names())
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
			m.supervisor.Release(m.cluster.Nodes())
			return m.cluster.Nodes().Stop()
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
	nodes := m.cluster.Nodes()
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
	previousNodes := m.cluster.Nodes()
	generation, err := m.adoptTopology()
	if err != nil {
		return fmt.Errorf("the nodes keep their topology: %w", err)
	}
	nodes := m.cluster.Nodes()
	m.logger.Info("restarting nodes one at a time", "generation", generation)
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
		m.logger.Info("node is ready", "node", node.name, "generation", generation)
	}
	m.logger.Info("reload complete", "generation", generation)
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
func (m *machine) adoptTopology() (generation uint64, err error) {
	next, err := topology.LoadTopology(m.sourcePath)
	if err != nil {
		return 0, err
	}
	if err := m.topologyCopy.checkStep(next); err != nil {
		return 0, fmt.Errorf("%s is not a safe next generation: %w", m.sourcePath, err)
	}
	path, err := m.topologyCopy.replace(next.File)
	if err != nil {
		return 0, err
	}
	return next.File.Generation, m.cluster.SetTopology(path)
}
