package node

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// receiptCount is the number of committed requests of a producer whose results a retry can get.
// It equals the number that a producer may have in flight.
const receiptCount = 128

// producer is the retry state of one producer on one tile.
type producer struct {
	name string
	// stamp is the issue stamp in name, or 0.
	stamp uint64
	// receipts and pending are in order of sequence, and every pending sequence is above every receipt.
	receipts []receipt
	pending  []*pendingWrite
	// time is the wall clock of its latest request, and usedAt the node time, which is never stored.
	time   uint64
	usedAt time.Duration
	// isForgotten is set from the moment at which a record that forgets the producer is in the log.
	isForgotten bool
	element     *list.Element
}

// receipt without Results stands for its own sequence and all lower ones, whose outcomes were dropped.
type receipt struct {
	stored.Receipt
	// offset is producerTable.addedBytes at its commit, or 0 if that precedes the log.
	offset uint64
}

func (p *producer) findReceipt(sequence uint64) (int, bool) {
	if count := len(p.receipts); count == 0 || p.receipts[count-1].Sequence < sequence {
		return count, false
	}
	return slices.BinarySearchFunc(p.receipts, sequence, func(receipt receipt, sequence uint64) int {
		return cmp.Compare(receipt.Sequence, sequence)
	})
}

// isTooOld reports that the outcome of sequence was dropped.
func (p *producer) isTooOld(sequence uint64) bool {
	if len(p.receipts) == 0 {
		return false
	}
	oldest := &p.receipts[0]
	return oldest.Results == "" && sequence <= oldest.Sequence || len(p.receipts) == receiptCount && sequence < oldest.Sequence
}

// answerRetry handles a request whose sequence is not above all that the producer has used, and
// reports whether it did.
func (t *ownedTile) answerRetry(p *producer, request *WriteRequest) bool {
	refuse := func(refusal *Error) { t.refuseIfConfirmed(refusal, func(err error) { request.Done("", err) }) }
	switch index, isCommitted := p.findReceipt(request.Sequence); {
	case p.isTooOld(request.Sequence):
		refuse(newRefusal(CodeOutOfRange, "producer %q: sequence %d is older than the results that the tile keeps, at most the last %d; its outcome is no longer known; continue above its highest sequence %d",
			p.name, request.Sequence, receiptCount, p.getHighestSequence()))
		return true
	case isCommitted && !matchesReceipt(request, p.receipts[index].Receipt):
		refuse(newRefusal(CodeAlreadyExists, "producer %q has already committed other writes as its sequence %d; continue above its highest sequence %d",
			p.name, request.Sequence, p.getHighestSequence()))
		return true
	case isCommitted:
		request.Position = t.CommitEnd()
		request.Done(WriteResults(p.receipts[index].Results), nil)
		return true
	case index < len(p.receipts):
		refuse(p.newAbortedError(request))
		return true
	}
	if count := len(p.pending); count == 0 || p.pending[count-1].request.Sequence < request.Sequence {
		return false
	}
	// Whether the sequence is used up depends on the next pending request at or above it.
	next := p.pending[slices.IndexFunc(p.pending, func(w *pendingWrite) bool { return w.request.Sequence >= request.Sequence })]
	// Only a duplicate shares its outcome. A tile that is not writable refuses any other request at once (P5).
	if t.CheckWritable() != nil && (next.request.Sequence != request.Sequence || next.digest != computeRequestDigest(request)) {
		return false
	}
	next.retries = append(next.retries, request)
	return true
}

func (p *producer) newAbortedError(request *WriteRequest) *Error {
	return newRefusal(CodeAborted, "producer %q: sequence %d did not commit and never will, because sequence %d has",
		p.name, request.Sequence, p.getHighestSequence())
}

func (p *producer) getHighestSequence() uint64 { return p.receipts[len(p.receipts)-1].Sequence }

// hasAccepted reports that sequence is pending or committed, or too old to tell.
func (p *producer) hasAccepted(sequence uint64) bool {
	if p == nil {
		return false
	}
	_, isCommitted := p.findReceipt(sequence)
	return isCommitted || p.isTooOld(sequence) ||
		slices.ContainsFunc(p.pending, func(w *pendingWrite) bool { return w.request.Sequence == sequence })
}

// matchesReceipt compares only the number of writes with a receipt that stored format 1 left without a digest.
func matchesReceipt(request *WriteRequest, receipt stored.Receipt) bool {
	if receipt.Digest != 0 {
		return receipt.Digest == computeRequestDigest(request)
	}
	count := 0
	for range WriteResults(receipt.Results).All() {
		count++
	}
	return count == len(request.Writes)
}

// computeRequestDigest hashes the keys, values and preconditions. It is never 0, and is part of the stored format.
func computeRequestDigest(request *WriteRequest) (digest uint64) {
	buffer := make([]byte, 0, 128)
	for index := range request.Writes {
		write := &request.Writes[index]
		buffer = codec.AppendVarints(codec.AppendFixed(buffer[:0], write.Strip.ID), uint64(write.Field.ID), uint64(write.Value.Kind), uint64(write.Value.Integer()))
		buffer = codec.AppendFlags(codec.AppendBytes(buffer, write.Name), write.HasPrecondition)
		var versionSum uint64
		for _, version := range write.Precondition {
			versionSum += uint64(version.Origin) * (2*version.Timestamp + 1)
		}
		digest = xxh3.HashStringSeed(write.Value.Text(), xxh3.HashSeed(codec.AppendFixed(buffer, versionSum), digest))
	}
	return max(digest, 1)
}
