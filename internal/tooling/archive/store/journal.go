package store

import (
	"errors"
	"os"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// A journal has one frame for each batch. Numbers are varints, and strings and messages follow their lengths:
//
//	batch     | run | batch number | previous horizon | horizon | record... |
//	record    | type | tile or overlap | body |
//	changes   | time | sheaf.v1.TileChanges |
//	event     | time | version | is snapshot | tile | status | reason | sheaf.v1.Cell... |
//
// All times are microseconds since the Unix epoch on the archiver's wall clock.
const recordChanges, recordEvent = 1, 2

// The statuses of an overlap.
const (
	StatusAgreed    = "agreed"
	StatusUnsettled = "unsettled"
	// StatusUnknown begins a time without a record.
	StatusUnknown = "unknown"
)

// ReasonRemoved, with StatusUnknown, is the last event of an overlap that is no longer archived.
const ReasonRemoved = "removed"

// State is an overlap's status from Time on.
type State struct {
	Time int64
	// Tile is the one that was watched.
	Tile           string
	Status, Reason string
	// Version is 0 unless Status is StatusAgreed.
	Version uint64
}

// Batch holds the records of one Writer.Append.
type Batch struct{ records, body, message []byte }

// Len returns the size in bytes.
func (b *Batch) Len() int { return len(b.records) }

// Reset empties the batch, and keeps its memory.
func (b *Batch) Reset() { b.records = b.records[:0] }

// AddChanges adds a tile's changes and its cursor.
func (b *Batch) AddChanges(time int64, part *sheafv1.TileChanges) error {
	b.body = appendNumbers(b.body[:0], uint64(time))
	if err := b.appendMessage(part); err != nil {
		return err
	}
	b.finishRecord(recordChanges, part.Tile)
	return nil
}

// AddEvent adds an overlap's state and its changed cells, or all of them if isSnapshot is set. The times of an overlap must not fall.
func (b *Batch) AddEvent(overlap string, state State, isSnapshot bool, cells []*sheafv1.Cell) error {
	var snapshotFlag uint64
	if isSnapshot {
		snapshotFlag = 1
	}
	b.body = appendNumbers(b.body[:0], uint64(state.Time), state.Version, snapshotFlag)
	b.body = appendString(appendString(appendString(b.body, state.Tile), state.Status), state.Reason)
	for _, cell := range cells {
		if err := b.appendMessage(cell); err != nil {
			return err
		}
	}
	b.finishRecord(recordEvent, overlap)
	return nil
}

func (b *Batch) appendMessage(message proto.Message) (err error) {
	b.message, err = proto.MarshalOptions{}.MarshalAppend(b.message[:0], message)
	b.body = append(appendNumbers(b.body, uint64(len(b.message))), b.message...)
	return err
}

func (b *Batch) finishRecord(recordType uint64, name string) {
	b.records = appendString(appendNumbers(b.records, recordType), name)
	b.records = append(appendNumbers(b.records, uint64(len(b.body))), b.body...)
}

var errMalformedRecord = errors.New("a record of the journal is malformed")

// encodedEvent is a decoded record whose cells are still encoded.
type encodedEvent struct {
	State
	isSnapshot bool
	cells      [][]byte
}

// decode reuses the memory of e, and its strings if they are unchanged.
func (e *encodedEvent) decode(body []byte) error {
	d := decoder{data: body}
	e.Time = int64(d.readNumber())
	e.Version = d.readNumber()
	e.isSnapshot = d.readNumber() != 0
	for _, text := range [...]*string{&e.Tile, &e.Status, &e.Reason} {
		if content := d.readBytes(); *text != string(content) {
			*text = string(content)
		}
	}
	e.cells = e.cells[:0]
	for len(d.data) > 0 {
		e.cells = append(e.cells, d.readBytes())
	}
	if d.hasFailed {
		return errMalformedRecord
	}
	return nil
}

func decodeChanges(body []byte) (time int64, part *sheafv1.TileChanges, _ error) {
	d := decoder{data: body}
	time, part = int64(d.readNumber()), new(sheafv1.TileChanges)
	err := proto.Unmarshal(d.readBytes(), part)
	if d.hasFailed {
		err = errMalformedRecord
	}
	return time, part, err
}

// journal holds the valid batches of a file. Its segmentInfo has no timestamps, and is valid only if it has a batch.
type journal struct {
	segmentInfo
	batches [][]byte
	// hasInvalidEnd follows an interrupted append, or damage.
	hasInvalidEnd bool
}

func (d directory) readJournal(number uint64) (*journal, error) {
	data, err := os.ReadFile(d.getSegmentPath(journalDirectory, number))
	if err != nil {
		return nil, err
	}
	j := &journal{segmentInfo: segmentInfo{Number: number}}
	for len(data) > 0 {
		payload, rest, isValid := cutFrame(data, number)
		if !isValid || !j.addBatch(payload) {
			j.hasInvalidEnd = true
			break
		}
		data = rest
	}
	return j, nil
}

// addBatch reports whether payload is the next batch.
func (j *journal) addBatch(payload []byte) bool {
	d := decoder{data: payload}
	run, batchNumber, start, end := d.readNumber(), d.readNumber(), int64(d.readNumber()), int64(d.readNumber())
	if len(j.batches) == 0 {
		j.Run, j.FirstBatch, j.NextBatch, j.Start = run, batchNumber, batchNumber, start
	}
	if d.hasFailed || run != j.Run || batchNumber != j.NextBatch {
		return false
	}
	j.NextBatch, j.End, j.batches = batchNumber+1, end, append(j.batches, d.data)
	return true
}

// visitRecords calls visit for each record of a type, in order.
func (j *journal) visitRecords(recordType uint64, visit func(name, body []byte) error) error {
	for _, batch := range j.batches {
		for d := (decoder{data: batch}); len(d.data) > 0; {
			actualType, name, body := d.readNumber(), d.readBytes(), d.readBytes()
			if d.hasFailed {
				return errMalformedRecord
			}
			if actualType != recordType {
				continue
			}
			if err := visit(name, body); err != nil {
				return err
			}
		}
	}
	return nil
}

// groupRecords returns the bodies of the records of a type, by name.
func (j *journal) groupRecords(recordType uint64) (map[string]*[][]byte, error) {
	groups := map[string]*[][]byte{}
	return groups, j.visitRecords(recordType, func(name, body []byte) error {
		bodies := groups[string(name)]
		if bodies == nil {
			bodies = new([][]byte)
			groups[string(name)] = bodies
		}
		*bodies = append(*bodies, body)
		return nil
	})
}
