package main

import (
	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyGenerateCommand)
}

func newTopologyGenerateCommand() *cobra.Command {
	var options generate.Options
	command := &cobra.Command{
		Use:     "generate",
		Short:   "Print a synthetic city, corridor or ring",
		Example: "  sheaf topology generate --shape city --tiles 2000 --overlaps 40000 --nodes 32 > city.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			file, err := generate.Generate(options)
			if err != nil {
				return err
			}
			return printDocument(command.OutOrStdout(), file.Write)
		},
	}
	flags := command.Flags()
	flags.StringVar((*string)(&options.Shape), "shape", string(generate.ShapeCity), "city, corridor or ring")
	flags.IntVar(&options.TileCount, "tiles", 100, "number of tiles")
	flags.IntVar(&options.OverlapCount, "overlaps", 0, "number of overlaps (default 20 for each tile of a city, otherwise one for each pair of neighbours)")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the random choices")
	flags.StringVar(&options.ClusterID, "cluster-id", "", "cluster_id of the topology (default the shape)")
	addDeploymentFlags(command, &options.Deployment)
	return command
}
