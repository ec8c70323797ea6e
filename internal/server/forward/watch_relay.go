package forward

// A forwarded watch must not send an event as agreed later than its owner would, but the two nodes' clocks
// share no origin. The forwarding node therefore keeps sending readings of its clock. The owner pairs each
// with the time at which it arrived, which is later, and so converts an event's expiry into a time on the
// forwarding node's clock that is never too late. Delay in either direction only expires events early.

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

const (
	// clockSlewDivisor allows for clocks whose rates differ by a tenth.
	clockSlewDivisor = 10
	// minClockInterval limits the readings of a watch with a short timeout. Otherwise one is sent for each
	// timeout, so the allowance for slew costs an event at most a fifth of its time.
	minClockInterval = 10 * time.Millisecond
	// relayCopyCount is the number of copies in which a relayed response is in memory at once.
	relayCopyCount = 3
	// stallDelay is how long a response may wait for its client before the responses behind it count as memory.
	stallDelay = 100 * time.Millisecond
)

// ClockPairing holds a reading of another node's clock, and a node time that is no earlier than that reading.
type ClockPairing struct{ Remote, Local time.Duration }

// ConvertTime returns a time on the other node's clock that is no later than the node time local.
func (p *ClockPairing) ConvertTime(local time.Duration) time.Duration {
	distance := local - p.Local
	return p.Remote + distance - distance.Abs()/clockSlewDivisor
}

// watchRelay is one call of ForwardWatch. The goroutine of the Watch passes its responses on. Another sends the
// clock readings, and a third monitors the owner.
type watchRelay struct {
	*Watch
	attempt    *remoteAttempt
	stream     *connect.BidiStreamForClient[sheafv1.ForwardWatchRequest, codec.Message]
	downgrades chan []*sheafv1.DowngradedEvent
	// owner has no node until the first response.
	owner node.Ownership
	// endOpening ends the timeout of the first response.
	endOpening func()

	// mutex guards the Watch and the following fields.
	mutex wait.Lock
	// heardAt is the node time of the last response. The next is due responseInterval later.
	heardAt, responseInterval time.Duration
}

// relayEvents passes on the events of a watch at target until that fails or the tile has another owner.
func (w *Watch) relayEvents(ctx context.Context, target *topology.Peer) (err error) {
	w.Requests.WithLabelValues("watch").Inc()
	ctx, cancel := context.WithCancelCause(ctx)
	r := &watchRelay{Watch: w, attempt: w.newAttempt(target), downgrades: make(chan []*sheafv1.DowngradedEvent), heardAt: w.Now()}
	r.attempt.OnBytes = func(int) error {
		w.Memory.RecordProgress()
		return nil
	}
	r.stream = w.watch.CallBidiStream(r.attempt.Attach(ctx))
	// The first Send creates the request, which only one goroutine may do.
	_ = r.stream.Send(nil) // Receive reports why a call failed.
	// The transport does not watch the context while it waits for the request's next message.
	context.AfterFunc(ctx, func() { _ = r.stream.CloseRequest() })

	// Until the client has a response, it cannot be told that the owner is out of reach.
	openContext, endOpening := context.WithCancel(ctx)
	defer endOpening()
	if w.isPartial == nil {
		r.attempt.timeout, r.attempt.waitsWhileResponsive = w.OwnerTimeout, true
		defer r.attempt.cancelWhenSilent(openContext, func(cause error) {
			if openContext.Err() == nil {
				cancel(cause)
			}
		}).Stop()
	}
	r.endOpening = endOpening

	var group sync.WaitGroup
	first := proto.CloneOf(w.Request)
	limitResumeDigests(first, codec.MaxRequestBytes-proto.Size(w.Part)-forwardedWatchOverheadBytes)
	group.Go(func() { r.sendClockReadings(ctx, first) })
	group.Go(func() { cancel(r.monitorOwner(ctx)) })
	for err == nil {
		err = r.relayResponse(ctx)
	}
	cancel(nil)
	group.Wait()
	_ = r.stream.CloseResponse() // The call has failed already.
	return err
}

// forwardedWatchOverheadBytes covers the other fields of a ForwardWatchRequest, and digestEntryBytes a digest without its overlap's name.
const forwardedWatchOverheadBytes, digestEntryBytes = 64, 11

// limitResumeDigests drops digests until request has at most maxBytes. Their overlaps get snapshots.
func limitResumeDigests(request *sheafv1.WatchRequest, maxBytes int) {
	excessBytes := proto.Size(request) - maxBytes
	for overlap := range request.ResumeDigests {
		if excessBytes <= 0 {
			return
		}
		delete(request.ResumeDigests, overlap)
		excessBytes -= digestEntryBytes + len(overlap)
	}
}

