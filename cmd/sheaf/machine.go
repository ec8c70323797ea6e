package main

import (
	"errors"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sarnhold-transit/sheafstore/cmd/internal/cli"
	"github.com/sarnhold-transit/sheafstore/internal/platform/daemon"
	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
)

func init() { commandConstructors = append(commandConstructors, newMachineCommand) }

// singleNodeFlagNames lists the flags of sheaf node that must not be given to several nodes or repeated
// on every restart.
var singleNodeFlagNames = []string{"topology", "name", "data-dir", "bootstrap", "trust-local-disk", "pprof-address"}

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
	var topologyPath string
	options := supervisor.Options{Output: os.Stderr}
	command := &cobra.Command{
		Use:   "machine --topology FILE --name MACHINE --data-dir DIR [--bootstrap]",
		Short: "Run and supervise the nodes of one machine",
		Long: "Run the nodes of one machine, one process each, and restart any that exits. The remaining flags are\n" +
			"those of 'sheaf node' and apply to every node. The nodes log to standard error.\n\n" +
			"SIGHUP reads FILE again and, if 'sheaf topology diff' accepts the step, restarts the nodes one at a time,\n" +
			"each after the previous one is ready. SIGTERM and SIGINT stop the nodes.",
		Example: "  sheaf machine --topology city.json --name m0 --data-dir /var/lib/sheaf --credentials /etc/sheaf/credentials",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&topologyPath, "topology", "", "topology `file`")
	flags.StringVar(&options.Machine, "name", "", "name of this `machine` in the topology")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "`directory` that receives nodes/NODE for each node; created if missing")
	flags.BoolVar(&options.Bootstrap, "bootstrap", false, "pass --bootstrap to each node until it has been ready once")
	for _, name := range []string{"topology", "name", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	listNodeArguments := addNodeFlags(command)

	command.RunE = func(command *cobra.Command, _ []string) error {
		reloads := make(chan os.Signal, 1)
		signal.Notify(reloads, syscall.SIGHUP)
		defer signal.Stop(reloads)
		if options.Machine == "" || options.DataDirectory == "" {
			return errors.New("--name and --data-dir must not be empty")
		}
		logOutput := daemon.NewLogWriter(os.Stderr)
		defer logOutput.Flush()
		logger, err := cli.NewLogger(logOutput, flags.Lookup("log-format").Value.String(), flags.Lookup("log-level").Value.String())
		if err != nil {
			return err
		}
		if options.BinaryPath, err = os.Executable(); err != nil {
			return err
		}
		options.CredentialsDirectory, options.NodeFlags = credentialsDirectory, listNodeArguments()
		return supervisor.RunMachine(command.Context(), topologyPath, options, reloads, logger.With("machine", options.Machine))
	}
	return command
}
