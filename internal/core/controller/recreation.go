package controller

import (
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A log that replaces a lost one must refuse the lost one's producers, of which nothing survives. Only the cluster state can
// tell which ranges of issue times the tile has used, so each recreation takes the next one from there:
//
//	A                 finds that no replica has the log
//	A -> controller   RecreationRequest(token)     repeated in each round of A's election
//	controller        commits the token with the next floor
//	A                 installs that revision, and creates the log with the floor as its watermark
//
// The floor commits before any log uses it, so it is above all of them. A token stands for one log: see node.getRecreationSeed.

// HandleRecreationRequest queues a request of a tile's preferred node, if that has the tile's present placement.
func (c *Controller) HandleRecreationRequest(message link.Message) error {
	var request wire.RecreationRequest
	if err := request.Decode(message.Body); err != nil || !c.state.ClusterVersion.Supports(version.IssuedProducerIDs) {
		return err
	}
	placement := c.state.Find(request.Tile)
	if placement != nil && placement.Replicas[0] == message.Peer.ID && message.Revision >= placement.Revision {
		c.recreationRequests[request.Tile] = request
		c.planSoon()
	}
	return nil
}

// grantRecreations gives each queued request a range of issue times.
func (p *plan) grantRecreations() {
	for _, tile := range slices.Sorted(maps.Keys(p.recreationRequests)) {
		request, placement := p.recreationRequests[tile], p.state.Find(tile)
		if placement != nil && placement.Recreation.Token != request.Token {
			floor := topology.ComputeIssueTimeLimit(max(placement.Recreation.IssueTimeFloor, request.ReuseTime))
			p.edit(tile).Recreation = clusterstate.Recreation{Token: request.Token, IssueTimeFloor: floor}
			p.next.ClaimsReset.HasLostLog = true
		}
	}
	clear(p.recreationRequests)
}
