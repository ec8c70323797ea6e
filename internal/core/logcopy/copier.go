// Package logcopy copies the logs of a running cluster for a snapshot, under the conditions that package cut requires. It is a state
// machine without I/O, which 'sheaf snapshot save' and the simulator both drive.
//
//	copier -> controller   ReadState                 the topology, from a confirmed controller
//	copier -> each owner   ReadLog(start)            the CommitEnd of the reply ends the tile's prefix
//	copier -> each owner   ReadLog(cursor) ...       copies the log, and then follows it, which keeps it from being trimmed
//	                       every prefix has an end   a tail round begins
//	copier -> each owner   ReadLog(cursor) ...       the CommitEnd of the first reply ends the tile's tail
//
// Every reply is from an owner that was confirmed after the request was sent. A tail therefore holds all that its tile had committed
// when the last prefix ended, whichever nodes have owned the tile.
//
// If a log has been trimmed past its cursor, the tile gets a new prefix, and all tiles another tail round. If the topology has changed,
// or a log is of another history, the copy begins again. Other failures are retried until one has lasted for Options.Timeout.
package logcopy

import (
	"errors"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/cut"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxAttemptCount limits the attempts at the whole copy, and at one tile's prefix, so that a save ends on a cluster that keeps changing.
const maxAttemptCount = 10

// Cluster makes the calls. Each must call done once, later, and with a *tile.Error unless it has succeeded.
type Cluster interface {
	// ReadState calls node.Node.ReadSnapshotState at the controller, and returns the state as a delta from revision 0.
	ReadState(done func(delta []byte, err error))
	// ReadLog calls the tile's owner.
	ReadLog(request tile.LogRequest, done func(replication.Page, error))
}

// Options holds the settings of a Copier.
type Options struct {
	Cluster Cluster
	// Clock belongs to the driver, which sets its time and runs its timers.
	Clock *timer.Clock
	Store *spill.Store
	// Reader is a random tile.LogRequest.Reader.
	Reader uint64
	// Timeout is how long the controller or a tile may stay unavailable.
	Timeout time.Duration
	// PageBytes is the size of a page, and NodeBytesPerSecond limits what is read from the tiles that prefer one node.
	PageBytes, NodeBytesPerSecond uint64
}

// Progress describes the present attempt.
type Progress struct {
	// CopiedTileCount counts the tiles whose prefixes are copied. TileCount is 0 until the topology is known.
	TileCount, CopiedTileCount int
	CopiedBytes                uint64
	// Failure is the latest of a call that has not succeeded since, or nil.
	Failure error
}

// Copier is one copy of all logs.
type Copier struct {
	// IsDone is set when the copy is complete, or has failed with Err.
	IsDone bool
	Err    error

	options Options
	// attempt is nil while the copier asks for the cluster state.
	attempt      *attempt
	attemptCount int
	stateRetry   retry
	stateTimer   timer.Timer
}

// Start begins a copy.
func Start(options Options) *Copier {
	c := &Copier{options: options}
	options.Clock.Init(&c.stateTimer, func() { options.Cluster.ReadState(c.handleState) })
	c.stateTimer.SetAfter(0)
	return c
}

func (c *Copier) handleState(delta []byte, err error) {
	if err != nil {
		c.handleStateFailure(err)
		return
	}
	state, compiled, err := clusterstate.DecodeOutline(delta)
	if err != nil {
		c.finish(fmt.Errorf("decode the cluster state, which may be of a later release than this command: %w", err))
		return
	}
	c.stateRetry = retry{}
	c.attemptCount++
	c.attempt = newAttempt(c, state, compiled)
	c.attempt.beginRoundIfDue()
}

func (c *Copier) handleStateFailure(err error) {
	if !isTransient(err) {
		c.finish(err)
		return
	}
	c.stateTimer.SetAfter(c.stateRetry.recordFailure(err, c.options.Clock.Now))
	if c.stateRetry.hasLasted(c.options.Timeout, c.options.Clock.Now) {
		c.finish(fmt.Errorf("the controller has given no topology for %v: %w", c.options.Timeout, err))
	}
}

func (c *Copier) restart(cause error) {
	if c.attemptCount == maxAttemptCount {
		c.finish(fmt.Errorf("the copy has begun again %d times; the last cause: %w", maxAttemptCount, cause))
		return
	}
	c.attempt.stop()
	c.attempt = nil
	// The cause may be a node that is ahead of the controller's installed state.
	c.stateTimer.SetAfter(time.Duration(c.attemptCount) * minRetryDelay)
}

func (c *Copier) finish(err error) {
	c.IsDone, c.Err = true, err
	c.stateTimer.Stop()
	if c.attempt != nil {
		c.attempt.stop()
	}
}

// GetProgress takes time in proportion to the number of tiles.
func (c *Copier) GetProgress() Progress {
	if c.attempt == nil {
		return Progress{Failure: c.stateRetry.failure}
	}
	return c.attempt.getProgress()
}

// NewMerger returns an empty merger for the topology of a complete copy.
func (c *Copier) NewMerger() (*cut.Merger, error) {
	return cut.NewMerger(c.attempt.state, c.attempt.compiled, c.options.Store)
}

// ReadLog returns a log of a complete copy. It is safe for concurrent use if Options.Store is.
func (c *Copier) ReadLog(id cell.TileID) (cut.Log, error) {
	t := c.attempt.tilesByID[id]
	data, err := c.options.Store.Read(nil, t.pages...)
	if err != nil {
		return cut.Log{}, err
	}
	return cut.Log{Prefix: data[:t.prefixEnd-t.start], Tail: data[t.prefixEnd-t.start : t.tailEnd-t.start], OwnerEpoch: t.ownerEpoch}, nil
}

// Topology returns the outline of a complete copy.
func (c *Copier) Topology() *topology.Topology { return c.attempt.compiled }

func getCode(err error) tile.Code {
	if failure, isFailure := errors.AsType[*tile.Error](err); isFailure {
		return failure.Code
	}
	return 0
}

func isTransient(err error) bool {
	return getCode(err) == tile.CodeUnavailable || getCode(err) == tile.CodeResourceExhausted
}
