package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

var errClusterExists = errors.New("it has a cluster state, so the cluster exists already and nothing was created")

func newInitCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a new cluster without the nodes that do not run",
		Long: "Create a new cluster without the nodes that do not run. Their tiles start on other nodes, and they join when they start.\n" +
			"The running nodes must be empty, have the same topology file, and be on at least two machines.\n\n" +
			"If the missing nodes hold an existing cluster, this creates a second, empty one, which refuses them.",
		Example: "  sheaf cluster init --topology city.json --credentials credentials",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			store, err := flags.connect(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			return initCluster(command.Context(), store, command.OutOrStdout())
		},
	}
	flags.register(command)
	cobra.CheckErr(command.Flags().MarkHidden("json"))
	return command
}

// initCluster first asks on the client ports, where a cluster also answers that does not know the called node.
func initCluster(ctx context.Context, store *client.Client, output io.Writer) error {
	routing, err := store.GetTopologyOutline(ctx)
	if err != nil {
		return err
	}
	probeErrors := callNodes(ctx, routing.Nodes, func(ctx context.Context, node *sheafv1.NodeRoute) error {
		status, err := store.GetNodeStatus(ctx, node.ClientAddress)
		if status.GetRevision() > 0 {
			return errClusterExists
		}
		return err
	})
	var creator *sheafv1.NodeRoute
	var missingNames []string
	for index, node := range routing.Nodes {
		switch err := probeErrors[index]; {
		case errors.Is(err, errClusterExists):
			return err
		case err != nil:
			missingNames = append(missingNames, node.Name)
		case node.Name > creator.GetName():
			creator = node
		}
	}
	if creator == nil {
		return errors.Join(probeErrors...)
	}
	if _, err := store.Service(creator.ClientAddress).InitCluster(ctx, new(sheafv1.InitClusterRequest)); err != nil {
		return fmt.Errorf("node %q: %w", creator.Name, err)
	}
	fmt.Fprintf(output, "created the cluster on %d of %d nodes\n", len(routing.Nodes)-len(missingNames), len(routing.Nodes))
	if len(missingNames) > 0 {
		fmt.Fprintf(output, "these nodes join when they start: %q\n", missingNames)
	}
	return nil
}
