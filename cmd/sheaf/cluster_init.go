package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

var errClusterExists = errors.New("it has a cluster state, so the cluster exists already and nothing was created")

// initRetryInterval spaces the attempts of --wait.
const initRetryInterval = 500 * time.Millisecond

type initFlags struct {
	clientFlags
	abandonedIdentities []string
	waits               bool
	waitTimeout         time.Duration
}

func newInitCommand() *cobra.Command {
	var flags initFlags
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a new cluster on the nodes that run",
		Long: "Create a new cluster on the nodes that run. The others' tiles start on these, and they join when they start.\n" +
			"The running nodes must be empty, have the same topology file, and be on at least two machines.\n\n" +
			"If a node has run in a cluster before, its data may be in another directory, so --abandon must name that cluster.\n" +
			"If the missing nodes hold an existing cluster, this creates a second, empty one, which refuses them.",
		Example: "  sheaf cluster init --wait --topology city.json --credentials credentials",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.run(command.Context(), command.OutOrStdout())
		},
	}
	flags.register(command)
	command.Flags().StringSliceVar(&flags.abandonedIdentities, "abandon", nil, "give up the data of the earlier clusters with these `identities`")
	command.Flags().BoolVar(&flags.waits, "wait", false, "wait until every node of the file runs")
	command.Flags().DurationVar(&flags.waitTimeout, "timeout", 5*time.Minute, "time after which --wait fails")
	cobra.CheckErr(command.Flags().MarkHidden("json"))
	return command
}

func (f *initFlags) run(ctx context.Context, output io.Writer) error {
	for _, identity := range f.abandonedIdentities {
		if _, err := topology.ParseIdentity(identity); err != nil {
			return fmt.Errorf("--abandon: %w", err)
		}
	}
	deadline := time.Now().Add(f.waitTimeout)
	for {
		err := f.initCluster(ctx, output)
		if !f.waits || !isAwaitable(err) {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("--timeout of %v passed: %w", f.waitTimeout, err)
		}
		if wait.Sleep(ctx, initRetryInterval) != nil {
			return err
		}
	}
}

// initCluster first asks on the client ports, where a cluster also answers that does not know the called node.
func (f *initFlags) initCluster(ctx context.Context, output io.Writer) error {
	store, err := f.connect(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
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
	if f.waits && len(missingNames) > 0 {
		return unmetConditionError{fmt.Errorf("these nodes do not answer: %q", missingNames)}
	}
	request := &sheafv1.InitClusterRequest{AbandonedIdentities: f.abandonedIdentities}
	if _, err := store.Service(creator.ClientAddress).InitCluster(ctx, request); err != nil {
		return fmt.Errorf("node %q: %w", creator.Name, err)
	}
	fmt.Fprintf(output, "created the cluster on %d of %d nodes\n", len(routing.Nodes)-len(missingNames), len(routing.Nodes))
	if len(missingNames) > 0 {
		fmt.Fprintf(output, "these nodes join when they start: %q\n", missingNames)
	}
	return nil
}
