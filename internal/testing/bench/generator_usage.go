package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maxSendDelayMilliseconds is the p99 of the send delay above which a generator counts as late: a tenth of the
// p99 that write-to-agreed must stay within.
const maxSendDelayMilliseconds = 10

// GeneratorUsage describes the process of one shard.
type GeneratorUsage struct {
	ShardIndex  int `json:"shard_index"`
	CoreCount   int `json:"core_count"`
	ClientCount int `json:"client_count"`
	WatchCount  int `json:"watch_count"`
	// CPUSeconds and SendDelay cover the measured interval, and PeakResidentBytes the whole process.
	CPUSeconds        float64   `json:"cpu_seconds"`
	SendDelay         Histogram `json:"send_delay"`
	PeakResidentBytes int64     `json:"peak_resident_bytes"`
}

func (u GeneratorUsage) isLate() bool {
	return u.SendDelay.computePercentile(99) > maxSendDelayMilliseconds
}

func readProcessUsage() (cpuTime time.Duration, peakResidentBytes int64) {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), usage.Maxrss << 10
}

func (r *Result) sumGeneratorUsage() (total GeneratorUsage) {
	for _, u := range r.Generators {
		total.CPUSeconds += u.CPUSeconds
		total.ClientCount += u.ClientCount
		total.WatchCount += u.WatchCount
	}
	return total
}

func (r *Result) listLateShards() (indexes []int) {
	for _, u := range r.Generators {
		if u.isLate() {
			indexes = append(indexes, u.ShardIndex)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// writeGenerators lists the shards with the highest send delay.
func (r *Result) writeGenerators(table io.Writer) {
	if r.ShardCount == 1 {
		return
	}
	generators := slices.SortedFunc(slices.Values(r.Generators), func(a, b GeneratorUsage) int {
		return cmp.Or(cmp.Compare(b.SendDelay.computePercentile(99), a.SendDelay.computePercentile(99)), a.ShardIndex-b.ShardIndex)
	})
	seconds := Figure(r.Workload.Duration.Seconds())
	fmt.Fprintln(table, "\nshard\trequests/s\tclients\twatched overlaps\tsend delay p99\tmax\tcores used\tof\tpeak MB")
	for _, u := range generators[:min(len(generators), maxTailRowCount)] {
		fmt.Fprintf(table, "%d\t%v\t%d\t%d\t%v\t%v\t%v\t%d\t%d\n", u.ShardIndex, Figure(u.SendDelay.getCount())/seconds, u.ClientCount, u.WatchCount,
			u.SendDelay.computePercentile(99), u.SendDelay.computePercentile(100), Figure(u.CPUSeconds)/seconds, u.CoreCount, u.PeakResidentBytes/1e6)
	}
}
