package node

import (
	"container/list"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// A tile bounds its retry state in two independent ways (journal/forgetting-producers.md).
//
// It drops old receipts, and keeps the highest sequence among them. A retry then learns no outcome, and is not applied.
// That needs no record, because a log with more receipts gives answers that are just as true.
//
// It forgets idle producers with a RecordForget, which also raises the watermark to their stamps. An unknown ID with a
// stamp at or below the watermark is refused, so safety depends on no clock: stamps are only compared with each other.
// An ID without a stamp looks new once it is forgotten, so it is kept for Config.ProducerRetention of the present owner's
// monotonic time, whatever the size of the table.

const (
	// receiptOverhead is the memory of a receipt beyond its results.
	receiptOverhead = 48
	// Receipts younger than minReceiptAge, which is twice the Go client's retry timeout, may take maxReceiptFactor times
	// Config.ReceiptBytes. They are then reduced to keptReceiptFactor times, which exceeds what a stream has in flight.
	minReceiptAge     = 20 * time.Second
	maxReceiptFactor  = 8
	keptReceiptFactor = 6
	// A tile with maxCountFactor times Config.MaxProducerCount producers of one kind refuses new ones of that kind.
	maxCountFactor = 4
	// While it has at most fewUnstampedCount without a stamp, it keeps those for unstampedRetentionFactor times
	// Config.ProducerRetention, which is a day.
	fewUnstampedCount        = 1024
	unstampedRetentionFactor = 144
	// maxForgetCount bounds a RecordForget at 64 KiB.
	maxForgetCount = 250
	// A stamp above maxClockStamp, which is the year 33658, may exceed the watermark only by maxStampStep. No client
	// can therefore use up the stamps.
	maxClockStamp = 1e15
	maxStampStep  = 1 << 20
)

// parseStamp returns the stamp of a producer ID of the form "@STAMP:NAME", or 0.
func parseStamp(name string) uint64 {
	prefix, _, hasColon := strings.Cut(name, ":")
	digits, hasAt := strings.CutPrefix(prefix, "@")
	if stamp, err := strconv.ParseUint(digits, 10, 64); hasColon && hasAt && err == nil {
		return stamp
	}
	return 0
}

type producerTable struct {
	config *Config
	byName map[string]*producer
	// stamped and unstamped hold the producers that are not being forgotten, least recently used first.
	stamped, unstamped list.List
	// watermark is committed. pending is the RecordForget that has not committed yet, or nil.
	watermark uint64
	pending   *forgetRecord
	// receiptBytes is the size of the present receipts, and addedBytes that of all that have committed.
	receiptBytes, addedBytes uint64
	nameBytes                uint64
	// markedBytes was addedBytes at markedAt.
	markedBytes uint64
	markedAt    time.Duration
}

func (t *producerTable) getList(stamp uint64) *list.List {
	if stamp != 0 {
		return &t.stamped
	}
	return &t.unstamped
}

// markUsed returns the producer with name, which it creates if need be.
func (t *producerTable) markUsed(name string, now time.Duration) *producer {
	p := t.byName[name]
	if p == nil {
		p = &producer{name: name, stamp: parseStamp(name)}
		t.byName[name], p.element = p, t.getList(p.stamp).PushBack(p)
		t.nameBytes += uint64(len(name))
	}
	t.getList(p.stamp).MoveToBack(p.element)
	p.usedAt = now
	return p
}

// listProducers includes those whose RecordForget may still be aborted.
func (t *producerTable) listProducers() []*producer {
	producers := make([]*producer, 0, len(t.byName))
	for _, queue := range []*list.List{&t.stamped, &t.unstamped} {
		for element := queue.Front(); element != nil; element = element.Next() {
			producers = append(producers, element.Value.(*producer))
		}
	}
	if t.pending != nil {
		producers = append(producers, t.pending.producers...)
	}
	return producers
}

func (t *producerTable) loadRecord(record *stored.Record, now time.Duration) {
	for _, receipt := range record.Receipts {
		p := t.markUsed(record.Producer, now)
		p.time = max(p.time, record.Time)
		t.addReceipt(p, receipt, record.Type == stored.RecordWrite)
	}
	if record.Type != stored.RecordForget {
		return
	}
	t.watermark = max(t.watermark, record.Watermark)
	for _, name := range record.Forgotten {
		if p := t.byName[name]; p != nil {
			t.removeProducer(p)
		}
	}
}

func (t *producerTable) removeProducer(p *producer) {
	t.removeReceipts(p, len(p.receipts))
	t.getList(p.stamp).Remove(p.element)
	delete(t.byName, p.name)
	t.nameBytes -= uint64(len(p.name))
}

func (r *receipt) getSize() uint64 {
	if r.Results == "" {
		return 0
	}
	return uint64(receiptOverhead + len(r.Results))
}

func (t *producerTable) removeReceipts(p *producer, count int) {
	for index := range count {
		t.receiptBytes -= p.receipts[index].getSize()
	}
	clear(p.receipts[:count])
	p.receipts = p.receipts[count:]
}

// addReceipt accepts receipts in any order and more than once, as a log with a snapshot holds them. isNew is false for
// one that a snapshot restates.
func (t *producerTable) addReceipt(p *producer, content stored.Receipt, isNew bool) {
	index, isPresent := p.findReceipt(content.Sequence)
	if p.isTooOld(content.Sequence) || isPresent && content.Results != "" {
		return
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
	if p.receipts = slices.Insert(p.receipts, index, added); len(p.receipts) > receiptCount {
		t.removeReceipts(p, 1)
	}
	if limit := uint64(t.config.ReceiptBytes); t.receiptBytes > maxReceiptFactor*limit {
		t.dropReceipts(t.addedBytes - min(keptReceiptFactor*limit, t.addedBytes) + 1)
	}
}

// dropReceipts drops the receipts whose offset is below minOffset.
func (t *producerTable) dropReceipts(minOffset uint64) {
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

// dropOldReceipts is called periodically.
func (t *producerTable) dropOldReceipts(now time.Duration) {
	if now-t.markedAt < minReceiptAge {
		return
	}
	if limit := uint64(t.config.ReceiptBytes); t.receiptBytes > limit && t.markedAt > 0 {
		t.dropReceipts(min(t.markedBytes, t.addedBytes-min(limit, t.addedBytes)) + 1)
	}
	t.markedBytes, t.markedAt = t.addedBytes, now
}

// estimateSnapshotBytes returns an upper bound of the length of the table's records in a snapshot.
func (t *producerTable) estimateSnapshotBytes() uint64 {
	return t.receiptBytes + t.nameBytes + uint64(len(t.byName))*receiptOverhead
}

// checkProducer refuses a new request of a producer that the tile has forgotten, or has no room for. p is nil if it is unknown.
func (t *ownedTile) checkProducer(name string, p *producer) *Error {
	if name == "" || p != nil && !p.isForgotten {
		return nil
	}
	table, stamp := t.producers, parseStamp(name)
	switch {
	case p == nil && stamp != 0 && stamp <= table.watermark:
		// Every later owner has this watermark too, so the refusal needs no confirmation. Clients parse its end.
		return newRefusal(CodeOutOfRange, "producer %q has expired, and the outcomes of its earlier requests are no longer known; use a new ID with a stamp above %d", name, table.watermark)
	case p != nil || stamp != 0 && table.pending != nil && stamp <= table.pending.watermark:
		return newRefusal(CodeUnavailable, "producer %q is about to expire; retry", name)
	case stamp > max(maxClockStamp, table.watermark+maxStampStep):
		return newRefusal(CodeInvalidArgument, "producer %q has the stamp %d, expected milliseconds since 1970", name, stamp)
	case table.getList(stamp).Len() >= maxCountFactor*table.config.MaxProducerCount:
		return newRefusal(CodeResourceExhausted, "tile %q remembers %d producers, which is its limit; reuse an ID, or use IDs of the form @MILLISECONDS:NAME, which it can forget early",
			t.section.Name, table.getList(stamp).Len())
	}
	return nil
}

// forgetRecord is a pending RecordForget.
type forgetRecord struct {
	tile      *ownedTile
	producers []*producer
	watermark uint64
}

// forgetProducers logs that the tile forgets its idle producers, and those with a stamp that exceed their limit.
func (t *ownedTile) forgetProducers() {
	n, table := t.node, t.producers
	if table.pending != nil || t.CheckWritable() != nil {
		return
	}
	r, record := forgetRecord{tile: t, watermark: table.watermark}, stored.Record{Type: stored.RecordForget}
	retention, maxCount := n.config.ProducerRetention, n.config.MaxProducerCount
	// getOldest returns nil if the record is full.
	getOldest := func(queue *list.List) *producer {
		if queue.Len() == 0 || len(r.producers) == maxForgetCount || len(queue.Front().Value.(*producer).pending) > 0 {
			return nil
		}
		return queue.Front().Value.(*producer)
	}
	forget := func(p *producer) {
		table.getList(p.stamp).Remove(p.element)
		p.isForgotten, r.watermark, r.producers, record.Forgotten = true, max(r.watermark, p.stamp), append(r.producers, p), append(record.Forgotten, p.name)
	}
	// A full table loses a sixteenth at once, so that not every new producer costs a record.
	for keptCount, p := 0, getOldest(&table.stamped); p != nil; p = getOldest(&table.stamped) {
		isOverLimit := table.stamped.Len() > maxCount-maxCount/16
		if !isOverLimit && n.clock.Now-p.usedAt < retention {
			break
		}
		// Forgetting a stamp from the future would make the tile refuse the IDs of clients with a correct clock.
		if p.stamp > max(n.clock.Wall/1000, r.watermark) && (!isOverLimit || keptCount <= maxCount/16) {
			table.markUsed(p.name, n.clock.Now)
			keptCount++
		} else {
			forget(p)
		}
	}
	for p := getOldest(&table.unstamped); p != nil; p = getOldest(&table.unstamped) {
		isFew := table.unstamped.Len() <= min(fewUnstampedCount, maxCount)
		if idleTime := n.clock.Now - p.usedAt; idleTime < retention || isFew && idleTime < unstampedRetentionFactor*retention {
			break
		}
		forget(p)
	}
	if len(r.producers) > 0 {
		record.Watermark, table.pending = r.watermark, &r
		t.Append(record.Append(nil), &r)
	}
}

// Finish implements replication.Pending.
func (r *forgetRecord) Finish(err error) {
	table := r.tile.producers
	table.pending = nil
	if err != nil {
		for _, p := range slices.Backward(r.producers) {
			p.isForgotten, p.element = false, table.getList(p.stamp).PushFront(p)
		}
		return
	}
	table.watermark = r.watermark
	for _, p := range r.producers {
		table.removeProducer(p)
	}
	if len(r.producers) == maxForgetCount {
		r.tile.forgetProducers()
	}
}
