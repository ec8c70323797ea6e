package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/dev"
)

func init() { commandConstructors = append(commandConstructors, newDevCommand) }

func newDevCommand() *cobra.Command {
	var options dev.Options
	command := &cobra.Command{
		Use:   "dev [--topology FILE] [--data-dir DIR]",
		Short: "Run a whole cluster on this host, with moving trains and the dashboard",
		Long: "Run a whole cluster on this host, one process for each node, until Ctrl-C. Simulated trains write to it, and\n" +
			"the dashboard can inject faults. The remaining flags are those of 'sheaf node' and apply to every node.",
		Example: "  sheaf dev\n  sheaf dev --topology city.json --data-dir data --trains 0",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.TopologyPath, "topology", "", "topology `file` (default a small city)")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` that keeps the data and logs for the next run (default a temporary one)")
	flags.IntVar(&options.BasePort, "base-port", dev.DefaultBasePort, "first `port` of the small city, and the client port of its first node")
	flags.StringVar(&options.DashboardAddress, "dashboard-address", "", "loopback `address` of the dashboard (default "+dev.DefaultDashboardAddress+" or, if that is taken, a free port)")
	trainCount := flags.Int("trains", 0, "`number` of simulated trains (default one for every 5 overlaps, at most 200)")
	flags.IntVar(&options.SiteCount, "sites", 0, "`number` of sites of the small city (default none)")
	registerSiteRoundTripsFlag(flags, &options.SiteRoundTrips)
	command.MarkFlagsMutuallyExclusive("topology", "base-port")
	command.MarkFlagsMutuallyExclusive("topology", "sites")
	listNodeArguments := addNodeFlags(command)

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if flags.Changed("trains") {
			options.TrainCount = trainCount
		}
		if flags.Changed("topology") && options.TopologyPath == "" {
			return errors.New("--topology is empty, expected a file")
		}
		if options.BinaryPath, err = os.Executable(); err != nil {
			return err
		}
		options.CommandName, options.CredentialsDirectory, options.NodeFlags = os.Args[0], credentialsDirectory, listNodeArguments()
		// Closing the terminal also shuts down cleanly and removes the temporary directory, unless under nohup.
		ctx := command.Context()
		if !signal.Ignored(syscall.SIGHUP) {
			var stop context.CancelFunc
			ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
			defer stop()
		}
		return dev.Run(ctx, options, command.OutOrStdout())
	}
	command.AddCommand(
		newFaultCommand("kill MACHINE", "Kill every node of one machine of a running 'sheaf dev', and keep it down"),
		newFaultCommand("start MACHINE", "Start a machine that 'sheaf dev kill' has killed"),
		newFaultCommand("degrade MACHINE KIND", fmt.Sprintf("Give a machine of a running 'sheaf dev' one of the faults %v", dev.Degradations)),
		newFaultCommand("heal", "End every fault of a running 'sheaf dev'"),
	)
	return command
}

// newFaultCommand sends the action that KIND names, or else the first word of usage.
func newFaultCommand(usage, description string) *cobra.Command {
	command := &cobra.Command{Use: usage, Short: description, Args: cobra.ExactArgs(strings.Count(usage, " "))}
	address := command.Flags().String("dashboard-address", dev.DefaultDashboardAddress, "`address` of the dashboard of 'sheaf dev'")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		fault := dev.Fault{Action: command.Name()}
		if len(arguments) > 0 {
			if fault.Machine = arguments[0]; fault.Machine == "" {
				return errors.New("MACHINE is empty, expected the name of a machine")
			}
		}
		if len(arguments) > 1 {
			if fault.Action = arguments[1]; !slices.Contains(dev.Degradations, localcluster.FaultKind(fault.Action)) {
				return fmt.Errorf("KIND is %q, expected one of %q", fault.Action, dev.Degradations)
			}
		}
		message, err := dev.SendFault(command.Context(), *address, credentialsDirectory, fault)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), message)
		}
		return err
	}
	return command
}
