package survey

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// NearlyFullDiskDetail is the reason for which a node with such a disk requires the other machines of its logs.
	NearlyFullDiskDetail = "its disk has no space for a checkpoint and a further segment, so its replicas may soon refuse writes; free or add space"
	// CallRelayAdvice ends the reason of a required relay of calls, which replaces any other reason because a drain looks for it.
	CallRelayAdvice = "restore the TCP connections between the sites, unless a drain finds another relay"
)

// IsDrainObstacle takes a value of a node's RequiredMachines, and reports whether it delays a drain that the controller has completed.
func IsDrainObstacle(reason string) bool {
	return strings.HasSuffix(reason, CallRelayAdvice) || reason == NearlyFullDiskDetail
}

// listObstructedDrains returns the drained machines that one of nodes requires for a reason of IsDrainObstacle.
func listObstructedDrains(local *topology.Local, nodes []*sheafv1.GetNodeStatusResponse) []string {
	return slices.DeleteFunc(slices.Clone(local.DrainedMachines), func(machine string) bool {
		return !slices.ContainsFunc(nodes, func(node *sheafv1.GetNodeStatusResponse) bool { return IsDrainObstacle(node.RequiredMachines[machine]) })
	})
}

// reopenDrains lists each drain as pending that is among obstructedMachines, or needs a node which the survey did not reach. The
// controller learns of a failure only after the failure timeout, and until then reports such a drain as complete.
func reopenDrains(local *topology.Local, response *sheafv1.GetClusterStatusResponse, obstructedMachines []string) {
	if len(response.UnreachableNodes)+len(obstructedMachines) == 0 || len(response.Controller.DrainedMachines) == 0 {
		return
	}
	status := proto.CloneOf(response.Controller)
	isUnreachable := func(replica *topology.Peer) bool {
		_, isFound := slices.BinarySearch(response.UnreachableNodes, replica.Name)
		return isFound
	}
	isDrained := func(replica *topology.Peer) bool { return slices.Contains(status.DrainedMachines, replica.Machine) }
	tileCounts := map[string]uint32{}
	for _, machine := range obstructedMachines {
		tileCounts[machine] = 0
	}
	for _, route := range local.ListAllRoutes() {
		remaining := slices.DeleteFunc(slices.Clone(route.Replicas), isDrained)
		// The replica of the site that is down is no voter.
		view := quorum.VoterView{Usable: remaining, VoterCount: len(route.Replicas) - 1, MayHaveGroups: route.TemporaryCount > 0}
		if !slices.ContainsFunc(remaining, isUnreachable) || view.CanServeWithout(isUnreachable) {
			continue
		}
		tileCount := uint32(1)
		if route == local.StateRoute {
			tileCount = 0 // The cluster state delays a drain, but is no tile.
		}
		for _, machine := range status.DrainedMachines {
			if slices.ContainsFunc(route.Replicas, func(replica *topology.Peer) bool { return replica.Machine == machine }) {
				tileCounts[machine] += tileCount
			}
		}
	}
	for machine, tileCount := range status.PendingDrains {
		tileCounts[machine] = max(tileCounts[machine], tileCount)
	}
	status.PendingDrains = tileCounts
	response.Controller = status
}
