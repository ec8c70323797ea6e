package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// clientWatch is one call of Watch. It outlasts the watches that it runs at the tile's successive owners,
// each of which resumes from what the client has received.
type clientWatch struct {
	server     *Server
	connection connect.StreamingHandlerConn
	// message.ResumeDigests follows the events that are sent.
	message *sheafv1.WatchRequest
	tile    *tileOwner
	// startTime is the node time at which the request arrived.
	startTime                  time.Duration
	timeout, heartbeatInterval time.Duration

	// isPartial holds each overlap that has had an event, and that event's flag. It is nil until the headers are sent.
	isPartial map[string]bool
	// unreachableAt is the node time of the last response if that reported the lack of an owner, and otherwise 0.
	unreachableAt time.Duration
	// sendError is set once the client's stream has failed.
	sendError error
}

// followOwner fails if it finds no owner at first. Afterwards it reports the overlaps as unsettled while it has none.
func (w *clientWatch) followOwner(ctx context.Context) (err error) {
	s := w.server
	if w.timeout, w.heartbeatInterval, err = codec.ResolveWatchDurations(w.message); err != nil {
		return err
	}
	return s.callOwner(ctx, w.tile, s.ownerTimeout, func(target *topology.Peer) (retryKind, error) {
		var err error
		if s.owners.isSelfNode(target) {
			err = w.serveLocally(ctx)
		} else {
			err = w.serveRemotely(ctx, target)
		}
		retry := classifyRetry(err)
		if w.sendError != nil || ctx.Err() != nil {
			return retryNever, err
		}
		if w.isPartial == nil {
			return retry, err
		}
		if w.reportUnreachable(ctx); w.sendError != nil {
			return retryNever, w.sendError
		}
		if retry == retryNever {
			return retryNever, err
		}
		return retryForever, err
	})
}

func (w *clientWatch) serveLocally(ctx context.Context) error {
	s := w.server
	request, err := codec.ResolveWatch(s.owners.getTopology(), w.message)
	if err != nil {
		return err
	}
	return s.runLocalWatch(ctx, request, &watchSink{startTime: w.startTime}, func(response *watchResponse) error {
		w.sendResponse(ctx, s.owners.getOwnOwnership(w.tile), response, response.size, len(response.events))
		mayBeCutOff := false
		for index := range response.events {
			event := &response.events[index]
			w.recordEvent(event.Overlap.Name, event.Digest, len(response.remaining) > 0)
			mayBeCutOff = mayBeCutOff || event.Reason == agreement.ReasonOwnerUnconfirmed || event.Reason == agreement.ReasonNeighbourUnreachable
		}
		if mayBeCutOff && w.sendError == nil && getCall(ctx).mayForward() {
			if owner := w.tile.view.Load().Node; owner != nil && !s.owners.isSelfNode(owner) {
				return &node.Error{Code: node.CodeUnavailable, IsNotOwner: true, Message: errSuperseded.Error()}
			}
			s.findSuccessor(ctx, w.tile)
		}
		return w.sendError
	})
}

// sendResponse sends the headers, which name owner, unless they have been sent, and then response if it has events.
func (w *clientWatch) sendResponse(ctx context.Context, owner node.Ownership, response expiringResponse, size, eventCount int) {
	isFirst := w.isPartial == nil
	if w.unreachableAt = 0; isFirst {
		w.isPartial = map[string]bool{}
		setOwnerHeaders(getCall(ctx).writer.Header(), owner)
	}
	if eventCount > 0 {
		w.sendError = w.server.sendWatchResponse(ctx, w.connection, response, size)
	} else if isFirst {
		w.sendError = w.connection.Send(nil)
	}
}

func (w *clientWatch) recordEvent(overlap string, digest uint64, isPartial bool) {
	if w.message.ResumeDigests == nil {
		// Every digest is from an event of this call, so the changes since are an ordinary event.
		w.message.ResumeDigests, w.message.ResumeWithChanges = map[string]uint64{}, true
	}
	if isPartial {
		digest = 0
	}
	w.isPartial[overlap], w.message.ResumeDigests[overlap] = isPartial, digest
}

// reportUnreachable sends an unsettled event for each overlap that has had one, at most once in a heartbeat interval.
func (w *clientWatch) reportUnreachable(ctx context.Context) {
	now := w.server.backend.Now()
	if len(w.isPartial) == 0 || w.unreachableAt != 0 && now-w.unreachableAt < w.heartbeatInterval {
		return
	}
	response := &relayedResponse{startTime: w.startTime}
	for _, overlap := range slices.Sorted(maps.Keys(w.isPartial)) {
		response.events = append(response.events, &sheafv1.WatchEvent{
			Overlap: overlap, Status: sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_NODE_UNREACHABLE,
			Digest: w.message.ResumeDigests[overlap], Partial: w.isPartial[overlap],
		})
	}
	w.unreachableAt, w.sendError = now, w.server.sendWatchResponse(ctx, w.connection, response, 0)
}

// relayedResponse is a response whose events do not come from this node's event loop.
type relayedResponse struct {
	events []*sheafv1.WatchEvent
	// expiries holds a node time for each of events. An agreed event without one has expired.
	expiries   []int64
	startTime  time.Duration
	downgraded []*sheafv1.DowngradedEvent
}

func (r *relayedResponse) expireEvents(now time.Duration) (count int) {
	for index, event := range r.events {
		if event.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED && (index >= len(r.expiries) || int64(now) > r.expiries[index]) {
			event.Status, event.Reason, event.Version = sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT, 0
			r.downgraded = append(r.downgraded, &sheafv1.DowngradedEvent{Overlap: event.Overlap, Urgent: event.Snapshot || len(event.Cells) > 0})
			count++
		}
	}
	return count
}

func (r *relayedResponse) appendMessage(buffer []byte, now time.Duration) []byte {
	// Encoding fails only for a string that is not UTF-8, which decoding has ruled out.
	buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, &sheafv1.WatchResponse{Events: r.events})
	return codec.AppendWatchElapsed(buffer, now-r.startTime)
}
