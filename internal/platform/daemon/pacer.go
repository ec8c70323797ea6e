package daemon

import "time"

const (
	// The least time between two iterations grows from 0 at minPacedBusyShare to maxIterationInterval at
	// fullyPacedBusyShare. A write waits for about four iterations, so an earlier start or a longer interval costs more than it saves.
	minPacedBusyShare    = 0.65
	fullyPacedBusyShare  = 0.8
	maxIterationInterval = 6 * time.Millisecond
	// A node is paced only if it uses minPacedCores and as much is used outside its process. A smaller node has
	// nothing to batch. One that fills the core by itself batches anyway, and sleeping would lower its throughput.
	minPacedCores = 0.15
	// maxDiskWait bounds what a slow disk adds to the datagrams of a paced iteration.
	maxDiskWait = 3 * time.Millisecond
)

// loopPacer spaces the iterations of the event loop on a busy machine with one core.
//
// An unpaced loop runs whenever an input arrives. Each iteration costs packets and an fsync, whose work outside the process
// fills whatever time is left, and every step of a write then queues for the core. A paced process repeats one cycle:
//
//  1. The client connections read their requests.
//  2. The loop passes those and the datagrams to the node, and starts one disk write.
//  3. The client connections send their responses, while the loop waits for the disk.
//  4. The loop sends the datagrams. They include the acknowledgements of that write, which saves each commit one cycle.
//  5. The loop sleeps, and keeps the processor. Arriving requests then wake no thread, and the
//     garbage collector cannot fill the idle time, in which the kernel handles the packets.
//
// journal/dense-tail.md has the alternatives.
type loopPacer struct{ interval time.Duration }

// adjustInterval moves halfway to the target, since a longer interval lowers the next busyShare.
func (p *loopPacer) adjustInterval(busyShare, usedCores float64, coreCount int) {
	if coreCount > 1 || min(usedCores, busyShare-usedCores) < minPacedCores {
		p.interval = 0
		return
	}
	target := time.Duration(float64(maxIterationInterval) * (busyShare - minPacedBusyShare) / (fullyPacedBusyShare - minPacedBusyShare))
	p.interval = min(max((p.interval+target)/2, 0), maxIterationInterval)
}

func (p *loopPacer) isActive() bool { return p.interval > 0 }

// waitForNextIteration first lets the other goroutines finish the work that the iteration has given them.
func (p *loopPacer) waitForNextIteration(iterationStart time.Time) {
	runQueuedGoroutines()
	sleepWithProcessor(p.interval - time.Since(iterationStart))
}
