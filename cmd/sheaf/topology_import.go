package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyImportCommand)
}

func newTopologyImportCommand() *cobra.Command {
	var options gtfs.Options
	var currentPath string
	command := &cobra.Command{
		Use:   "import-gtfs PATH",
		Short: "Print a topology built from a GTFS feed (directory or zip)",
		Example: "  sheaf topology import-gtfs feed.zip --tiles 2000 --nodes 16 > city.json\n" +
			"  sheaf topology import-gtfs newer-feed.zip --extend current.json > next.json",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if currentPath != "" {
				var err error
				if options.Current, err = topology.LoadTopology(currentPath); err != nil {
					return err
				}
			} else if options.IsOriginalFeed {
				return errors.New("--original-feed requires --extend")
			}
			file, notes, err := gtfs.ImportPath(arguments[0], options)
			if err != nil {
				return err
			}
			for _, note := range notes {
				fmt.Fprintln(command.ErrOrStderr(), note)
			}
			fmt.Fprintf(command.ErrOrStderr(), "imported %d tiles and %d overlaps onto %d nodes\n", len(file.Tiles), len(file.Overlaps), len(file.Nodes))
			return printDocument(command.OutOrStdout(), file.WriteWithBase)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.TileCount, "tiles", 0, "number of tiles: more subdivide the tracks, fewer merge stations (default one for each station, at most 2000)")
	flags.IntSliceVar(&options.RouteTypes, "route-types", nil, "comma-separated values of route_type to import (default the rail types, or all if the feed has no rail)")
	flags.StringVar(&options.ClusterID, "cluster-id", "gtfs", "cluster_id of the topology")
	addDeploymentFlags(command, &options.Deployment)
	flags.StringVar(&currentPath, "extend", "", "topology `file`, as from 'sheaf topology get', to which the feed only adds; prints its next generation")
	flags.BoolVar(&options.IsOriginalFeed, "original-feed", false, "the file of --extend was imported from this feed; adds the missing stop_ids labels of its tiles")
	for _, name := range []string{"tiles", "cluster-id", "nodes", "machines", "sites", "hosts", "base-port"} {
		command.MarkFlagsMutuallyExclusive("extend", name)
	}
	return command
}
