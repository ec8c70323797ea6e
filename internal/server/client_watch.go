package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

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
		w.sendResponse(ctx, s.owners.getOwnOwnership(w.tile), response)
		mayBeCutOff := slices.ContainsFunc(response.events, func(event codec.WatchEvent) bool {
			return event.Reason == agreement.ReasonOwnerUnconfirmed || event.Reason == agreement.ReasonNeighbourUnreachable
		})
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
func (w *clientWatch) sendResponse(ctx context.Context, owner node.Ownership, response *watchResponse) {
	isFirst := w.isPartial == nil
	if w.unreachableAt = 0; isFirst {
		w.isPartial = map[string]bool{}
		setOwnerHeaders(getCall(ctx).writer.Header(), owner)
	}
	if len(response.events) > 0 {
		w.sendError = w.server.sendWatchResponse(ctx, w.connection, response)
	} else if isFirst {
		w.sendError = w.connection.Send(nil)
	}
	for index := range response.events {
		event := &response.events[index]
		w.recordEvent(event.Overlap.Name, event.Digest, event.IsPartial || len(response.remaining) > 0)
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
	response := &watchResponse{startTime: w.startTime}
	for _, overlap := range slices.Sorted(maps.Keys(w.isPartial)) {
		response.events = append(response.events, codec.NewUnreachableEvent(overlap, w.message.ResumeDigests[overlap], w.isPartial[overlap]))
	}
	w.unreachableAt, w.sendError = now, w.server.sendWatchResponse(ctx, w.connection, response)
}
