// Package trains is the workload of `sheaf bench trains`, whose keys are created and deleted all the time.
//
// Trips depart from both ends of a line at a fixed rate. Each tile has a gateway that watches its borders. When
// it sees a trip's key agreed on one, it sends one request with preconditions: it deletes that key, creates one on
// the next border, and overwrites the trip's key on the line-wide strip, which the last tile deletes.
package trains

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
)

// pollInterval is how often a run checks whether the last trip has arrived.
const pollInterval = 20 * time.Millisecond

// Options describes a run.
type Options struct {
	// TripCount trips depart within Duration. Each gateway restarts RestartCount times meanwhile.
	TripCount, RestartCount int
	Duration                time.Duration
	// SampleInterval is the time between samples, which continue for IdleDuration after the last arrival.
	SampleInterval, IdleDuration time.Duration
	// Timeout limits each call, and the wait for the last arrival after the last departure.
	Timeout time.Duration
}

// Validate returns an error unless a run can use the options.
func (o Options) Validate() error {
	if o.TripCount < 1 || o.Duration <= 0 || o.SampleInterval <= 0 || o.Timeout <= 0 {
		return fmt.Errorf("--trips is %d, --duration %v, --interval %v and --timeout %v, expected all to be positive", o.TripCount, o.Duration, o.SampleInterval, o.Timeout)
	}
	if o.RestartCount < 0 || o.IdleDuration < 0 {
		return fmt.Errorf("--restarts is %d and --idle %v, expected neither to be negative", o.RestartCount, o.IdleDuration)
	}
	return nil
}

type run struct {
	*line
	options      Options
	cluster      *bench.LocalCluster
	clientConfig client.Config
	startTime    time.Time
	// abort ends the run with an error.
	abort        context.CancelCauseFunc
	arrivalCount atomic.Int64

	mutex sync.Mutex
	// latencies holds the handovers since the last sample.
	latencies bench.Histogram
}

// Run drives a cluster of the shape corridor and passes each sample to onSample. It returns an error at the
// first wrong answer or failed call, and if a trip does not arrive.
func Run(ctx context.Context, cluster *bench.LocalCluster, options Options, onSample func(Sample)) error {
	r := &run{line: newLine(cluster.Topology, options.TripCount), options: options, cluster: cluster}
	r.clientConfig = client.Config{CredentialsDirectory: cluster.CredentialsDirectory, RetryTimeout: options.Timeout}
	for _, node := range r.file.Nodes {
		r.clientConfig.Seeds = append(r.clientConfig.Seeds, node.ClientAddress)
	}
	store, err := client.Connect(ctx, r.clientConfig)
	if err != nil {
		return err
	}
	defer store.Close()
	var initial Sample
	if err := errors.Join(r.checkAllBorders(ctx, store), r.measureSizes(ctx, store, &initial)); err != nil {
		return err
	}
	onSample(initial)

	var group sync.WaitGroup
	defer group.Wait()
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	r.startTime = time.Now()
	gateways := make([]*gateway, len(r.file.Tiles))
	for tile := range gateways {
		gateways[tile] = newGateway(r, tile)
		group.Go(func() { gateways[tile].serveWithRestarts(ctx) })
	}
	group.Go(func() { r.takeSamples(ctx, store, onSample) })
	r.dispatchTrips(ctx, gateways)
	for r.arrivalCount.Load() < int64(options.TripCount) && r.sleepUntil(ctx, r.readClock()+pollInterval) {
		if r.readClock() > options.Duration+options.Timeout {
			r.abort(fmt.Errorf("%d of %d trips had arrived %v after the last departure", r.arrivalCount.Load(), options.TripCount, options.Timeout))
		}
	}
	if !r.sleepUntil(ctx, r.readClock()+options.IdleDuration) {
		return context.Cause(ctx)
	}
	if err := r.checkAllBorders(ctx, store); ctx.Err() == nil {
		return err
	}
	return context.Cause(ctx)
}

func (r *run) readClock() time.Duration { return time.Since(r.startTime) }

// sleepUntil waits for a run time, and reports whether the run goes on.
func (r *run) sleepUntil(ctx context.Context, runTime time.Duration) bool {
	return wait.Sleep(ctx, runTime-r.readClock()) == nil && ctx.Err() == nil
}

// dispatchTrips is an open loop: a trip's first handover counts from its scheduled departure.
func (r *run) dispatchTrips(ctx context.Context, gateways []*gateway) {
	for number := range r.trips {
		t, departure := &r.trips[number], time.Duration(float64(r.options.Duration)*float64(number)/float64(len(r.trips)))
		if !r.sleepUntil(ctx, departure) {
			return
		}
		t.sentAt.Store(int64(departure))
		gateways[r.getStep(t, 0)].departures <- t
	}
}

func (r *run) recordHandover(latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies.Record(latency)
}

func (r *run) checkAllBorders(ctx context.Context, store *client.Client) error {
	for border := range r.file.Overlaps {
		if _, err := r.readBorder(ctx, store, border); err != nil {
			return err
		}
	}
	return nil
}
