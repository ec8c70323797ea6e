package bench

import (
	"fmt"
	"io"
	"strconv"
	"strings"
)

// Interval is the measured seconds from Start up to, but not including, End.
type Interval struct{ Start, End int }

// ParseInterval parses "START-END".
func ParseInterval(text string) (Interval, error) {
	startText, endText, _ := strings.Cut(text, "-")
	start, startError := strconv.Atoi(startText)
	end, endError := strconv.Atoi(endText)
	if startError != nil || endError != nil || start >= end {
		return Interval{}, fmt.Errorf("interval is %q, expected START-END in seconds, with START < END", text)
	}
	return Interval{start, end}, nil
}

func (i Interval) String() string {
	if i.End == i.Start+1 {
		return strconv.Itoa(i.Start)
	}
	return fmt.Sprintf("%d-%d", i.Start, i.End)
}

// writeTimeline writes one row for each interval. Writes, cores and traffic are per second.
func (r *Result) writeTimeline(table io.Writer, intervals []Interval) error {
	if len(intervals) > 0 {
		fmt.Fprintln(table, "\nsecond\twrites\tfailed\tack p50\tack p99\tagreed p50\tagreed p99\tfloor p99"+
			"\treads agreed %\tcores\tpackets\tMB\tfailovers\thandovers")
	}
	for _, interval := range intervals {
		if interval.End > len(r.Timeline) {
			return fmt.Errorf("--interval is %v, expected an end of at most the duration of %d s", interval, len(r.Timeline))
		}
		var sum Second
		for _, second := range r.Timeline[interval.Start:interval.End] {
			sum.merge(second)
		}
		traffic, seconds := sum.Usage.sumTraffic(), interval.End-interval.Start
		fmt.Fprintf(table, "%v\t%d\t%d\t%v\t%v\t%v\t%v\t%v\t%.2f\t%v\t%d\t%v\t%d\t%d\n",
			interval, sum.AcknowledgedCount/int64(seconds), sum.Acknowledgement.infiniteCount,
			sum.Acknowledgement.computePercentile(50), sum.Acknowledgement.computePercentile(99),
			sum.Agreed.computePercentile(50), sum.Agreed.computePercentile(99), sum.AgreedFloor.computePercentile(99),
			float64(sum.OverlapReads.computePercent()),
			Figure(sum.Usage.CPUSeconds)/Figure(seconds), traffic.PacketCount/uint64(seconds), Figure(traffic.ByteCount)/Figure(seconds)/1e6,
			sum.Usage.FailoverCount, sum.Usage.HandoverCount)
	}
	return nil
}
