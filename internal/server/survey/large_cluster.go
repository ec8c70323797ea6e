package survey

// A list of all overlaps of a large cluster takes hundreds of megabytes at the root. A display therefore combines two cheaper waves:
// a frequent one that reads and lists only the overlaps between selected tiles, and a rare one that reads all and returns one
// count for each link.

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxSelectedTileCount bounds the request that a wave sends to every node.
const maxSelectedTileCount = 4000

func validateOptions(options *sheafv1.GetClusterStatusRequest) error {
	if count := len(options.GetSelectedTiles()); count > maxSelectedTileCount {
		return connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("selected_tiles has %d names, expected at most %d", count, maxSelectedTileCount))
	}
	_, err := resolveTimeout(options)
	return err
}

// newOverlapFilter returns the node.SurveyRequest.IsSelected for the selected tiles of a request.
func newOverlapFilter(tiles []string) func(*topology.LocalOverlap) bool {
	if len(tiles) == 0 {
		return nil
	}
	isSelected := make(map[string]bool, len(tiles))
	for _, tile := range tiles {
		isSelected[tile] = true
	}
	return func(overlap *topology.LocalOverlap) bool {
		return isSelected[overlap.Tile.Name] && isSelected[overlap.Neighbour]
	}
}

// surveySelection answers a call with selected tiles.
func (w *wave) surveySelection(ctx context.Context, options *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	if err := w.selectionCalls.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer w.selectionCalls.Release(1)
	// A second attempt at silent nodes would follow every failure outside the selection, since no overlap shows that.
	result := newWaveResult(w.local, w.surveyBelow(ctx, nil, w.local.Nodes))
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	response := result.createStatus(options)
	response.TopologyDigest = w.GetTopologyDigest(w.local)
	// Any token may see totals, but those of a selection would show the state of an overlap outside its limit.
	response.Energy, response.UnsettledOverlapCount, response.UnknownResidualCount = 0, response.OverlapCount, response.OverlapCount
	return response, nil
}

func countAgreedLink(tile *sheafv1.TileReport, follower cell.TileID) {
	index := slices.Index(tile.FollowerIds, uint64(follower))
	if index < 0 {
		index = len(tile.FollowerIds)
		tile.FollowerIds = append(tile.FollowerIds, uint64(follower))
		tile.FollowerAgreedCounts = append(tile.FollowerAgreedCounts, 0)
	}
	tile.FollowerAgreedCounts[index]++
}

// listAgreedLinks omits a follower that only another generation has.
func (r *waveResult) listAgreedLinks() *sheafv1.TileLinks {
	linkCount := 0
	for _, owner := range r.owners.byRoute {
		linkCount += len(owner.sums.GetFollowerIds())
	}
	links := NewLinks(linkCount)
	for coordinator := range r.owners.byRoute {
		owner := r.owners.byRoute[coordinator].sums
		for index := range min(len(owner.GetFollowerIds()), len(owner.GetFollowerAgreedCounts())) {
			if id := cell.TileID(owner.FollowerIds[index]); id != topology.StateTile && r.local.GetRoute(id) != nil {
				AppendLink(links, coordinator, r.local.GetRouteIndex(id), owner.FollowerAgreedCounts[index])
			}
		}
	}
	return links
}

// NewLinks returns an empty list with room for count links.
func NewLinks(count int) *sheafv1.TileLinks {
	makeList := func() []uint32 { return make([]uint32, 0, count) }
	return &sheafv1.TileLinks{Coordinators: makeList(), Followers: makeList(), OverlapCounts: makeList()}
}

// AppendLink adds a link between the tiles with two indexes.
func AppendLink(links *sheafv1.TileLinks, coordinator, follower int, overlapCount uint32) {
	links.Coordinators = append(links.Coordinators, uint32(coordinator))
	links.Followers = append(links.Followers, uint32(follower))
	links.OverlapCounts = append(links.OverlapCounts, overlapCount)
}
