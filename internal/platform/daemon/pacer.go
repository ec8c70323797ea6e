package daemon

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

const (
	// minDiskWait covers an ordinary write, and maxDiskWait bounds what a slow disk adds to the datagrams of a paced iteration.
	minDiskWait, maxDiskWait = 2 * time.Millisecond, 3 * time.Millisecond
	// minOutsideCores is the least use of the core outside the process at which a node is paced. One that fills
	// the core by itself batches anyway, and waiting would lower its throughput.
	minOutsideCores = 0.15
	// tickArrivalDelay is the time after a tick within which the requests of nearby clients arrive.
	tickArrivalDelay = 3 * time.Millisecond
)

// pacingRamp is an interval that grows from 0 at minBusyShare to maxInterval at maxBusyShare, in a process
// that uses at least minUsedCores. A smaller process has nothing to batch.
type pacingRamp struct {
	minBusyShare, maxBusyShare, minUsedCores float64
	maxInterval                              time.Duration
}

// pacingPolicy holds the ramps of a loopPacer.
type pacingPolicy struct {
	admission, iteration, tick pacingRamp
	// tickStep divides every interval between ticks, so that the interval and the clients' timers rarely change. There are no ticks below two steps.
	tickStep time.Duration
	// minTickIterationInterval applies while there are ticks.
	minTickIterationInterval time.Duration
}

var (
	// A write waits for one admission, and for about four iterations. Admissions are therefore spaced first, and further. Ticks
	// below 12 ms would save no more packets than the clients' own batches (journal/decisions/request-ticks.md).
	localPacing = pacingPolicy{
		admission: pacingRamp{minBusyShare: 0.5, maxBusyShare: 0.85, minUsedCores: minPressureCores, maxInterval: 12 * time.Millisecond},
		iteration: pacingRamp{minBusyShare: 0.65, maxBusyShare: 0.8, minUsedCores: 0.1, maxInterval: 6 * time.Millisecond},
		tick:      pacingRamp{minBusyShare: 0.6, maxBusyShare: 0.9, minUsedCores: 0.1, maxInterval: 24 * time.Millisecond},
		tickStep:  6 * time.Millisecond, minTickIterationInterval: 3 * time.Millisecond,
	}
	// With remote backups, the round trip already spaces the appends and the owner's disk writes. Ticks then do the rest of the
	// batching, since a write waits for them only once (journal/decisions/remote-pacing.md).
	remotePacing = pacingPolicy{
		admission: pacingRamp{minBusyShare: 0.5, maxBusyShare: 0.85},
		iteration: pacingRamp{minBusyShare: 0.55, maxBusyShare: 0.85, minUsedCores: 0.1, maxInterval: 6 * time.Millisecond},
		tick:      pacingRamp{minBusyShare: 0.55, maxBusyShare: 0.85, minUsedCores: 0.1, maxInterval: 24 * time.Millisecond},
		tickStep:  2 * time.Millisecond,
	}
)

// adjustInterval moves interval halfway to the target, since a longer interval lowers the next busyShare.
func (r pacingRamp) adjustInterval(interval time.Duration, busyShare, usedCores float64) time.Duration {
	if usedCores < r.minUsedCores {
		return 0
	}
	target := time.Duration(float64(r.maxInterval) * (busyShare - r.minBusyShare) / (r.maxBusyShare - r.minBusyShare))
	return min(max((interval+target)/2, 0), r.maxInterval)
}

