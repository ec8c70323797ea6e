package survey

import (
	"slices"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// An earlier release drops a new field of a SubtreeReport when it sums those of its children, but passes their statuses
// on whole. Below version.Highest a wave therefore lists every node. Afterwards an outdated one is cut off, and so needs attention.

// extendOptions returns the options of a wave for those of a caller. An upgrade and a drain are judged by the status of every node.
func extendOptions(options *sheafv1.GetClusterStatusRequest, local *topology.Local) *sheafv1.GetClusterStatusRequest {
	if local.ClusterVersion == version.Highest && len(local.DrainedMachines) == 0 {
		return options
	}
	extended := proto.CloneOf(options)
	extended.IncludeNodes = true
	return extended
}

// summarizeVersions also removes the nodes that only extendOptions has asked for.
func summarizeVersions(status *sheafv1.GetClusterStatusResponse, local *topology.Local, options *sheafv1.GetClusterStatusRequest) {
	status.ClusterVersion = uint32(local.ClusterVersion)
	SetVersions(status)
	if !options.GetIncludeNodes() {
		status.Nodes = slices.DeleteFunc(status.Nodes, func(node *sheafv1.GetNodeStatusResponse) bool {
			return !needsAttention(node, local.Generation)
		})
	}
}

// SetVersions adds the versions of the nodes that status lists to its cluster version and its outdated nodes.
func SetVersions(status *sheafv1.GetClusterStatusResponse) {
	for _, node := range status.Nodes {
		clusterVersion := node.ClusterVersion
		if node.MaxClusterVersion == 0 {
			clusterVersion = uint32(version.Lowest)
		}
		if node.MaxClusterVersion < uint32(version.Highest) {
			status.OutdatedNodes = append(status.OutdatedNodes, node.Node)
		}
		status.ClusterVersion = max(status.ClusterVersion, clusterVersion)
	}
}
