package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// tailPercentile is where the tail begins.
	tailPercentile = 99
	// maxTailRowCount limits each of the report's two tables. The JSON has every tile and node.
	maxTailRowCount = 10
)

// TileLatencies holds the write-to-agreed latencies that involve one tile, in coarse histograms.
type TileLatencies struct {
	Node    string `json:"node"`
	Machine string `json:"machine"`
	// Written counts the writes to the tile, and Received those for which it is the neighbour.
	Written  Histogram `json:"written"`
	Received Histogram `json:"received"`
	// Acknowledgement and AgreementLag are the two phases of the writes in Written.
	Acknowledgement Histogram `json:"acknowledgement"`
	AgreementLag    Histogram `json:"agreement_lag"`
	// Floor counts the probes for which the tile is the writer or the neighbour.
	Floor Histogram `json:"floor"`
}

func (l *TileLatencies) merge(other *TileLatencies) {
	l.Written.merge(other.Written)
	l.Received.merge(other.Received)
	l.Acknowledgement.merge(other.Acknowledgement)
	l.AgreementLag.merge(other.AgreementLag)
	l.Floor.merge(other.Floor)
}

// Tiles holds latencies by tile name.
type Tiles map[string]*TileLatencies

func (t Tiles) getOrAdd(name, nodeName, machine string) *TileLatencies {
	if t[name] == nil {
		t[name] = &TileLatencies{
			Node: nodeName, Machine: machine, Written: newCoarseHistogram(), Received: newCoarseHistogram(),
			Acknowledgement: newCoarseHistogram(), AgreementLag: newCoarseHistogram(), Floor: newCoarseHistogram(),
		}
	}
	return t[name]
}

func (t Tiles) getLatencies(of *tile) *TileLatencies {
	return t.getOrAdd(of.name, of.node.name, of.node.machine)
}

func (t Tiles) merge(other Tiles) {
	for name, latencies := range other {
		t.getOrAdd(name, latencies.Node, latencies.Machine).merge(latencies)
	}
}

// writeTail lists the machines and the tiles that have the most writes above the tail percentile.
func (r *Result) writeTail(table io.Writer) {
	if len(r.Tiles) == 0 {
		return
	}
	threshold := r.Latencies[Agreed].computePercentile(tailPercentile)
	machines := Tiles{}
	var slowCount int64
	for _, tile := range r.Tiles {
		machines.getOrAdd(tile.Machine, "", tile.Machine).merge(tile)
		slowCount += tile.Written.countFrom(threshold)
	}
	nodeUsage, machineUsage := map[string]Usage{}, map[string]Usage{}
	for _, n := range r.Nodes {
		sum := machineUsage[n.Machine]
		sum.add(n.Usage)
		nodeUsage[n.Name], machineUsage[n.Machine] = n.Usage, sum
	}
	classes := slices.Sorted(maps.Keys(r.sumUsage().Traffic))
	seconds := Figure(r.Workload.Duration.Seconds())

	writeRows := func(title string, rows Tiles, describeRow func(name string) (label string, usage Usage)) {
		fmt.Fprintf(table, "\n%s\ttail %% written\treceived\twrites/s\treceived/s\tp99 written\treceived\tfloor\tcores\tfsyncs/s", title)
		for _, class := range classes {
			fmt.Fprintf(table, "\t%s/s", class)
		}
		fmt.Fprintln(table)
		for _, name := range rows.listSlowest(threshold) {
			row := rows[name]
			label, usage := describeRow(name)
			fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%v\t%v\t%v\t%v\t%v\t%v\t%v", label,
				100*float64(row.Written.countFrom(threshold))/float64(slowCount), 100*float64(row.Received.countFrom(threshold))/float64(slowCount),
				Figure(row.Written.getCount())/seconds, Figure(row.Received.getCount())/seconds,
				row.Written.computePercentile(tailPercentile), row.Received.computePercentile(tailPercentile), row.Floor.computePercentile(tailPercentile),
				Figure(usage.CPUSeconds)/seconds, Figure(usage.FsyncCount)/seconds)
			for _, class := range classes {
				fmt.Fprintf(table, "\t%v", Figure(usage.Traffic[class].PacketCount)/seconds)
			}
			fmt.Fprintln(table)
		}
	}
	machines.writePhases(table)
	fmt.Fprintf(table, "\nthe tail: %d writes that took about %v ms or more to be agreed\n", slowCount, threshold)
	writeRows("machine", machines, func(name string) (string, Usage) { return name, machineUsage[name] })
	writeRows("tile (node, machine)", r.Tiles, func(name string) (string, Usage) {
		tile := r.Tiles[name]
		return fmt.Sprintf("%s (%s, %s)", name, tile.Node, tile.Machine), nodeUsage[tile.Node]
	})
}

// listSlowest returns the names with the most latencies of threshold milliseconds or more, in either role.
func (t Tiles) listSlowest(threshold Figure) []string {
	counts := map[string]int64{}
	for name, latencies := range t {
		if count := latencies.Written.countFrom(threshold) + latencies.Received.countFrom(threshold); count > 0 {
			counts[name] = count
		}
	}
	names := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(cmp.Compare(counts[b], counts[a]), cmp.Compare(a, b)) })
	return names[:min(len(names), maxTailRowCount)]
}

// newCoarseHistogram returns a Histogram of 4 KB, whose percentiles are accurate to 7%.
func newCoarseHistogram() Histogram {
	return Histogram{finite: hdrhistogram.New(1, maxLatency.Microseconds(), 1)}
}

// countFrom counts the latencies in the bucket of the given milliseconds and above.
func (h Histogram) countFrom(milliseconds Figure) int64 {
	count := h.infiniteCount
	if h.finite != nil {
		for _, bucket := range h.finite.Distribution() {
			if Figure(bucket.To)/1000 >= milliseconds {
				count += bucket.Count
			}
		}
	}
	return count
}
