package main

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// topologyCommandConstructors lists the subcommands of 'sheaf topology'.
var topologyCommandConstructors []func() *cobra.Command

func init() { commandConstructors = append(commandConstructors, newTopologyCommand) }

func newTopologyCommand() *cobra.Command {
	return newCommandGroup("topology", "Create, check and change topology files", topologyCommandConstructors)
}

// newCommandGroup returns a command that only holds subcommands.
func newCommandGroup(name, description string, constructors []func() *cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: description,
		// Without these two, cobra answers a mistyped subcommand with the help text and exit status 0.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	for _, newCommand := range constructors {
		command.AddCommand(newCommand())
	}
	return command
}

// addDeploymentFlags declares the flags that say where the tiles of a new topology run.
func addDeploymentFlags(command *cobra.Command, deployment *generate.Deployment) {
	deployment.GroupsNeighbours = true
	flags := command.Flags()
	flags.IntVar(&deployment.NodeCount, "nodes", 0, "number of nodes (default one for each of --hosts, or else for each tile)")
	flags.IntVar(&deployment.MachineCount, "machines", 0, "number of machines (default one for each host, or for every 4 nodes and at least 3)")
	flags.IntVar(&deployment.SiteCount, "sites", 0, "number of sites, at least 3, each with consecutive machines and neighbouring tiles (default none)")
	flags.Func("hosts", "comma-separated `hosts`, one for each machine (default 127.0.0.1 for all)", func(value string) error {
		for host := range strings.SplitSeq(value, ",") {
			if host = strings.Trim(strings.TrimSpace(host), "[]"); host != "" {
				deployment.Hosts = append(deployment.Hosts, host)
			}
		}
		if len(deployment.Hosts) == 0 {
			return errors.New("host count is 0, expected one for each machine")
		}
		return nil
	})
	flags.IntVar(&deployment.BasePort, "base-port", generate.DefaultBasePort, "first port on each host; each node takes two consecutive ports")
}
