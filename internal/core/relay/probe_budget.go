package relay

import "time"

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

// tokenBucket gains a token in each interval, up to capacity.
type tokenBucket struct {
	capacity         int
	interval, fullAt time.Duration
}

// takeToken reports false if that would leave fewer than reservedCount tokens.
func (b *tokenBucket) takeToken(now time.Duration, reservedCount int) bool {
	fullAt := max(b.fullAt, now) + b.interval
	if fullAt-now > time.Duration(b.capacity-reservedCount)*b.interval {
		return false
	}
	b.fullAt = fullAt
	return true
}

func (b *tokenBucket) addTokens(count int) { b.fullAt -= time.Duration(count) * b.interval }

// probeBudget limits the tests of the direct paths to one site.
type probeBudget struct{ checkRounds, comparisons tokenBucket }

func (p *path) getBudget() *probeBudget {
	r := p.router
	site := r.local.NodesByID[p.node].Site
	if r.budgets[site] == nil {
		r.budgets[site] = &probeBudget{
			checkRounds: tokenBucket{capacity: maxCheckRoundCount, interval: checkRoundInterval},
			comparisons: tokenBucket{capacity: maxComparisonCount, interval: comparisonInterval},
		}
	}
	return r.budgets[site]
}

// acquireCheckRound reports whether a check may send its next round. A relay that has failed must be left at once.
func (p *path) acquireCheckRound(reservedCount int) bool {
	return !p.isOverloaded() && (p.relay != 0 || p.getBudget().checkRounds.takeToken(p.router.Clock.Now, reservedCount))
}

func (p *path) acquireComparison() bool {
	return p.getBudget().comparisons.takeToken(p.router.Clock.Now, 0)
}

func (b *probeBudget) recordSwitch() {
	b.checkRounds.addTokens(roundsPerSwitch)
	b.comparisons.addTokens(comparisonsPerSwitch)
}
