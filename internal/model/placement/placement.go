// Package placement decides where a replica of a log may go. The topology file's default backups, the first revision of
// the cluster state and the controller all use CanPlace and Choose, and differ only in their candidates and costs.
package placement

import (
	"iter"
	"slices"
)

// MinSiteCount is the number of sites from which one can fail while the others are a majority.
const MinSiteCount = 3

// Domain names what fails together with a node. Site is "" in a cluster without sites.
type Domain struct{ Site, Machine string }

// FailsWith reports that one failure can stop both domains.
func (d Domain) FailsWith(other Domain) bool {
	return d.Machine == other.Machine || d.Site != "" && d.Site == other.Site
}

// Located is a node or a machine.
type Located interface{ Domain() Domain }

// CanPlace reports that candidate shares no failure domain with one of replicas.
func CanPlace[Candidate, Replica Located](candidate Candidate, replicas []Replica) bool {
	domain := candidate.Domain()
	return !slices.ContainsFunc(replicas, func(replica Replica) bool { return replica.Domain().FailsWith(domain) })
}

// IsSpread reports that no two of replicas share a failure domain. A placement breaks that rule only after its nodes
// have been given sites, until the controller has moved it.
func IsSpread[Replica Located](replicas []Replica) bool {
	for index, replica := range replicas {
		if !CanPlace(replica, replicas[:index]) {
			return false
		}
	}
	return true
}

// Choose returns the first of the cheapest candidates that CanPlace permits beside replicas, and whether there is one.
// With a nil getCost it returns the first that is permitted, and reads no further.
func Choose[Candidate, Replica Located](candidates iter.Seq[Candidate], replicas []Replica, getCost func(Candidate) float64) (Candidate, bool) {
	var best Candidate
	var bestCost float64
	isFound := false
	for candidate := range candidates {
		if !CanPlace(candidate, replicas) {
			continue
		}
		if getCost == nil {
			return candidate, true
		}
		if cost := getCost(candidate); !isFound || cost < bestCost {
			best, bestCost, isFound = candidate, cost, true
		}
	}
	return best, isFound
}

// Select yields the nodes for which isCandidate holds. It begins at startIndex and wraps around.
func Select[Node any](nodes []Node, startIndex int, isCandidate func(Node) bool) iter.Seq[Node] {
	return func(yield func(Node) bool) {
		for offset := range nodes {
			if node := nodes[(startIndex+offset)%len(nodes)]; isCandidate(node) && !yield(node) {
				return
			}
		}
	}
}
