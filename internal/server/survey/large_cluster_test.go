package survey

import (
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestSelectionListsOnlyTheOverlapsBetweenItsTiles(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		caller, tile := cluster.nodes[callerIndex], cluster.nodes[0].tile
		neighbour := tile.Overlaps[0].Neighbour
		var expected, actual []string
		for _, overlap := range tile.Overlaps {
			if overlap.Neighbour == neighbour {
				expected = append(expected, overlap.Name)
			}
		}
		request := &sheafv1.GetClusterStatusRequest{IncludeOverlaps: true, SelectedTiles: []string{tile.Name, neighbour, "unknown"}}
		for _, overlap := range caller.getStatus(t, request).Overlaps {
			actual = append(actual, overlap.Overlap)
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("the overlaps are %q, expected %q", actual, expected)
		}
		request.SelectedTiles = make([]string, maxSelectedTileCount+1)
		if _, err := caller.GetClusterStatus(t.Context(), request, testAuthorization); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%d selected tiles give the error %v, expected invalid_argument", len(request.SelectedTiles), err)
		}
	})
}

func TestLinksCountExactlyTheAgreedOverlaps(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		caller, killed := cluster.nodes[callerIndex], cluster.nodes[7]
		killed.fault = faultKilled
		links := caller.getStatus(t, &sheafv1.GetClusterStatusRequest{IncludeLinks: true, Passive: true}).AgreedLinks
		counts := map[[2]string]int{}
		for index, count := range links.OverlapCounts {
			routes := caller.local.Routes
			counts[[2]string{routes.At(int(links.Coordinators[index])).Tile, routes.At(int(links.Followers[index])).Tile}] += int(count)
		}
		for _, member := range cluster.nodes {
			for _, overlap := range member.tile.Overlaps {
				if overlap.IsCoordinator && member != killed && overlap.Neighbour != killed.tile.Name {
					counts[[2]string(ListTiles(overlap))]--
				}
			}
		}
		for tiles, excess := range counts {
			if excess != 0 {
				t.Errorf("the link %q has %d agreed overlaps more than expected", tiles, excess)
			}
		}
	})
}

func TestWaveOfLinksDoesNotGrowWithUnsettledOverlaps(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		caller := cluster.nodes[callerIndex]
		w := &wave{caller.Surveyor, caller.local, &sheafv1.GetClusterStatusRequest{IncludeLinks: true}, caller.local.Generation, testAuthorization, true}
		agreedBytes := proto.Size(w.surveyCluster(t.Context()).report)
		for _, member := range cluster.nodes {
			member.getResidual = func(*topology.LocalOverlap) float64 { return 1 }
		}
		if unsettledBytes := proto.Size(w.surveyCluster(t.Context()).report); unsettledBytes > agreedBytes {
			t.Errorf("the root gets %d bytes if nothing is agreed, expected at most the %d of a settled cluster", unsettledBytes, agreedBytes)
		}
	})
}

func TestWaveWithoutSumsHasNoMessageForEachTile(t *testing.T) {
	runClusterTest(t, func(t *testing.T, cluster *testCluster) {
		caller, options := cluster.nodes[callerIndex], &sheafv1.GetClusterStatusRequest{NodesOnly: true}
		successor := cluster.nodes[3].takeOver()
		killedIndex := 4 + slices.IndexFunc(cluster.nodes[4:], func(member *testNode) bool { return member != successor && member != caller })
		cluster.nodes[killedIndex].fault = faultKilled
		surveyOwners := func(packsTiles bool) (*sheafv1.GetClusterStatusResponse, int) {
			w := &wave{caller.Surveyor, caller.local, options, caller.local.Generation, testAuthorization, packsTiles}
			result := w.surveyCluster(t.Context())
			response := result.createStatus(options)
			return &sheafv1.GetClusterStatusResponse{MovedTiles: response.MovedTiles, OwnerlessTiles: response.OwnerlessTiles}, len(result.report.Tiles)
		}
		expected, unpackedCount := surveyOwners(false)
		actual, packedCount := surveyOwners(true)
		if len(expected.MovedTiles) != 1 || len(expected.OwnerlessTiles) != 1 || !proto.Equal(actual, expected) {
			t.Errorf("the owners are {%v}, expected {%v} with one moved and one ownerless tile", actual, expected)
		}
		if packedCount != 0 || unpackedCount < len(cluster.nodes)-1 {
			t.Errorf("the waves had %d and %d tile reports, expected none and one for each tile", packedCount, unpackedCount)
		}
	})
}
