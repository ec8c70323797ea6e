package main

import (
	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func init() { commandConstructors = append(commandConstructors, newDeleteCommand) }

func newDeleteCommand() *cobra.Command {
	var flags writeFlags
	command := &cobra.Command{
		Use:     "delete TILE STRIP FIELD KEY",
		Short:   "Delete one key and wait until that is durable on two machines",
		Example: "  sheaf delete west west-tunnel position train-7",
		Args:    checkArgumentCount(4),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.runWrite(command, arguments, func(_ *client.Client, write *sheafv1.Write) error {
				write.Delete = true
				return nil
			})
		},
	}
	flags.register(command)
	acceptNegativeNumbers(command)
	return command
}
