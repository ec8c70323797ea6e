package sim

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// cycle imitates the daemon's loopPacer. Inputs wait for the next cycle, and its datagrams for its disk write.
type cycle struct {
	inputs  []func(*node.Node)
	beganAt time.Duration
	// isAwaitingDisk is set between the two flushes of a cycle.
	isAwaitingDisk bool
}

func (p *process) isCycling() bool { return p.cluster.Options.CycleInterval > 0 }

// getCycleDelay returns the time until the process may flush again.
func (p *process) getCycleDelay() time.Duration {
	options := &p.cluster.Options
	if p.cycle.isAwaitingDisk {
		return options.DiskLatency.Max
	}
	return max(p.cycle.beganAt+options.CycleInterval-p.cluster.now, 0)
}

// takeOutput passes the queued inputs to the state machine, and flushes it.
func (p *process) takeOutput() node.Output {
	inputs := p.cycle.inputs
	p.cycle.inputs = nil
	for _, input := range inputs {
		input(p.machine)
	}
	if !p.isCycling() || p.cycle.isAwaitingDisk {
		p.cycle.isAwaitingDisk = false
		return p.machine.Flush()
	}
	output := p.machine.FlushDisk()
	p.cycle.beganAt, p.cycle.isAwaitingDisk = p.cluster.now, len(output.DiskWrite) > 0
	if p.cycle.isAwaitingDisk {
		p.scheduleFlush()
	}
	return output
}
