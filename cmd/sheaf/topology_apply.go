package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyGetCommand, newTopologyApplyCommand)
}

func newTopologyGetCommand() *cobra.Command {
	var flags clientFlags
	var allowsStale bool
	var generation uint64
	command := &cobra.Command{
		Use:     "get",
		Short:   "Print the topology of a running cluster",
		Long:    "Print the topology of a running cluster, as it was applied. A tile's node is its first placement.\nIt fails without a controller, since only that knows the current generation.",
		Example: "  sheaf topology get > city.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			store, err := flags.connect(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			getFile := store.GetTopologyFile
			if allowsStale {
				getFile = store.GetTopologyFileAllowingStale
			}
			if command.Flags().Changed("generation") {
				getFile = func(ctx context.Context) (*sheafv1.GetTopologyFileResponse, error) {
					if generation == 0 {
						return nil, errors.New("--generation is 0, expected at least 1")
					}
					return store.GetEarlierTopologyFile(ctx, generation)
				}
			}
			response, err := getFile(command.Context())
			if err == nil {
				_, err = fmt.Fprint(command.OutOrStdout(), escapeJSON(topology.InsertBase(response.File, response.Generation)))
			}
			return err
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&allowsStale, "allow-stale", false, "without a controller, print the highest generation in reach, which may be outdated")
	command.Flags().Uint64Var(&generation, "generation", 0, "print this earlier generation, one of the last 100 whose differences fit in 4 MiB")
	cobra.CheckErr(command.Flags().MarkHidden("json"))
	return command
}

func newTopologyApplyCommand() *cobra.Command {
	var options client.ApplyOptions
	var basePath string
	command := newControlCommand(&cobra.Command{
		Use:   "apply FILE",
		Short: "Apply the next generation to a running cluster, and wait until every reachable node has it",
		Long: "Check FILE against the cluster's topology, apply it with no restart, and wait until every reachable node has it\n" +
			"and the new tiles are served. A node that is removed first hands its replicas over. A node that is added\n" +
			"can be started before or after, with FILE and an empty directory. Repeating the command is safe.",
		Example: "  sheaf topology get > city.json   # edit it, and raise its generation\n  sheaf topology apply --dry-run city.json\n  sheaf topology apply city.json",
		Args:    checkArgumentCount(1),
	}, nil, func(run *controlRun) (string, error) { return applyTopology(run, basePath, options) })
	command.Flags().StringVar(&basePath, "base", "", "the applied `file` from which FILE was edited, in place of its base_generation")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "print the changes, and apply nothing")
	addDeleteDataFlag(command, &options.DeleteData)
	command.Flags().BoolVar(&options.Revert, "revert", false, "apply FILE although it reverts or replaces a change made since its base")
	command.Flags().BoolVar(&options.AbandonWrites, "abandon-writes", false, "go on without the tiles whose machines are all declared lost, and without the writes that only they hold")
	return command
}

func addDeleteDataFlag(command *cobra.Command, allowsDataLoss *bool) {
	command.Flags().BoolVar(allowsDataLoss, "delete-data", false, "allow the removal of a tile, a field or a tile's strip; a strip's cells are deleted with its last tile")
}

// readEditedFile returns the content of the file at path, with the file at basePath as its base unless that is "".
func readEditedFile(path, basePath string) ([]byte, error) {
	if basePath == "" {
		return topology.ReadFile(path)
	}
	base, err := topology.LoadTopology(basePath)
	if err != nil {
		return nil, fmt.Errorf("--base: %w", err)
	}
	file, err := topology.Load(path)
	if err != nil {
		return nil, err
	}
	file.SetBase(base.File)
	var content bytes.Buffer
	err = file.WriteWithBase(&content)
	return content.Bytes(), err
}

func applyTopology(run *controlRun, basePath string, options client.ApplyOptions) (summary string, err error) {
	file, err := readEditedFile(run.arguments[0], basePath)
	if err != nil {
		return "", err
	}
	if options.AbandonWrites {
		if err := checkLostMachinesAreSilent(run.ctx, run.store); err != nil {
			return "", err
		}
	}
	var difference *sheafv1.TopologyDifference
	var unreachableNodes []string
	err = run.store.ApplyTopology(run.ctx, file, options, func(response *sheafv1.ApplyTopologyResponse) {
		if response.Difference != nil {
			difference = response.Difference
			if !run.printsJSON {
				printTopologyDifference(run.output, &topology.Difference{
					Changes: difference.Changes, Refusals: difference.Refusals, Warnings: difference.Warnings,
					RedefinedOverlapCount: int(difference.RedefinedOverlapCount),
				})
			}
		}
		unreachableNodes = response.UnreachableNodes
		run.printProgress(response, response.Progress)
	})
	switch generation := difference.GetGeneration(); {
	case options.DryRun && generation == difference.GetPreviousGeneration():
		return fmt.Sprintf("generation %d is applied already", generation), err
	case options.DryRun:
		return fmt.Sprintf("dry run: generation %d can replace generation %d; nothing was applied", generation, difference.GetPreviousGeneration()), err
	case len(unreachableNodes) > 0:
		return fmt.Sprintf("generation %d is applied; these nodes are unreachable, and take it when they return: %s; start an added node with this file", generation, formatShortList(unreachableNodes)), err
	default:
		return fmt.Sprintf("generation %d is applied on every node", generation), err
	}
}

func printTopologyDifference(output io.Writer, difference *topology.Difference) {
	for _, change := range difference.Changes {
		fmt.Fprintln(output, escapeText(change))
	}
	if difference.RedefinedOverlapCount > 0 {
		fmt.Fprintf(output, "overlaps that are unsettled until both of their tiles have the new generation: %d\n", difference.RedefinedOverlapCount)
	}
	printWarnings(output, difference.Warnings)
	for _, refusal := range difference.Refusals {
		fmt.Fprintln(output, "unsafe:", escapeText(refusal))
	}
}

func printWarnings(output io.Writer, warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(output, "warning:", escapeText(warning))
	}
}
