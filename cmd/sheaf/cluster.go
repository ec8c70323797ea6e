package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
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
	command.AddCommand(newFinalizeUpgradeCommand())
	return command
}

func newDeclareLostCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "declare-lost MACHINE",
		Short: "Declare that a machine's disk will never return, so that the tiles that wait for it go on",
		Long: "Declare that a machine's disk will never return, so that the tiles that wait for it go on. Power the machine\n" +
			"off first, and bring it back only with an empty data directory. No other machine may have an old or empty disk\n" +
			"until redundancy is restored, or acknowledged writes can be lost.\n\n" +
			"The declaration holds for the node processes that run now. Repeating the command is safe.",
		Example:           "  sheaf cluster declare-lost m2 --topology city.json --credentials credentials",
		Args:              checkArgumentCount(1),
		ValidArgsFunction: flags.completeArguments(listMachineNames),
		RunE: func(command *cobra.Command, arguments []string) error {
			store, err := flags.connect(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			return declareLost(command.Context(), store, arguments[0], command.OutOrStdout())
		},
	}
	flags.register(command)
	cobra.CheckErr(command.Flags().MarkHidden("json"))
	return command
}

func declareLost(ctx context.Context, store *client.Client, machine string, output io.Writer) error {
	routing, err := store.GetTopology(ctx)
	if err != nil {
		return err
	}
	var lost, survivors []*sheafv1.NodeRoute
	for _, node := range routing.Nodes {
		if node.Machine == machine {
			lost = append(lost, node)
		} else {
			survivors = append(survivors, node)
		}
	}
	if len(lost) == 0 {
		return fmt.Errorf("the topology has no machine %q", machine)
	}
	probeErrors := callNodes(ctx, lost, func(ctx context.Context, node *sheafv1.NodeRoute) error {
		_, err := store.GetNodeStatus(ctx, node.ClientAddress)
		return err
	})
	if index := slices.Index(probeErrors, nil); index >= 0 {
		return fmt.Errorf("node %q of machine %q still answers, so nothing was declared; power the machine off first", lost[index].Name, machine)
	}
	err = errors.Join(callNodes(ctx, survivors, func(ctx context.Context, node *sheafv1.NodeRoute) error {
		_, err := store.Service(node.ClientAddress).DeclareLost(ctx, &sheafv1.DeclareLostRequest{Machine: machine})
		return err
	})...)
	if err != nil {
		return fmt.Errorf("these nodes did not accept the declaration, so their tiles may still wait; repeat the command once they do:\n%w", err)
	}
	_, err = fmt.Fprintf(output, "machine %q is declared lost on all %d other nodes; bring it back only with an empty data directory\n", machine, len(survivors))
	return err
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
