package main

import (
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/atomicfile"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/converter"
)

func init() {
	snapshotCommandConstructors = append(snapshotCommandConstructors, newSnapshotConvertCommand)
}

func newSnapshotConvertCommand() *cobra.Command {
	var topologyPath, outputPath string
	var printsJSON, isRollingCopy bool
	command := &cobra.Command{
		Use:   "convert --topology FILE --output FILE DIRECTORY...",
		Short: "Make a snapshot from the data directories of a stopped cluster",
		Long: "Make a snapshot from the data directories of a stopped cluster, which any release may have written. They are never changed.\n" +
			"Each DIRECTORY is the --data-dir of a node or of a machine. Those of one machine may be missing. Directories of different\n" +
			"clusters or times are refused. The output's directory also holds the temporary data, of about the directories' size.",
		Example: "  sheaf snapshot convert --topology city.json --output city.snapshot copies/m0 copies/m1 copies/m2",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if err := convertDirectories(command, topologyPath, outputPath, paths, isRollingCopy); err != nil {
				return err
			}
			return inspectSnapshot(command.OutOrStdout(), outputPath, printsJSON)
		},
	}
	command.Flags().StringVar(&topologyPath, "topology", "", "the topology `file` that the cluster last ran with")
	command.Flags().StringVar(&outputPath, "output", "", "the snapshot `file` to create or replace")
	command.Flags().BoolVar(&printsJSON, "json", false, "print the summary as JSON")
	command.Flags().BoolVar(&isRollingCopy, "rolling-copy", false,
		"state that the directories were copied one machine at a time; the last cannot be distinguished from a clone's")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

func convertDirectories(command *cobra.Command, topologyPath, outputPath string, paths []string, isRollingCopy bool) error {
	compiled, err := topology.LoadTopology(topologyPath)
	if err != nil {
		return err
	}
	if storage.HoldsStore(filepath.Dir(outputPath)) {
		return fmt.Errorf("--output %s is inside a node's data directory, expected another directory", outputPath)
	}
	return atomicfile.Replace(outputPath, func(output io.Writer) error {
		temporary, err := createUnlinkedFile(filepath.Dir(outputPath))
		if err != nil {
			return err
		}
		defer temporary.Close()
		return converter.Convert(command.Context(), output, converter.Options{
			Topology: compiled, Paths: paths, IsRollingCopy: isRollingCopy, TemporaryFile: temporary,
			OnProgress: func(description string) { fmt.Fprintln(command.ErrOrStderr(), escapeText(description)) },
		})
	})
}
