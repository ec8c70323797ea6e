package bench

import (
	"fmt"
	"iter"
	"sync"
	"time"
)

// The history holds no pointers outside its chunk lists, so the garbage collector does not scan it.

const noWatcher = -1

// version identifies a write to a key. origin is a tile index. The zero timestamp means none.
type version struct {
	timestamp uint64
	origin    int32
}

type outcome uint8

const (
	// outcomeUnknown also covers a write whose response never arrived.
	outcomeUnknown outcome = iota
	outcomeRefused
	outcomeCommitted
)

// writeRecord is one write that was sent. Times count from the start of the run.
type writeRecord struct {
	key        uint32
	routeIndex int32
	// value is a fingerprint; see member.computeFingerprint.
	value       uint64
	scheduledAt time.Duration
	completedAt time.Duration
	timestamp   uint64
	// predecessor is the first version that the write superseded. history.predecessors has the others.
	predecessor version
	outcome     outcome
	// probeNumber is 0 for a write of the load, and for an outage probe 1 + the index of its fault.
	probeNumber int32
}

// predecessorRecord states that successor superseded predecessor.
type predecessorRecord struct {
	key                    uint32
	successor, predecessor version
}

// observation is one sibling that a tile listed for a key.
type observation struct {
	key          uint32
	watcherIndex int32
	version      version
	value        uint64
	// agreedAt is when the watcher learned that the sibling was agreed.
	agreedAt time.Duration
}

// history is what one shard sent and received.
type history struct {
	// initial and final hold the siblings on which all tiles of each strip converged before and after
	// the load. final says nothing about the keys of divergentStrips.
	initial, final  []observation
	divergentStrips map[*strip]bool
	writes          []*chunkList[writeRecord]
	predecessors    []predecessorRecord
	events          []*chunkList[observation]
	// reads holds the siblings in a sample of the timed reads that were agreed.
	reads chunkList[observation]
}

// chunkList is an append-only list whose elements never move.
type chunkList[T any] struct {
	chunks [][]T
}

// Chunks double in length between these bounds: thousands of lists stay small, and none causes a long
// allocation.
const (
	minChunkLength = 64
	maxChunkLength = 8192
)

func (l *chunkList[T]) add(element T) *T {
	last := len(l.chunks) - 1
	if last < 0 || len(l.chunks[last]) == cap(l.chunks[last]) {
		length := minChunkLength
		if last >= 0 {
			length = min(2*cap(l.chunks[last]), maxChunkLength)
		}
		l.chunks, last = append(l.chunks, make([]T, 0, length)), last+1
	}
	l.chunks[last] = append(l.chunks[last], element)
	return &l.chunks[last][len(l.chunks[last])-1]
}

func wrapSlice[T any](elements []T) []*chunkList[T] {
	return []*chunkList[T]{{chunks: [][]T{elements}}}
}

func iterateLists[T any](lists []*chunkList[T]) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, list := range lists {
			for _, chunk := range list.chunks {
				for index := range chunk {
					if !yield(&chunk[index]) {
						return
					}
				}
			}
		}
	}
}

// keyIndex groups records by key, with a counting sort.
type keyIndex[T any] struct {
	starts  []int
	records []*T
}

func newKeyIndex[T any](keyCount int, lists []*chunkList[T], getKey func(*T) uint32) keyIndex[T] {
	starts := make([]int, keyCount+2)
	for record := range iterateLists(lists) {
		starts[getKey(record)+2]++
	}
	for index := 1; index < len(starts); index++ {
		starts[index] += starts[index-1]
	}
	records := make([]*T, starts[keyCount+1])
	for record := range iterateLists(lists) {
		next := &starts[getKey(record)+1]
		records[*next] = record
		*next++
	}
	return keyIndex[T]{starts, records}
}

func (i keyIndex[T]) get(key uint32) []*T { return i.records[i.starts[key]:i.starts[key+1]] }

// maxExampleCount limits the messages that a Findings keeps, since one fault can cause millions.
const maxExampleCount = 10

// Findings counts events of one kind and keeps the first few messages.
type Findings struct {
	Count    int64    `json:"count"`
	Examples []string `json:"examples,omitempty"`
}

func (f *Findings) addf(format string, arguments ...any) {
	f.Count++
	if len(f.Examples) < maxExampleCount {
		f.Examples = append(f.Examples, fmt.Sprintf(format, arguments...))
	}
}

func (f *Findings) merge(other Findings) {
	f.Count += other.Count
	f.Examples = append(f.Examples, other.Examples[:min(len(other.Examples), max(maxExampleCount-len(f.Examples), 0))]...)
}

// sharedFindings is a Findings for concurrent use.
type sharedFindings struct {
	mutex    sync.Mutex
	findings Findings
}

func (s *sharedFindings) addf(format string, arguments ...any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.findings.addf(format, arguments...)
}
