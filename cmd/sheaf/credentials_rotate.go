package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// defaultDistributionTimeout covers the minute or more in which Kubernetes updates a mounted Secret.
	defaultDistributionTimeout = 3 * time.Minute
	distributionPollInterval   = 250 * time.Millisecond
)

// rotationStep is one subcommand of 'sheaf credentials rotate'.
type rotationStep struct {
	use, description, nextAction string
	checkArguments               cobra.PositionalArgs
	run                          func(rotation credentials.Rotation, secrets []string) error
}

func newCredentialsRotateCommand() *cobra.Command {
	const distribution = "give every machine its export, and every client "
	steps := []rotationStep{{
		use: "prepare [SECRET...]", description: "Draw new secrets, and accept them beside the present ones",
		nextAction: distribution + "ca.crt. Then run 'sheaf credentials rotate switch'", checkArguments: cobra.OnlyValidArgs,
		run: func(rotation credentials.Rotation, secrets []string) error {
			if len(secrets) == 0 {
				secrets = credentials.AllSecrets
			}
			return rotation.Prepare(secrets)
		},
	}, {
		use: "switch", description: "Use the new secrets, and still accept the old ones",
		nextAction: distribution + "its new token. Then run 'sheaf credentials rotate finish'", checkArguments: cobra.NoArgs,
		run: func(rotation credentials.Rotation, _ []string) error { return rotation.Switch() },
	}, {
		use: "finish", description: "Stop accepting the old secrets",
		nextAction: distribution + "ca.crt. Each node then refuses the old secrets within 5 s", checkArguments: cobra.NoArgs,
		run: func(rotation credentials.Rotation, _ []string) error { return rotation.Finish() },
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
	skipsCheck := command.Flags().Bool("skip-check", false, "do not ask the nodes; give a stopped one the latest files before it starts")
	cobra.CheckErr(command.MarkFlagRequired("topology"))
	command.RunE = func(command *cobra.Command, secrets []string) error {
		if credentialsDirectory == "" {
			return errors.New("--credentials is empty, expected the directory that 'sheaf credentials create' wrote")
		}
		compiled, err := topology.LoadTopology(flags.topologyPath)
		if err != nil {
			return err
		}
		rotation := credentials.Rotation{Directory: credentialsDirectory, ClusterID: compiled.File.ClusterID, Subjects: listSubjects(compiled.File)}
		if !*skipsCheck {
			if err := waitForDistribution(command, &flags, rotation, *timeout); err != nil {
				return fmt.Errorf("nothing was changed: %w\nGive those machines their export, or pass --skip-check if they are stopped", err)
			}
		}
		if err := s.run(rotation, secrets); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Now %s.\n", s.nextAction)
		return err
	}
	return command
}

// waitForDistribution returns once every node of the cluster has loaded the files that the directory holds for it.
func waitForDistribution(command *cobra.Command, flags *clientFlags, rotation credentials.Rotation, timeout time.Duration) error {
	ctx := command.Context()
	store, err := flags.connect(ctx)
	if err != nil {
		return err
	}
	defer store.Close()
	deadline, nextProgressTime := time.Now().Add(timeout), time.Now().Add(waitProgressInterval)
	for {
		err := checkDistribution(ctx, store, rotation)
		if err == nil || time.Now().After(deadline) || wait.Sleep(ctx, distributionPollInterval) != nil {
			return err
		}
		if time.Now().After(nextProgressTime) {
			nextProgressTime = time.Now().Add(waitProgressInterval)
			fmt.Fprintln(command.ErrOrStderr(), "waiting:", escapeText(err.Error()))
		}
	}
}

func checkDistribution(ctx context.Context, store *client.Client, rotation credentials.Rotation) error {
	status, err := store.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{Passive: true, NodesOnly: true, IncludeNodes: true})
	if err != nil {
		return err
	}
	if len(status.UnreachableNodes) > 0 {
		return fmt.Errorf("these nodes do not answer, or refuse the token: %s", formatShortList(status.UnreachableNodes))
	}
	var outdated []string
	var problem string
	for _, node := range status.Nodes {
		if node.MaxClusterVersion == 0 {
			return fmt.Errorf("node %q runs the previous release, which cannot take part in a rotation; upgrade it", node.Node)
		}
		expected, err := credentials.LoadNode(rotation.Directory, rotation.ClusterID, node.Node)
		if err != nil {
			return err
		}
		if node.CredentialsDigest != expected.Digest {
			outdated, problem = append(outdated, node.Node), cmp.Or(problem, node.CredentialsProblem)
		}
	}
	if problem != "" {
		problem = "; " + problem
	}
	if len(outdated) > 0 {
		return fmt.Errorf("these nodes use other files than those of %s: %s%s", rotation.Directory, formatShortList(outdated), problem)
	}
	return nil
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
