package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

func newFinalizeUpgradeCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "finalize-upgrade",
		Short: "End a rolling upgrade: enable the new release's features, and give up going back",
		Long: "Raise the cluster version, which enables the new release's features. Afterwards the nodes refuse those of the\n" +
			"previous release, and that release refuses their data directories.\n\n" +
			"The command is refused while a node of the previous release answers. It does not wait for a stopped machine,\n" +
			"unless a tile depends on it. Upgrade such a machine before you start it. A machine that is\n" +
			"declared lost does not count, if the present controller has seen it run the new release.",
		Args: cobra.NoArgs,
	}, nil, func(run *controlRun) (string, error) {
		clusterVersion, err := run.store.FinalizeUpgrade(run.ctx, run.handleProgress)
		if err == nil && credentialsDirectory != "" && !credentials.HasAdminToken(credentialsDirectory) {
			printWarnings(run.errorOutput, []string{"changes of the cluster now need admin.token, which " + credentialsDirectory + " lacks. " +
				"Unless it exists elsewhere, run 'sheaf credentials create' and give every machine admin.sha256; no restart is needed"})
		}
		return fmt.Sprintf("the cluster is at version %d", clusterVersion), err
	})
}

// addVersions completes the status from a node of the previous release, which reports no version.
func (s *statusSurvey) addVersions(ctx context.Context, status *sheafv1.GetClusterStatusResponse) error {
	if status.ClusterVersion != 0 {
		return nil
	}
	listing := status
	if len(status.Nodes)+len(status.UnreachableNodes) < int(status.NodeCount) {
		var err error
		listing, err = s.store.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{Passive: true, NodesOnly: true, IncludeNodes: true})
		if err != nil {
			return err
		}
	}
	versions := &sheafv1.GetClusterStatusResponse{Nodes: listing.Nodes}
	survey.SetVersions(versions)
	status.ClusterVersion, status.OutdatedNodes = versions.ClusterVersion, versions.OutdatedNodes
	return nil
}

// listVersionRows returns the lines of 'sheaf status' on the upgrade.
func listVersionRows(status *sheafv1.GetClusterStatusResponse) (rows [][]string) {
	if status.ClusterVersion == 0 {
		return nil // No node has a cluster state.
	}
	description := fmt.Sprint(status.ClusterVersion)
	if status.ClusterVersion < uint32(version.Highest) {
		description += "; once no node is outdated, run 'sheaf cluster finalize-upgrade'"
	}
	rows = append(rows, []string{"cluster version", description})
	if len(status.OutdatedNodes) > 0 {
		rows = append(rows, []string{"outdated nodes", formatShortList(status.OutdatedNodes)})
	}
	return rows
}