// loopPacer enlarges the batches of the event loop on a busy machine with one core.
//
// An unpaced loop runs whenever an input arrives. Each iteration costs packets and an fsync, whose work outside the process
// fills whatever time is left, and every step of a write then queues for the core.
//
// The pacer first spaces the admissions of client requests. The requests of one admission share every later step, and
// those steps still run at once. That suffices for a node with few peers. If the core stays busy, the pacer also
// spaces the iterations, and the process repeats one cycle:
//
//  1. The client connections read their requests.
//  2. The loop passes those and the datagrams to the node, and starts one disk write.
//  3. The client connections send their responses, while the loop waits for the disk.
//  4. The loop sends the datagrams. They include the acknowledgements of that write, which saves each commit one cycle.
//  5. The loop sleeps, and keeps the processor. Arriving requests then wake no thread, and the
//     garbage collector cannot fill the idle time, in which the kernel handles the packets.
//
// Neither reduces the clients' own packets, so the pacer also gives them a multiplex.Schedule. A cycle then begins as soon as
// the requests of a tick have arrived.
//
// journal/decisions/dense-tail.md and journal/decisions/sparse-tail.md have the alternatives.
type loopPacer struct {
	admissionInterval, iterationInterval time.Duration
	// exactTickInterval is the interval between ticks before its rounding to pacingPolicy.tickStep.
	exactTickInterval time.Duration
	// firstTick is when the clock of the multiplex.Schedule was 0.
	firstTick                         time.Time
	admittedAt                        time.Time
	hasSeveralCores, hasRemoteBackups bool
}

func (p *loopPacer) adjustIntervals(busyShare, usedCores float64, coreCount int) {
	p.hasSeveralCores = coreCount > 1
	if p.hasSeveralCores || busyShare-usedCores < minOutsideCores {
		p.admissionInterval, p.iterationInterval, p.exactTickInterval = 0, 0, 0
		return
	}
	policy := p.getPolicy()
	p.admissionInterval = policy.admission.adjustInterval(p.admissionInterval, busyShare, usedCores)
	p.iterationInterval = policy.iteration.adjustInterval(p.iterationInterval, busyShare, usedCores)
	p.exactTickInterval = policy.tick.adjustInterval(p.exactTickInterval, busyShare, usedCores)
	if p.getTickInterval() > 0 {
		p.iterationInterval = max(p.iterationInterval, policy.minTickIterationInterval)
	}
}

func (p *loopPacer) getPolicy() *pacingPolicy {
	if p.hasRemoteBackups {
		return &remotePacing
	}
	return &localPacing
}

// getTickInterval returns the interval of the clients' multiplex.Schedule.
func (p *loopPacer) getTickInterval() time.Duration {
	step := p.getPolicy().tickStep
	if interval := p.exactTickInterval.Round(step); interval >= 2*step {
		return interval
	}
	return 0
}

// getTimeUntilArrival returns the time from now until the requests of the current or the next tick have arrived, or maxWaitDuration.
func (p *loopPacer) getTimeUntilArrival(now time.Time) time.Duration {
	if p.getTickInterval() == 0 {
		return maxWaitDuration
	}
	return multiplex.GetTimeUntilTick(now.Sub(p.firstTick)-tickArrivalDelay, p.getTickInterval())
}

// getRequestDuration returns how long one iteration runs client requests.
func (p *loopPacer) getRequestDuration() time.Duration {
	if p.hasSeveralCores {
		return maxParallelRequestDuration
	}
	return max(maxRequestDuration, p.iterationInterval, p.admissionInterval/2, p.getTickInterval()/2)
}

// getDiskWait returns how long a cycle holds its datagrams for the acknowledgements of its disk write.
func (p *loopPacer) getDiskWait() time.Duration {
	return min(max(p.iterationInterval, minDiskWait), maxDiskWait)
}

func (p *loopPacer) isCycling() bool { return p.iterationInterval > 0 }

// getAdmissionTime returns when the loop may take further requests. It is one iteration early, so
// that the two intervals do not add up. The first request of a tick waits for the others, and no longer.
func (p *loopPacer) getAdmissionTime(now time.Time) time.Time {
	if remaining := p.getTimeUntilArrival(now); remaining <= tickArrivalDelay {
		return now.Add(remaining)
	}
	return p.admittedAt.Add(min(p.admissionInterval-p.iterationInterval, p.getTimeUntilArrival(p.admittedAt)))
}

// waitForNextIteration first lets the other goroutines finish the work that the iteration has given them.
func (p *loopPacer) waitForNextIteration(iterationStart time.Time) {
	runQueuedGoroutines()
	sleepWithProcessor(min(p.iterationInterval, p.getTimeUntilArrival(iterationStart)) - time.Since(iterationStart))
}
