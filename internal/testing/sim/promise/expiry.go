package promise

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// isSameOrExpired reports that later is entry, or its expiry.
func isSameOrExpired(later, entry cell.Entry) bool {
	entry.IsExpired = entry.IsExpired || later.IsExpired
	return later == entry
}

// checkNotExpiredEarly runs for each register that a replica syncs. The TTL counts from the write's first submission, in true time.
func (c *Checker) checkNotExpiredEarly(key Key, register cell.Register) {
	for entry := range register.Entries() {
		write := c.findWriteByValue(entry.Value)
		if !entry.IsExpired || write == nil || len(write.request.attempts) == 0 || write.request.attempts[0].end == 0 && write.request.IsAcknowledged() {
			continue // A restored write has its age from another cluster.
		}
		start, ttl := write.request.attempts[0].start, c.getField(key).TTL
		isInFaultModel := !slices.ContainsFunc(c.cluster.Machines, func(machine *sim.Machine) bool { return machine.WasTooFastSince(start) })
		if age := c.cluster.Now() - start; ttl == 0 || age < ttl && isInFaultModel {
			c.cluster.Failf("expiry: %v has expired at the age of %v, expected at least its TTL of %v", write, age, ttl)
		}
		c.ExpiredCount++
	}
}

// maxFreshDelay is MaxExpiryDelay, and as much again for a value that is on its way to a tile.
const maxFreshDelay = 2 * MaxExpiryDelay

// checkNotOverdue requires that, under right clocks, an agreed read from start on shows no value as fresh long after its TTL.
func (c *Checker) checkNotOverdue(overlap *topology.LocalOverlap, keys []*keyHistory, cells Cells, start time.Duration) {
	if slices.ContainsFunc(c.cluster.Machines, func(machine *sim.Machine) bool { return machine.HasHadWrongClock }) {
		return
	}
	for _, history := range listKeysWithField(keys) {
		ttl := c.getField(history.Key).TTL
		for entry := range cells[history.Key].Entries() {
			age := start - sim.ConvertTimestamp(entry.Timestamp)
			if ttl != 0 && entry.Value.Kind > cell.KindDeleted && !entry.IsExpired && age > ttl+maxFreshDelay {
				c.cluster.Failf("expiry: %s reports %s as agreed with %s = %s, which is fresh at the age of %v, expected at most %v beyond its TTL of %v",
					overlap.Tile.Name, overlap.Name, history.Key, c.formatRegister(cells[history.Key]), age, maxFreshDelay, ttl)
			}
		}
	}
}

// FindUnexpired describes a value with a TTL that some tile shows as fresh, or returns "".
func (c *Checker) FindUnexpired() string {
	for _, name := range c.listWrittenStrips() {
		for _, history := range listKeysWithField(c.keysByStrip[name]) {
			if c.getField(history.Key).TTL == 0 {
				continue
			}
			if description := c.FindFreshValue(history.Key); description != "" {
				return description
			}
		}
	}
	return ""
}

// FindFreshValue describes a tile that shows a value of the qualified key as fresh, or returns "".
func (c *Checker) FindFreshValue(key Key) string {
	for _, member := range c.findStrip(key.Strip).Members {
		cells, isServed := c.Inspect(member.Name, trimQualifier(key.Strip))
		if !isServed {
			return fmt.Sprintf("tile %s does not serve strip %s", member.Name, key.Strip)
		}
		for entry := range cells[key].Entries() {
			if entry.Value.Kind > cell.KindDeleted && !entry.IsExpired {
				return fmt.Sprintf("tile %s shows %s = %s", member.Name, key, c.formatRegister(cells[key]))
			}
		}
	}
	return ""
}

// MaxExpiryDelay is how long after its TTL a healthy cluster may show a value as fresh.
const MaxExpiryDelay = time.Second

// checkObservationOrder requires that write was observed no earlier than any write that it supersedes.
func (c *Checker) checkObservationOrder(write *Write, supersedes []cell.Version) {
	for _, version := range supersedes {
		for _, other := range write.history.writesByVersion[version] {
			if write.ObservedAtMs != 0 && write.ObservedAtMs < other.ObservedAtMs {
				c.cluster.Failf("freshness: %v, observed at %d, supersedes %v, observed at %d",
					write, write.ObservedAtMs, other, other.ObservedAtMs)
			}
		}
	}
}

// checkFailedPreconditionHasCause requires a precondition, a write that may have been observed later, or an unfinalized cluster.
func (c *Checker) checkFailedPreconditionHasCause(request *Request, attempt *Attempt) {
	hasCause := func(write *Write) bool {
		return write.HasPrecondition || write.ObservedAtMs != 0 && slices.ContainsFunc(write.history.writes, func(other *Write) bool {
			return other.ObservedAtMs > write.ObservedAtMs
		})
	}
	isUnsupported := !c.isOrderedSince(attempt.start) && strings.Contains(attempt.Err.Message, "finalize-upgrade")
	if !slices.ContainsFunc(request.Writes, hasCause) && len(request.Checks) == 0 && !isUnsupported {
		c.cluster.Failf("freshness: %v has no precondition and the latest observations, but is refused: %v", request, attempt.Err)
	}
}

func hasExpiredValue(register cell.Register) bool {
	for entry := range register.Entries() {
		if entry.IsExpired {
			return true
		}
	}
	return false
}
