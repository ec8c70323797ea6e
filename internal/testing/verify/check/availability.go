package check

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// P8 has exceptions, all of them in the short windows in which a tile's voters change or are unverified. A client
// cannot see the voters, so the checker demands service from two replicas only in the four cases that exclude
// every exception:
//
//  1. The third replica runs and is connected too.
//  2. All three ran and were connected for verificationTime, and the two have stayed so since.
//  3. In case 2 the third has been down for exclusionTime, and still is. The two may then restart.
//  4. The third was declared lost.
//
// While the controller changes the replicas, case 1 needs all old and new ones, and case 2 holds for two that stay.
// The only failure in a redundant cluster has no exception, whatever the controller was doing.
const (
	// verificationTime is the time that a replica that has returned may take to become a verified voter.
	verificationTime = time.Second
	// exclusionTime is the time that two voters may take to exclude a silent third.
	exclusionTime = 6 * time.Second
	// availabilityStep is the resolution of the intervals. A step in which a fault may have acted counts as faulty.
	availabilityStep = 20 * time.Millisecond
)

// availability holds the times at which P8 demands that a tile is served.
type availability struct {
	// byPair holds the times at which two replicas had to serve the tile.
	byPair map[[2]string]intervals
	// byReplica holds the times at which a replica had the tile's log and had not stopped since.
	byReplica map[string]intervals
}

// pairState follows two replicas of a tile through the cases above.
type pairState struct {
	nodes [2]string
	// third is empty if the tile has two replicas, or while they change.
	third string
	// isCertain is false if a change may have removed either node, or may not have added it yet.
	isCertain, isVerified, excludedThird bool
	thirdDownTime                        time.Duration
	// mayHaveGroups reports temporary replicas. A node that has failed is then a voter again only after its catch-up.
	mayHaveGroups bool
}

func (e *environment) findAvailability(tile *tileFacts) *availability {
	if tile.availability == nil {
		tile.availability = &availability{byPair: map[[2]string]intervals{}, byReplica: map[string]intervals{}}
		var pairs []*pairState
		for _, placement := range tile.placements {
			pairs = e.listPairs(placement, pairs)
			placement.from = max(placement.from, tile.addedBy.to)
			e.addAvailability(tile.availability, placement, pairs)
		}
	}
	return tile.availability
}

// listPairs returns the pairs of placement's nodes. previous holds those of the placement before it.
func (e *environment) listPairs(placement placement, previous []*pairState) (pairs []*pairState) {
	for index, first := range placement.nodes {
		for _, second := range placement.nodes[index+1:] {
			pair := &pairState{nodes: [2]string{min(first, second), max(first, second)}}
			if third := slices.IndexFunc(placement.nodes, func(name string) bool { return name != first && name != second }); third >= 0 {
				pair.third = placement.nodes[third]
			}
			pair.isCertain = slices.Contains(placement.certainNodes, first) && slices.Contains(placement.certainNodes, second) &&
				!e.shareSite(first, second)
			pair.mayHaveGroups = e.findNode(first).site != "" && len(placement.nodes) > maxPermanentReplicaCount
			pair.isVerified = pair.isCertain && slices.ContainsFunc(previous, func(old *pairState) bool {
				return old.isVerified && slices.Contains(old.nodes[:], first) && slices.Contains(old.nodes[:], second)
			})
			if placement.isChanging {
				pair.third = ""
			}
			pairs = append(pairs, pair)
		}
	}
	return pairs
}

func (e *environment) addAvailability(result *availability, placement placement, pairs []*pairState) {
	hasLog := map[string]bool{}
	var healthyTime time.Duration
	for from, end := placement.from, min(placement.to, e.end); from < end; from += availabilityStep {
		step := interval{from, min(end, from+availabilityStep)}
		isHealthy := all(pairs, func(pair *pairState) bool { return e.wereConnected(pair.nodes[0], pair.nodes[1], step.from, step.to) })
		if healthyTime += availabilityStep; !isHealthy || !e.wereResponsive(placement.nodes, step.from, step.to) {
			healthyTime = 0
		}
		for _, pair := range pairs {
			if e.advancePair(pair, step, healthyTime >= verificationTime) || isHealthy && (pair.isCertain || healthyTime > 0) {
				result.byPair[pair.nodes] = result.byPair[pair.nodes].extend(step)
			}
		}
		for _, name := range placement.nodes {
			hasLog[name] = healthyTime >= verificationTime || hasLog[name] && !e.findNode(name).possiblyDown.intersects(step.from, step.to)
			if hasLog[name] && slices.Contains(placement.certainNodes, name) {
				result.byReplica[name] = result.byReplica[name].extend(step)
			}
		}
	}
}

// advancePair applies one step to pair, and reports whether case 2, 3 or 4 holds during it.
func (e *environment) advancePair(pair *pairState, step interval, areAllVerified bool) bool {
	third, isConnected := e.findNode(pair.third), e.wereConnected(pair.nodes[0], pair.nodes[1], step.from, step.to)
	isThirdDown := third.certainlyDown.contains(step.from, step.to)
	if pair.mayHaveGroups {
		pair.isVerified = pair.isVerified && isConnected && e.wereResponsive(pair.nodes[:], step.from, step.to)
	} else {
		pair.isVerified = areAllVerified && pair.isCertain || pair.isVerified && isConnected
	}
	if pair.thirdDownTime += availabilityStep; !pair.isVerified || !isThirdDown {
		pair.thirdDownTime = 0
	}
	pair.excludedThird = isThirdDown && (pair.excludedThird || pair.thirdDownTime >= exclusionTime)
	return isConnected && (pair.isVerified || pair.excludedThird || third.declaredLost.contains(step.from, step.to))
}

// hadToServe reports whether P8 demands that the tile was served from from to to, through calledNode unless that
// is empty.
func (e *environment) hadToServe(tile *tileFacts, calledNode string, from, to time.Duration) bool {
	for pair, spans := range e.findAvailability(tile).byPair {
		if spans.contains(from, to) && e.wereResponsive(pair[:], from, to) && (calledNode == "" || e.wasResponsive(calledNode, from, to) &&
			e.wereConnected(calledNode, pair[0], from, to) && e.wereConnected(calledNode, pair[1], from, to)) {
			return true
		}
	}
	return slices.ContainsFunc(e.onlyFailures, func(fault *history.Fault) bool {
		if from < max(fault.From, tile.addedBy.to) || to > fault.Until {
			return false
		}
		others := slices.DeleteFunc(tile.listReplicas(from, to), func(name string) bool {
			return slices.Contains(fault.Down, name) || slices.Contains(fault.Unhealthy, name)
		})
		return e.wereResponsive(others, from, to) && (calledNode == "" || e.wasResponsive(calledNode, from, to))
	})
}
