package bench

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// never is the latency of a write that failed or that no agreed event included.
const never = time.Duration(math.MaxInt64)

// vertex is one version of a key in the graph of which write superseded which.
type vertex struct {
	version
	value uint64
	// hasValue is false for a version that appeared only as a predecessor.
	hasValue bool
	// isUncertain marks a write whose outcome the client never learned, but whose version surfaced. What
	// it superseded is unknown, so it may have superseded any lower timestamp.
	isUncertain  bool
	isSuperseded bool
	isFinal      bool
	write        *writeRecord
	agreedAt     time.Duration
}

// analyzer checks and times the writes of one key at a time.
type analyzer struct {
	*plan
	*indexedHistory
	pauses *PauseSchedule
	result *Result

	key uint32
	// vertices is in version order, which is a topological order: a write's timestamp exceeds that of
	// everything that it superseded.
	vertices []vertex
	// edges holds pairs of (successor, predecessor) indexes, from the highest successor down.
	edges [][2]int
	// unknownWrites lists the writes of the key that have an unknown outcome.
	unknownWrites []*writeRecord
}

type indexedHistory struct {
	initial, final, events, reads keyIndex[observation]
	writes                        keyIndex[writeRecord]
	predecessors                  keyIndex[predecessorRecord]
	divergentStrips               map[*strip]bool
}

// analyzeHistory adds the write latencies and the violations of h to result. pauses may be nil.
func analyzeHistory(p *plan, h *history, pauses *PauseSchedule, result *Result) {
	keyCount := p.getKeyCount()
	getObservedKey := func(o *observation) uint32 { return o.key }
	indexed := &indexedHistory{
		initial:         newKeyIndex(keyCount, wrapSlice(h.initial), getObservedKey),
		final:           newKeyIndex(keyCount, wrapSlice(h.final), getObservedKey),
		events:          newKeyIndex(keyCount, h.events, getObservedKey),
		reads:           newKeyIndex(keyCount, []*chunkList[observation]{&h.reads}, getObservedKey),
		writes:          newKeyIndex(keyCount, h.writes, func(w *writeRecord) uint32 { return w.key }),
		predecessors:    newKeyIndex(keyCount, wrapSlice(h.predecessors), func(r *predecessorRecord) uint32 { return r.key }),
		divergentStrips: h.divergentStrips,
	}
	const keysPerClaim = 256
	var nextKey atomic.Int64
	var group sync.WaitGroup
	parts := make([]*Result, min(runtime.GOMAXPROCS(0), 8))
	for index := range parts {
		parts[index] = newResult(p.Workload)
		a := &analyzer{plan: p, indexedHistory: indexed, pauses: pauses, result: parts[index]}
		group.Go(func() {
			for end := nextKey.Add(keysPerClaim); end-keysPerClaim < int64(keyCount); end = nextKey.Add(keysPerClaim) {
				for key := end - keysPerClaim; key < min(end, int64(keyCount)); key++ {
					a.analyzeKey(uint32(key))
				}
			}
		})
	}
	group.Wait()
	for _, part := range parts {
		result.addMeasurements(part)
	}
}

func (a *analyzer) analyzeKey(key uint32) {
	a.key = key
	a.buildGraph()
	for _, event := range a.events.get(key) {
		a.checkObservation(event, "an agreed event")
	}
	for _, sibling := range a.reads.get(key) {
		a.checkObservation(sibling, "an agreed read")
	}
	a.result.CheckedEventValueCount += int64(len(a.events.get(key)) + len(a.reads.get(key)))
	if !a.divergentStrips[a.getStrip(key)] {
		a.checkFinalSiblings()
		a.result.CheckedCellCount += int64(len(a.getStrip(key).members))
	}
	a.timeWrites()
}

func compareVersions(a, b version) int {
	return cmp.Or(cmp.Compare(a.timestamp, b.timestamp), cmp.Compare(a.origin, b.origin))
}

