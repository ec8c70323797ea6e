package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/topology"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyBalanceCommand)
}

// loadSurveyTimeout lets a survey reach the overloaded nodes that balancing is meant for.
const loadSurveyTimeout = 2 * time.Second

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
			loads, err := measureNodeLoads(command.Context(), store, file.Generation, duration)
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

// measureNodeLoads returns the cores that each node used during duration.
func measureNodeLoads(ctx context.Context, store *client.Client, generation uint64, duration time.Duration) (map[string]float64, error) {
	startTime := time.Now()
	before, err := surveyAllNodes(ctx, store, generation)
	if err != nil {
		return nil, err
	}
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(duration):
	}
	elapsed := time.Since(startTime)
	after, err := surveyAllNodes(ctx, store, generation)
	if err != nil {
		return nil, err
	}
	loads := map[string]float64{}
	for name, status := range after {
		if status.Incarnation != before[name].GetIncarnation() {
			return nil, fmt.Errorf("node %q restarted during the measurement", name)
		}
		loads[name] = (status.CpuSeconds - before[name].GetCpuSeconds()) / elapsed.Seconds()
	}
	return loads, nil
}

// surveyAllNodes returns each node's status by name, or an error unless all of them run generation.
func surveyAllNodes(ctx context.Context, store *client.Client, generation uint64) (map[string]*sheafv1.GetNodeStatusResponse, error) {
	status, err := store.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{IncludeNodes: true, Passive: true, TimeoutMs: uint32(loadSurveyTimeout.Milliseconds())})
	if err != nil {
		return nil, err
	}
	if len(status.UnreachableNodes) > 0 {
		return nil, fmt.Errorf("nodes %q did not answer, so their load is unknown", status.UnreachableNodes)
	}
	statuses := map[string]*sheafv1.GetNodeStatusResponse{}
	for _, node := range status.Nodes {
		if node.Generation != generation {
			return nil, fmt.Errorf("node %q runs generation %d, expected the file's generation %d", node.Node, node.Generation, generation)
		}
		statuses[node.Node] = node
	}
	return statuses, nil
}
