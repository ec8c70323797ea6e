package main

import (
	"cmp"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/mixing"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/plot"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// mixingFlags holds the flags that mixing and mixing rounds share.
type mixingFlags struct {
	options  mixing.Options
	shapes   []string
	plotPath string
}

func (f *mixingFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&f.shapes, "shapes", []string{"corridor", "ring"}, "`names` of the shapes to run")
	flags.Uint64Var(&f.options.Seed, "seed", 1, "seed of the offsets, the writes and the simulator")
	flags.StringVar(&f.plotPath, "plot", "", "write an SVG plot to this `file`")
}

func (f *mixingFlags) writePlot(charts []plot.Chart) error {
	switch {
	case f.plotPath == "":
		return nil
	case len(charts) == 0:
		return fmt.Errorf("--plot is %q, but nothing that ran has a plot", f.plotPath)
	}
	return plot.WriteFile(f.plotPath, charts...)
}

func newMixingCommand() *cobra.Command {
	var f mixingFlags
	var scenarioNames []string
	var usesProcesses bool
	command := &cobra.Command{
		Use:   "mixing",
		Short: "Measure how fast a write spreads over a long corridor and a ring",
		Long: "Measure how fast a write spreads over a strip that a long line of tiles shares, with offsets on every\n" +
			"overlap. Each scenario gets a new cluster. It exits with status 1 if a tile shows a wrong value.",
		Example: "  sheaf-experiment mixing\n  sheaf-experiment mixing --processes --nodes 48 --scenarios healthy,dead-relays",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if usesProcesses {
				if f.options.BinaryPath, err = os.Executable(); err != nil {
					return err
				}
			}
			return f.runScenarios(command, scenarioNames)
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&scenarioNames, "scenarios", mixing.ListScenarioNames(), "`names` of the scenarios to run")
	flags.IntVar(&f.options.TileCount, "tiles", 1000, "number of tiles")
	flags.IntVar(&f.options.NodeCount, "nodes", 0, "number of nodes; every hop still crosses nodes (default one for each tile)")
	flags.IntVar(&f.options.TilesPerMachine, "tiles-per-machine", 0, "put this many consecutive tiles in one failure domain (default one for each node)")
	flags.IntVar(&f.options.WriteCount, "writes", 200, "number of writes in a scenario")
	flags.IntVar(&f.options.WritesPerSecond, "rate", 20, "writes per second")
	flags.BoolVar(&usesProcesses, "processes", false, "start node processes instead of the simulator")
	flags.StringVar(&f.options.ParentDirectory, "data-dir", "", "`directory` under which the processes keep their data (default $TMPDIR)")
	f.register(command)
	command.AddCommand(newMixingRoundsCommand(), newMixingCostCommand())
	return command
}

func (f *mixingFlags) runScenarios(command *cobra.Command, names []string) error {
	var scenarios []mixing.Scenario
	for _, name := range names {
		scenario, err := mixing.FindScenario(name)
		for _, shape := range f.shapes {
			f.options.Shape = generate.Shape(shape)
			err = cmp.Or(err, f.options.Validate(scenario))
		}
		if err != nil {
			return err
		}
		scenarios = append(scenarios, scenario)
	}
	var results []*mixing.Result
	for _, shape := range f.shapes {
		f.options.Shape = generate.Shape(shape)
		for _, scenario := range scenarios {
			result, err := mixing.Run(command.Context(), scenario, f.options)
			if err != nil {
				return err
			}
			if _, err := fmt.Fprintln(command.OutOrStdout(), result); err != nil {
				return err
			}
			results = append(results, result)
		}
	}
	return f.writePlot(mixing.PlotLatencies(results))
}

func newMixingRoundsCommand() *cobra.Command {
	var f mixingFlags
	var tileCounts []int
	command := &cobra.Command{
		Use:   "rounds",
		Short: "Count the rounds of diffusion, neighbour joins and the broadcast against λ₂",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var rows []mixing.Rounds
			for _, shape := range f.shapes {
				for _, tileCount := range tileCounts {
					row, err := mixing.MeasureRounds(command.Context(), mixing.Layout{Shape: generate.Shape(shape), TileCount: tileCount, Seed: f.options.Seed})
					if err != nil {
						return err
					}
					rows = append(rows, row)
				}
			}
			if err := mixing.WriteRounds(command.OutOrStdout(), rows); err != nil {
				return err
			}
			return f.writePlot(mixing.PlotRounds(rows))
		},
	}
	command.Flags().IntSliceVar(&tileCounts, "tiles", []int{16, 32, 64, 125, 250, 500, 1000}, "`numbers` of tiles; the time of diffusion grows with the cube")
	f.register(command)
	return command
}

func newMixingCostCommand() *cobra.Command {
	var tileCount int
	var seed uint64
	command := &cobra.Command{
		Use:   "cost",
		Short: "Count the datagrams and fsyncs of one write to a wide strip of a simulated, watched city",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			costs, err := mixing.MeasureCosts(command.Context(), tileCount, seed)
			if err != nil {
				return err
			}
			return mixing.WriteCosts(command.OutOrStdout(), costs)
		},
	}
	command.Flags().IntVar(&tileCount, "tiles", 2000, "number of tiles")
	command.Flags().Uint64Var(&seed, "seed", 1, "seed of the city, the writes and the simulator")
	return command
}
