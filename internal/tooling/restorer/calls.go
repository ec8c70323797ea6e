package restorer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// The delay before a repeat doubles from minRetryDelay to maxRetryDelay.
	minRetryDelay = 10 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
	// controllerTimeout outlasts the election of a controller, and the creation of a new cluster's state.
	controllerTimeout = 10 * time.Second
	// The command waits for a tile for as long as there is a controller, which may repair it. It checks that at this interval.
	controllerCheckInterval = 2 * time.Second
	// exhaustionTimeout is how long a node may refuse a part for its resources while no other part commits. It outlasts a handover
	// to a backup with free memory.
	exhaustionTimeout = 10 * time.Second
)

// repeatCall repeats call until it succeeds, fails for good, or mayRepeat returns an error.
func (r *run) repeatCall(ctx context.Context, call func() error, mayRepeat func(TransientError) error) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		err := call()
		transient, isTransient := errors.AsType[TransientError](err)
		if !isTransient {
			return err
		}
		r.reportWait(transient.Error())
		if err := mayRepeat(transient); err != nil {
			return err
		}
		if err := r.cluster.Sleep(ctx, delay); err != nil {
			return err
		}
	}
}

// callController gives up controllerTimeout after the first failure.
func (r *run) callController(ctx context.Context, call func() error) error {
	var deadline time.Time
	return r.repeatCall(ctx, call, func(failure TransientError) error {
		if deadline.IsZero() {
			deadline = r.cluster.Now().Add(controllerTimeout)
		}
		if r.cluster.Now().After(deadline) {
			return failure.Err
		}
		return nil
	})
}

// controllerWatch lets one of the waiting calls at a time check the controller.
type controllerWatch struct {
	checkMutex sync.Mutex
	checkedAt  time.Time
	// successCount counts the calls of tiles that have succeeded.
	successCount atomic.Uint64
}

// callTile inspects the tile if part is nil. check may be nil.
func (r *run) callTile(ctx context.Context, route *topology.Route, part *restore.Part, check func(string, restore.Status) error) error {
	request := &restore.TileRequest{Tile: route.ID, Attempt: r.attempt, Revision: r.revision, Part: part}
	call := func() error {
		status, err := r.cluster.CallTile(ctx, request)
		if err == nil {
			r.successCount.Add(1)
		}
		if err != nil || check == nil {
			return err
		}
		return check(route.Tile, status)
	}
	progressAt, successCount := r.cluster.Now(), r.successCount.Load()
	return r.repeatCall(ctx, call, func(failure TransientError) error {
		if count := r.successCount.Load(); count != successCount {
			progressAt, successCount = r.cluster.Now(), count
		}
		if connect.CodeOf(failure.Err) == connect.CodeResourceExhausted && r.cluster.Now().Sub(progressAt) > exhaustionTimeout {
			return failure.Err
		}
		return r.checkControllerIfDue(ctx)
	})
}

func (r *run) checkControllerIfDue(ctx context.Context) error {
	if !r.checkMutex.TryLock() {
		return nil
	}
	defer r.checkMutex.Unlock()
	if r.cluster.Now().Sub(r.checkedAt) < controllerCheckInterval {
		return nil
	}
	err := r.callController(ctx, func() error { return r.cluster.CheckController(ctx) })
	r.checkedAt = r.cluster.Now()
	if err != nil {
		return fmt.Errorf("the cluster has stopped answering: %w", err)
	}
	return nil
}

// visitTiles runs visit for each tile of the target, and returns the first error.
func (r *run) visitTiles(ctx context.Context, stage Stage, visit func(context.Context, *topology.Route) error) error {
	r.beginStage(stage, len(r.target.Routes))
	visitTile := func(ctx context.Context, index int) error {
		err := visit(ctx, &r.target.Routes[index])
		if err == nil {
			r.countTile()
		}
		return err
	}
	if r.options.WorkerCount <= 1 {
		for index := range r.target.Routes {
			if err := visitTile(ctx, index); err != nil {
				return err
			}
		}
		return nil
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(r.options.WorkerCount)
	// Tiles that are close in name usually share a node, so each worker's next tile is far from the others'.
	stride := (len(r.target.Routes) + r.options.WorkerCount - 1) / r.options.WorkerCount
	for start := range stride {
		for index := start; index < len(r.target.Routes) && groupContext.Err() == nil; index += stride {
			group.Go(func() error { return visitTile(groupContext, index) })
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
