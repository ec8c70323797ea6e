package tile

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/claim"
	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// FindClaimStrip returns nil unless the request is a claim: it has an ExclusiveStrip, writes an exclusive field, or only checks keys
// of which one is exclusive.
func (r *WriteRequest) FindClaimStrip() *topology.LocalStrip {
	if r.ExclusiveStrip != nil {
		return r.ExclusiveStrip
	}
	var checked *topology.LocalStrip
	hasWrite := false
	for index := range r.Writes {
		switch write := &r.Writes[index]; {
		case !write.Field.IsExclusive:
			hasWrite = hasWrite || !write.IsCheck
		case write.IsCheck:
			checked = write.Strip
		default:
			return write.Strip
		}
	}
	if hasWrite {
		return nil
	}
	return checked
}

// routeClaim refuses a request that this tile must not commit, with Error.Decider if its owner should forward it. That precedes
// the search for a retry, since the deciding tile counts the sequence.
func (t *ownedTile) routeClaim(request *WriteRequest) *Error {
	strip := request.FindClaimStrip()
	if strip == nil && request.Source == "" {
		return nil
	}
	for index := range request.Writes {
		if write := &request.Writes[index]; write.Strip != strip || !write.IsCheck && !write.Field.IsExclusive {
			return NewRefusal(CodeInvalidArgument, "writes[%d]: another tile may decide a request with an exclusive field, so it must "+
				"stay on one strip and write no other field, but key %q has strip %q and field %q", index, write.Name, write.Strip.Name, write.Field.Name)
		}
	}
	if strip == nil {
		return NewRefusal(CodeInvalidArgument, "decidingTile is set, but the request is no claim")
	}
	if request.Source != "" || claim.IsDecider(strip) {
		separateClaim(request, strip)
		return nil
	}
	decider := strip.FindDecider()
	refusal := NewRefusal(CodeUnavailable, "tile %q decides the claims of strip %q", decider.Name, strip.Name)
	refusal.Decider = decider.Tile
	return refusal
}

// separateClaim gives a claim the producer of claim.FormatProducer, unless the strip's first deciding tile was called. An earlier
// deciding tile may have had a successor's own claim as a forwarded one, so that counts as forwarded too.
func separateClaim(request *WriteRequest, strip *topology.LocalStrip) {
	if request.Source == "" && strip.TakeoverCount == 0 {
		return
	}
	request.Source = cmp.Or(request.Source, request.Tile.Name)
	if request.Producer != "" {
		request.Producer = claim.FormatProducer(request.Producer, request.Source, strip)
	}
	markErrorsAsForwarded(request)
}

func markErrorsAsForwarded(request *WriteRequest) {
	done := request.Done
	request.Done = func(results WriteResults, err error) {
		if failure, isError := errors.AsType[*Error](err); isError {
			marked := *failure
			marked.IsForwardedClaim, err = true, &marked
		}
		done(results, err)
	}
}

// refuseUnknownClaim reports whether a request with a Refusal names an exclusive field and has no receipt here, and refuses it then.
// Its strip may have left the tile after another had committed it, so the tile's own sequences say nothing about it.
func (t *ownedTile) refuseUnknownClaim(request *WriteRequest) bool {
	isExclusive := func(write Write) bool {
		field := t.host.Installed.Local.FieldsByName[write.Field.Name]
		return field != nil && field.IsExclusive && !write.IsCheck
	}
	status, _, _ := t.producers.Find(request.Producer).Classify(request.Sequence)
	if status == producer.StatusCommitted || status == producer.StatusPending || !slices.ContainsFunc(request.Writes, isExclusive) {
		return false
	}
	markErrorsAsForwarded(request)
	t.refuseWriteIfConfirmed(request, request.Refusal)
	return true
}

// computeMinClaimTimestamp returns the least timestamp of the request's write of c; see package claim.
func (t *ownedTile) computeMinClaimTimestamp(request *WriteRequest, c *section.Cell) uint64 {
	if !c.Field.IsExclusive {
		return 0
	}
	timestamp := producer.GetClockTime(request.Producer) * 1000
	if timestamp > t.host.Clock.Wall+claim.TakeoverMargin && t.isCoveredByNextTakeover(timestamp, c) {
		return 0
	}
	return timestamp
}

// checkClaim refuses a new claim that this tile may not decide now.
func (t *ownedTile) checkClaim(request *WriteRequest) *Error {
	strip := request.FindClaimStrip()
	switch {
	case strip == nil:
		return nil
	case !claim.IsDecider(strip) || request.Source != "" && strip.FindMember(request.Source) == nil:
		return NewRefusal(CodeUnavailable, "tile %q does not decide the claims of tile %q on strip %q in its topology; retry",
			request.Tile.Name, request.Source, strip.Name)
	case t.authority.NeedsTakeover(strip):
		return NewRefusal(CodeUnavailable, "tile %q has become the deciding tile of strip %q, and waits for the cells of its other tiles; retry",
			request.Tile.Name, strip.Name)
	}
	if refusal := t.checkClaimProducer(request, strip); refusal != nil {
		return refusal
	}
	if !slices.ContainsFunc(request.Writes, func(write Write) bool { return write.HasPrecondition }) {
		return nil
	}
	for index := range request.Writes {
		write := &request.Writes[index]
		if loss := t.authority.DescribeLoss(t.host.Installed.State, strip, write.Field); loss != "" && write.Field.IsExclusive {
			return NewRefusal(CodeFailedPrecondition, "strip %q grants no claim, because %s and may lack some that were granted; make sure "+
				"that no holder acts on those, then run 'sheaf cluster reset-claims'", strip.Name, loss)
		}
	}
	return nil
}

// checkClaimProducer refuses a producer whose request may be the retry of one that an earlier deciding tile has committed.
func (t *ownedTile) checkClaimProducer(request *WriteRequest, strip *topology.LocalStrip) *Error {
	issueTime, clock := t.authority.GetTakeoverIssueTime(strip), t.host.Clock
	if issueTime == 0 || !t.producers.MayBeKnownElsewhere(request.Producer, issueTime, clock.Wall) {
		return nil
	}
	refusal := NewRefusal(CodeOutOfRange, "producer %q has expired for the claims of strip %q, which has a new deciding tile; "+
		"use a new ID with a stamp above %d", request.Producer, strip.Name, issueTime)
	refusal.Expiry = producer.Expiry{MinIssueTime: issueTime + 1, AgeMs: uint64((clock.Now - t.takeover.startedAt).Milliseconds())}
	return refusal
}

// commitRefusal gives the sequence of a forwarded claim whose precondition has failed a receipt without results. No copy of the
// request can then commit, which a client could not ensure at the tile that it has called.
func (t *ownedTile) commitRefusal(request *WriteRequest, refusal *Error) {
	w := &pendingWrite{tile: t, request: request, refusal: refusal}
	w.outcome.Results = WriteResults(stored.BeginResults(nil, request.Tile.ID))
	t.appendRequest(w)
}

// isCommittedRefusal reports that commitRefusal has made results for a request with the digest of this one.
func isCommittedRefusal(request *WriteRequest, results WriteResults) bool {
	for range results.All() {
		return false
	}
	return len(request.Writes) > 0
}
