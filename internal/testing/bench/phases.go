package bench

import (
	"fmt"
	"io"
	"slices"
)

// phases are the rows of the table of phases.
var phases = []struct {
	name         string
	getHistogram func(*TileLatencies) Histogram
}{
	{"send to acknowledgement", func(l *TileLatencies) Histogram { return l.Acknowledgement }},
	{"acknowledgement to agreed", func(l *TileLatencies) Histogram { return l.AgreementLag }},
	{"send to agreed", func(l *TileLatencies) Histogram { return l.Written }},
	{"floor", func(l *TileLatencies) Histogram { return l.Floor }},
}

// writePhases takes latencies by machine. For each phase it ranks the machines by their p50 and by their p99,
// and writes the figures that half, 90% and all of the machines stay within.
func (t Tiles) writePhases(table io.Writer) {
	fmt.Fprint(table, "\nphase, by machine (ms)\tp50: half\t90%\tlast\tp99: half\t90%\tlast\n")
	for _, phase := range phases {
		row := ""
		for _, percentile := range []float64{50, tailPercentile} {
			var figures []Figure
			for _, machine := range t {
				if histogram := phase.getHistogram(machine); histogram.getCount() > 0 {
					figures = append(figures, histogram.computePercentile(percentile))
				}
			}
			if slices.Sort(figures); len(figures) > 0 {
				row += fmt.Sprintf("\t%v\t%v\t%v", figures[(len(figures)-1)/2], figures[(9*len(figures)-1)/10], figures[len(figures)-1])
			}
		}
		if row != "" {
			fmt.Fprintln(table, phase.name+row)
		}
	}
}
