package main

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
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
		if err := checkNodesAreUpgraded(run.ctx, run.store); err != nil {
			return "", err
		}
		clusterVersion, err := run.store.FinalizeUpgrade(run.ctx, run.handleProgress)
		if err == nil && clusterVersion < uint32(version.Highest) {
			return "", newOutdatedReleaseError(fmt.Sprintf("the controller, so the cluster is at version %d", clusterVersion))
		}
		if err == nil && credentialsDirectory != "" && !credentials.HasAdminToken(credentialsDirectory) {
			printWarnings(run.errorOutput, []string{"changes of the cluster now need admin.token, which " + credentialsDirectory + " lacks. " +
				"Unless it exists elsewhere, run 'sheaf credentials create' and give every machine admin.sha256; no restart is needed"})
		}
		return fmt.Sprintf("the cluster is at version %d", clusterVersion), err
	})
}

// checkNodesAreUpgraded precedes the command, which a controller of an earlier release would complete at its own highest version.
func checkNodesAreUpgraded(ctx context.Context, store *client.Client) error {
	versions, err := fetchVersions(ctx, store)
	if err != nil || versions.ClusterVersion >= uint32(version.Highest) || len(versions.OutdatedNodes) == 0 {
		return err
	}
	return newOutdatedReleaseError(formatShortList(versions.OutdatedNodes))
}

func newOutdatedReleaseError(nodes string) error {
	return connect.NewError(connect.CodeFailedPrecondition,
		fmt.Errorf("the previous release still runs on %s; upgrade or stop each outdated node, and repeat the command", nodes))
}

// fetchVersions returns a status that has only the nodes, the cluster version and the outdated nodes.
func fetchVersions(ctx context.Context, store *client.Client) (*sheafv1.GetClusterStatusResponse, error) {
	listing, err := store.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{Passive: true, NodesOnly: true, IncludeNodes: true})
	if err != nil {
		return nil, err
	}
	return summarizeVersions(listing), nil
}

func summarizeVersions(listing *sheafv1.GetClusterStatusResponse) *sheafv1.GetClusterStatusResponse {
	versions := &sheafv1.GetClusterStatusResponse{ClusterVersion: listing.ClusterVersion, Nodes: listing.Nodes}
	survey.SetVersions(versions)
	return versions
}

// addVersions completes the status from a node of an earlier release, which may report no version, and does not list its own release as outdated.
func (s *statusSurvey) addVersions(ctx context.Context, status *sheafv1.GetClusterStatusResponse) error {
	versions := summarizeVersions(status)
	// At version.Highest an outdated node is cut off, so status lists it.
	if status.ClusterVersion < uint32(version.Highest) && len(status.Nodes)+len(status.UnreachableNodes) < int(status.NodeCount) {
		var err error
		if versions, err = fetchVersions(ctx, s.store); err != nil {
			return err
		}
	}
	status.ClusterVersion = max(status.ClusterVersion, versions.ClusterVersion)
	status.OutdatedNodes = slices.Compact(slices.Sorted(slices.Values(append(status.OutdatedNodes, versions.OutdatedNodes...))))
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
	if !version.Cluster(status.ClusterVersion).Supports(version.OrderedAgreement) {
		description += "; until then, reads of an overlap with a written wide strip are unsettled"
	}
	rows = append(rows, []string{"cluster version", description})
	if len(status.OutdatedNodes) > 0 {
		rows = append(rows, []string{"outdated nodes", formatShortList(status.OutdatedNodes)})
	}
	return rows
}
