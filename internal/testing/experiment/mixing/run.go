package mixing

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	startTimeout = time.Minute
	// warmUpDuration lets the overlaps finish the comparison that follows a start.
	warmUpDuration = time.Second
	// convergenceTimeout fails a scenario whose tiles still differ.
	convergenceTimeout = 2 * time.Minute
	pollInterval       = 10 * time.Millisecond
	// maxPosition keeps written positions far from overflow under any map.
	maxPosition = 1_000_000_000
)

// Options holds the settings that all scenarios share.
type Options struct {
	Layout
	// BinaryPath is the sheaf executable that the nodes run, or "" for the simulator.
	BinaryPath string
	// ParentDirectory receives the data of node processes.
	ParentDirectory string
	// WriteCount writes are timed, at WritesPerSecond, each at a random tile.
	WriteCount, WritesPerSecond int
}

func (o Options) getSpacing() time.Duration { return time.Second / time.Duration(o.WritesPerSecond) }

// Validate returns an error unless the scenario can run with the options.
func (o Options) Validate(scenario Scenario) error {
	const maxWriteCount, maxWritesPerSecond = 100_000, 10_000
	switch {
	case o.WriteCount < 1 || o.WriteCount > maxWriteCount:
		return fmt.Errorf("write count is %d, expected 1 to %d", o.WriteCount, maxWriteCount)
	case o.WritesPerSecond < 1 || o.WritesPerSecond > maxWritesPerSecond:
		return fmt.Errorf("write rate is %d, expected 1 to %d", o.WritesPerSecond, maxWritesPerSecond)
	case scenario.restrictsLinks && o.NodeCount != 0:
		return fmt.Errorf("scenario %q cuts links between tiles, so node count is expected to be 0, not %d", scenario.Name, o.NodeCount)
	}
	return o.Layout.Validate()
}

// Run starts a cluster, runs one scenario on it, and stops it. A wrong value on any tile is an error.
func Run(ctx context.Context, scenario Scenario, options Options) (*Result, error) {
	if err := options.Validate(scenario); err != nil {
		return nil, err
	}
	l, err := newLine(options.Layout)
	if err != nil {
		return nil, err
	}
	var c cluster
	if options.BinaryPath == "" {
		c, err = startSimulatedCluster(ctx, l, sim.NewOptions(options.Seed), scenario.disablesShortcuts)
	} else {
		c, err = startProcessCluster(ctx, l, options, scenario)
	}
	if err != nil {
		return nil, err
	}
	r := newRun(c, l, options)
	r.result.Scenario = scenario.Name
	if err = r.wait(warmUpDuration); err == nil {
		err = scenario.run(r)
	}
	if err == nil {
		r.result.MaxHopCount, err = c.readMaxHopCount()
	}
	if err = errors.Join(err, c.close()); err != nil {
		return nil, fmt.Errorf("scenario %q on the %s: %w", scenario.Name, options.Shape, err)
	}
	return &r.result, nil
}

// run is one scenario in progress.
type run struct {
	cluster
	line     *line
	options  Options
	random   *rand.Rand
	isDead   []bool
	keyCount int
	// origins lists the tiles that can commit a write.
	origins []int
	result  Result
}

func newRun(c cluster, l *line, options Options) *run {
	r := &run{cluster: c, line: l, options: options, random: rand.New(rand.NewPCG(options.Seed, 1)), isDead: make([]bool, l.countTiles())}
	r.origins, r.result.Shape = r.random.Perm(l.countTiles()), options.Shape
	return r
}

func (r *run) wait(duration time.Duration) error { return r.waitUntil(r.getTime() + duration) }

// pollUntil waits until isDone holds.
func (r *run) pollUntil(description string, isDone func() (bool, error)) error {
	for deadline := r.getTime() + convergenceTimeout; r.getTime() < deadline; {
		if done, err := isDone(); done || err != nil {
			return err
		}
		if err := r.wait(pollInterval); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s did not happen within %v", description, convergenceTimeout)
}

// sendWrites writes new keys on an open-loop schedule. tracker may be nil.
func (r *run) sendWrites(writeCount int, spacing time.Duration, tracker *tracker) error {
	startTime := r.getTime()
	for index := range writeCount {
		sendTime := startTime + time.Duration(index)*spacing
		if err := r.waitUntil(sendTime); err != nil {
			return err
		}
		r.keyCount++
		origin, key, position := r.origins[r.keyCount%len(r.origins)], "key-"+strconv.Itoa(r.keyCount), r.random.Int64N(maxPosition)
		if tracker != nil {
			tracker.addWrite(origin, key, position, sendTime)
		}
		r.startWrite(origin, key, position)
	}
	return nil
}

// timeWrites records how long each write takes to reach every live tile.
func (r *run) timeWrites(writeCount int) error {
	tracker := newTracker(r.line, r.isDead)
	if err := r.observe(tracker); err != nil {
		return err
	}
	if err := r.sendWrites(writeCount, r.options.getSpacing(), tracker); err != nil {
		return err
	}
	return r.pollUntil("the arrival of every write", func() (isDone bool, err error) {
		r.result.Latencies, err = tracker.listLatencies()
		return len(r.result.Latencies) == writeCount, err
	})
}

// countMessagesDuring returns the messages of a window that begins with action.
func (r *run) countMessagesDuring(window time.Duration, action func() error) (MessageCounts, error) {
	endTime := r.getTime() + window
	before, err := r.countMessages()
	if err == nil {
		err = errors.Join(action(), r.waitUntil(endTime))
	}
	after, countError := r.countMessages()
	return after.addScaled(before, -1), errors.Join(err, countError)
}
