package main

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

// defaultDistributionTimeout covers the minute or more in which Kubernetes updates a mounted Secret.
const defaultDistributionTimeout = 3 * time.Minute

// rotationStep is one subcommand of 'sheaf credentials rotate'.
type rotationStep struct {
	use, description, nextAction string
	checkArguments               cobra.PositionalArgs
	run                          func(command *cobra.Command, rotation credentials.Rotation, secrets []string) error
	// needsFinalization is false for the later steps, whose completion lets the previous release read the files again.
	needsFinalization bool
}

func newCredentialsRotateCommand() *cobra.Command {
	const distribution = "give every machine its export, and every client "
	steps := []rotationStep{{
		use: "prepare [SECRET...]", description: "Draw new secrets, and accept them beside the present ones",
		nextAction: distribution + "ca.crt. Then run 'sheaf credentials rotate switch'", checkArguments: cobra.OnlyValidArgs, needsFinalization: true,
		run: func(_ *cobra.Command, rotation credentials.Rotation, secrets []string) error {
			if len(secrets) == 0 {
				secrets = credentials.AllSecrets
			}
			return rotation.Prepare(secrets)
		},
	}, {
		use: "switch", description: "Use the new secrets, and still accept the old ones",
		nextAction: distribution + "its new token. Then run 'sheaf credentials rotate finish'", checkArguments: cobra.NoArgs,
		run: func(command *cobra.Command, rotation credentials.Rotation, _ []string) error {
			if rotation.LacksOldAuthorityKey() {
				fmt.Fprintln(command.ErrOrStderr(), "The old authority.key is missing, so restart the clients that read ca.crt only at their start, "+
					"such as Node.js, before you hand these files out.")
			}
			return rotation.Switch()
		},
	}, {
		use: "finish", description: "Stop accepting the old secrets",
		nextAction: distribution + "ca.crt. Each node then refuses the old secrets within 5 s", checkArguments: cobra.NoArgs,
		run: func(_ *cobra.Command, rotation credentials.Rotation, _ []string) error { return rotation.Finish() },
	}}
	command := newCommandGroup("rotate", "Replace tokens, the cluster key and certificates in a running cluster", nil)
	command.Long = "Replace secrets of the --credentials directory in three steps, with no restart and no refused call. A SECRET is one of\n" +
		strings.Join(credentials.AllSecrets, ", ") + ", and the default is all. Hand the changed files out after each step.\n" +
		"Each step first waits until every node uses the files of the one before. Repeating a step is safe."
	for _, step := range steps {
		command.AddCommand(step.newCommand())
	}
	return command
}

func (s rotationStep) newCommand() *cobra.Command {
	command := &cobra.Command{Use: s.use + " --credentials DIR --topology FILE", Short: s.description, Args: s.checkArguments}
	command.ValidArgs = credentials.AllSecrets
	var flags clientFlags
	command.Flags().StringVar(&flags.topologyPath, "topology", "", "the cluster's present topology `file`")
	timeout := command.Flags().Duration("timeout", defaultDistributionTimeout, "how long to wait until every node uses the present files")
	skipsStoppedNodes := command.Flags().Bool("skip-check", false, "do not wait for stopped nodes; give them the latest files before they start")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	command.RunE = func(command *cobra.Command, secrets []string) error {
		if credentialsDirectory == "" {
			return errors.New("--credentials is empty, expected the directory that 'sheaf credentials create' wrote")
		}
		compiled, err := topology.LoadTopology(flags.topologyPath)
		if err != nil {
			return err
		}
		rotation := credentials.Rotation{Directory: credentialsDirectory, ClusterID: compiled.File.ClusterID, Subjects: listSubjects(compiled.File.Nodes)}
		check := distributionCheck{rotation: rotation, skipsStoppedNodes: *skipsStoppedNodes, needsFinalization: s.needsFinalization}
		if err := check.waitForNodes(command, &flags, *timeout); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		if err := s.run(command, rotation, secrets); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Now %s.\n", s.nextAction)
		return err
	}
	return command
}

// listCredentialsRows returns the lines of 'sheaf status' on nodes whose credentials differ from their files.
func listCredentialsRows(status *sheafv1.GetClusterStatusResponse) [][]string {
	var names []string
	var problem string
	for _, node := range status.Nodes {
		if node.CredentialsProblem != "" {
			names, problem = append(names, node.Node), cmp.Or(problem, node.CredentialsProblem)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return [][]string{{"credentials", formatShortList(names) + ": " + problem}}
}
