package main

import (
	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
)

func newBenchMergeCommand() *cobra.Command {
	var output benchOutputFlags
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the JSON results of a run's shards into one report",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			results := make([]*bench.Result, len(paths))
			for index, path := range paths {
				var err error
				if results[index], err = bench.LoadResult(path); err != nil {
					return err
				}
			}
			merged, err := bench.MergeResults(results)
			if err != nil {
				return err
			}
			return output.printResult(command, merged)
		},
	}
	output.register(command.Flags())
	return command
}
