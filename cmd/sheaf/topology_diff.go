package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyDiffCommand)
}

func newTopologyDiffCommand() *cobra.Command {
	var isJSON, allowsDataLoss bool
	command := &cobra.Command{
		Use:   "diff OLD NEW",
		Short: "List what a new generation changes, and refuse an unsafe one",
		Long:  "List what NEW changes in OLD. Exit with 1 if either is invalid, or if a change could lose data or redundancy.",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			previous, previousErr := topology.LoadTopology(arguments[0])
			next, nextErr := topology.LoadTopology(arguments[1])
			if err := errors.Join(previousErr, nextErr); err != nil {
				return err
			}
			difference := topology.Diff(previous, next, allowsDataLoss)
			difference.Refusals = append(difference.Refusals, gtfs.CheckAdditions(previous, next)...)
			var err error
			if isJSON {
				err = writeTopologyReport(command.OutOrStdout(), difference)
			} else {
				printTopologyDifference(command.OutOrStdout(), difference)
			}
			if len(difference.Refusals) > 0 {
				return fmt.Errorf("%s is not a safe successor of %s (unsafe changes: %d)", arguments[1], arguments[0], len(difference.Refusals))
			}
			if !isJSON {
				_, err = fmt.Fprintln(command.OutOrStdout(), "safe: 'sheaf topology apply' applies it with no restart")
			}
			return err
		},
	}
	addDeleteDataFlag(command, &allowsDataLoss)
	command.Flags().BoolVar(&isJSON, "json", false, "print the changes and refusals as JSON")
	return command
}
