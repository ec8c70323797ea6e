package controller

import (
	"iter"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// plan begins a pass over the cluster, unless the controller has another revision to propose.
func (c *Controller) plan() {
	c.planTimer.SetAfter(idlePlanInterval)
	if c.needsGap() {
		c.planner.cancel()
		c.proposeGap()
	}
	if !c.canPropose() {
		c.planSoon()
		return
	}
	if next := c.resumeFinalization(); next != nil {
		c.propose(next)
		c.planSoon()
		return
	}
	c.beginPlan(c.proposePlanned)
}

// beginPlan passes done the planned revision, or nil if no placement changes.
func (c *Controller) beginPlan(done func(next *clusterstate.State)) {
	var next *clusterstate.State
	beganAt := c.Clock.Now
	c.planner.start(func(countVisits func(int)) { next = c.planRevision(countVisits) }, func() {
		// Commands wait while a plan runs, so the next one leaves them a turn.
		if c.Clock.Now > beganAt && c.planTimer.Lateness() > -minPlanDelay {
			c.planTimer.SetAfter(minPlanDelay)
		}
		done(next)
	})
}

func (c *Controller) proposePlanned(next *clusterstate.State) {
	if !c.canPropose() {
		c.planSoon()
		return
	}
	next = c.cancelUnattendedChange(next)
	if next == nil && c.state.ControllerEpoch != c.owner.OwnerEpoch() {
		next = c.state.BeginRevision()
	}
	if next != nil {
		c.propose(next)
	}
}

// planRevision returns nil if no placement changes.
func (c *Controller) planRevision(countVisits func(int)) *clusterstate.State {
	p := c.newPlan(countVisits)
	p.advanceTiles()
	p.retryCreations()
	p.searchSilentNode()
	if !c.DisableBalancing {
		c.balancer.balance(p)
	}
	p.grantRecreations()
	p.followLostNodes()
	p.recordConfirmedNodes()
	p.recordMaxOwnerEpoch()
	p.forgetFencedNames()
	p.forgetFencedTiles()
	p.endRefusedRestore()
	c.activities = p.listActivities()
	return p.next
}

// visitPlacements yields all placements. The plan may be suspended before each.
func (p *plan) visitPlacements() iter.Seq[*clusterstate.Placement] {
	return func(yield func(*clusterstate.Placement) bool) {
		for placement := range p.state.Placements.Values() {
			p.countVisits(1)
			if !yield(placement) {
				return
			}
		}
	}
}

// visitReported is visitPlacements for plan.reported.
func (p *plan) visitReported() iter.Seq[tileModel] {
	return func(yield func(tileModel) bool) {
		for _, tile := range p.reported {
			p.countVisits(1)
			if !yield(tile) {
				return
			}
		}
	}
}
