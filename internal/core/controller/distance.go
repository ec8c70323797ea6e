package controller

import (
	"cmp"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Every write and every confirmed read waits for the tile's first backup, so that belongs in the site nearest to the owner.
// The topology names no distances. The owners measure them, and the controller takes the shortest that any node of two sites reports.

const (
	// A site is nearer by at least minDistanceGain and by the other's round trip over distanceGainDivisor. That exceeds the
	// differences between disks, and keeps two equally distant sites from changing places.
	minDistanceGain     = 2 * time.Millisecond
	distanceGainDivisor = 8
)

// HandleDistances handles a wire.TypeDistances. The report that it accompanies causes the next plan.
func (c *Controller) HandleDistances(message link.Message) error {
	var distances wire.Distances
	if err := distances.Decode(message.Body); err != nil {
		return err
	}
	c.getNodeRecord(message.Peer.ID).distances = distances
	return nil
}

// sendDistances precedes each report.
func (r *Reporter) sendDistances(controller *link.Peer) {
	distances := r.source.ListDistances()
	r.sentDistanceCount = len(distances)
	if len(distances) > 0 {
		r.link.Send(controller, wire.ClassCommit, distances.Append(nil))
	}
}

// hasNewDistances reports that the node has measured a further site since its last report.
func (r *Reporter) hasNewDistances() bool { return len(r.source.ListDistances()) > r.sentDistanceCount }

func makeSitePair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

func (p *plan) measureDistances() {
	p.distances = map[[2]string]time.Duration{}
	for _, node := range p.nodeList {
		for _, distance := range p.nodes[node.ID].distances {
			if other := p.nodesByID[distance.Node]; other != nil && node.isAlive && node.Site != other.Site {
				pair := makeSitePair(node.Site, other.Site)
				p.distances[pair] = min(cmp.Or(p.distances[pair], distance.RoundTrip), distance.RoundTrip)
			}
		}
	}
}

// orderBackups exchanges the two backups of a tile if the second is nearer. That copies nothing and needs no epoch.
func (p *plan) orderBackups(tile tileModel) {
	if len(p.distances) == 0 || len(tile.Replicas) <= topology.BackupCount || p.reorderedCount >= maxRoundMoveCount {
		return
	}
	site := p.nodesByID[tile.Replicas[0]].Site
	first := p.distances[makeSitePair(site, p.nodesByID[tile.Replicas[1]].Site)]
	second := p.distances[makeSitePair(site, p.nodesByID[tile.Replicas[2]].Site)]
	if second != 0 && first-second >= max(minDistanceGain, first/distanceGainDivisor) && tile.isSettled() && !p.isEdited(tile.Tile) {
		slices.Reverse(p.edit(tile.Tile).Replicas[1:])
		p.reorderedCount++
	}
}
