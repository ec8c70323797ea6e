package forward

import (
	"context"
	"maps"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

// Watch is one call of Watch. It outlasts the watches that it runs at the tile's successive owners,
// each of which resumes from what the client has received.
type Watch struct {
	Call
	// Request.ResumeDigests follows the events that are sent.
	Request *sheafv1.WatchRequest
	// Part and ClockSenders are nil unless the call is one of those of a district.
	Part         *sheafv1.DistrictPart
	ClockSenders *ClockSenders
	// RunLocally watches on this node until that fails, and calls RecordLocalEvents after each response.
	RunLocally func() error
	// Send sends one response of about size bytes, after headers that name owner. Without events it sends only those.
	Send func(owner node.Ownership, events []codec.WatchEvent, size int) error
	// Memory holds a large response from its arrival until the client has it.
	Memory *quota.Account
	// ReserveRelay precedes each watch at another node. Its error ends the call.
	ReserveRelay func() error

	timeout, heartbeatInterval time.Duration
	// isPartial holds each overlap that has had an event, and that event's flag. It is nil until the first response.
	isPartial map[string]bool
	// unreachableAt is the node time of the last response if that reported the lack of an owner, and otherwise 0.
	unreachableAt time.Duration
}

// FollowOwner fails if it finds no owner at first. Afterwards it reports the overlaps as unsettled while it has none.
// ctx must end when sending to the client fails.
func (w *Watch) FollowOwner(ctx context.Context) (err error) {
	if w.timeout, w.heartbeatInterval, err = codec.ResolveWatchDurations(w.Request); err != nil {
		return err
	}
	return w.callOwner(ctx, w.OwnerTimeout, func(target *topology.Peer) (retry retryKind, err error) {
		if w.Owners.IsSelfNode(target) {
			err = w.RunLocally()
		} else if err = w.ReserveRelay(); err == nil {
			err = w.relayEvents(ctx, target)
		}
		if retry = classifyRetry(err); w.isPartial == nil || ctx.Err() != nil {
			return retry, err
		}
		if w.reportUnreachable(); retry == retryNever {
			return retryNever, err
		}
		return retryForever, err
	})
}

// RecordLocalEvents takes the events that RunLocally has sent. It fails if the watch must move to another node.
func (w *Watch) RecordLocalEvents(events []codec.WatchEvent) error {
	if w.recordEvents(events); !hasReason(events, agreement.ReasonOwnerUnconfirmed) && !hasReason(events, agreement.ReasonNeighbourUnreachable) {
		return nil
	}
	if owner := w.Tile.View.Load().Node; owner != nil && !w.Owners.IsSelfNode(owner) {
		return &node.Error{Code: node.CodeUnavailable, IsNotOwner: true, Message: errSuperseded.Error()}
	}
	w.FindSuccessor()
	return nil
}

func hasReason(events []codec.WatchEvent, reason agreement.Reason) bool {
	return slices.ContainsFunc(events, func(event codec.WatchEvent) bool { return event.Reason == reason })
}

func (w *Watch) recordEvents(events []codec.WatchEvent) {
	if w.unreachableAt = 0; w.isPartial == nil {
		w.isPartial = map[string]bool{}
	}
	if w.Request.ResumeDigests == nil {
		// Every digest is from an event of this call, so the changes since are an ordinary event.
		w.Request.ResumeDigests, w.Request.ResumeWithChanges = map[string]uint64{}, true
	}
	for index := range events {
		event := &events[index]
		w.isPartial[event.Overlap.Name], w.Request.ResumeDigests[event.Overlap.Name] = event.IsPartial(), event.ResumeDigest()
	}
}

// reportUnreachable sends an unsettled event for each overlap that has had one, at most once in a heartbeat interval.
func (w *Watch) reportUnreachable() {
	now := w.Now()
	if len(w.isPartial) == 0 || w.unreachableAt != 0 && now-w.unreachableAt < w.heartbeatInterval {
		return
	}
	var events []codec.WatchEvent
	for _, overlap := range slices.Sorted(maps.Keys(w.isPartial)) {
		events = append(events, codec.NewUnreachableEvent(overlap, w.Request.ResumeDigests[overlap], w.isPartial[overlap]))
	}
	w.unreachableAt = now
	_ = w.Send(node.Ownership{}, events, 0) // A failure ends the context of FollowOwner.
}
