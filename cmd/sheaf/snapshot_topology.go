package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func init() {
	snapshotCommandConstructors = append(snapshotCommandConstructors, newSnapshotTopologyCommand)
}

func newSnapshotTopologyCommand() *cobra.Command {
	var deployment generate.Deployment
	var nodesPath string
	command := &cobra.Command{
		Use:   "topology FILE",
		Short: "Print the topology for a new cluster that can take a snapshot",
		Long: "Print the fields, tiles and overlaps of a snapshot as generation 1 of a new cluster, into which it can be restored.\n" +
			"The nodes are those of --nodes-from, or those that the other flags describe, or else those of the saved cluster.",
		Example: "  sheaf snapshot topology city.snapshot --hosts 10.0.1.1,10.0.1.2,10.0.1.3 > new.json\n" +
			"  sheaf snapshot topology city.snapshot --nodes-from machines.json > new.json",
		Args: checkArgumentCount(1),
	}
	addDeploymentFlags(command, &deployment)
	deploymentFlags := listFlagNames(command)
	command.Flags().StringVar(&nodesPath, "nodes-from", "",
		"topology file whose cluster_id and nodes to take, and the node of each tile that it lists")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		saved, err := openSnapshot(arguments[0])
		if err != nil {
			return err
		}
		defer saved.Close()
		compiled, err := saved.state.Document.Compile()
		if err != nil {
			return err
		}
		file := compiled.File
		file.Generation = 1
		switch hasDeployment := slices.ContainsFunc(deploymentFlags, command.Flags().Changed); {
		case hasDeployment && nodesPath != "":
			err = errors.New("--nodes-from names the nodes, so it excludes the flags that describe them")
		case hasDeployment:
			for index := range file.Tiles {
				file.Tiles[index].Pinned = false
			}
			err = deployment.Deploy(file)
		case nodesPath != "":
			err = adoptNodes(file, nodesPath)
		default:
			// A later generation may lack the backups that a first one needs.
			err = topology.Place(file)
		}
		if err != nil {
			return err
		}
		return printDocument(command.OutOrStdout(), file.Write)
	}
	return command
}

func listFlagNames(command *cobra.Command) (names []string) {
	command.Flags().VisitAll(func(flag *pflag.Flag) { names = append(names, flag.Name) })
	return names
}

func adoptNodes(file *topology.File, path string) error {
	other, err := topology.Load(path)
	if err != nil {
		return err
	}
	if err := generate.AdoptNodes(file, other); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
