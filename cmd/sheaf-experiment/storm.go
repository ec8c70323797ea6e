package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/plot"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/storm"
)

const (
	// defaultStormTileCount keeps one simulation to about a minute.
	defaultStormTileCount = 200
	// bindingGossipBytesPerSecond is below what the busier nodes gossip under the city's writes.
	bindingGossipBytesPerSecond = 8000
)

// stormFlags holds the flags that storm and storm schedulers share.
type stormFlags struct {
	scenario                storm.Scenario
	faultNames, policyNames []string
	parallelCount           int
	plotPath                string
}

func (f *stormFlags) register(command *cobra.Command, faultNames, policyNames []string) {
	flags, s := command.Flags(), &f.scenario
	flags.SortFlags = false
	flags.IntVar(&s.TileCount, "tiles", s.TileCount, "number of tiles, each on a node of its own, with 20 overlaps for each")
	flags.IntVar(&s.KeysPerStrip, "keys-per-strip", s.KeysPerStrip, "number of keys of each strip")
	flags.Uint64Var(&s.Seed, "seed", s.Seed, "seed of the topology, the load and the simulator")
	flags.StringSliceVar(&f.faultNames, "faults", faultNames, fmt.Sprintf("`names` of the partitions to run, from %v", storm.ListFaultNames()))
	flags.StringSliceVar(&f.policyNames, "policies", policyNames, "`names` of the gossip policies to run, from [residual uniform unbudgeted]")
	flags.Int64Var(&s.GossipBytesPerSecond, "gossip-bytes-per-second", s.GossipBytesPerSecond, "gossip budget of each node")
	flags.DurationVar(&s.RepairDelay, "repair-delay", s.RepairDelay, "silence after which the controller replaces a replica")
	flags.DurationVar(&s.SteadyDuration, "steady", s.SteadyDuration, "measured time before the cut")
	flags.DurationVar(&s.CutDuration, "cut", s.CutDuration, "length of the partition")
	flags.DurationVar(&s.HealedDuration, "healed", s.HealedDuration, "measured time after the heal")
	flags.IntVar(&f.parallelCount, "parallel", 2, "number of simulations that run at a time")
	flags.StringVar(&f.plotPath, "plot", "", "write an SVG plot to this `file`")
}

func (f *stormFlags) listScenarios() (scenarios []storm.Scenario, err error) {
	if f.parallelCount < 1 || len(f.faultNames) == 0 || len(f.policyNames) == 0 {
		return nil, fmt.Errorf("--parallel is %d, --faults is %q and --policies is %q, expected at least one of each", f.parallelCount, f.faultNames, f.policyNames)
	}
	for _, faultName := range f.faultNames {
		for _, policyName := range f.policyNames {
			scenario := f.scenario
			if scenario.Fault, err = storm.FindFault(faultName); err != nil {
				return nil, err
			}
			if err := scenario.Policy.Set(policyName); err != nil {
				return nil, err
			}
			scenarios = append(scenarios, scenario)
		}
	}
	return scenarios, f.scenario.Validate()
}

func (f *stormFlags) writePlot(charts []plot.Chart) error {
	if f.plotPath == "" {
		return nil
	}
	return plot.WriteFile(f.plotPath, charts...)
}

// runStormScenarios returns the outcomes in the order of the flags.
func runStormScenarios[Outcome any](command *cobra.Command, f *stormFlags, run func(context.Context, storm.Scenario) (Outcome, error)) ([]Outcome, error) {
	scenarios, err := f.listScenarios()
	if err != nil {
		return nil, err
	}
	outcomes := make([]Outcome, len(scenarios))
	group, ctx := errgroup.WithContext(command.Context())
	group.SetLimit(f.parallelCount)
	for index, scenario := range scenarios {
		group.Go(func() (err error) {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			start := time.Now()
			if outcomes[index], err = run(ctx, scenario); err != nil {
				return fmt.Errorf("fault %s, policy %s: %w", scenario.Fault.Name, scenario.Policy, err)
			}
			command.PrintErrf("ran fault %s, policy %s in %.0fs\n", scenario.Fault.Name, scenario.Policy, time.Since(start).Seconds())
			return nil
		})
	}
	return outcomes, group.Wait()
}

func newStormCommand() *cobra.Command {
	f := stormFlags{scenario: storm.NewScenario(defaultStormTileCount)}
	var usesProcesses bool
	command := &cobra.Command{
		Use:   "storm",
		Short: "Cut off 15% of the tiles under the city load, heal, and compare with steady state",
		Example: "  sheaf-experiment storm --faults capped --policies unbudgeted,residual --plot storm.svg\n" +
			"  sheaf-experiment storm --tiles 2000 --parallel 6\n" +
			"  sudo sheaf-experiment storm --processes --tiles 60",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			run := storm.Simulate
			if usesProcesses {
				if !storm.IsNamespaceNew() {
					return storm.RunInNewNamespace(command.Context(), os.Args[1:])
				}
				// The runs share the namespace's rules and this machine's cores.
				run, f.parallelCount = storm.RunProcesses, 1
			}
			outcomes, err := runStormScenarios(command, &f, run)
			if err != nil {
				return err
			}
			if err := storm.WriteTable(command.OutOrStdout(), outcomes); err != nil {
				return err
			}
			return f.writePlot(storm.BuildCharts(outcomes))
		},
	}
	f.register(command, storm.ListFaultNames(), []string{"residual"})
	command.Flags().BoolVar(&usesProcesses, "processes", false,
		"run node processes in a new network namespace instead of the simulator; needs root, ip, nft and tc")
	command.MarkFlagsMutuallyExclusive("processes", "parallel")
	command.AddCommand(newSchedulersCommand())
	return command
}

func newSchedulersCommand() *cobra.Command {
	f := stormFlags{scenario: storm.NewScenario(defaultStormTileCount)}
	f.scenario.GossipBytesPerSecond = bindingGossipBytesPerSecond
	command := &cobra.Command{
		Use:   "schedulers",
		Short: "Compare the energy after a heal under each gossip policy, at an equal budget and with no readers",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			outcomes, err := runStormScenarios(command, &f, storm.SimulateEnergy)
			if err != nil {
				return err
			}
			if err := storm.WriteEnergyTable(command.OutOrStdout(), outcomes); err != nil {
				return err
			}
			return f.writePlot(storm.BuildEnergyCharts(outcomes))
		},
	}
	f.register(command, []string{"scattered"}, []string{"residual", "uniform", "unbudgeted"})
	return command
}
