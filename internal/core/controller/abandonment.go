package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile serves without the controller (P8), so nothing that the controller does stops replicas that are cut off together. A change
// therefore abandons a tile's writes only on two statements of the operator, and checks both as far as it can:
//
//	operator      declare-lost A B C        refused if one of them answers; Losses.Nodes lists them
//	operator      apply --abandon-writes    refused unless each replica of the tile is listed and is still silent
//	controller    commits revision R        without the tile's departure; Losses.AbandonmentRevision is R
//
// If the statements were false, the replicas acknowledge writes until they meet the cluster again. Package abandonment then stops
// them, and keeps their logs in a file.

// abandonment is what one change may go on without. The zero value permits nothing.
type abandonment struct {
	// nodes holds those that are declared lost and are silent.
	nodes map[topology.NodeID]bool
	// tiles holds the tiles that the change removes or waits for, and whose replicas are all among nodes.
	tiles map[cell.TileID]bool
}

const abandonmentAdvice = "if they are lost for good, power them off, run 'sheaf cluster declare-lost' and pass --abandon-writes"

// examineAbandonment refuses a change that may abandon writes, if it affects a tile that neither runs nor is declared lost.
func (c *Controller) examineAbandonment(change *clusterstate.Change) (lost abandonment, detail string, err error) {
	if !change.AbandonsWrites {
		return lost, "", nil
	}
	const checkDetail = "checking which machines answer the controller"
	lost = abandonment{nodes: map[topology.NodeID]bool{}, tiles: map[cell.TileID]bool{}}
	for _, node := range c.state.Losses.Nodes {
		if c.Host.Topology().NodesByID[node.ID] == nil {
			continue
		}
		verdict := c.checkLiveness(change, node.ID)
		lost.nodes[node.ID] = verdict == livenessSilent
		if verdict == livenessUnknown {
			detail = checkDetail
		}
	}
	for _, placement := range c.listAffectedTiles(change) {
		replicas := slices.Clone(placement.ListAllReplicas())
		if placement.RemovalRevision != 0 {
			replicas = slices.Compact(slices.Sorted(slices.Values(append(replicas, placement.FormerReplicas...))))
		}
		answering, silent := c.groupByLiveness(change, replicas)
		switch {
		case len(answering) >= 2:
		case len(answering)+len(silent) < len(replicas):
			detail = checkDetail
		case len(lost.omitNodes(replicas)) == 0:
			lost.tiles[placement.Tile] = true
		case err == nil:
			err = c.refuseAbandonment(c.Host.Topology().GetRoute(placement.Tile).Tile, answering, silent)
		}
	}
	if detail != "" {
		return abandonment{}, detail, nil
	}
	return lost, "", err
}

// listAffectedTiles returns the tiles that change removes or takes a strip from, and those that have yet to complete its departure.
func (c *Controller) listAffectedTiles(change *clusterstate.Change) (placements []*clusterstate.Placement) {
	isDeparting := map[cell.TileID]bool{}
	for _, membership := range slices.Concat(change.Departure.Leaving, change.Departure.Sealing) {
		isDeparting[membership.Tile] = true
	}
	hasBegun := c.isPreparingDeparture(change)
	for placement := range c.state.Placements.Values() {
		if placement.Tile == topology.StateTile {
			continue
		}
		name := c.Host.Topology().GetRoute(placement.Tile).Tile
		losesData := !change.TileNames[name] || len(change.RemovedNames[name]) > 0
		if losesData || isDeparting[placement.Tile] && (!hasBegun || c.findDepartureReport(placement.Tile) == nil) {
			placements = append(placements, placement)
		}
	}
	return placements
}

// groupByLiveness leaves out the nodes of which the pings have shown nothing yet.
func (c *Controller) groupByLiveness(change *clusterstate.Change, nodes []topology.NodeID) (answering, silent []topology.NodeID) {
	for _, node := range nodes {
		switch c.checkLiveness(change, node) {
		case livenessAnswering:
			answering = append(answering, node)
		case livenessSilent:
			silent = append(silent, node)
		case livenessUnknown:
		}
	}
	return answering, silent
}

// refuseAbandonment says why the writes of a tile with the answering and silent replicas cannot be abandoned.
func (c *Controller) refuseAbandonment(tile string, answering, silent []topology.NodeID) error {
	nodes := c.Host.Topology().NodesByID
	if len(answering) > 0 {
		return fmt.Errorf("%w: node %q still answers and has a replica of tile %q, so nothing was abandoned; start the tile's other "+
			"machines, on empty directories if their disks are lost", ErrImpossible, nodes[answering[0]].Name, tile)
	}
	var machines []string
	for _, id := range silent {
		if c.state.Losses.Find(id) == nil && !slices.Contains(machines, nodes[id].Machine) {
			machines = append(machines, nodes[id].Machine)
		}
	}
	slices.Sort(machines)
	err := fmt.Errorf("%w: the machines %q may only be cut off and still acknowledge writes to tile %q, so nothing was abandoned; "+
		"reconnect them, or power them off and name them in 'sheaf cluster declare-lost'", ErrImpossible, machines, tile)
	if versionErr := c.state.ClusterVersion.Require(version.LostMachineFences); versionErr != nil {
		return fmt.Errorf("%w; %w", err, versionErr)
	}
	return err
}

// omitNodes returns a copy of nodes without the lost ones.
func (a abandonment) omitNodes(nodes []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return a.nodes[node] })
}

// record makes next fence the lost nodes, if its change goes on without a tile or without a holder of one of removedTiles.
func (a abandonment) record(next *clusterstate.State, removedTiles []clusterstate.RemovedTile) {
	hasLostHolder := func(tile clusterstate.RemovedTile) bool {
		return slices.ContainsFunc(tile.Holders, func(node topology.NodeID) bool { return a.nodes[node] })
	}
	if len(a.tiles) > 0 || slices.ContainsFunc(removedTiles, hasLostHolder) {
		next.Losses.AbandonmentRevision = next.Revision
	}
}