func (a *analyzer) findVertex(v version) (index int, exists bool) {
	low, high := 0, len(a.vertices)
	for low < high {
		if middle := (low + high) / 2; compareVersions(a.vertices[middle].version, v) < 0 {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(a.vertices) && a.vertices[low].version == v
}

func (a *analyzer) getVersion(w *writeRecord) version {
	return version{w.timestamp, a.routes[w.routeIndex].member.tile.index}
}

func (a *analyzer) describeVersion(v version) string {
	return fmt.Sprintf("version %d from %q", v.timestamp, a.model.tiles[v.origin].name)
}

func (a *analyzer) reportViolation(format string, arguments ...any) {
	a.result.Violations.addf("%s: "+format, append([]any{a.describeKey(a.key)}, arguments...)...)
}

func (a *analyzer) buildGraph() {
	a.vertices, a.edges, a.unknownWrites = a.vertices[:0], a.edges[:0], a.unknownWrites[:0]
	for _, sibling := range a.initial.get(a.key) {
		a.vertices = append(a.vertices, vertex{version: sibling.version, value: sibling.value, hasValue: true})
	}
	for _, w := range a.writes.get(a.key) {
		switch w.outcome {
		case outcomeCommitted:
			a.vertices = append(a.vertices, vertex{version: a.getVersion(w), value: w.value, hasValue: true, write: w})
		case outcomeUnknown:
			a.unknownWrites = append(a.unknownWrites, w)
		}
	}
	slices.SortFunc(a.vertices, func(x, y vertex) int { return compareVersions(x.version, y.version) })
	for index := 1; index < len(a.vertices); index++ {
		if a.vertices[index].version == a.vertices[index-1].version {
			a.reportViolation("two writes have %s", a.describeVersion(a.vertices[index].version))
		}
	}
	if len(a.unknownWrites) > 0 {
		a.addUncertainVertices()
	}
	a.visitPredecessors(func(successor, predecessor version) {
		successorIndex, _ := a.findVertex(successor)
		predecessorIndex, exists := a.findVertex(predecessor)
		if !exists || predecessor.timestamp >= successor.timestamp {
			a.reportViolation("%s supersedes %s, which is not an earlier write", a.describeVersion(successor), a.describeVersion(predecessor))
			return
		}
		a.vertices[predecessorIndex].isSuperseded = true
		a.edges = append(a.edges, [2]int{successorIndex, predecessorIndex})
	})
	slices.SortFunc(a.edges, func(x, y [2]int) int { return y[0] - x[0] })
}

func (a *analyzer) visitPredecessors(visit func(successor, predecessor version)) {
	for _, w := range a.writes.get(a.key) {
		if w.predecessor.timestamp != 0 {
			visit(a.getVersion(w), w.predecessor)
		}
	}
	for _, record := range a.predecessors.get(a.key) {
		visit(record.successor, record.predecessor)
	}
}

// addUncertainVertices adds each surfaced version that a write with an unknown outcome may have created.
func (a *analyzer) addUncertainVertices() {
	addVertex := func(candidate vertex) {
		index, exists := a.findVertex(candidate.version)
		if !exists && slices.ContainsFunc(a.unknownWrites, func(w *writeRecord) bool {
			return a.getVersion(w).origin == candidate.origin && (!candidate.hasValue || w.value == candidate.value)
		}) {
			candidate.isUncertain = true
			a.vertices = slices.Insert(a.vertices, index, candidate)
		}
	}
	for _, sibling := range slices.Concat(a.events.get(a.key), a.reads.get(a.key), a.final.get(a.key)) {
		addVertex(vertex{version: sibling.version, value: sibling.value, hasValue: true})
	}
	a.visitPredecessors(func(_, predecessor version) { addVertex(vertex{version: predecessor}) })
}

// checkObservation returns the vertex of sibling, or nil after reporting a violation.
func (a *analyzer) checkObservation(sibling *observation, source string) *vertex {
	index, exists := a.findVertex(sibling.version)
	if !exists {
		a.reportViolation("%s lists %s, which no write matches", source, a.describeVersion(sibling.version))
		return nil
	}
	known := &a.vertices[index]
	if !known.hasValue || known.value != sibling.value {
		a.reportViolation("%s lists %s with a value that differs from the written one", source, a.describeVersion(sibling.version))
	}
	return known
}

// checkFinalSiblings checks that the final siblings are exactly the writes that nothing superseded.
func (a *analyzer) checkFinalSiblings() {
	for _, sibling := range a.final.get(a.key) {
		if known := a.checkObservation(sibling, "the final state"); known != nil {
			known.isFinal = true
		}
	}
	isBelowUncertain := false
	for _, v := range slices.Backward(a.vertices) {
		switch {
		case v.isFinal && v.isSuperseded:
			a.reportViolation("the final state lists %s, which a later write superseded", a.describeVersion(v.version))
		case !v.isFinal && !v.isSuperseded && !isBelowUncertain:
			a.reportViolation("the final state lacks %s, which nothing superseded", a.describeVersion(v.version))
		}
		isBelowUncertain = isBelowUncertain || v.isUncertain
	}
}
