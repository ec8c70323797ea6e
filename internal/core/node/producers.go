package node

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// receiptCount is the number of committed requests of a producer whose results a retry can get.
// It equals the number that a producer may have in flight.
const receiptCount = 128

// producer is the retry state of one producer on one tile. It never expires, because a forgotten
// producer's late retry would overwrite newer data.
type producer struct {
	name string
	// receipts and pending are in order of sequence, and every pending sequence is above every receipt.
	receipts []wire.Receipt
	pending  []*pendingWrite
}

type producerTable struct {
	byName map[string]*producer
	// list is in order of creation, which gives snapshots a stable cursor.
	list []*producer
}

func (t *producerTable) getOrCreate(name string) *producer {
	p := t.byName[name]
	if p == nil {
		if t.byName == nil {
			t.byName = map[string]*producer{}
		}
		p = &producer{name: name}
		t.byName[name], t.list = p, append(t.list, p)
	}
	return p
}

func (p *producer) findReceipt(sequence uint64) (int, bool) {
	if count := len(p.receipts); count == 0 || p.receipts[count-1].Sequence < sequence {
		return count, false
	}
	return slices.BinarySearchFunc(p.receipts, sequence, func(receipt wire.Receipt, sequence uint64) int {
		return cmp.Compare(receipt.Sequence, sequence)
	})
}

// addReceipt accepts receipts in any order and more than once, as a log with a snapshot holds them.
func (p *producer) addReceipt(receipt wire.Receipt) {
	if index, isPresent := p.findReceipt(receipt.Sequence); !isPresent {
		p.receipts = slices.Insert(p.receipts, index, receipt)
	}
	if len(p.receipts) > receiptCount {
		p.receipts[0], p.receipts = wire.Receipt{}, p.receipts[1:]
	}
}

// answerRetry handles a request whose sequence is not above all that the producer has used, and
// reports whether it did.
func (p *producer) answerRetry(request *WriteRequest) bool {
	switch index, isCommitted := p.findReceipt(request.Sequence); {
	case isCommitted && !WriteResults(p.receipts[index].Results).matchesRequest(request):
		request.Done("", newRefusal(CodeAlreadyExists, "producer %q: sequence %d has committed with different writes; continue above sequence %d, the producer's highest",
			p.name, request.Sequence, p.getHighestSequence()))
		return true
	case isCommitted:
		request.Done(WriteResults(p.receipts[index].Results), nil)
		return true
	case index == 0 && len(p.receipts) == receiptCount:
		request.Done("", newRefusal(CodeOutOfRange, "producer %q: sequence %d is older than the last %d committed, which begin at %d; its outcome is no longer known",
			p.name, request.Sequence, receiptCount, p.receipts[0].Sequence))
		return true
	case index < len(p.receipts):
		request.Done("", p.newAbortedError(request))
		return true
	}
	if count := len(p.pending); count == 0 || p.pending[count-1].request.Sequence < request.Sequence {
		return false
	}
	// Whether the sequence is used up depends on the next pending request at or above it.
	next := p.pending[slices.IndexFunc(p.pending, func(w *pendingWrite) bool { return w.request.Sequence >= request.Sequence })]
	next.retries = append(next.retries, request)
	return true
}

func (p *producer) newAbortedError(request *WriteRequest) error {
	return newRefusal(CodeAborted, "producer %q: sequence %d did not commit and never will, because sequence %d has",
		p.name, request.Sequence, p.getHighestSequence())
}

func (p *producer) getHighestSequence() uint64 { return p.receipts[len(p.receipts)-1].Sequence }
