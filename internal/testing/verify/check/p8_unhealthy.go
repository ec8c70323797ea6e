package check

import (
	"cmp"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// P8 counts a machine that is slow, full or half connected as failed. The rules for that apply from the start of such a
// fault for as long as the checker and the healthy nodes provably run.

const (
	// reportDelay is the time that a node's verdict may need to reach the controller.
	reportDelay = time.Second
	// maxReturnDelay is how long after a fault a verdict may last, or a tile may wait before it returns.
	maxReturnDelay = 70 * time.Second
)

// degradation is a fault with unhealthy nodes, and what the clients saw of it.
type degradation struct {
	*history.Fault
	// writes holds the unary writes that the cluster had to serve.
	writes map[service][]timedWrite
	// lastOwnedAt is when the last call was sent that an unhealthy node answered as the owner.
	lastOwnedAt time.Duration
}

type timedWrite struct {
	start time.Duration
	// isServed is false for a write that failed, or took longer than timingTolerance.
	isServed bool
}

// findDegradation returns the fault that certainly lasted from before from until to, or nil.
func (e *environment) findDegradation(from, to time.Duration) *degradation {
	for _, d := range e.degradations {
		if d.From < from && to <= d.Until {
			return d
		}
	}
	return nil
}

// wereOthersResponsive reports whether the replicas of all tiles ran from the start of d to to. It ignores those that
// are worse than the others.
func (e *environment) wereOthersResponsive(d *degradation, to time.Duration) bool {
	for _, tile := range e.tiles {
		for _, name := range tile.listReplicas(d.From, to) {
			if (d.IsUniform || !slices.Contains(d.Unhealthy, name)) && !e.wasResponsive(name, d.From, to) {
				return false
			}
		}
	}
	return true
}

// checkUnhealthyOwner requires the tiles of an unhealthy node to have left within the fault's limit.
func (c *checker) checkUnhealthyOwner(record *history.Record) {
	d, tile := c.environment.findDegradation(record.Start, record.End), c.findConfirmedTile(record)
	if d == nil || tile == nil || d.IsUniform || d.IsIntermittent || !slices.Contains(d.Unhealthy, record.Owner) {
		return
	}
	d.lastOwnedAt = max(d.lastOwnedAt, record.Start)
	if deadline := d.From + d.MaxOutage + timingTolerance; record.Start > deadline && c.environment.wereOthersResponsive(d, deadline) {
		c.addViolation(RuleUnhealthy, record, "node %q owns tile %q %v after %s began, expected at most %v", record.Owner, tile.Name, record.Start-d.From, d.Name, d.MaxOutage)
	}
}

// noteDegradedWrite adds a write to its tile's service through the healthy nodes. A node that is only cut off from its
// peers must forward, so the writes through it count too, apart from the others.
func (c *checker) noteDegradedWrite(record *history.Record, tile *model.Tile) {
	d := c.environment.findDegradation(record.Start, record.Start)
	if d == nil || d.IsUniform || record.IsLibraryCall() || record.NeverForward || record.Stream != 0 || record.Failure != nil && !isOutageFailure(record.Failure) {
		return
	}
	served := service{tile: tile, operation: "write", subject: "strips"}
	if slices.Contains(d.Unhealthy, record.Node) {
		if served.calledNode = record.Node; len(d.Cuts) == 0 {
			return
		}
	}
	d.writes[served] = append(d.writes[served], timedWrite{record.Start, record.Failure == nil && record.End-record.Start <= timingTolerance})
}

// sumOutages returns the total time between consecutive writes that were both not served. It skips the writers' idle times.
func sumOutages(writes []timedWrite) (total time.Duration) {
	slices.SortFunc(writes, func(a, b timedWrite) int { return cmp.Compare(a.start, b.start) })
	for index, next := range writes[1:] {
		if gap := next.start - writes[index].start; !writes[index].isServed && !next.isServed && gap <= timingTolerance {
			total += gap
		}
	}
	return total
}

// checkDegradation judges a fault after all records.
func (c *checker) checkDegradation(d *degradation) {
	if d.IsUniform {
		c.checkNothingMoved(d)
		return
	}
	deadline := d.From + d.MaxOutage + timingTolerance
	if !c.environment.wereOthersResponsive(d, deadline) {
		return
	}
	c.countCase(RuleUnhealthy)
	figures := DegradationFigures{Fault: d.Name, Ownership: max(0, d.lastOwnedAt-d.From)}
	for served, writes := range d.writes {
		outage := sumOutages(writes)
		if figures.Outage = max(figures.Outage, outage); outage > d.MaxOutage+timingTolerance && c.environment.wereOthersResponsive(d, d.Until) {
			c.addViolation(RuleUnhealthy, nil, "%s: %v of outage during %s from %v, expected at most %v", served, outage, d.Name, d.From, d.MaxOutage)
		}
	}
	c.report.Degradations = append(c.report.Degradations, figures)
	if d.IsIntermittent || len(d.Cuts) > 0 {
		return
	}
	for tile, facts := range c.environment.tiles {
		for _, name := range facts.listAddedReplicas(deadline+reportDelay, d.Until-placementDelay) {
			if slices.Contains(d.Unhealthy, name) {
				c.addViolation(RuleUnhealthy, nil, "node %q got a replica of tile %q during %s from %v", name, tile.Name, d.Name, d.From)
			}
		}
	}
}

// checkNothingMoved forbids a change of owner or of replicas while all machines are equally slow. An earlier fault
// may still cause either, by a return delay or by the balancing that follows a repair.
func (c *checker) checkNothingMoved(d *degradation) {
	if c.environment.otherFaults.intersects(d.From-maxReturnDelay, d.Until) || !c.environment.wereOthersResponsive(d, d.Until) {
		return
	}
	c.countCase(RuleUniformlySlow)
	for tile, facts := range c.environment.tiles {
		for index, next := range facts.ownerEpochs {
			if index > 0 && facts.ownerEpochs[index-1].owner != next.owner && d.From < next.firstEnd && next.firstEnd < d.Until {
				c.addViolation(RuleUniformlySlow, next.last, "tile %q moved to node %q at %v", tile.Name, next.owner, next.firstEnd)
			}
		}
		if added := facts.listAddedReplicas(d.From, d.Until); len(added) > 0 {
			c.addViolation(RuleUniformlySlow, nil, "tile %q got the replicas %v during %s from %v", tile.Name, added, d.Name, d.From)
		}
	}
}

// checkNoNewVerdict forbids a node to become unhealthy while all machines are equally slow.
func (c *checker) checkNoNewVerdict(record *history.Record, controller *sheafv1.ControllerStatus) {
	d := c.environment.findDegradation(record.Start, record.End)
	isJudged := d != nil && d.IsUniform && controller.GetNode() != ""
	if isJudged {
		c.countCase(RuleUniformlySlow)
	}
	for name, reason := range controller.GetUnhealthyNodes() {
		if isJudged && reason == "slow_disk" && !c.environment.wasUnhealthy(name, d.From-maxReturnDelay, d.From) {
			c.addViolation(RuleUniformlySlow, record, "node %q is listed as %s, although every disk is as slow", name, reason)
		}
	}
}

// wasUnhealthy reports whether a fault made the node worse than the others at some time from from to to.
func (e *environment) wasUnhealthy(name string, from, to time.Duration) bool {
	return slices.ContainsFunc(e.degradations, func(d *degradation) bool {
		return !d.IsUniform && d.From <= to && from <= d.Until && slices.Contains(d.Unhealthy, name)
	})
}
