package promise

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// commitOrder holds what the checker knows about the order in which each tile has committed its requests.
type commitOrder struct {
	// tick counts the submissions and the commits that the checker has seen.
	tick int
	// unfinalizedNodes holds the nodes whose stored cluster version lacks version.OrderedAgreement. unfinalizedUntil is when one last ended or was finalized.
	unfinalizedNodes map[*sim.Node]bool
	unfinalizedUntil time.Duration
}

// commitBounds holds two ticks. A request commits, if it does, no earlier than the first and no later than the second, unless that is 0.
type commitBounds struct{ earliestCommit, latestCommit int }

func (c *Checker) recordSubmission(request *Request) {
	c.tick++
	request.earliestCommit = c.tick
}

// recordCommit runs at the first acknowledgement. An owner acknowledges first attempts in commit order, but a deposed
// one may do so after its successor has acknowledged later requests.
func (c *Checker) recordCommit(request *Request) {
	c.tick++
	request.latestCommit = c.tick
	if len(request.attempts) == 1 && request.attempts[0].ownerEpoch == c.GetLatestOwnerEpoch(request.Tile) {
		request.earliestCommit = c.tick
	}
}

// recordClusterVersion runs when n installs another revision of the cluster state.
func (c *Checker) recordClusterVersion(n *sim.Node, clusterVersion version.Cluster) {
	if c.unfinalizedNodes == nil {
		c.unfinalizedNodes = map[*sim.Node]bool{}
	}
	if !clusterVersion.Supports(version.OrderedAgreement) {
		c.unfinalizedNodes[n] = true
	} else if c.unfinalizedNodes[n] {
		delete(c.unfinalizedNodes, n)
		c.unfinalizedUntil = c.cluster.Now()
	}
}

func (c *Checker) recordUnfinalizedEnd(n *sim.Node) {
	if c.unfinalizedNodes[n] {
		c.unfinalizedUntil = c.cluster.Now()
	}
}

// isOrderedSince reports that every node which has run since a time had installed the finalization.
func (c *Checker) isOrderedSince(start time.Duration) bool {
	for n := range c.unfinalizedNodes {
		if n.IsRunning() {
			return false
		}
	}
	return c.unfinalizedUntil == 0 || start > c.unfinalizedUntil
}

// IsUnsettledByUnorderedWrites reports that P3(d) permits the answer of a read of an overlap that began at start: the upgrade from
// version.Lowest was not finalized, and one of the overlap's wide strips has been written.
func (c *Checker) IsUnsettledByUnorderedWrites(read *Read, start time.Duration) bool {
	if read.Err != nil || read.Reason != agreement.ReasonBacklog || c.isOrderedSince(start) {
		return false
	}
	return slices.ContainsFunc(c.listKeys(read.Overlap.Strips), func(history *keyHistory) bool {
		return read.Overlap.Tile.StripsByName[trimQualifier(history.Strip)].IsWide() && len(history.writes) > 0
	})
}

// findListedWrite returns the write of a live entry, or nil for a delete that was never acknowledged.
func (c *Checker) findListedWrite(history *keyHistory, entry cell.Entry) *Write {
	if entry.Value.Kind != cell.KindDeleted {
		return c.findWriteByValue(entry.Value)
	}
	if writes := history.writesByVersion[entry.Version]; len(writes) == 1 {
		return writes[0]
	}
	return nil
}

type stripWriter struct {
	strip string
	tile  cell.TileID
}

type stripRequest struct {
	strip   string
	request *Request
}

// checkOrdered checks P3(d) for the writes that seen lists, in a version that was agreed after seen.start. Each of coveredKeys
// must hold the rest of their requests, and what their tiles have committed earlier.
func (c *Checker) checkOrdered(seen observation, coveredKeys []*keyHistory) {
	if cause, missing := c.findMissingWrite(seen.cells, seen.keys, coveredKeys); missing != nil {
		c.cluster.Failf("P3(d): %s reports version %d of %s with %v, but with %s = %s, which lacks %v from the same or an earlier request",
			seen.Overlap.Tile.Name, seen.Version, seen.Overlap.Name, cause, missing.Key, c.formatRegister(seen.cells[missing.Key]), missing)
	}
}

// findMissingWrite returns a write of coveredKeys that cells lack, and the listed write of listedKeys that requires it.
func (c *Checker) findMissingWrite(cells Cells, listedKeys, coveredKeys []*keyHistory) (cause, missing *Write) {
	latest, listed := map[stripWriter]*Write{}, map[stripRequest]*Write{}
	for _, history := range listKeysWithField(listedKeys) {
		for entry := range cells[history.Key].Entries() {
			write := c.findListedWrite(history, entry)
			if !entry.IsLive() || write == nil {
				continue
			}
			writer := stripWriter{history.Strip, write.request.tileID}
			listed[stripRequest{history.Strip, write.request}] = write
			if latest[writer] == nil || write.request.earliestCommit > latest[writer].request.earliestCommit {
				latest[writer] = write
			}
		}
	}
	for _, history := range listKeysWithField(coveredKeys) {
		for _, write := range slices.Backward(history.writes) {
			request, cause := write.request, listed[stripRequest{history.Strip, write.request}]
			if later := latest[stripWriter{history.Strip, request.tileID}]; cause == nil && later != nil && request.precedes(later.request) {
				cause = later
			}
			// A write of a request that was never acknowledged has a known version only once it has been listed.
			required := cell.Version{Origin: write.origin, Timestamp: max(write.Version.Timestamp, 1)}
			if cause != nil && !history.covers(cells[history.Key], required) {
				return cause, write
			}
		}
	}
	return nil, nil
}

func (r *Request) precedes(other *Request) bool {
	return r.latestCommit != 0 && r.latestCommit < other.earliestCommit
}

// checkHistoricalOrder checks a version that a read has reported as agreed.
func (c *Checker) checkHistoricalOrder(seen observation) {
	if start, isReported := c.getChain(seen.Overlap.Name).readStarts[seen.Version]; isReported {
		seen.start = start
		c.checkOrdered(seen, seen.keys)
	}
}
