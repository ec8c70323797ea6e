package mixing

import (
	"fmt"
	"io"
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/plot"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// Result holds what one scenario measured. The other fields are zero.
type Result struct {
	Scenario    string
	Shape       generate.Shape
	MaxHopCount int
	// MessagesPerTile is what one write adds to the traffic of an idle line, divided by the tiles.
	MessagesPerTile *MessageCounts
	// Latencies holds, in increasing order, the time from each write's scheduled send until every live tile had it.
	Latencies []time.Duration
	Conflicts *ConflictOutcome
}

// ConflictOutcome describes a key that many partitioned tiles wrote.
type ConflictOutcome struct {
	// SiblingCount is the number of concurrent writes that every tile kept after the heal.
	WriterCount, SiblingCount int
	// ConvergenceTime runs from the heal, and ClearanceTime from the one further write.
	ConvergenceTime, ClearanceTime time.Duration
}

func convertToMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }

// getQuantile returns a quantile of sorted latencies by nearest rank.
func getQuantile(latencies []time.Duration, quantile float64) time.Duration {
	return latencies[int(math.Ceil(quantile*float64(len(latencies))))-1]
}

// GetLatency returns a quantile of Latencies.
func (r *Result) GetLatency(quantile float64) time.Duration {
	return getQuantile(r.Latencies, quantile)
}

// String returns one line of the report.
func (r *Result) String() string {
	text := fmt.Sprintf("%-8s  %-15s  ", r.Shape, r.Scenario)
	switch messages, conflicts := r.MessagesPerTile, r.Conflicts; {
	case messages != nil:
		text += fmt.Sprintf("%.2f messages per tile and write", messages.GetTotal())
		if messages.Broadcast != messages.GetTotal() {
			text += fmt.Sprintf(" (broadcast %.2f, overlaps %.2f, replication and pings %.2f)", messages.Broadcast+messages.Notice, messages.Overlap, messages.Replication+messages.Ping)
		}
	case conflicts != nil:
		text += fmt.Sprintf("%d writers, %d siblings on every tile %.0f ms after the heal, cleared by one write in %.0f ms", conflicts.WriterCount,
			conflicts.SiblingCount, convertToMilliseconds(conflicts.ConvergenceTime), convertToMilliseconds(conflicts.ClearanceTime))
	default:
		text += fmt.Sprintf("%d writes reached every live tile: p50 %.1f ms, p99 %.1f ms, max %.1f ms", len(r.Latencies),
			convertToMilliseconds(r.GetLatency(0.5)), convertToMilliseconds(r.GetLatency(0.99)), convertToMilliseconds(r.GetLatency(1)))
	}
	return fmt.Sprintf("%s; %d broadcast hops", text, r.MaxHopCount)
}

// PlotLatencies returns, for each shape, the distributions of the scenarios that timed several writes.
func PlotLatencies(results []*Result) (charts []plot.Chart) {
	var shape generate.Shape
	for _, result := range results {
		if len(result.Latencies) < 2 {
			continue
		}
		if result.Shape != shape {
			shape = result.Shape
			charts = append(charts, plot.Chart{
				Title: fmt.Sprintf("Time until every live tile of the %s has a write", shape),
				X:     plot.Axis{Label: "milliseconds", IsLogarithmic: true}, Y: plot.Axis{Label: "percent of writes"},
			})
		}
		series, chart := plot.Series{Name: result.Scenario}, &charts[len(charts)-1]
		for index, latency := range result.Latencies {
			series.Points = append(series.Points, plot.Point{X: convertToMilliseconds(latency), Y: 100 * float64(index+1) / float64(len(result.Latencies))})
		}
		chart.Series = append(chart.Series, series)
	}
	return charts
}

// WriteCosts prints a table with the actual and the minimum work of each kind of strip.
func WriteCosts(output io.Writer, costs []Cost) error {
	text := fmt.Sprintf("%-18s  %10s  %16s  %9s  %11s  %9s  %7s\n", "per write", "broadcasts", "acknowledgements", "exchanges", "replication", "datagrams", "fsyncs")
	formatRow := func(name string, w Work) string {
		return fmt.Sprintf("%-18s  %10.2f  %16.2f  %9.2f  %11.2f  %9.2f  %7.2f\n", name, w.Broadcasts, w.Acknowledgements, w.Exchanges, w.Replication, w.CountDatagrams(), w.Fsyncs)
	}
	for _, cost := range costs {
		text += formatRow(cost.Kind, cost.Actual) + formatRow(cost.Kind+", minimum", cost.Minimum)
	}
	for _, cost := range costs {
		text += fmt.Sprintf("%d writes to a %s of %.1f tiles and %.1f overlaps on average were agreed on all of them: p50 %.1f ms, p99 %.1f ms\n",
			len(cost.Latencies), cost.Kind, cost.TileCount, cost.OverlapCount,
			convertToMilliseconds(getQuantile(cost.Latencies, 0.5)), convertToMilliseconds(getQuantile(cost.Latencies, 0.99)))
	}
	_, err := io.WriteString(output, text)
	return err
}

// WriteRounds prints a table with one row for each line.
func WriteRounds(output io.Writer, rows []Rounds) error {
	text := fmt.Sprintf("%-8s  %6s  %9s  %10s  %15s  %12s  %19s  %9s\n",
		"shape", "tiles", "λ₂", "diffusion", "neighbour joins", "shortcut λ₂", "shortcut diffusion", "broadcast")
	for _, row := range rows {
		text += fmt.Sprintf("%-8s  %6d  %9.3g  %10d  %15d  %12.3g  %19d  %9d\n",
			row.Shape, row.TileCount, row.SpectralGap, row.Diffusion, row.NeighbourJoins, row.ShortcutGap, row.ShortcutDiffusion, row.Broadcast)
	}
	_, err := io.WriteString(output, text)
	return err
}

// PlotRounds returns, for each shape, the rounds against λ₂ of the overlaps.
func PlotRounds(rows []Rounds) (charts []plot.Chart) {
	for index, row := range rows {
		if index == 0 || row.Shape != rows[index-1].Shape {
			charts = append(charts, plot.Chart{
				Title: fmt.Sprintf("Rounds to spread one write over a %s", row.Shape),
				X:     plot.Axis{Label: "λ₂ of the overlaps (longer lines to the left)", IsLogarithmic: true},
				Y:     plot.Axis{Label: "rounds", IsLogarithmic: true},
				Series: []plot.Series{
					{Name: "linear diffusion", HasMarks: true}, {Name: "diffusion with shortcuts", HasMarks: true, IsDashed: true},
					{Name: "neighbour joins", HasMarks: true}, {Name: "broadcast (default)", HasMarks: true},
				},
			})
		}
		series := charts[len(charts)-1].Series
		for method, roundCount := range []int{row.Diffusion, row.ShortcutDiffusion, row.NeighbourJoins, row.Broadcast} {
			series[method].Points = append(series[method].Points, plot.Point{X: row.SpectralGap, Y: float64(roundCount)})
		}
	}
	return charts
}
