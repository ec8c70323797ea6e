package bench

import (
	"slices"
	"time"
)

func (a *analyzer) timeWrites() {
	var watcherIndexes []int32
	for _, w := range a.writes.get(a.key) {
		watcherIndex := a.routes[w.routeIndex].watcherIndex
		if w.outcome != outcomeCommitted || watcherIndex == noWatcher {
			a.countWrite(w, never)
		} else if !slices.Contains(watcherIndexes, watcherIndex) {
			watcherIndexes = append(watcherIndexes, watcherIndex)
		}
	}
	for _, watcherIndex := range watcherIndexes {
		a.computeAgreedTimes(watcherIndex)
		for _, v := range a.vertices {
			if v.write != nil && a.routes[v.write.routeIndex].watcherIndex == watcherIndex {
				a.countWrite(v.write, v.agreedAt)
			}
		}
	}
}

// computeAgreedTimes sets each vertex's agreedAt to the first agreed event at the watcher that listed it
// or a write that superseded it, directly or not.
func (a *analyzer) computeAgreedTimes(watcherIndex int32) {
	for index := range a.vertices {
		a.vertices[index].agreedAt = never
	}
	for _, event := range a.events.get(a.key) {
		if event.watcherIndex != watcherIndex {
			continue
		}
		if index, exists := a.findVertex(event.version); exists {
			a.vertices[index].agreedAt = min(a.vertices[index].agreedAt, event.agreedAt)
		}
	}
	for _, edge := range a.edges {
		a.vertices[edge[1]].agreedAt = min(a.vertices[edge[1]].agreedAt, a.vertices[edge[0]].agreedAt)
	}
	// A write that no known chain leads to takes the time of the next uncertain write, as the only one
	// that can have superseded it.
	uncertainAgreedAt := never
	for index := range slices.Backward(a.vertices) {
		v := &a.vertices[index]
		if v.agreedAt == never {
			v.agreedAt = uncertainAgreedAt
		}
		if v.isUncertain {
			uncertainAgreedAt = v.agreedAt
		}
	}
}

func subtractTime(end, start time.Duration) time.Duration {
	if end == never {
		return never
	}
	return max(end-start, 0)
}

func (a *analyzer) countWrite(w *writeRecord, agreedAt time.Duration) {
	acknowledgedAt := never
	if w.outcome == outcomeCommitted {
		acknowledgedAt = w.completedAt
		if index, isMeasured := a.getSecond(acknowledgedAt); isMeasured {
			a.result.Timeline[index].AcknowledgedCount++
		}
	}
	if a.countFaultWrite(w, acknowledgedAt, agreedAt); w.probeNumber != 0 {
		return
	}
	index, isMeasured := a.getSecond(w.scheduledAt)
	if !isMeasured {
		return
	}
	switch w.outcome {
	case outcomeRefused:
		a.result.RefusedCount++
	case outcomeUnknown:
		a.result.UnknownCount++
	}
	r, second, latencies := a.routes[w.routeIndex], &a.result.Timeline[index], &a.result.Latencies
	latency := subtractTime(acknowledgedAt, w.scheduledAt)
	second.Acknowledgement.Record(latency)
	latencies[Acknowledgement].Record(latency)
	if r.isBusiestTile {
		latencies[AcknowledgementBusiestTiles].Record(latency)
	}
	if a.pauses != nil && a.pauses.areRunning(w.scheduledAt, latency, r.member.tile) {
		latencies[AcknowledgementRunning].Record(latency)
	}
	if r.watcherIndex == noWatcher {
		return
	}

	latency = subtractTime(agreedAt, w.scheduledAt)
	if len(r.strip.members) > maxJunctionTiles {
		latencies[AgreedWideStrips].Record(latency)
		return
	}
	second.Agreed.Record(latency)
	latencies[Agreed].Record(latency)
	writer := a.result.Tiles.getLatencies(r.member.tile)
	writer.Written.Record(latency)
	writer.Acknowledgement.Record(subtractTime(acknowledgedAt, w.scheduledAt))
	a.result.Tiles.getLatencies(r.getNeighbour()).Received.Record(latency)
	if acknowledgedAt != never {
		lag := subtractTime(agreedAt, acknowledgedAt)
		latencies[AgreementLag].Record(lag)
		writer.AgreementLag.Record(lag)
	}
	if r.isBusiestTile {
		latencies[AgreedBusiestTiles].Record(latency)
	}
	if r.isBusiestOverlap {
		latencies[AgreedBusiestOverlap].Record(latency)
	}
	if len(r.strip.members) > 2 {
		latencies[AgreedJunctions].Record(latency)
	} else if r.watched.overlap.isBetweenSites() {
		latencies[AgreedBetweenSites].Record(latency)
	}
	if ends := r.watched.overlap.tiles; a.pauses != nil && a.pauses.areRunning(w.scheduledAt, latency, r.member.tile, ends[0], ends[1]) {
		latencies[AgreedRunning].Record(latency)
	}
}
