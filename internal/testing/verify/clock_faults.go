package verify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/clock"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

const (
	// maxSlew is chrony's default limit.
	maxSlew = 1.0 / 12
	// frozenRate is not 0, because the Go runtime divides by elapsed times.
	frozenRate = 1.0 / 4096
	// maxWallClockStep is in either direction.
	maxWallClockStep = time.Hour
)

// adjustClock changes the clocks of a running node. The change lasts until the next one, or until the node stops.
func adjustClock(node *localcluster.Node, adjustment clock.Adjustment) error {
	nodes := localcluster.Group{node}
	for {
		nodes.Pause()
		err := clock.Adjust(node.PID(), adjustment)
		nodes.Resume()
		if err == nil {
			return nil
		}
		if !errors.Is(err, clock.ErrBusy) {
			return fmt.Errorf("adjust the clock of node %s: %w", node.Name(), errors.Join(err, node.CheckRunning()))
		}
		time.Sleep(time.Millisecond)
	}
}

func adjustClocks(nodes localcluster.Group, adjustment clock.Adjustment) error {
	var err error
	for _, node := range nodes {
		err = errors.Join(err, adjustClock(node, adjustment))
	}
	return err
}

// stopBootClocks keeps nodes from adding the frozen time to their clocks at some time after the fault.
func stopBootClocks(nodes localcluster.Group) error {
	nodes.Pause()
	defer nodes.Resume()
	for _, node := range nodes {
		if err := clock.StopBootClock(node.PID()); err != nil {
			return fmt.Errorf("stop the boot clock of node %s: %w", node.Name(), errors.Join(err, node.CheckRunning()))
		}
	}
	return nil
}

// freezeClock stops the clocks of an owner's machine while that is paused or cut off, as the suspension of a
// virtual machine does. The deposed owner then finds that no time has passed.
func (i *injector) freezeClock(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	owner, _ := i.workload.FindOwner(i.chooseTile(current))
	machine := i.findMachine(owner)
	current.FrozenClocks = machine.Names()
	if err := stopBootClocks(machine); err != nil {
		return err
	}
	if err := adjustClocks(machine, clock.Adjustment{Rate: frozenRate}); err != nil {
		return err
	}
	var err error
	if current.random.IntN(2) == 0 {
		err = i.failNodesFor(ctx, current, localcluster.FaultFreeze, machine, minFailoverDuration, maxFailoverDuration)
	} else {
		i.applyCutsFor(ctx, current, addReverseCut(i.separateNodes(machine.Names())), minFailoverDuration)
	}
	return errors.Join(err, adjustClocks(machine, clock.Adjustment{Rate: 1}))
}

// wallClockStep is a change to the wall clock of one process.
type wallClockStep struct {
	node *localcluster.Node
	pid  int
	step time.Duration
}

// undoWallClockSteps corrects the wall clocks, since one that is behind delays every purge on its strips.
func (i *injector) undoWallClockSteps() (err error) {
	for _, applied := range i.wallClockSteps {
		if applied.node.PID() == applied.pid {
			err = errors.Join(err, adjustClock(applied.node, clock.Adjustment{Rate: 1, WallClockStep: -applied.step}))
		}
	}
	return err
}

// slewClocks makes each machine's clocks run fast or slow and steps its wall clock, and then deposes an owner.
// The wall clocks stay apart until their nodes restart or the faults end.
func (i *injector) slewClocks(ctx context.Context, current *injection) error {
	current.SlewedClocks = i.cluster.Nodes().Names()
	// The kernel slews the boot clock too. One that kept its rate would report a suspend that never happened.
	if err := stopBootClocks(i.cluster.Nodes()); err != nil {
		return err
	}
	for _, name := range i.cluster.MachineNames() {
		adjustment := clock.Adjustment{
			Rate:          1 + workload.Choose(current.random, []float64{-maxSlew, maxSlew}),
			WallClockStep: chooseDuration(current.random, -maxWallClockStep, maxWallClockStep),
		}
		if err := adjustClocks(i.cluster.Machine(name), adjustment); err != nil {
			return err
		}
		for _, node := range i.cluster.Machine(name) {
			i.wallClockSteps = append(i.wallClockSteps, wallClockStep{node, node.PID(), adjustment.WallClockStep})
		}
	}
	err := i.injectStep(ctx, current, func(step *injection) error { return i.deposeOwner(ctx, step) })
	return errors.Join(err, adjustClocks(i.cluster.Nodes(), clock.Adjustment{Rate: 1}))
}
