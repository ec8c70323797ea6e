package main

import (
	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench/floor"
)

func newBenchFloorCommand() *cobra.Command {
	var topologyPath, machineName, directory string
	var relayAddresses []string
	command := &cobra.Command{
		Use:   "floor --topology FILE --name MACHINE --data-dir DIR",
		Short: "Answer the probes of 'sheaf bench --floor-rate' on this machine",
		Long: "Answer the probes of 'sheaf bench --floor-rate' on this machine, until SIGTERM or SIGINT. It listens on\n" +
			"UDP, at the client_address of the machine's first node in name order.",
		Example: "  sheaf bench floor --topology city.json --name m0 --data-dir /var/lib/sheaf",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			compiled, err := topology.CompileScanned(topologyPath, topology.ScanNodes)
			if err != nil {
				return err
			}
			machines, err := floor.ResolveMachines(compiled.File)
			if err != nil {
				return err
			}
			if len(relayAddresses) > 0 {
				if err := machines.SetRelayAddresses(relayAddresses); err != nil {
					return err
				}
			}
			return floor.Respond(command.Context(), machines, machineName, directory)
		},
	}
	flags := command.Flags()
	flags.StringVar(&topologyPath, "topology", "", "topology `file`")
	flags.StringVar(&machineName, "name", "", "name of this `machine` in the topology")
	flags.StringVar(&directory, "data-dir", "", "existing `directory` on the nodes' disk, for a temporary file of 1 MiB")
	// A local 'sheaf bench' passes the addresses of the relay that delays the datagrams between sites.
	flags.StringArrayVar(&relayAddresses, "relay-address", nil, "`address` at which to reach the next machine")
	cobra.CheckErr(flags.MarkHidden("relay-address"))
	for _, name := range []string{"topology", "name", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}
