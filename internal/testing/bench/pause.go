package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// DegradedLossPercent is the share of peer datagrams that a degraded run drops.
	DegradedLossPercent = 2

	pauseDuration = 500 * time.Millisecond
	pausePeriod   = 20 * time.Second
	// pauseTolerance widens each pause, for signal delivery and for the skew between machines' clocks.
	pauseTolerance = 10 * time.Millisecond
	// maxAttributedLatency limits how long after a write's send a pause can begin and still excuse it.
	// Without a limit, the slower a write was, the likelier it would be left out as paused.
	maxAttributedLatency = 100 * time.Millisecond
)

// PauseSchedule pauses each node once in every pausePeriod since the start of a run. The offset within
// the period is a function of the seed and the node's name, so the machines that pause nodes and the
// shards that time writes need to share only the seed and the start time.
type PauseSchedule struct {
	Seed uint64
}

// getStart returns the start of the node's pause in the given period.
func (s PauseSchedule) getStart(nodeName string, periodIndex int64) time.Duration {
	offset := xxh3.HashStringSeed(nodeName, s.Seed<<32+uint64(periodIndex)) % uint64(pausePeriod-pauseDuration)
	return time.Duration(periodIndex)*pausePeriod + time.Duration(offset)
}

// areRunning reports whether no node of tiles was paused during an operation.
func (s PauseSchedule) areRunning(scheduledAt, latency time.Duration, tiles ...*tile) bool {
	begin, end := scheduledAt-pauseTolerance, scheduledAt+min(latency, maxAttributedLatency)+pauseTolerance
	for _, t := range tiles {
		for periodIndex := int64(begin / pausePeriod); periodIndex <= int64(end/pausePeriod); periodIndex++ {
			if start := s.getStart(t.node.name, periodIndex); start < end && begin < start+pauseDuration {
				return false
			}
		}
	}
	return true
}

// Pauser stops and continues the processes of nodes.
type Pauser interface {
	Pause(nodeName string) error
	Resume(nodeName string) error
}

// Apply carries out the pauses of nodeNames that begin within length of startAt. It resumes every node
// before it returns, also if ctx is cancelled.
func (s PauseSchedule) Apply(ctx context.Context, pauser Pauser, nodeNames []string, startAt time.Time, length time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, name := range nodeNames {
		group.Go(func() error {
			for periodIndex := int64(0); s.getStart(name, periodIndex) < length; periodIndex++ {
				start := startAt.Add(s.getStart(name, periodIndex))
				if err := sleepUntil(ctx, start); err != nil {
					return err
				}
				if err := pauser.Pause(name); err != nil {
					return fmt.Errorf("pause node %q: %w", name, err)
				}
				_ = sleepUntil(ctx, start.Add(pauseDuration)) // A cancelled pause ends early.
				if err := pauser.Resume(name); err != nil {
					return fmt.Errorf("resume node %q: %w", name, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *run) applyPauses(ctx context.Context) {
	if r.pauses == nil || r.options.Local == nil {
		return
	}
	var names []string
	for _, n := range r.nodes {
		names = append(names, n.name)
	}
	if err := r.pauses.Apply(ctx, r.options.Local, names, r.startAt, r.Warmup+r.Duration); err != nil {
		r.abort(err)
	}
}

// ProcessPauser is a Pauser that signals the process ID of each node name.
type ProcessPauser map[string]int

// Pause implements Pauser.
func (p ProcessPauser) Pause(nodeName string) error { return unix.Kill(p[nodeName], unix.SIGSTOP) }

// Resume implements Pauser.
func (p ProcessPauser) Resume(nodeName string) error { return unix.Kill(p[nodeName], unix.SIGCONT) }
