package forward

// TCP may deliver a batch long after this node has failed its writes, and the batch would then replace later writes. Each batch
// therefore has a start deadline on the owner's clock, which passes before the deadline of its writes passes here. It is computed
// from the send time of an earlier response (journal/bugs/retries/k230-late-forwarded-write.md).

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A clock reading loses a fifth of its age. One that is older than maxReadingAge would leave too little time to start, so the
	// batch is sent with a deadline that no process accepts, and again with the reading from that refusal.
	maxReadingAge = 3 * time.Second
	// A batch of more than largeBatchBytes should not be sent twice, so an empty one precedes it unless the clock reading is
	// younger than maxLargeBatchReadingAge.
	largeBatchBytes         = 64 << 10
	maxLargeBatchReadingAge = 250 * time.Millisecond
)

// ErrLate refuses a forwarded write whose start deadline has passed.
var ErrLate error = &node.Error{Code: node.CodeUnavailable, IsRefused: true, Message: "the forwarded write reached the tile's owner too late to start before its deadline"}

// clockReading states that the clock of a process showed at least remoteTime at the node time receiveTime.
type clockReading struct {
	processID               uint64
	remoteTime, receiveTime time.Duration
}

// computeStartDeadline returns a time that the process reaches no later than this node reaches deadline. As for a lease, its
// clock may run at 4/5 of this node's rate.
func (r clockReading) computeStartDeadline(deadline time.Duration) *sheafv1.ProcessTime {
	return &sheafv1.ProcessTime{ProcessId: r.processID, ClockNs: int64(r.remoteTime + (deadline-r.receiveTime)/5*4)}
}

// remoteClocks holds the last clockReading of each node, by name.
type remoteClocks struct {
	mutex    sync.Mutex
	readings map[string]clockReading
}

// getReading returns the zero reading, which matches no process, for a node that has not responded.
func (c *remoteClocks) getReading(name string) clockReading {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.readings[name]
}

func (c *remoteClocks) recordReading(name string, sendTime *sheafv1.ProcessTime, now time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.readings == nil {
		c.readings = map[string]clockReading{}
	}
	c.readings[name] = clockReading{sendTime.GetProcessId(), time.Duration(sendTime.GetClockNs()), now}
}

// sendWithStartDeadline sends request, which holds writes, to another node. If that node refuses it as late, the clock reading
// may have been missing or old, so the request is sent once more.
func (c Call) sendWithStartDeadline(ctx context.Context, target *topology.Peer, writes []*Write, request *sheafv1.ForwardWritesRequest) (*sheafv1.ForwardWritesResponse, error) {
	size := 0
	for _, write := range writes {
		size += len(write.Data)
	}
	if reading := c.clocks.getReading(target.Name); size > largeBatchBytes && (reading.processID == 0 || c.Now()-reading.receiveTime > maxLargeBatchReadingAge) {
		if _, err := c.sendBatch(ctx, c.newAttempt(target), new(sheafv1.ForwardWritesRequest)); err != nil {
			return nil, markRefused(err)
		}
	}
	for isRepeated := false; ; isRepeated = true {
		attempt, sendTime, deadline := c.newAttempt(target), c.Now(), writes[0].Deadline
		attempt.isUnrepeatable = slices.ContainsFunc(writes, func(write *Write) bool { return !write.HasSequence })
		switch reading := c.clocks.getReading(target.Name); {
		case reading.processID == 0 && size > largeBatchBytes:
			request.StartDeadline = nil // It could exceed the size limit of the previous release, which has just sent no time.
		case !isRepeated && sendTime-reading.receiveTime > maxReadingAge:
			request.StartDeadline = new(sheafv1.ProcessTime)
		default:
			request.StartDeadline = reading.computeStartDeadline(deadline)
		}
		attempt.processID = request.StartDeadline.GetProcessId()
		var connection batchConnection
		batchContext := ctx
		if c.Owners.Topology().ClusterVersion < version.Finalization.Since {
			batchContext = connection.attach(ctx)
		}
		response, err := c.sendBatch(batchContext, attempt, request)
		if _, isUnanswered := errors.AsType[unansweredError](err); isUnanswered && attempt.MayHaveArrived() {
			connection.discardAfter(deadline - c.Now())
			for _, write := range writes {
				write.unansweredAttempt = attempt
			}
		}
		if !response.GetIsLate() {
			return response, err
		}
		if now := c.Now(); isRepeated || deadline-now < now-sendTime {
			return nil, ErrLate
		}
	}
}

// markRefused converts the error of an empty batch into that of the writes that were to follow it.
func markRefused(err error) error {
	if failure, isNodeError := errors.AsType[*node.Error](err); isNodeError {
		refusal := *failure
		refusal.IsRefused = true
		if unanswered, isUnanswered := errors.AsType[unansweredError](err); isUnanswered {
			return unansweredError{&refusal, unanswered.isTimeout}
		}
		return &refusal
	}
	return err
}

func (c Call) sendBatch(ctx context.Context, attempt *remoteAttempt, request *sheafv1.ForwardWritesRequest) (response *sheafv1.ForwardWritesResponse, err error) {
	err = attempt.run(ctx, func(ctx context.Context) error {
		result, err := c.writes.CallUnary(ctx, connect.NewRequest(request))
		if err == nil {
			response = result.Msg
			c.clocks.recordReading(attempt.target.Name, response.SendTime, c.Now())
		}
		return err
	})
	return response, err
}

// waitForUnansweredAttempts delays the failure of writes until their unanswered attempt can no longer start: ctx has reached their
// deadline, the tile has another owner, or the process has ended. A closed connection may still deliver what was written to it.
func (c Call) waitForUnansweredAttempts(ctx context.Context, writes []*Write) {
	index := slices.IndexFunc(writes, func(write *Write) bool { return write.Err != nil && write.unansweredAttempt != nil })
	if index < 0 || ctx.Err() != nil {
		return
	}
	attempt := writes[index].unansweredAttempt
	// No process starts a batch with the ID 0.
	if attempt.processID == 0 || c.Tile.View.Load().IsSuperseded(attempt.target) {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		result, err := c.writes.CallUnary(c.newAttempt(attempt.target).Attach(ctx), connect.NewRequest(new(sheafv1.ForwardWritesRequest)))
		if errors.Is(err, syscall.ECONNREFUSED) || err == nil && result.Msg.SendTime.GetProcessId() != attempt.processID {
			cancel()
		}
	}()
	for view := c.Tile.View.Load(); !view.IsSuperseded(attempt.target) && ctx.Err() == nil; view = c.Tile.View.Load() {
		c.WaitForChange(ctx, c.Tile, view, time.Minute)
	}
}
