package store

import "os"

// A journal has one frame for each batch. Numbers are varints, and strings follow their lengths. record.go has the bodies:
//
//	batch     | run | batch number | previous horizon | horizon | record... |
//	record    | type | tile or overlap | body |
//
// All times are microseconds since the Unix epoch on the archiver's wall clock.
const recordChanges, recordEvent = 1, 2

// journal holds the valid batches of a file. Its segmentInfo has no timestamps, and is valid only if it has a batch.
type journal struct {
	segmentInfo
	batches []string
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
	d := decoder{data: string(payload)}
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
func (j *journal) visitRecords(recordType uint64, visit func(name, body string) error) error {
	for _, batch := range j.batches {
		for d := (decoder{data: batch}); len(d.data) > 0; {
			actualType, name, body := d.readNumber(), d.readString(), d.readString()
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
func (j *journal) groupRecords(recordType uint64) (map[string]*[]string, error) {
	groups := map[string]*[]string{}
	return groups, j.visitRecords(recordType, func(name, body string) error {
		bodies := groups[name]
		if bodies == nil {
			bodies = new([]string)
			groups[name] = bodies
		}
		*bodies = append(*bodies, body)
		return nil
	})
}
