package tile

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/core/producer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// answerRetry handles a request whose sequence is not above all that its producer has used, and
// reports whether it did.
func (t *ownedTile) answerRetry(request *WriteRequest) bool {
	p := t.producers.Find(request.Producer)
	switch status, receipt, next := p.Classify(request.Sequence); {
	case status == producer.StatusNew:
		return false
	case status == producer.StatusPending:
		return t.waitForOutcome(next, request)
	case status == producer.StatusDropped:
		t.refuseWriteIfConfirmed(request, NewRefusal(CodeOutOfRange,
			"producer %q: sequence %d is older than the results that the tile keeps, at most the last %d; its outcome is no longer known; continue above its highest sequence %d",
			request.Producer, request.Sequence, producer.MaxReceiptCount, p.HighestSequence))
	case status == producer.StatusSkipped:
		t.refuseWriteIfConfirmed(request, NewRefusal(CodeAborted, "producer %q: sequence %d did not commit and never will, because sequence %d has",
			request.Producer, request.Sequence, p.HighestSequence))
	case isCommittedRefusal(receipt) && receipt.Digest == computeRequestDigest(request):
		t.refuseWriteIfConfirmed(request, NewRefusal(CodeFailedPrecondition,
			"producer %q: the precondition of sequence %d has failed", request.Producer, request.Sequence))
	case isCommittedRefusal(receipt):
		t.refuseWriteIfConfirmed(request, NewRefusal(CodeAborted, "producer %q: sequence %d did not commit and never will, because the precondition "+
			"of a claim with it has failed; continue above its highest sequence %d", request.Producer, request.Sequence, p.HighestSequence))
	case !matchesReceipt(request, receipt, t.host.Installed.Local.Format3Names) && mayMatchReceipt(request, receipt):
		t.refuseWriteIfConfirmed(request, NewRefusal(CodeOutOfRange,
			"producer %q: sequence %d committed before the upgrade, and can no longer be compared with these writes; continue above its highest sequence %d",
			request.Producer, request.Sequence, p.HighestSequence))
	case !matchesReceipt(request, receipt, t.host.Installed.Local.Format3Names):
		t.refuseWriteIfConfirmed(request, NewRefusal(CodeAlreadyExists, "producer %q has already committed other writes as its sequence %d; continue above its highest sequence %d",
			request.Producer, request.Sequence, p.HighestSequence))
	default:
		request.Position = t.CommitEnd()
		request.Done(receipt.Results, nil)
	}
	return true
}

// waitForOutcome reports whether request now waits for next, on which it depends whether its sequence is used up.
func (t *ownedTile) waitForOutcome(next *producer.Pending, request *WriteRequest) bool {
	// Only a duplicate shares its outcome. A tile that is not writable refuses any other request at once (P5).
	if t.CheckWritable() != nil && (next.Sequence != request.Sequence || next.Digest != computeRequestDigest(request)) {
		return false
	}
	next.Waiters = append(next.Waiters, func(failure error) {
		if failure != nil {
			request.Done("", failure)
		} else {
			t.answerRetry(request)
		}
	})
	return true
}

var admissionCodes = [...]Code{
	producer.AdmissionExpired: CodeOutOfRange, producer.AdmissionExpiring: CodeUnavailable,
	producer.AdmissionInvalid: CodeInvalidArgument, producer.AdmissionFull: CodeResourceExhausted,
}

func isExclusiveWrite(write *Write) bool { return write != nil && write.Field.IsExclusive }

// checkProducer refuses a new request that its producer may not make.
func (t *ownedTile) checkProducer(request *WriteRequest) *Error {
	now, wallClock := t.host.Clock.Now, t.host.Clock.Wall
	admission, message := t.producers.CheckAdmission(request.Tile.Name, request.Producer, now, wallClock)
	if admission == producer.AdmissionInvalid && (request.Source != "" || isExclusiveWrite(findRoutedWrite(request))) {
		// The called tile, or an earlier deciding one, may have advised that issue time. The mark lets the client choose a lower one.
		refusal := NewRefusal(CodeOutOfRange, "%s; use another ID for the claims of this strip", message)
		refusal.Expiry, refusal.IsForwardedClaim = t.producers.DescribeExpiry(now, wallClock), true
		refusal.Expiry.AgeMs = 0 // An earlier deciding tile may have committed the request, and a later one may admit a duplicate.
		return refusal
	}
	if admission != producer.AdmissionGranted {
		refusal := NewRefusal(admissionCodes[admission], "%s", message)
		if admission == producer.AdmissionExpired {
			refusal.Expiry = t.producers.DescribeExpiry(now, wallClock).LimitAge(request.Producer)
		}
		if request.Source != "" {
			refusal.Expiry.AgeMs = min(refusal.Expiry.AgeMs, t.computeTakeoverAgeMs())
		}
		return refusal
	}
	for _, sequence := range request.AfterSequences {
		p := t.producers.Find(request.Producer)
		status, receipt := p.FindNextReceipt(sequence)
		// The receipt of a forwarded claim, dropped or not, may be that of a refusal.
		if p.HasAccepted(sequence) && (request.Source == "" || status != producer.StatusDropped && !isCommittedRefusal(receipt)) {
			continue
		}
		if status == producer.StatusDropped {
			return NewRefusal(CodeOutOfRange, "producer %q: sequence %d must follow sequence %d, whose outcome is no longer known; omit it from afterSequences if it has committed",
				request.Producer, request.Sequence, sequence)
		}
		return NewRefusal(CodeUnavailable, "producer %q: sequence %d must follow sequence %d, which is neither committed nor pending", request.Producer, request.Sequence, sequence)
	}
	return nil
}

