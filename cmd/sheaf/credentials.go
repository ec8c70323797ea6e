package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

func init() { commandConstructors = append(commandConstructors, newCredentialsCommand) }

func newCredentialsCommand() *cobra.Command {
	command := &cobra.Command{Use: "credentials", Short: "Manage keys, certificates and tokens"}
	command.AddCommand(newCredentialsCreateCommand(), newCredentialsExportCommand(), newCredentialsRotateCommand())
	return command
}

func newCredentialsCreateCommand() *cobra.Command {
	var topologyPath, outputDirectory string
	command := &cobra.Command{
		Use:   "create --topology FILE --output-dir DIR",
		Short: "Write the cluster key, TLS material, and the read, write and admin tokens",
		Long: "Write the cluster key, TLS material, and the read, write and admin tokens.\n" +
			"Run it again after adding or moving nodes: it issues what is missing and changes no existing secret.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			compiled, err := topology.LoadTopology(topologyPath)
			if err != nil {
				return err
			}
			subjects := listSubjects(compiled.File.Nodes)
			issuedNames, err := credentials.Create(outputDirectory, compiled.File.ClusterID, subjects)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), `Issued certificates for %d of %d nodes in %s. Pass the directory, or a subset, as --credentials:
  a machine needs    what 'sheaf credentials export --machine NAME' writes
  a client needs     ca.crt, and read.token, write.token or one from 'sheaf token create'
  an operator needs  ca.crt and admin.token
  keep offline       authority.key, which only signs certificates
`, len(issuedNames), len(subjects), outputDirectory)
			return nil
		},
	}
	command.Flags().StringVar(&topologyPath, "topology", "", "topology `file`")
	command.Flags().StringVar(&outputDirectory, "output-dir", "", "`directory` to create or extend")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	cobra.CheckErr(command.MarkFlagRequired("output-dir"))
	return command
}

func listSubjects(nodes []topology.NodeSpec) (subjects []credentials.Subject) {
	for _, node := range nodes {
		subjects = append(subjects, credentials.Subject{Name: node.Name, ClientAddress: node.ClientAddress})
	}
	return subjects
}
