package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyCalibrateCommand)
}

func newTopologyCalibrateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "calibrate FILE",
		Short: "Print a topology whose offsets close around every loop",
		Long: "Print a topology with the nearest integer offsets that close around every loop, and list what moved on\n" +
			"standard error. A map with \"fixed\": true is kept. The generation is not changed.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			file, err := topology.Load(arguments[0])
			if err != nil {
				return err
			}
			adjustments, err := topology.Calibrate(file)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			for _, moved := range adjustments {
				fmt.Fprintf(command.ErrOrStderr(), "overlap %q, strip %q, field %q, tile %q: offset %d -> %d (%+d)\n",
					moved.Overlap, moved.Strip, moved.Field, moved.Tile, moved.OldOffset, moved.NewOffset, moved.NewOffset-moved.OldOffset)
			}
			fmt.Fprintf(command.ErrOrStderr(), "offsets moved: %d; every loop closes\n", len(adjustments))
			return printDocument(command.OutOrStdout(), file.WriteWithBase)
		},
	}
}