// relayResponse passes on the next response, and reports to the owner which of its events expired on the way.
func (r *watchRelay) relayResponse(ctx context.Context) error {
	// Flow control keeps a large response at the owner until it has its memory. Waiting in Receive would also hold
	// one of Connect's pooled buffers, which may have megabytes.
	if r.stream.ResponseHeader(); ctx.Err() != nil { // The transport may still be receiving the headers.
		return r.attempt.convertError(ctx, ctx.Err())
	}
	r.endOpening()
	if size := r.attempt.PeekMessageSize(); size >= quota.MinEvictedBytes {
		if err := r.Memory.WaitAndAdd(ctx, relayCopyCount*size); err != nil {
			return r.attempt.convertError(ctx, err)
		}
		defer r.Memory.Add(-relayCopyCount * size)
	}
	message, err := r.stream.Receive()
	var events []codec.WatchEvent
	if err = cmp.Or(err, ctx.Err()); err == nil {
		events, err = codec.DecodeForwardedEvents(message.Data)
	}
	if err != nil {
		return r.attempt.convertError(ctx, err)
	}
	if err := r.sendEvents(events, len(message.Data)); err != nil {
		return err
	}
	// An owner that is cut off from its replicas does not learn of its successor.
	if hasReason(events, agreement.ReasonOwnerUnconfirmed) {
		r.suspectOwner(r.Tile, r.suspicionDelay)
	} else {
		r.recordAnswer(r.attempt.target)
	}
	if downgraded := codec.ListDowngrades(events); downgraded != nil {
		select {
		case r.downgrades <- downgraded:
		case <-ctx.Done():
		}
	}
	return nil
}

func (r *watchRelay) sendEvents(events []codec.WatchEvent, size int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.owner.Node == nil {
		r.owner = r.attempt.confirmOwner(owners.ParseEpochHeader(r.stream.ResponseHeader()))
		r.Tile.View.Load().RecordSuccess()
	}
	// The owner fills the window of a stalled watch, and thousands of those would use up the window of the connection.
	windowBytes := r.WatchWindowBytes / r.Memory.Weight
	stall := time.AfterFunc(stallDelay, func() {
		r.Memory.Add(windowBytes)
		r.Memory.CheckExhausted()
	})
	err := r.Send(r.owner, events, size)
	if !stall.Stop() {
		r.Memory.Add(-windowBytes)
	}
	r.recordEvents(events)
	r.heardAt, r.responseInterval = r.Now(), r.heartbeatInterval
	if len(events) == 0 && r.Part == nil {
		r.responseInterval = math.MaxInt64 / 2 // An owner of an earlier release sends no heartbeats without overlaps.
	}
	return err
}

// sendClockReadings sends the requests of the call, and consumes downgrades, until ctx ends.
func (r *watchRelay) sendClockReadings(ctx context.Context, first *sheafv1.WatchRequest) {
	turn := r.ClockSenders.getTurn(r.attempt.target)
	var ticker *time.Ticker
	var ticks <-chan time.Time
	defer func() {
		if ticker != nil {
			ticker.Stop()
			<-turn
		}
	}()
	for request := (&sheafv1.ForwardWatchRequest{Watch: first, Part: r.Part}); ctx.Err() == nil; {
		request.ClockNs = int64(r.Now())
		_ = r.stream.Send(request) // Receive reports why a call failed, after the responses that it has buffered.
		request.Reset()
		select {
		case request.DowngradedEvents = <-r.downgrades:
		case turn <- struct{}{}:
			ticker = time.NewTicker(max(r.timeout, minClockInterval))
			ticks = ticker.C
		case <-ticks:
		case <-ctx.Done():
		}
	}
}

// monitorOwner returns when the tile has another owner or ctx ends.
func (r *watchRelay) monitorOwner(ctx context.Context) error {
	silenceTimer := time.NewTimer(r.suspicionDelay)
	for view := r.Tile.View.Load(); !view.IsSuperseded(r.attempt.target); view = r.Tile.View.Load() {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-view.IsReplaced:
		case <-silenceTimer.C:
			silenceTimer.Reset(r.checkSilence())
		}
	}
	return errSuperseded
}

// checkSilence returns the delay until its next call.
func (r *watchRelay) checkSilence() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	silence := r.Now() - r.heardAt
	if remaining := r.responseInterval + r.suspicionDelay - silence; remaining > 0 {
		return remaining
	}
	if r.suspectOwner(r.Tile, r.suspicionDelay); silence >= 2*r.heartbeatInterval {
		r.reportUnreachable()
	}
	return r.suspicionDelay
}
