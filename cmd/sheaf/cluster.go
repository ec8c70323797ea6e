package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

func init() { commandConstructors = append(commandConstructors, newClusterCommand) }

const (
	// nodeCallTimeout ends a call to a node that is silent.
	nodeCallTimeout = 3 * time.Second
	// maxConcurrentNodeCalls stays well below the usual limit of 1,024 file descriptors.
	maxConcurrentNodeCalls = 128
)

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "cluster", Short: "Change the state of a running cluster",
		// Without these two, cobra answers a mistyped subcommand with the help text and exit status 0.
		Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newAcceptDataLossCommand())
	command.AddCommand(newInitCommand(), newMoveTileCommand(), newDrainCommand(), newUndrainCommand(), newDeclareLostCommand())
	command.AddCommand(newFinalizeUpgradeCommand(), newResetClaimsCommand())
	return command
}

// callNodes returns the error of call for each of nodes.
func callNodes(ctx context.Context, nodes []*sheafv1.NodeRoute, call func(context.Context, *sheafv1.NodeRoute) error) []error {
	errs := make([]error, len(nodes))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentNodeCalls)
	for index, node := range nodes {
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
			defer cancel()
			if err := call(ctx, node); err != nil {
				errs[index] = fmt.Errorf("node %q: %w", node.Name, err)
			}
			return nil
		})
	}
	_ = calls.Wait() // No call returns an error to the group.
	return errs
}
