// Package producer holds a tile's retry state: which sequences of each producer are pending or committed, and their results.
// It decides what a request is, and the node logs the records and sends the answers.
//
//	client -> node  Write(p, 7)    Classify: StatusNew. Begin; the node logs the writes with their receipt
//	client -> node  Write(p, 7)    Classify: StatusPending. The retry waits in Pending.Waiters
//	                commit         Finish stores the receipt
//	client -> node  Write(p, 7)    Classify: StatusCommitted. The receipt's results answer it
//
// A tile bounds this state in two independent ways (journal/decisions/forgetting-producers.md).
//
// It drops old receipts, and keeps the highest sequence among them. A retry then learns no outcome, and is not applied.
// That needs no record, because a log with more receipts gives answers that are just as true.
//
// It forgets idle producers with a stored.RecordForget, which also raises the watermark to their issue times. An unknown ID
// whose issue time is at or below the watermark is refused, so safety depends on no clock: issue times are only compared with
// each other. An ID without one looks new once it is forgotten, so it is kept for Limits.Retention of the present owner's
// monotonic time, whatever the size of the table. The client API calls the issue time the ID's stamp.
package producer

import (
	"cmp"
	"container/list"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// MaxReceiptCount is the number of committed requests of a producer whose results a retry can get.
// It equals the number that a producer may have in flight.
const MaxReceiptCount = 128

// Producer is the retry state of one producer on one tile. A nil Producer has used no sequence.
type Producer struct {
	// receipts and the list from firstPending to lastPending are in order of sequence, and every pending sequence is above
	// every receipt. HighestSequence is that of the last receipt.
	receipts                  []receipt
	HighestSequence           uint64
	firstPending, lastPending *Pending
	// Every sequence from contiguousSequence to HighestSequence has committed, even if its receipt was dropped.
	contiguousSequence uint64
	// time is the wall clock of its latest request, and usedAt the node time, which is never stored.
	time    uint64
	usedAt  time.Duration
	element *list.Element
	// issueTime is that in name, or 0.
	issueTime uint64
	name      string
	// isForgotten is set from the moment at which a record that forgets the producer is in the log.
	isForgotten bool
}

// receipt without Results stands for its own sequence and all lower ones, whose outcomes were dropped.
type receipt struct {
	stored.Receipt
	// offset is Table.addedBytes at its commit, or 0 if that precedes the log.
	offset uint64
}

// Pending is a request that is in the log and has not committed.
type Pending struct {
	stored.Receipt
	// Waiters run once the request has committed, with nil, or has failed. They are its duplicates, and the lower
	// sequences that it overtook.
	Waiters  []func(error)
	producer *Producer
	next     *Pending
}

// Status is what a tile knows about one sequence of a producer.
type Status uint8

// The statuses.
const (
	// StatusNew is above every sequence that the producer has used.
	StatusNew Status = iota
	// StatusPending depends on the outcome of the next pending request at or above the sequence.
	StatusPending
	// StatusCommitted has a receipt.
	StatusCommitted
	// StatusSkipped did not commit and never will, because a higher sequence has.
	StatusSkipped
	// StatusDropped may have committed, but its receipt was dropped.
	StatusDropped
)

// Classify returns the status of sequence, with the receipt for StatusCommitted and the request for StatusPending.
func (p *Producer) Classify(sequence uint64) (Status, stored.Receipt, *Pending) {
	if p == nil {
		return StatusNew, stored.Receipt{}, nil
	}
	switch index, isCommitted := p.findReceipt(sequence); {
	case index == len(p.receipts):
	case p.isDropped(sequence):
		return StatusDropped, stored.Receipt{}, nil
	case isCommitted:
		return StatusCommitted, p.receipts[index].Receipt, nil
	default:
		return StatusSkipped, stored.Receipt{}, nil
	}
	if p.lastPending == nil || p.lastPending.Sequence < sequence {
		return StatusNew, stored.Receipt{}, nil
	}
	next := p.firstPending
	for next.Sequence < sequence {
		next = next.next
	}
	return StatusPending, stored.Receipt{}, next
}

// HasAccepted reports that sequence is certainly pending or committed.
func (p *Producer) HasAccepted(sequence uint64) bool {
	status, _, pending := p.Classify(sequence)
	return status == StatusCommitted || status == StatusDropped && sequence >= p.contiguousSequence || status == StatusPending && pending.Sequence == sequence
}

// findReceipt returns the index of the first receipt at or above sequence, and whether it has that sequence.
func (p *Producer) findReceipt(sequence uint64) (int, bool) {
	if p.HighestSequence < sequence {
		return len(p.receipts), false
	}
	return slices.BinarySearchFunc(p.receipts, sequence, func(receipt receipt, sequence uint64) int {
		return cmp.Compare(receipt.Sequence, sequence)
	})
}

// isDropped reports that the outcome of sequence was dropped.
func (p *Producer) isDropped(sequence uint64) bool {
	if len(p.receipts) == 0 || p.HighestSequence < sequence {
		return false
	}
	oldest := &p.receipts[0]
	return oldest.Results == "" && sequence <= oldest.Sequence || len(p.receipts) == MaxReceiptCount && sequence < oldest.Sequence
}

// MakeRewriteRecord returns a record with the receipts from firstSequence on, as far as their results fit in about
// maxBytes, and whether it has the last. The record has no receipt if the producer is being forgotten: an abort that
// removes the RecordForget removes the later steps of the log rewrite too.
func (p *Producer) MakeRewriteRecord(firstSequence uint64, maxBytes int) (record stored.Record, isComplete bool) {
	record = stored.Record{Type: stored.RecordReceipts, Time: p.time, Producer: p.name}
	if p.isForgotten {
		return record, true
	}
	index, _ := p.findReceipt(firstSequence)
	for size := 0; index < len(p.receipts) && size < maxBytes; index++ {
		record.Receipts, size = append(record.Receipts, p.receipts[index].Receipt), size+len(p.receipts[index].Results)
	}
	return record, index == len(p.receipts)
}
