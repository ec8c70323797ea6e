package main

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench/trains"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// tripsPerYear is a year of a line with a train every 4 minutes in each direction, for 18 hours a day.
const tripsPerYear = 365 * 18 * 15 * 2

func newBenchTrainsCommand() *cobra.Command {
	var options trains.Options
	local := bench.LocalOptions{UsesTLS: true, Generate: generate.Options{Shape: generate.ShapeCorridor}}
	command := &cobra.Command{
		Use:   "trains [flags] [-- NODE_FLAG...]",
		Short: "Move trains along a line, and sample the cluster's memory, disk and latency",
		Long: "Start a line on this machine, and run trips whose keys are created, handed from tile to tile and deleted, by\n" +
			"gateways that restart. It prints the samples as CSV, and exits with status 1 on a wrong answer or a failed call.",
		Example: "  sheaf bench trains --trips 20000 --duration 1m\n  sheaf bench trains -- --purge-delay 1s > year.csv",
		Args:    checkNodeFlagArguments,
		RunE: func(command *cobra.Command, nodeFlags []string) (err error) {
			if err := options.Validate(); err != nil {
				return err
			}
			if local.NodeFlags = nodeFlags; local.BinaryPath == "" {
				if local.BinaryPath, err = os.Executable(); err != nil {
					return err
				}
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(benchGCPercent)
			}
			cluster, err := bench.StartLocalCluster(command.Context(), local)
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			fmt.Fprintln(output, trains.SampleHeader)
			err = trains.Run(command.Context(), cluster, options, func(sample trains.Sample) { fmt.Fprintln(output, sample) })
			return errors.Join(err, cluster.CheckRunning(), cluster.Close())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&options.TripCount, "trips", tripsPerYear, "number of trips; the default is a year of one line")
	flags.DurationVar(&options.Duration, "duration", 4*time.Minute, "time within which the trips depart")
	flags.IntVar(&options.RestartCount, "restarts", 12, "number of restarts of each gateway")
	flags.DurationVar(&options.SampleInterval, "interval", 10*time.Second, "time between samples")
	flags.DurationVar(&options.IdleDuration, "idle", time.Minute, "time for which samples continue after the last arrival")
	flags.DurationVar(&options.Timeout, "timeout", time.Minute, "longest wait for a call, and for the last arrival")
	flags.IntVar(&local.Generate.TileCount, "tiles", 16, "number of tiles")
	flags.IntVar(&local.Generate.NodeCount, "nodes", 0, "number of node processes (default one for each tile)")
	flags.StringVar(&local.ParentDirectory, "data-dir", "", "parent `directory` of the data, on the disk under test (default $TMPDIR)")
	flags.BoolVar(&local.KeepsDirectory, "keep", false, "keep the data and the logs")
	flags.StringVar(&local.BinaryPath, "node-binary", "", "sheaf executable `file` of the nodes (default this one)")
	return command
}
