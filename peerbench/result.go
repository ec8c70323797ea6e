package main

import (
	"math"
	"slices"
)

// infiniteMilliseconds is the latency of a write that was never acknowledged or observed. JSON has no
// infinity.
const infiniteMilliseconds = 1e9

// runResult is one line of output.
type runResult struct {
	Peer      string `json:"peer"`
	BatchSize int    `json:"batch_size"`
	scenario

	WritesPerSecond         float64 `json:"writes_per_s"`
	CPUMicrosecondsPerWrite float64 `json:"server_cpu_us_per_write"`
	AcknowledgementP50      float64 `json:"ack_p50_ms"`
	AcknowledgementP99      float64 `json:"ack_p99_ms"`
	WatchP50                float64 `json:"watch_p50_ms"`
	WatchP99                float64 `json:"watch_p99_ms"`
	LongestStall            float64 `json:"longest_stall_ms"`
	LongestWatcherStall     float64 `json:"longest_watcher_stall_ms"`
	IdleCPUPercent          float64 `json:"idle_cpu_percent,omitempty"`

	ErrorCount               int64 `json:"error_count"`
	UnacknowledgedCount      int   `json:"unacknowledged_count"`
	UnobservedCount          int   `json:"unobserved_count"`
	CoalescedCount           int   `json:"coalesced_count"`
	MatchedAndDroppedPackets []int `json:"matched_and_dropped_packets,omitempty"`
	LeaderChanged            bool  `json:"leader_changed"`

	DriverCores float64 `json:"driver_cores"`
	// OtherCores is host CPU less the servers and the driver. /proc/stat is sampled by ticks, which biases
	// it low by up to about 2 cores, so only a positive value shows other load.
	OtherCores float64 `json:"other_cores"`
	StealCores float64 `json:"steal_cores"`
}

// summarizeWindow reports the latencies of the writes scheduled in the measurement window, and the rate
// of the acknowledgements received in it.
func (l *load) summarizeWindow(used cpuTimes) *runResult {
	result := &runResult{scenario: l.scenario, ErrorCount: l.errorCount.Load()}
	var acknowledgementLatencies, watchLatencies []int64
	acknowledgementTimes, observationTimes := []int64{l.windowStart, l.windowEnd}, []int64{l.windowStart, l.windowEnd}
	computeLatency := func(scheduled, completed int64, missingCount *int) int64 {
		if completed == 0 {
			*missingCount++
			return infiniteMilliseconds * 1e6
		}
		return completed - scheduled
	}
	for sequence, scheduled := range slices.Backward(l.scheduled) {
		if scheduled == 0 {
			continue
		}
		acknowledged, observed := l.acknowledged[sequence], l.observed[sequence].Load()
		if acknowledged >= l.windowStart && acknowledged < l.windowEnd {
			acknowledgementTimes = append(acknowledgementTimes, acknowledged)
		}
		if observed >= l.windowStart && observed < l.windowEnd {
			observationTimes = append(observationTimes, observed)
		}
		// A write that the watcher skipped counts as observed with the next write of the same key.
		isCoalesced := false
		if next := l.nextSameKey[sequence]; observed == 0 && next >= 0 {
			observed = l.observed[next].Load()
			l.observed[sequence].Store(observed)
			isCoalesced = observed != 0
		}
		if scheduled < l.windowStart || scheduled >= l.windowEnd {
			continue
		}
		if isCoalesced {
			result.CoalescedCount++
		}
		if acknowledged == 0 {
			observed = 0
		}
		acknowledgementLatencies = append(acknowledgementLatencies, computeLatency(scheduled, acknowledged, &result.UnacknowledgedCount))
		watchLatencies = append(watchLatencies, computeLatency(scheduled, observed, &result.UnobservedCount))
	}
	slices.Sort(acknowledgementLatencies)
	slices.Sort(watchLatencies)
	result.LongestStall, result.LongestWatcherStall = findLongestGap(acknowledgementTimes), findLongestGap(observationTimes)
	result.AcknowledgementP50, result.AcknowledgementP99 = getQuantile(acknowledgementLatencies, 0.5), getQuantile(acknowledgementLatencies, 0.99)
	result.WatchP50, result.WatchP99 = getQuantile(watchLatencies, 0.5), getQuantile(watchLatencies, 0.99)

	writeCount, windowMicroseconds := float64(len(acknowledgementTimes)-2), float64(l.windowEnd-l.windowStart)/1e3
	result.WritesPerSecond = math.Round(1e6 * writeCount / windowMicroseconds)
	result.CPUMicrosecondsPerWrite = roundValue(used.servers / max(writeCount, 1))
	result.DriverCores = roundValue(used.driver / windowMicroseconds)
	result.OtherCores = roundValue((used.host - used.servers - used.driver) / windowMicroseconds)
	result.StealCores = roundValue(used.steal / windowMicroseconds)
	return result
}

// findLongestGap sorts times, which are in nanoseconds, and returns their longest gap in milliseconds.
func findLongestGap(times []int64) (gap float64) {
	slices.Sort(times)
	for index := 1; index < len(times); index++ {
		gap = max(gap, roundValue(float64(times[index]-times[index-1])/1e6))
	}
	return gap
}

// getQuantile returns the quantile of sorted nanoseconds, in milliseconds. With no samples it is infiniteMilliseconds.
func getQuantile(sorted []int64, quantile float64) float64 {
	if len(sorted) == 0 {
		return infiniteMilliseconds
	}
	return roundValue(float64(sorted[int(quantile*float64(len(sorted)-1))]) / 1e6)
}

func roundValue(value float64) float64 { return math.Round(value*100) / 100 }
