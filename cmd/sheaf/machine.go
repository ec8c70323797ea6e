package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/cmd/internal/cli"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/daemon"
	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
)

func init() { commandConstructors = append(commandConstructors, newMachineCommand) }

// noNodeExitStatus is EX_CONFIG of sysexits.h. deploy/sheaf.service does not restart after it.
const noNodeExitStatus = 78

// singleNodeFlagNames lists the flags of sheaf node that must not be given to several nodes or repeated
// on every restart.
var singleNodeFlagNames = []string{"topology", "name", "data-dir", "bootstrap", "recreate-lost-logs", "trust-local-disk", "pprof-address", "machine", "peer-listen-address"}

// addNodeFlags adds the other flags of sheaf node to command, and returns a function that lists those
// that were set, as arguments of sheaf node.
func addNodeFlags(command *cobra.Command) (listArguments func() []string) {
	var flags []*pflag.Flag
	cli.NewNodeCommand(nil).Flags().VisitAll(func(flag *pflag.Flag) {
		if !slices.Contains(singleNodeFlagNames, flag.Name) {
			command.Flags().AddFlag(flag)
			flags = append(flags, flag)
		}
	})
	return func() (arguments []string) {
		for _, flag := range flags {
			if flag.Changed {
				arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
			}
		}
		return arguments
	}
}

func newMachineCommand() *cobra.Command {
	options := supervisor.MachineOptions{Options: supervisor.Options{BinaryPath: supervisor.RunningExecutable, Output: os.Stderr}}
	command := &cobra.Command{
		Use:   "machine --topology FILE --name MACHINE --data-dir DIR [--bootstrap]",
		Short: "Run and supervise the nodes of one machine",
		Long: "Run the nodes of one machine, one process each, and restart any that exits. The remaining flags are\n" +
			"those of 'sheaf node' and apply to every node. The nodes log to standard error.\n\n" +
			"The nodes are those that FILE lists and those that have data in DIR. A restart does not apply a changed FILE.\n" +
			"SIGHUP starts the nodes that FILE adds to this machine, and submits FILE as 'sheaf topology apply' does, which\n" +
			"needs admin.token. A node that is removed exits and is not restarted. SIGTERM and SIGINT stop the nodes.\n" +
			"'sheaf machine reload' does what SIGHUP does, and waits for the result.\n" +
			"The exit status is 78 if the machine has no node, as after its removal.",
		Example: "  sheaf machine --topology city.json --name m0 --data-dir /var/lib/sheaf --credentials /etc/sheaf/credentials",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&options.TopologyPath, "topology", "", "topology `file`")
	flags.StringVar(&options.Machine, "name", "", "name of this `machine` in the topology")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` that receives nodes/NODE for each node; created if missing")
	flags.BoolVar(&options.Bootstrap, "bootstrap", false, "pass --bootstrap to each node until it has been ready once")
	for _, name := range []string{"topology", "name", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	addControlSocketFlag(flags, &options.ControlSocketPath)
	listNodeArguments := addNodeFlags(command)
	command.AddCommand(newReloadCommand())

	command.RunE = func(command *cobra.Command, _ []string) error {
		reloads := make(chan os.Signal, 1)
		signal.Notify(reloads, syscall.SIGHUP)
		defer signal.Stop(reloads)
		if options.Machine == "" || options.DataDirectory == "" {
			return errors.New("--name and --data-dir must not be empty")
		}
		if identity := flags.Lookup("identity"); identity.Changed {
			if _, err := topology.ParseIdentity(identity.Value.String()); err != nil {
				return fmt.Errorf("--identity: %w", err)
			}
		}
		logOutput := daemon.NewLogWriter(os.Stderr)
		defer logOutput.Flush()
		logger, err := cli.NewLogger(logOutput, flags.Lookup("log-format").Value.String(), flags.Lookup("log-level").Value.String())
		if err != nil {
			return err
		}
		options.CredentialsDirectory, options.NodeFlags = credentialsDirectory, listNodeArguments()
		options.Reloads, options.Logger = reloads, logger.With("machine", options.Machine)
		options.Apply = func(ctx context.Context, clientAddresses []string, content []byte, isDryRun bool) error {
			return submitTopology(ctx, options.Logger, clientAddresses, content, isDryRun)
		}
		err = supervisor.RunMachine(command.Context(), options)
		if errors.Is(err, supervisor.ErrNoNode) {
			return &cli.ExitError{Err: err, Status: noNodeExitStatus}
		}
		return err
	}
	return command
}

// submitTopology is supervisor.MachineOptions.Apply. It logs what the change waits for.
func submitTopology(ctx context.Context, logger *slog.Logger, clientAddresses []string, content []byte, isDryRun bool) error {
	store, err := client.Connect(ctx, client.Config{Seeds: clientAddresses, CredentialsDirectory: credentialsDirectory})
	if err != nil {
		return err
	}
	defer store.Close()
	var refusals []string
	var loggedDetail string
	err = store.ApplyTopology(ctx, content, client.ApplyOptions{DryRun: isDryRun}, func(response *sheafv1.ApplyTopologyResponse) {
		if difference := response.Difference; difference != nil {
			if refusals = difference.Refusals; !isDryRun {
				logger.Info("applying the topology", "generation", difference.Generation, "change_count", len(difference.Changes))
				for _, warning := range difference.Warnings {
					logger.Warn(warning)
				}
			}
		}
		if detail := response.Progress.GetDetail(); detail != "" && detail != loggedDetail {
			loggedDetail = detail
			logger.Info("the reload is waiting", "detail", detail)
		}
	})
	if len(refusals) > 0 {
		return fmt.Errorf("%w: %s", supervisor.ErrRefused, strings.Join(refusals, "; "))
	}
	return err
}