// forgetProducers logs that the tile forgets the producers that are due.
func (t *ownedTile) forgetProducers() {
	if t.CheckWritable() != nil {
		return
	}
	if record := t.producers.BeginForgetting(t.host.Clock.Now, t.host.Clock.Wall); record != nil {
		t.Append(record.Append(nil), finishFunc(func(err error) {
			if t.producers.FinishForgetting(err == nil) {
				t.forgetProducers()
			}
		}))
	}
}

// endRetryWindow logs that a tile with a reused name or an accepted loss admits producers without an issue time, once that is due.
func (t *ownedTile) endRetryWindow() {
	var recordType stored.RecordType
	switch now := t.host.Clock.Now; {
	case t.CheckWritable() != nil:
		return
	case t.producers.IsWindowEndDue(now):
		recordType = stored.RecordRetryWindowEnd
	case t.producers.IsLossWindowEndDue(now):
		recordType = stored.RecordLossWindowEnd
	default:
		return
	}
	record := &stored.Record{Type: recordType}
	t.Append(record.Append(nil), finishFunc(func(err error) {
		if err == nil {
			t.producers.LoadRecord(record, t.host.Clock.Now)
		}
	}))
}

// RecordDefinitionTimes lets a backup count the retry window too, so that a change of owner does not prolong it.
func (h *Host) RecordDefinitionTimes() {
	times := map[cell.TileID]time.Duration{}
	for _, tile := range h.Installed.Local.Tiles {
		if tile.ReuseTime != 0 {
			times[tile.ID] = h.getDefinitionTime(tile.ID)
		}
	}
	h.definitionTimes = times
}

func (h *Host) getDefinitionTime(tile cell.TileID) time.Duration {
	if definedAt, isKnown := h.definitionTimes[tile]; isKnown {
		return definedAt
	}
	return h.Clock.Now
}

// matchesReceipt compares only the number of writes with a receipt that stored format 1 left without a digest.
func matchesReceipt(request *WriteRequest, receipt stored.Receipt, format3Names *topology.NameRevisions) bool {
	getFormat3Identities := func(key Key) (topology.StripID, topology.FieldID) {
		return format3Names.GetIDs(key.Strip.Name, key.Field.Name)
	}
	if receipt.Digest != 0 {
		return receipt.Digest == computeRequestDigest(request) || receipt.Digest == hashWrites(request, getNameHashes) ||
			receipt.Digest == hashWrites(request, getIdentities) || receipt.Digest == hashWrites(request, getFormat3Identities)
	}
	count := 0
	for range receipt.Results.All() {
		count++
	}
	return count == len(request.Writes)
}

// mayMatchReceipt reports that receipt is of stored format 3, and may have hashed an ID that one of the request's names no longer has.
func mayMatchReceipt(request *WriteRequest, receipt stored.Receipt) bool {
	return receipt.Digest != 0 && uint16(receipt.Digest) != nameDigestTag &&
		(request.Refusal != nil || hashWrites(request, getIdentities) != hashWrites(request, getNameHashes))
}

// nameDigestTag is the low 16 bits of each digest of stored format 4. It tells them from all but 1 in 65,536 earlier ones.
const nameDigestTag = 0x4e44

// computeRequestDigest hashes names, so that a retry has the same digest after its strips or fields were removed.
func computeRequestDigest(request *WriteRequest) uint64 {
	if request.digest != 0 {
		return request.digest
	}
	return hashWrites(request, getNameHashes)&^math.MaxUint16 | nameDigestTag
}

// PrepareDigest spares the event loop the hashing of Writes, which must not change afterwards. Calling it is optional.
func (r *WriteRequest) PrepareDigest() {
	if r.Producer != "" {
		r.digest = computeRequestDigest(r)
	}
}

func getNameHashes(key Key) (topology.StripID, topology.FieldID) {
	return topology.NewStripID(key.Strip.Name), topology.NewFieldID(key.Field.Name)
}

// getIdentities returns what the receipts of stored format 3 have hashed. It differs only for names that a later generation has added.
func getIdentities(key Key) (topology.StripID, topology.FieldID) { return key.Strip.ID, key.Field.ID }

// hashWrites hashes the keys, values and preconditions. It is never 0, and is part of the stored format.
func hashWrites(request *WriteRequest, getIDs func(Key) (topology.StripID, topology.FieldID)) (digest uint64) {
	buffer := make([]byte, 0, 128)
	for index := range request.Writes {
		write := &request.Writes[index]
		strip, field := getIDs(write.Key)
		buffer = codec.AppendVarints(codec.AppendFixed(buffer[:0], strip), uint64(field), uint64(write.Value.Kind), uint64(write.Value.Integer()))
		buffer = codec.AppendFlags(codec.AppendBytes(buffer, write.Name), write.HasPrecondition)
		var versionSum uint64
		for _, version := range write.Precondition {
			versionSum += uint64(version.Origin) * (2*version.Timestamp + 1)
		}
		buffer = codec.AppendFixed(buffer, versionSum)
		if write.ObservedAtMs != 0 {
			buffer = codec.AppendVarints(buffer, write.ObservedAtMs)
		}
		digest = xxh3.HashStringSeed(write.Value.Text(), xxh3.HashSeed(buffer, digest))
	}
	return max(digest, 1)
}
