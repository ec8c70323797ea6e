// Command sheaf-experiment runs the storm, false calm and mixing experiments, and nodes with a baseline policy.
package main

import (
	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/cmd/internal/cli"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

func newNodeCommand() *cobra.Command {
	var policy gossip.Policy
	var hasColdBackups, usesHeartbeats bool
	command := cli.NewNodeCommand(func(config *node.Config) {
		config.GossipPolicy, config.HasColdBackups = policy, hasColdBackups
		if usesHeartbeats {
			config.IgnoresSuspicions, config.HeartbeatInterval = true, config.FailureTimeout/3
		}
	})
	command.Flags().BoolVar(&hasColdBackups, "cold-backups", false, "keep learned cells out of a tile's log until their strip is sealed")
	command.Flags().BoolVar(&usesHeartbeats, "heartbeats-only", false, "detect failures by three heartbeats for each --failure-timeout, and ignore suspicions")
	command.Flags().Var(&policy, "gossip-policy", "how overlaps share the gossip budget: residual, or the baselines uniform and unbudgeted")
	return command
}

func main() {
	root := cli.NewRootCommand("sheaf-experiment", "Run Sheafstore's experiments, in the simulator or on node processes", new(string))
	root.AddCommand(newStormCommand(), newCalmCommand(), newMixingCommand(), newPlotTrainsCommand(), newNodeCommand())
	cli.ExecuteCommand(root)
}
