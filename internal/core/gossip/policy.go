// Package gossip decides which overlap spends the gossip budget next, and broadcasts the writes of
// wide strips.
package gossip

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
)

// Policy is a rule for sharing the gossip budget among overlaps. It is a pflag.Value.
type Policy uint8

// The policies. All but the first are baselines for measurements (journal/decisions/gossip-scheduler.md);
// none of them gains anything in production.
const (
	// PolicyResidual serves the overlap with the highest residual, and keeps a share for the oldest.
	PolicyResidual Policy = iota
	// PolicyUniform serves overlaps and their cells in arrival order.
	PolicyUniform
	// PolicyUnbudgeted sends an overlap's whole backlog at a rate proportional to its residual, without
	// waiting for a reply. It has no budget or pacing, and grants unlimited credit.
	PolicyUnbudgeted
)

const (
	// unbudgetedGain is the messages per second that PolicyUnbudgeted sends for each unit of residual.
	// One position of the city load is then repeated every 30 ms, so a healthy network sees few repeats.
	unbudgetedGain = 1e-4
	// minRepeatInterval stands for the speed of the event loop, which no residual can exceed.
	minRepeatInterval = time.Millisecond
	// unbudgetedCellBytes bounds a message of PolicyUnbudgeted, and with it the time that it holds the event loop.
	unbudgetedCellBytes = 1 << 20
	// shrinkMissCount is the number of consecutive timeouts after which a message is one datagram.
	shrinkMissCount = 3
)

// AdjustQuota returns the quota of a message, gossip or round, that follows missCount consecutive timeouts.
func (s *Scheduler) AdjustQuota(quota reconcile.Quota, missCount int) reconcile.Quota {
	if s.policy == PolicyUnbudgeted {
		quota.Bytes = unbudgetedCellBytes
	} else if missCount >= shrinkMissCount {
		quota.Bytes = MinCellBytes
	}
	return quota
}

// ComputeRetryInterval returns the time after which flow repeats an unanswered message. Only
// PolicyUnbudgeted repeats it before timeout.
func (s *Scheduler) ComputeRetryInterval(flow Flow, timeout time.Duration) time.Duration {
	if s.policy != PolicyUnbudgeted {
		return timeout
	}
	seconds := min(1/(unbudgetedGain*math.Sqrt(flow.GetEnergy())), timeout.Seconds())
	return max(time.Duration(seconds*float64(time.Second)), minRepeatInterval)
}

var policyNames = []string{"residual", "uniform", "unbudgeted"}

// String returns the name that Set accepts.
func (p Policy) String() string { return policyNames[p] }

// Type names the flag's type in help text.
func (Policy) Type() string { return "policy" }

// Set parses the name of a policy.
func (p *Policy) Set(name string) error {
	index := slices.Index(policyNames, name)
	if index < 0 {
		return fmt.Errorf("gossip policy is %q, expected one of %q", name, policyNames)
	}
	*p = Policy(index)
	return nil
}
