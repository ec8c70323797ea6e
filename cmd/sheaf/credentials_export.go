package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

type exportFlags struct{ topologyPath, machine, outputDirectory, token string }

func newCredentialsExportCommand() *cobra.Command {
	var flags exportFlags
	command := &cobra.Command{
		Use:   "export --credentials DIR --topology FILE --machine NAME --output-dir DIR",
		Short: "Copy exactly the files that one machine needs",
		Long: "Copy exactly the files that one machine needs: never the authority's key, another machine's keys, or a token unless --token names it.\n" +
			"Run it again to update the output directory. That also updates its token, unless --token names another.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("token") {
				flags.token = credentials.FindExportedRole(flags.outputDirectory).String()
			}
			nodeCount, err := flags.exportFiles()
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s holds the credentials of machine %q (nodes: %d, token: %s)\n",
					escapeText(flags.outputDirectory), flags.machine, nodeCount, flags.token)
			}
			return err
		},
	}
	command.Flags().StringVar(&flags.topologyPath, "topology", "", "topology `file`")
	command.Flags().StringVar(&flags.machine, "machine", "", "the machine's `name` in the topology")
	command.Flags().StringVar(&flags.outputDirectory, "output-dir", "", "`directory` to create or update")
	command.Flags().StringVar(&flags.token, "token", "none", "the token to include: none, read, write, or admin for a machine that applies its file on SIGHUP")
	for _, name := range []string{"topology", "machine", "output-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (f *exportFlags) exportFiles() (nodeCount int, _ error) {
	role, err := access.ParseRole(f.token)
	if err != nil && f.token != access.RoleNone.String() {
		return 0, fmt.Errorf("--token is %q, expected none, read, write or admin", f.token)
	}
	if credentialsDirectory == "" {
		return 0, errors.New("--credentials is empty, expected the directory that 'sheaf credentials create' wrote")
	}
	compiled, err := topology.LoadTopology(f.topologyPath)
	if err != nil {
		return 0, err
	}
	nodes := slices.DeleteFunc(slices.Clone(compiled.File.Nodes), func(node topology.NodeSpec) bool { return node.Machine != f.machine })
	if len(nodes) == 0 {
		return 0, fmt.Errorf("%s has no node on machine %q", f.topologyPath, f.machine)
	}
	return len(nodes), credentials.Export(credentialsDirectory, f.outputDirectory, compiled.File.ClusterID, listSubjects(nodes), role)
}
