package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/calm"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/plot"
)

const (
	// defaultCalmTileCount keeps one simulation to about a minute.
	defaultCalmTileCount = 200
	// defaultCalmProcessCount leaves a machine with eight cores some idle time.
	defaultCalmProcessCount = 12
	// defaultStatusTileCount gives the tree of a survey two levels.
	defaultStatusTileCount = 40
)

type calmFlags struct {
	scenario      calm.Scenario
	networkNames  []string
	usesProcesses bool
	plotPath      string
}

func newCalmCommand() *cobra.Command {
	f := calmFlags{scenario: calm.NewScenario(defaultCalmTileCount)}
	command := &cobra.Command{
		Use:   "calm",
		Short: "Count the false AGREED results of trusting the last residual estimate, and of the default",
		Long: "Count the false AGREED results of trusting the last residual estimate, and of the default.\n\n" +
			"Both policies answer the same reads. The exit status is 1 if the default gave a wrong answer.",
		Example: "  sheaf-experiment calm --plot calm.svg\n" +
			"  sheaf-experiment calm --tiles 2000 --duration 30s\n" +
			"  sheaf-experiment calm --processes --networks degraded",
		Args: cobra.NoArgs,
		RunE: f.runScenarios,
	}
	flags, s := command.Flags(), &f.scenario
	flags.SortFlags = false
	flags.IntVar(&s.TileCount, "tiles", s.TileCount, fmt.Sprintf("number of tiles, each on a node of its own; %d with --processes unless set", defaultCalmProcessCount))
	flags.DurationVar(&s.Duration, "duration", s.Duration, "measured time")
	flags.Uint64Var(&s.Seed, "seed", s.Seed, "seed of the topology, the load, the faults and the simulator")
	flags.Float64Var(&s.BusiestRate, "busiest-rate", s.BusiestRate, "writes per second to the busiest overlap, half from each side")
	flags.StringSliceVar(&f.networkNames, "networks", []string{"degraded", "healthy"}, "`names` of the conditions to run; degraded is 2% loss and 500 ms pauses")
	flags.BoolVar(&f.usesProcesses, "processes", false, "run node processes under the checker of 'sheaf verify' instead of the simulator")
	flags.StringVar(&f.plotPath, "plot", "", "write an SVG plot to this `file`")
	command.MarkFlagsMutuallyExclusive("processes", "plot")
	command.AddCommand(newCalmStatusCommand())
	return command
}

func (f *calmFlags) listScenarios() (scenarios []calm.Scenario, err error) {
	if len(f.networkNames) == 0 {
		return nil, errors.New("--networks is empty, expected degraded, healthy or both")
	}
	for _, name := range f.networkNames {
		scenario := f.scenario
		if err := scenario.SetNetwork(name); err != nil {
			return nil, err
		}
		scenarios = append(scenarios, scenario)
	}
	return scenarios, f.scenario.Validate()
}

func (f *calmFlags) runScenarios(command *cobra.Command, _ []string) error {
	group, ctx := errgroup.WithContext(command.Context())
	run := calm.Simulate
	if f.usesProcesses {
		binaryPath, err := os.Executable()
		if err != nil {
			return err
		}
		if !command.Flags().Changed("tiles") {
			f.scenario.TileCount = defaultCalmProcessCount
		}
		run = func(ctx context.Context, scenario calm.Scenario) (*calm.Outcome, error) {
			return calm.RunProcesses(ctx, scenario, binaryPath)
		}
		group.SetLimit(1) // The runs would compete for this machine's cores.
	}
	scenarios, err := f.listScenarios()
	if err != nil {
		return err
	}
	outcomes := make([]*calm.Outcome, len(scenarios))
	for index, scenario := range scenarios {
		group.Go(func() (err error) {
			start := time.Now()
			if outcomes[index], err = run(ctx, scenario); err != nil {
				return fmt.Errorf("network %s: %w", scenario.GetNetworkName(), err)
			}
			command.PrintErrf("ran network %s in %.0fs\n", scenario.GetNetworkName(), time.Since(start).Seconds())
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	err = calm.WriteTables(command.OutOrStdout(), outcomes)
	if f.plotPath != "" {
		err = errors.Join(err, plot.WriteFile(f.plotPath, calm.BuildCharts(outcomes)...))
	}
	for _, outcome := range outcomes {
		err = errors.Join(err, outcome.Err())
	}
	return err
}

func newCalmStatusCommand() *cobra.Command {
	var options calm.StatusOptions
	command := &cobra.Command{
		Use:   "status",
		Short: "Check that a local cluster is reported as settled only when it is, and time 'sheaf status --wait'",
		Long: "Check that a local cluster is reported as settled only when it is, and time 'sheaf status --wait'.\n\n" +
			"Each trial pauses one node, writes across its overlaps, surveys the cluster and resumes the node.",
		Example: "  sheaf-experiment calm status --tiles 2000 --nodes 200",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.BinaryPath, err = exec.LookPath(options.BinaryPath); err != nil {
				return fmt.Errorf("--binary: %w", err)
			}
			trials, err := calm.RunStatusTrials(command.Context(), options)
			if err != nil {
				return err
			}
			return calm.WriteStatusTable(command.OutOrStdout(), trials)
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.BinaryPath, "binary", "sheaf", "sheaf executable `file` that runs the nodes and 'sheaf status'")
	flags.IntVar(&options.City.TileCount, "tiles", defaultStatusTileCount, "number of tiles, with 20 overlaps for each")
	flags.IntVar(&options.City.NodeCount, "nodes", 0, "number of node processes (default one for each tile)")
	flags.IntVar(&options.TrialCount, "trials", 5, "number of trials")
	flags.BoolVar(&options.IsDegraded, "degraded", false, "drop 2% of the peer datagrams, and pause every node for 500 ms about every 20 s")
	flags.Uint64Var(&options.City.Seed, "seed", 1, "seed of the topology and of the choice of nodes")
	return command
}
