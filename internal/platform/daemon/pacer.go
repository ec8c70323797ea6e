package daemon

import "time"

const (
	// The least time between two iterations grows in proportion to the busy share above minPacedBusyShare, and is
	// maxIterationInterval on a full core.
	minPacedBusyShare    = 0.55
	maxIterationInterval = 14 * time.Millisecond
	// A node is paced only if it uses minPacedCores and as much is used outside its process. A smaller node has
	// nothing to batch. One that fills the core by itself batches anyway, and sleeping would lower its throughput.
	minPacedCores = 0.15
)

// loopPacer spaces the iterations of the event loop on a busy machine with one core.
//
// An unpaced loop runs whenever an input arrives. Each iteration costs packets and an fsync, whose work outside the process
// fills whatever time is left, and every step of a write then queues for the core (journal/dense-edge.md).
type loopPacer struct{ interval time.Duration }

// adjustInterval moves halfway to the target, since a longer interval lowers the next busyShare.
func (p *loopPacer) adjustInterval(busyShare, usedCores float64, coreCount int) {
	if coreCount > 1 || min(usedCores, busyShare-usedCores) < minPacedCores {
		p.interval = 0
		return
	}
	target := time.Duration(float64(maxIterationInterval) * (busyShare - minPacedBusyShare) / (1 - minPacedBusyShare))
	p.interval = max((p.interval+target)/2, 0)
}

// waitForNextIteration reports whether it has slept.
func (p *loopPacer) waitForNextIteration(iterationStart time.Time) bool {
	if p.interval == 0 {
		return false
	}
	remaining := p.interval - time.Since(iterationStart)
	time.Sleep(remaining)
	return remaining > 0
}
