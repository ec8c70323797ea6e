package replication

import (
	"iter"
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The owner that hands a tile over, the candidates of its election and the backups that keep a standby all use one
// order of the replicas, and so choose the same successor without a message.

// scoreCandidate orders nodes by up to three criteria, of which the last weighs most. Then comes the tile's designated
// backup, and then an order that differs for each tile.
func (l *Log) scoreCandidate(node topology.NodeID, criteria ...bool) uint64 {
	score := (uint64(node) ^ uint64(l.tile)) % (1 << 60)
	if node == l.getDesignatedBackup() {
		score |= 1 << 60
	}
	for bit, isMet := range criteria {
		if isMet {
			score |= 1 << (61 + bit)
		}
	}
	return score
}

// designation is a tile's index among the tileCount tiles of its preferred node that have the same backups. The first backup
// takes the first firstShare of those.
type designation struct {
	backups          [2]topology.NodeID
	index, tileCount int
	firstShare       float64
}

func (d designation) chooseBackup(shareShift float64) topology.NodeID {
	if float64(d.index) < math.Round((d.firstShare+shareShift)*float64(d.tileCount)) {
		return d.backups[0]
	}
	return d.backups[1]
}

// getDesignatedBackup returns the backup that takes the tile if its preferred node fails, or 0.
func (l *Log) getDesignatedBackup() topology.NodeID {
	h := l.host
	if _, isKnown := h.designatedBackups[l.route.ID]; !isKnown {
		h.designatedBackups[l.route.ID] = designation{}
		designateBackups(h.Topology.Routes.Values(), l.route.Node, h.designatedBackups)
		h.orderDesignations(l.route.Node)
	}
	d := h.designatedBackups[l.route.ID]
	if l.log.getLength() >= h.MinStandbyBytes/standbyKeepDivisor {
		// The other backup would have to load the tile whenever the busy shares change.
		return d.chooseBackup(0)
	}
	return d.chooseBackup(h.computeTileShareShift(d.backups))
}

// designateBackups divides the tiles that prefer node about evenly among their backups. Of the tiles with the same two
// backups, each takes one run, since consecutive tiles are often neighbours. The one that backs up more takes fewer.
// With sites each takes half instead, since all nodes of a site fail together, and the two others must then get equal loads.
func designateBackups(routes iter.Seq[*topology.Route], node *topology.Peer, designated map[cell.TileID]designation) {
	groups, counts := map[[2]topology.NodeID][]cell.TileID{}, map[topology.NodeID]int{}
	for route := range routes {
		if route.Node == node && len(route.Replicas) > topology.BackupCount {
			pair := [2]topology.NodeID{route.Replicas[1].ID, route.Replicas[2].ID}
			groups[pair] = append(groups[pair], route.ID)
			counts[pair[0]]++
			counts[pair[1]]++
		}
	}
	for pair, tiles := range groups {
		firstShare := float64(counts[pair[1]]) / float64(counts[pair[0]]+counts[pair[1]])
		if node.Site != "" {
			firstShare = 0.5
		}
		for index, tile := range tiles {
			designated[tile] = designation{pair, index, len(tiles), firstShare}
		}
	}
}

// isFirstCandidate predicts the result of rankCandidate after the failure of the leader.
func (l *Log) isFirstCandidate() bool {
	if l.leader.contact == nil || l.tile == topology.StateTile || !l.canOwn() {
		return false
	}
	getScore := func(node *topology.Peer) uint64 {
		return l.scoreCandidate(node.ID, node == l.route.Node, !l.host.Topology.IsDrained(node), node != l.leader.node)
	}
	return !slices.ContainsFunc(l.route.Replicas, func(node *topology.Peer) bool { return getScore(node) > getScore(l.host.Topology.Self) })
}

// maxCandidateLag is the part of the greatest log that a candidate may lack and still be as good as any. It
// is about one fetch.
const maxCandidateLag = 128 << 10

// rankCandidate returns the number of answering voters that are better candidates. The order avoids concurrent elections:
// a nearly complete log, the named successor, the preferred node, and then that of scoreCandidate.
func rankCandidate(b *quorum.Ballot, scoreCandidate func(topology.NodeID, ...bool) uint64, successor, preferred topology.NodeID) (rank int) {
	greatest, header := b.FindGreatest()
	getScore := func(v *quorum.Vote) uint64 {
		isNear := getCommonLength(&header, &v.Log.Header, v.Log.End)+maxCandidateLag >= greatest.Log.End
		return scoreCandidate(v.Node, v.Node == preferred, v.Node == successor, isNear)
	}
	isEligible := func(v *quorum.Vote) bool { return v.CanOwn && header.GetMember(v.Node).IsVoter }
	for index := range b.Votes {
		if v := &b.Votes[index]; isEligible(v) && (!isEligible(&b.Votes[0]) || getScore(v) > getScore(&b.Votes[0])) {
			rank++
		}
	}
	return rank
}
