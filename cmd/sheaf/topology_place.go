package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyPlaceCommand)
}

func newTopologyPlaceCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "place FILE",
		Short: "Print a topology with its missing backups filled in",
		Long:  "Print a topology with its missing backups filled in, on nearby machines and evenly spread.\nBackups that the file already lists are kept, unless they would put two replicas in one site.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := topology.Load(arguments[0])
			if err != nil {
				return err
			}
			if err := topology.Place(file); err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			return printDocument(command.OutOrStdout(), file.WriteWithBase)
		},
	}
}
