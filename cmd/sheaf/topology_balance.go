package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyBalanceCommand)
}

// maxStatusCallCount bounds the concurrent calls, and with them the TLS handshakes that wait for this machine's CPU.
const maxStatusCallCount = 64

func newTopologyBalanceCommand() *cobra.Command {
	var duration time.Duration
	var stepCount int
	command := &cobra.Command{
		Use:   "balance FILE",
		Short: "Measure a running cluster, and print a generation that moves nodes off its busiest machine",
		Long: "Measure each node's CPU use in the cluster that runs FILE, and print the next generation, in which nodes\n" +
			"move off the busiest machine to nearby ones. The moves are listed on standard error. The cluster is not changed.",
		Example: "  sheaf topology balance city.json --credentials credentials > next.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if duration < time.Second || stepCount < 1 {
				return fmt.Errorf("--duration is %v and --steps is %d, expected at least 1s and 1", duration, stepCount)
			}
			file, err := topology.Load(arguments[0])
			if err != nil {
				return err
			}
			store, err := (&clientFlags{topologyPath: arguments[0]}).connect(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			loads, err := measureNodeLoads(command.Context(), store, file, duration)
			if err != nil {
				return err
			}
			moves, err := topology.Balance(file, loads, stepCount)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			for _, move := range moves {
				fmt.Fprintf(command.ErrOrStderr(), "step %d: node %q moves from machine %q (then %.2f cores) to %q (then %.2f cores)\n",
					move.Step, move.Node, move.From, move.FromLoad, move.To, move.ToLoad)
			}
			fmt.Fprintf(command.ErrOrStderr(), "nodes moved: %d; generation: %d\n", len(moves), file.Generation)
			return file.Write(command.OutOrStdout())
		},
	}
	command.Flags().DurationVar(&duration, "duration", time.Minute, "time over which to measure; choose a period of peak load")
	command.Flags().IntVar(&stepCount, "steps", 1, "most machines to relieve; a running cluster takes only 1 in a generation, so use more only to plan a new cluster")
	return command
}

// measureNodeLoads returns the cores that each node of file used during duration.
func measureNodeLoads(ctx context.Context, store *client.Client, file *topology.File, duration time.Duration) (map[string]float64, error) {
	before, err := sampleNodes(ctx, store, file)
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(duration):
	}
	after, err := sampleNodes(ctx, store, file)
	if err != nil {
		return nil, err
	}
	loads := map[string]float64{}
	for index, node := range file.Nodes {
		if after[index].Incarnation != before[index].Incarnation {
			return nil, fmt.Errorf("node %q restarted during the measurement", node.Name)
		}
		loads[node.Name] = (after[index].CpuSeconds - before[index].CpuSeconds) / after[index].receivedAt.Sub(before[index].receivedAt).Seconds()
	}
	return loads, nil
}

type nodeSample struct {
	*sheafv1.GetNodeStatusResponse
	receivedAt time.Time
}

// sampleNodes asks each node directly. A survey would add work to the nodes that relay it, which may be the overloaded ones.
func sampleNodes(ctx context.Context, store *client.Client, file *topology.File) ([]nodeSample, error) {
	samples := make([]nodeSample, len(file.Nodes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxStatusCallCount)
	for index, node := range file.Nodes {
		group.Go(func() error {
			status, err := store.GetNodeStatus(ctx, node.ClientAddress)
			if err != nil {
				return fmt.Errorf("the load of node %q is unknown: %w", node.Name, err)
			}
			if status.Generation != file.Generation {
				return fmt.Errorf("node %q runs generation %d, expected the file's generation %d", node.Name, status.Generation, file.Generation)
			}
			samples[index] = nodeSample{status, time.Now()}
			return nil
		})
	}
	return samples, group.Wait()
}
