package calm

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/plot"
)

func formatPercent(share Share) string {
	if share.Total == 0 {
		return "-"
	}
	return fmt.Sprintf("%.3f%% (%d of %d)", share.ComputePercent(), share.Count, share.Total)
}

func formatLatencies(o *Outcome) string {
	if o.Timeline == nil {
		return "-"
	}
	p50, infiniteCount := o.WriteToAgreed.SummarizeFinite(50)
	p99, _ := o.WriteToAgreed.SummarizeFinite(99)
	p999, _ := o.WriteToAgreed.SummarizeFinite(99.9)
	return fmt.Sprintf("%v, %v, %v; %d never", p50, p99, p999, infiniteCount)
}

// WriteTables writes the false agreements of the naive and of the default policy, and then how often
// and how soon the default agreed.
func WriteTables(output io.Writer, outcomes []*Outcome) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "network\tseed\tpolicy\tAGREED\tfalse AGREED\tfalse share")
	for _, o := range outcomes {
		writeRow := func(policyName string, share Share) {
			fmt.Fprintf(table, "%s\t%d\t%s\t%d\t%d\t%.3g%%\n", o.GetNetworkName(), o.Seed, policyName, share.Total, share.Count, share.ComputePercent())
		}
		writeRow("naive", o.NaiveFalseAgreed)
		writeRow("default", o.FalseAgreed)
	}
	fmt.Fprintln(table, "\nnetwork\tseed\treads and events\toverlap reads agreed\tboth tiles running\tbusiest overlap\tits writes/s\twrite-to-agreed p50, p99, p99.9 ms\tmissed targets")
	for _, o := range outcomes {
		fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\t%.0f\t%s\t%s\n", o.GetNetworkName(), o.Seed, o.ResultCount,
			formatPercent(o.Agreed), formatPercent(o.RunningAgreed), formatPercent(o.BusiestAgreed), float64(o.BusiestWriteCount)/o.Duration.Seconds(),
			formatLatencies(o), cmp.Or(strings.Join(o.listMissedTargets(), ", "), "none"))
	}
	return table.Flush()
}

// BuildCharts returns the running total of false agreements under each policy, and the price of the
// default: the reads that it leaves unsettled. The outcomes must come from the simulator.
func BuildCharts(outcomes []*Outcome) []plot.Chart {
	seconds := plot.Axis{Label: "seconds"}
	falseChart := plot.Chart{Title: fmt.Sprintf("False AGREED, %d tiles", outcomes[0].TileCount), X: seconds, Y: plot.Axis{Label: "results so far"}}
	unsettledChart := plot.Chart{Title: "Overlap reads that the default policy left unsettled", X: seconds, Y: plot.Axis{Label: "percent"}}
	for _, o := range outcomes {
		name := o.GetNetworkName()
		falseChart.Series = append(falseChart.Series,
			plot.Series{Name: "naive, " + name, IsDashed: true, Points: accumulateCounts(o.Timeline, func(c Counts) int { return c.NaiveFalseAgreed.Count })},
			plot.Series{Name: "default, " + name, HasMarks: o.IsDegraded, Points: accumulateCounts(o.Timeline, func(c Counts) int { return c.FalseAgreed.Count })})
		unsettledChart.Series = append(unsettledChart.Series,
			plot.Series{Name: name + ", all", IsDashed: true, Points: listUnsettledPercents(o.Timeline, func(c Counts) Share { return c.Agreed })})
		if o.IsDegraded {
			unsettledChart.Y.Guides = []plot.Guide{{Value: 100 - minDegradedAgreedPercent, Label: "target"}}
			unsettledChart.Series = append(unsettledChart.Series,
				plot.Series{Name: name + ", both running", Points: listUnsettledPercents(o.Timeline, func(c Counts) Share { return c.RunningAgreed })})
		}
	}
	return []plot.Chart{falseChart, unsettledChart}
}

func accumulateCounts(timeline []Counts, getCount func(Counts) int) []plot.Point {
	points := []plot.Point{{}}
	for index, counts := range timeline {
		points = append(points, plot.Point{X: float64(index + 1), Y: points[index].Y + float64(getCount(counts))})
	}
	return points
}

func listUnsettledPercents(timeline []Counts, getAgreed func(Counts) Share) (points []plot.Point) {
	for index, counts := range timeline {
		points = append(points, plot.Point{X: float64(index) + 0.5, Y: 100 - getAgreed(counts).ComputePercent()})
	}
	return points
}

// WriteStatusTable writes one row for each trial, and the median and the worst delay.
func WriteStatusTable(output io.Writer, trials []StatusTrial) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "trial\tidle: settled\tidle: call ms\trunning nodes missed\ttrue energy\treported\tunknown residuals\tworst overlaps at the paused node\tconverged to settled ms")
	var delays []time.Duration
	for index, t := range trials {
		fmt.Fprintf(table, "%d\t%t\t%d\t%d\t%.0f\t%.0f\t%d\t%d of %d\t%d\n", index+1, t.IsIdleSettled, t.IdleDuration.Milliseconds(), t.MissedNodeCount,
			t.TrueEnergy, t.Energy, t.UnknownResidualCount, t.WorstOverlaps.Count, t.WorstOverlaps.Total, t.SettledDelay.Milliseconds())
		delays = append(delays, t.SettledDelay)
	}
	slices.Sort(delays)
	fmt.Fprintf(table, "\nconverged to settled: median %d ms, worst %d ms, target %d ms\n",
		delays[len(delays)/2].Milliseconds(), delays[len(delays)-1].Milliseconds(), maxSettledDelay.Milliseconds())
	return table.Flush()
}
