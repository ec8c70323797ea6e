package producer

import (
	"container/list"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

const (
	// receiptOverhead is the memory of a receipt beyond its results.
	receiptOverhead = 48
	// Receipts younger than minReceiptAge, which is twice the Go client's retry timeout, may take maxReceiptFactor times
	// Limits.ReceiptBytes. They are then reduced to keptReceiptFactor times, which exceeds what a stream has in flight.
	minReceiptAge     = 20 * time.Second
	maxReceiptFactor  = 8
	keptReceiptFactor = 6
)

// Limits bounds a Table; node.Config documents the settings.
type Limits struct {
	Retention              time.Duration
	MaxCount, ReceiptBytes int
}

// Table holds the producers of one tile.
type Table struct {
	// latest is the most recently used producer, or nil. Most tiles have one, and byName costs three cache misses.
	latest *Producer
	// receiptBytes is the size of the present receipts, and addedBytes that of all that have committed.
	receiptBytes, addedBytes uint64
	limits                   Limits
	byName                   map[string]*Producer
	// dated and undated hold the producers with and without an issue time that are not being forgotten, least recently used first.
	// routes holds those with RoutePrefix instead of undated, apart from those in sharedRoutes and refusals.
	dated, undated, routes, sharedRoutes, refusals list.List
	// watermark is committed. forgetting is the RecordForget that has not committed yet, or nil.
	watermark  uint64
	forgetting *forgetting
	nameBytes  uint64
	succession
	// markedBytes was addedBytes at markedAt.
	markedBytes uint64
	markedAt    time.Duration
	// lastUnknownRequestTime is a node time by which each request of a forgotten producer, or to a removed tile, had arrived.
	lastUnknownRequestTime time.Duration
	// lossWindowEnd is a node time, or 0 unless the log has a stored.RecordLossWindowStart without its end.
	lossWindowEnd time.Duration
}

// NewTable returns a table without producers.
func NewTable(limits Limits) *Table { return &Table{limits: limits, byName: map[string]*Producer{}} }

// Find returns the producer with name, or nil.
func (t *Table) Find(name string) *Producer {
	if t.latest != nil && t.latest.name == name {
		return t.latest
	}
	return t.byName[name]
}

func (t *Table) getList(name string, issueTime uint64) *list.List {
	switch {
	case issueTime != 0:
		return &t.dated
	case strings.HasPrefix(name, SharedRoutePrefix):
		return &t.sharedRoutes
	case strings.HasPrefix(name, RefusalPrefix):
		return &t.refusals
	case IsRouteName(name):
		return &t.routes
	}
	return &t.undated
}

// markUsed returns the producer with name, which it creates if need be.
func (t *Table) markUsed(name string, now time.Duration) *Producer {
	p := t.Find(name)
	if p == nil {
		p = &Producer{name: name, issueTime: parseIssueTime(name)}
		t.byName[name], p.element = p, t.getList(p.name, p.issueTime).PushBack(p)
		t.nameBytes, t.maxIssueTime = t.nameBytes+uint64(len(name)), max(t.maxIssueTime, p.issueTime)
	}
	if p != t.latest {
		t.getList(p.name, p.issueTime).MoveToBack(p.element)
	}
	t.latest, p.usedAt = p, now
	return p
}

// Begin records that a request with StatusNew, which CheckAdmission has accepted, enters the log.
func (t *Table) Begin(name string, pending *Pending, now time.Duration, wallClock uint64) {
	p := t.markUsed(name, now)
	if p.lastPending == nil {
		p.firstPending = pending
	} else {
		p.lastPending.next = pending
	}
	p.lastPending, p.time, pending.producer = pending, wallClock, p
}

// Finish ends the oldest pending request of a producer, and stores its receipt if it has committed. The caller then runs its Waiters.
func (t *Table) Finish(pending *Pending, isCommitted bool) {
	p := pending.producer
	if p.firstPending != pending {
		panic("producer: requests must finish in the order in which they began")
	}
	if p.firstPending, pending.next = pending.next, nil; p.firstPending == nil {
		p.lastPending = nil
	}
	if isCommitted {
		t.addReceipt(p, pending.Receipt, true)
	}
}

// ListProducers includes those whose RecordForget may still be aborted.
func (t *Table) ListProducers() []*Producer {
	producers := make([]*Producer, 0, len(t.byName))
	for _, queue := range []*list.List{&t.dated, &t.undated, &t.routes, &t.sharedRoutes, &t.refusals} {
		for element := queue.Front(); element != nil; element = element.Next() {
			producers = append(producers, element.Value.(*Producer))
		}
	}
	if t.forgetting != nil {
		producers = append(producers, t.forgetting.producers...)
	}
	return producers
}

// LoadRecord applies a record of the tile's log.
func (t *Table) LoadRecord(record *stored.Record, now time.Duration) {
	for _, receipt := range record.Receipts {
		p := t.markUsed(record.Producer, now)
		p.time = max(p.time, record.Time)
		t.addReceipt(p, receipt, record.Type == stored.RecordWrite)
	}
	t.isWindowEndLogged = t.isWindowEndLogged || record.Type == stored.RecordRetryWindowEnd
	if record.Type == stored.RecordProducersLost {
		// The record follows a RecordForget, whose watermark is in the log's range.
		t.isRecreated, t.floor, t.retryWindowEnd = true, max(t.floor, t.watermark), now+t.limits.Retention
	}
	if record.Type == stored.RecordLossWindowStart {
		t.lossWindowEnd = now + t.limits.Retention
	}
	if record.Type == stored.RecordLossWindowEnd {
		t.lossWindowEnd = 0
	}
	if record.Type != stored.RecordForget {
		return
	}
	t.watermark, t.lastUnknownRequestTime = max(t.watermark, record.Watermark), now
	for _, name := range record.Forgotten {
		if p := t.byName[name]; p != nil {
			t.removeProducer(p)
		}
	}
}

func (t *Table) removeProducer(p *Producer) {
	t.removeReceipts(p, len(p.receipts))
	t.getList(p.name, p.issueTime).Remove(p.element)
	delete(t.byName, p.name)
	t.latest, t.nameBytes = nil, t.nameBytes-uint64(len(p.name))
}

func (r *receipt) getSize() uint64 {
	if r.Results == "" {
		return 0
	}
	return uint64(receiptOverhead + len(r.Results))
}

func (t *Table) removeReceipts(p *Producer, count int) {
	for index := range count {
		t.receiptBytes -= p.receipts[index].getSize()
	}
	clear(p.receipts[:count])
	p.receipts = p.receipts[count:]
}

// addReceipt accepts receipts in any order and more than once, as a rewritten log holds them. isNew is false for
// one that a log rewrite restates.
func (t *Table) addReceipt(p *Producer, content stored.Receipt, isNew bool) {
	index, isPresent := p.findReceipt(content.Sequence)
	if p.isDropped(content.Sequence) || isPresent && content.Results != "" {
		return
	}
	if len(p.receipts) == 0 || content.Sequence > p.HighestSequence && content.Sequence-p.HighestSequence > 1 {
		p.contiguousSequence = content.Sequence
	}
	added := receipt{Receipt: content}
	if content.Results == "" {
		if isPresent {
			index++
		}
		t.removeReceipts(p, index)
		index = 0
	}
	if t.receiptBytes += added.getSize(); isNew {
		t.addedBytes += added.getSize()
		added.offset = t.addedBytes
	}
	p.HighestSequence = max(p.HighestSequence, content.Sequence)
	if p.receipts = slices.Insert(p.receipts, index, added); len(p.receipts) > MaxReceiptCount {
		t.removeReceipts(p, 1)
	}
	if limit := uint64(t.limits.ReceiptBytes); t.receiptBytes > maxReceiptFactor*limit {
		t.dropReceipts(t.addedBytes - min(keptReceiptFactor*limit, t.addedBytes) + 1)
	}
}

// dropReceipts drops the receipts whose offset is below minOffset.
func (t *Table) dropReceipts(minOffset uint64) {
	for _, p := range t.byName {
		count := len(p.receipts)
		for count > 0 && p.receipts[count-1].offset >= minOffset {
			count--
		}
		if count > 0 && p.receipts[count-1].Results != "" {
			summary := receipt{Receipt: stored.Receipt{Sequence: p.receipts[count-1].Sequence}}
			t.removeReceipts(p, count)
			p.receipts = slices.Concat([]receipt{summary}, p.receipts)
		}
	}
}

// DropOldReceipts must be called periodically.
func (t *Table) DropOldReceipts(now time.Duration) {
	if now-t.markedAt < minReceiptAge {
		return
	}
	if limit := uint64(t.limits.ReceiptBytes); t.receiptBytes > limit && t.markedAt > 0 {
		t.dropReceipts(min(t.markedBytes, t.addedBytes-min(limit, t.addedBytes)) + 1)
	}
	t.markedBytes, t.markedAt = t.addedBytes, now
}

// EstimateRewriteBytes returns an upper bound of the length of the table's records in a log rewrite.
func (t *Table) EstimateRewriteBytes() uint64 {
	return t.receiptBytes + t.nameBytes + uint64(len(t.byName))*receiptOverhead
}
