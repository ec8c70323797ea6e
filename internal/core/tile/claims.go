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

// routeWrite passes a request to the tile that counts its sequence, which then searches for a retry.
func (t *ownedTile) routeWrite(request *WriteRequest) {
	strip := request.FindClaimStrip()
	if refusal := checkClaimForm(request, strip); refusal != nil {
		request.Done("", refusal)
		return
	}
	switch {
	case request.Source != "":
		separateClaim(request, strip)
	case strip == nil || claim.IsDecider(strip) && strip.TakeoverCount == 0:
		if t.refuseFormerClaim(request) {
			return
		}
	case !t.recordClaimRoute(request, strip):
		return
	case !claim.IsDecider(strip):
		t.forwardClaim(request, strip)
		return
	default:
		separateClaim(request, strip)
	}
	t.admitWrite(request)
}

// checkClaimForm takes the result of FindClaimStrip. It reads no state of the tile, since any client can set Source.
func checkClaimForm(request *WriteRequest, strip *topology.LocalStrip) *Error {
	if strip == nil && request.Source == "" {
		return nil
	}
	for index := range request.Writes {
		if write := &request.Writes[index]; write.Strip != strip || !write.IsCheck && !write.Field.IsExclusive {
			return NewRefusal(CodeInvalidArgument, "writes[%d]: another tile may decide a request with an exclusive field, so it must "+
				"stay on one strip and write no other field, but key %q has strip %q and field %q", index, write.Name, write.Strip.Name, write.Field.Name)
		}
	}
	switch {
	case strip == nil:
		return NewRefusal(CodeInvalidArgument, "decidingTile is set, but the request is no claim")
	case request.Source != "" && strip.FindMember(request.Source) == nil:
		return newMisroutedError(request, strip)
	}
	return nil
}

func newMisroutedError(request *WriteRequest, strip *topology.LocalStrip) *Error {
	return NewRefusal(CodeUnavailable, "tile %q does not decide the claims of tile %q on strip %q in its topology; retry",
		request.Tile.Name, request.Source, strip.Name)
}

// separateClaim gives a claim the producer of claim.FormatProducer. An earlier deciding tile may have had a successor's own claim
// as a forwarded one, so that counts as forwarded too.
func separateClaim(request *WriteRequest, strip *topology.LocalStrip) {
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
	if timestamp > t.host.Clock.Wall && t.isCoveredByNextTakeover(timestamp, c) {
		return 0
	}
	// The next takeover adds more than the present one has, whose advice may follow the claims of another field.
	return timestamp - min(timestamp, claim.ComputeCoveredTime(0, c.Strip.TakeoverCount))
}

// checkClaim refuses a new request with a key of an exclusive field that this tile may not decide now.
func (t *ownedTile) checkClaim(request *WriteRequest) *Error {
	strip := request.FindClaimStrip()
	if strip != nil && !claim.IsDecider(strip) {
		return newMisroutedError(request, strip)
	}
	if refusal := checkSingleJudge(request); refusal != nil {
		return refusal
	}
	if strip != nil {
		if refusal := cmp.Or(t.checkTakeover(strip), t.checkClaimProducer(request, strip)); refusal != nil {
			return refusal
		}
	}
	if !slices.ContainsFunc(request.Writes, func(write Write) bool { return write.HasPrecondition }) {
		return nil
	}
	for index := range request.Writes {
		write := &request.Writes[index]
		if !write.Field.IsExclusive {
			continue
		}
		if refusal := t.checkTakeover(write.Strip); refusal != nil {
			return refusal
		}
		if loss := t.authority.DescribeLoss(t.host.Installed.State, write.Strip, write.Field); loss != "" {
			return NewRefusal(CodeFailedPrecondition, "strip %q grants no claim, because %s and may lack some that were granted; make sure "+
				"that no holder acts on those, then run 'sheaf cluster reset-claims'", write.Strip.Name, loss)
		}
	}
	return nil
}

// checkSingleJudge refuses a request whose keys no single tile has in their present state. Only the deciding tile has that of an
// exclusive field, and only the called tile has its own writes of another field.
func checkSingleJudge(request *WriteRequest) *Error {
	isForwarded := request.Source != "" && request.Source != request.Tile.Name
	for index := range request.Writes {
		write := &request.Writes[index]
		if write.Field.IsExclusive && !claim.IsDecider(write.Strip) || !write.Field.IsExclusive && isForwarded {
			return NewRefusal(CodeInvalidArgument, "writes[%d]: tile %q cannot check key %q of field %q, because the request has both exclusive "+
				"and other fields, and tile %q decides strip %q; send it to that tile, or use separate requests",
				index, cmp.Or(request.Source, request.Tile.Name), write.Name, write.Field.Name, write.Strip.FindDecider().Name, write.Strip.Name)
		}
	}
	return nil
}

func (t *ownedTile) checkTakeover(strip *topology.LocalStrip) *Error {
	if !t.authority.NeedsTakeover(strip) {
		return nil
	}
	return NewRefusal(CodeUnavailable, "tile %q has become the deciding tile of strip %q, and waits for the earlier claims from its other tiles; retry",
		strip.Tile.Name, strip.Name)
}

// checkClaimProducer refuses a producer whose request may be the retry of one that an earlier deciding tile has committed.
func (t *ownedTile) checkClaimProducer(request *WriteRequest, strip *topology.LocalStrip) *Error {
	issueTime, clock := t.authority.GetTakeoverIssueTime(strip), t.host.Clock
	if issueTime == 0 || !t.producers.MayBeKnownElsewhere(request.Producer, issueTime, clock.Wall) {
		return nil
	}
	refusal := NewRefusal(CodeOutOfRange, "producer %q has expired for the claims of strip %q, which has a new deciding tile; "+
		"use a new ID with a stamp above %d", request.Producer, strip.Name, issueTime)
	expiry := producer.Expiry{MinIssueTime: issueTime + 1, AgeMs: t.computeTakeoverAgeMs()}
	refusal.Expiry = expiry.LimitAge(request.Producer)
	return refusal
}

// commitRefusal gives the sequence of a forwarded claim whose precondition has failed a receipt without results. No copy of the
// request can then commit, which a client could not ensure at the tile that it has called.
func (t *ownedTile) commitRefusal(request *WriteRequest, refusal *Error) {
	w := &pendingWrite{tile: t, request: request, refusal: refusal}
	w.outcome.Results = WriteResults(stored.BeginResults(nil, request.Tile.ID))
	t.appendRequest(w)
}

// isCommittedRefusal reports that commitRefusal has made receipt. A request without writes has no results either, but its digest
// is 0, 1 or nameDigestTag, depending on the stored format.
func isCommittedRefusal(receipt stored.Receipt) bool {
	reader := receipt.Results.NewReader()
	return !reader.HasMore() && receipt.Digest > nameDigestTag
}
