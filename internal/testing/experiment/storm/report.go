package storm

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/plot"
)

func newTable(output io.Writer, header string) *tabwriter.Writer {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, header)
	return table
}

// WriteTable writes one row for each outcome, with the targets that it missed.
func WriteTable(output io.Writer, outcomes []*Outcome) error {
	table := newTable(output, "fault\tpolicy\tsteady MB/s\tpeak bytes\tpeak packets\tsteady p99 ms\tpeak p99\tagreed ms\tfailed writes\tbudget used\tmissed targets")
	for _, o := range outcomes {
		s := o.Summarize()
		fmt.Fprintf(table, "%s\t%s\t%v\t%.2fx\t%.2fx\t%v\t%.2fx\t%v\t%d\t%.1f%%\t%s\n", o.Fault.Name, o.Policy,
			bench.Figure(s.SteadyBytesPerSecond/1e6), s.BytesRatio, s.PacketsRatio, bench.Figure(s.SteadyP99Milliseconds), s.AcknowledgementRatio,
			bench.Figure(s.AgreedMilliseconds), s.FailedWriteCount, 100*s.BudgetShare, cmp.Or(strings.Join(s.ListMissedTargets(), ", "), "none"))
	}
	return table.Flush()
}

// WriteEnergyTable writes one row for each outcome, and compares it with the uniform policy's.
func WriteEnergyTable(output io.Writer, outcomes []*EnergyOutcome) error {
	table := newTable(output, "fault\tpolicy\tbudget B/s\tbudget used\tenergy integral\tof uniform\tfinal energy")
	for _, o := range outcomes {
		ratio := "-"
		for _, baseline := range outcomes {
			if baseline.Policy == gossip.PolicyUniform && baseline.Fault == o.Fault && baseline.GossipBytesPerSecond == o.GossipBytesPerSecond {
				ratio = fmt.Sprintf("%.3f", o.IntegrateEnergy()/baseline.IntegrateEnergy())
			}
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%.0f%%\t%.3g\t%s\t%.3g\n", o.Fault.Name, o.Policy, o.GossipBytesPerSecond,
			100*o.Summarize().BudgetShare, o.IntegrateEnergy(), ratio, o.Energies[len(o.Energies)-1])
	}
	return table.Flush()
}

// BuildCharts returns the traffic and the p99 acknowledgement of each second, as multiples of their
// steady values. The outcomes must have the same phases.
func BuildCharts(outcomes []*Outcome) []plot.Chart {
	first := outcomes[0]
	buildChart := func(title string, target float64, measure func(Second) float64) plot.Chart {
		chart := plot.Chart{
			Title: fmt.Sprintf("%s, %d tiles", title, first.TileCount),
			X:     plot.Axis{Label: "seconds", Guides: []plot.Guide{{Value: first.SteadyDuration.Seconds(), Label: "cut"}, {Value: first.getHealTime().Seconds(), Label: "heal"}}},
			Y:     plot.Axis{Label: "multiple of steady state", Guides: []plot.Guide{{Value: target, Label: "target"}}},
		}
		for _, o := range outcomes {
			series, steady := plot.Series{Name: o.Fault.Name + ", " + o.Policy.String(), IsDashed: o.Policy != gossip.PolicyResidual}, o.computeSteadyMean(measure)
			for index, second := range o.Timeline {
				series.Points = append(series.Points, plot.Point{X: float64(index) + 0.5, Y: measure(second) / steady})
			}
			chart.Series = append(chart.Series, series)
		}
		return chart
	}
	return []plot.Chart{
		buildChart("Peer traffic in bytes", maxTrafficRatio, Second.getByteRate),
		buildChart("p99 acknowledgement", maxAcknowledgementRatio, Second.computeP99),
	}
}

// BuildEnergyCharts returns the energy after the heal, in one chart for each fault and budget.
func BuildEnergyCharts(outcomes []*EnergyOutcome) (charts []plot.Chart) {
	indexes := map[string]int{}
	for _, o := range outcomes {
		title := fmt.Sprintf("True energy, %d tiles, %s cut, gossip budget %d bytes/s", o.TileCount, o.Fault.Name, o.GossipBytesPerSecond)
		if _, exists := indexes[title]; !exists {
			indexes[title] = len(charts)
			charts = append(charts, plot.Chart{Title: title, X: plot.Axis{Label: "seconds after the heal"}, Y: plot.Axis{Label: "‖δx‖²"}})
		}
		series := plot.Series{Name: o.Policy.String(), IsDashed: o.Policy != gossip.PolicyResidual}
		for index, energy := range o.Energies {
			series.Points = append(series.Points, plot.Point{X: float64(index) * energySampleInterval.Seconds(), Y: energy})
		}
		charts[indexes[title]].Series = append(charts[indexes[title]].Series, series)
	}
	return charts
}
