package relay

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// A site that is down, or an overload, makes a node suspect all of its paths at once, and no relay helps. The probes would then
// grow with the size of the site, and add to the overload. They therefore have a budget for each site, which only a switch to
// another path refills quickly. A failed link thus has all of its paths tested after two or three rounds of switches.

const (
	// A round of a check has three datagrams, and as many replies.
	maxCheckRoundCount = 48
	checkRoundInterval = 250 * time.Millisecond
	// reservedRoundCount rounds are kept for new checks, which those of nodes that are down must not delay.
	reservedRoundCount = 16
	// A comparison has at least seriesRoundCount such rounds.
	maxComparisonCount = 8
	comparisonInterval = 4 * time.Second
	// Each switch adds these to the budget.
	roundsPerSwitch, comparisonsPerSwitch = 8, 4
)

// probeBudget limits the tests of the direct paths to one site.
type probeBudget struct{ checkRounds, comparisons timer.TokenBucket }

func (p *path) getBudget() *probeBudget {
	r := p.router
	site := r.local.NodesByID[p.node].Site
	if r.budgets[site] == nil {
		r.budgets[site] = &probeBudget{
			checkRounds: timer.TokenBucket{Capacity: maxCheckRoundCount, Interval: checkRoundInterval},
			comparisons: timer.TokenBucket{Capacity: maxComparisonCount, Interval: comparisonInterval},
		}
	}
	return r.budgets[site]
}

// acquireCheckRound reports whether a check may send its next round. A relay that has failed must be left at once.
func (p *path) acquireCheckRound(reservedCount int) bool {
	return !p.isOverloaded() && (p.relay != 0 || p.getBudget().checkRounds.TakeToken(p.router.Clock.Now, reservedCount))
}

func (p *path) acquireComparison() bool {
	return p.getBudget().comparisons.TakeToken(p.router.Clock.Now, 0)
}

func (b *probeBudget) recordSwitch() {
	b.checkRounds.AddTokens(roundsPerSwitch)
	b.comparisons.AddTokens(comparisonsPerSwitch)
}
