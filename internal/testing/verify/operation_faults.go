package verify

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// The faults in this file fail one machine of a healthy cluster in the middle of an operator's command. P8 then has no exception.

const (
	// The machine fails between minFailureDelay and one of the other two after the command has begun.
	minFailureDelay  = 5 * time.Millisecond
	maxApplyDuration = 300 * time.Millisecond
	maxMovesDuration = time.Second
)

// failMachineDuring runs operation, and meanwhile kills or pauses one of the first generation's machines. The
// context of operation ends with that failure.
func (i *injector) failMachineDuring(ctx context.Context, current *injection, maxDelay time.Duration, operation func(context.Context) error) error {
	resumeNetworkFaults := i.pauseNetworkFaults(ctx, current)
	if err := i.waitUntilRedundant(ctx); err != nil {
		resumeNetworkFaults()
		return err
	}
	machine := i.chooseFirstMachine(current)
	// The delay is log-uniform, because the steps of a command take milliseconds on an idle host and much longer on a busy one.
	delay := time.Duration(float64(minFailureDelay) * math.Pow(float64(maxDelay/minFailureDelay), current.random.Float64()))
	operationContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var group errgroup.Group
	group.Go(func() error { return operation(operationContext) })
	time.Sleep(delay)
	err := i.injectStep(ctx, current, func(failure *injection) error {
		defer resumeNetworkFaults()
		kind := workload.Choose(failure.random, []localcluster.FaultKind{localcluster.FaultFreeze, localcluster.FaultKill, localcluster.FaultKill})
		failure.IsOnlyFailure = true
		return i.failNodes(ctx, failure, kind, machine, func() error {
			cancel()
			time.Sleep(chooseDuration(failure.random, minFailoverDuration, maxFailoverDuration))
			return nil
		})
	})
	return errors.Join(err, group.Wait())
}

// failDuringMoves moves every tile from node to node until the machine fails, so that the failure meets moves at many steps.
func (i *injector) failDuringMoves(ctx context.Context, current *injection) error {
	seed, nodes := current.random.Uint64(), i.cluster.Nodes().Names()
	return i.failMachineDuring(ctx, current, maxMovesDuration, func(ctx context.Context) error {
		var moves errgroup.Group
		for index, tile := range i.listTiles() {
			moves.Go(func() (err error) {
				for random := newRandom(seed, uint64(index)); err == nil && ctx.Err() == nil; {
					err = i.runMove(ctx, tile, workload.Choose(random, nodes))
				}
				return err
			})
		}
		return moves.Wait()
	})
}

func (i *injector) failDuringChange(ctx context.Context, current *injection) error {
	return i.failMachineDuring(ctx, current, maxApplyDuration, func(context.Context) error { return i.changeTopology(ctx, current) })
}
