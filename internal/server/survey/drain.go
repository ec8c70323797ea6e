package survey

import (
	"slices"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// reopenDrains lists each drain as pending that needs a node which the survey did not reach. The controller learns of
// a failure only after the failure timeout, and until then reports such a drain as complete.
func reopenDrains(local *topology.Local, response *sheafv1.GetClusterStatusResponse) {
	if len(response.UnreachableNodes) == 0 || len(response.Controller.DrainedMachines) == 0 {
		return
	}
	status := proto.CloneOf(response.Controller)
	isUnreachable := func(replica *topology.Peer) bool {
		_, isFound := slices.BinarySearch(response.UnreachableNodes, replica.Name)
		return isFound
	}
	isDrained := func(replica *topology.Peer) bool { return slices.Contains(status.DrainedMachines, replica.Machine) }
	tileCounts := map[string]uint32{}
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
