// Command sheaf runs, queries and tests a Sheafstore cluster.
package main

import (
	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/cmd/internal/cli"
	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
)

// commandConstructors lists the subcommands. Each command's file adds its constructor in init.
var commandConstructors []func() *cobra.Command

// credentialsDirectory is the value of --credentials, which every command takes.
var credentialsDirectory string

func newRootCommand() *cobra.Command {
	root := cli.NewRootCommand("sheaf", "Sheafstore keeps overlapping tiles consistent and proves when they agree", &credentialsDirectory)
	root.AddCommand(cli.NewNodeCommand(nil))
	for _, newCommand := range commandConstructors {
		root.AddCommand(newCommand())
	}
	return root
}

func main() {
	supervisor.RestoreProcessName()
	cli.ExecuteCommand(newRootCommand())
}
