package bench

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxAgreementLagMilliseconds is the p99 from acknowledgement to agreed up to which agreement counts as
// keeping up. A deficit of 3% builds a larger backlog within the default duration.
const maxAgreementLagMilliseconds = 500

// Summary holds the figures that are derived from a Result. Costs are divided by the acknowledgements of
// the measured interval, and include what the nodes spent on reads and watches.
type Summary struct {
	WritesPerSecond          Figure `json:"writes_per_second"`
	AcknowledgementP99       Figure `json:"acknowledgement_p99_ms"`
	AgreedP99                Figure `json:"agreed_p99_ms"`
	AcknowledgementFloorP99  Figure `json:"acknowledgement_floor_p99_ms"`
	AgreedFloorP99           Figure `json:"agreed_floor_p99_ms"`
	AgreedReadPercent        Figure `json:"agreed_read_percent"`
	AgreementKeepsUp         bool   `json:"agreement_keeps_up"`
	CPUMicrosecondsPerWrite  Figure `json:"cpu_us_per_write"`
	WritesPerCPUSecond       Figure `json:"writes_per_cpu_second"`
	PacketsPerWrite          Figure `json:"packets_per_write"`
	PeerBytesPerWrite        Figure `json:"peer_bytes_per_write"`
	FsyncsPerWrite           Figure `json:"fsyncs_per_write"`
	ServerCores              Figure `json:"server_cores"`
	MedianMachineCores       Figure `json:"median_machine_cores"`
	BusiestMachineCores      Figure `json:"busiest_machine_cores"`
	GeneratorCores           Figure `json:"generator_cores"`
	MedianResidentMegabytes  Figure `json:"median_resident_mb"`
	LargestResidentMegabytes Figure `json:"largest_resident_mb"`

	Heal *HealSummary `json:"heal,omitempty"`
}

func (c ReadCounts) computePercent() Figure { return 100 * Figure(c.AgreedCount) / Figure(c.Count) }

func computeMedianAndMax(values []float64) (median, largest Figure) {
	if len(values) == 0 {
		return Figure(math.NaN()), Figure(math.NaN())
	}
	slices.Sort(values)
	return Figure(values[len(values)/2]), Figure(values[len(values)-1])
}

func (r *Result) sumUsage() (total Usage) {
	for _, n := range r.Nodes {
		total.add(n.Usage)
	}
	return total
}

func (r *Result) countAcknowledgements() (count Figure) {
	for _, second := range r.Timeline {
		count += Figure(second.AcknowledgedCount)
	}
	return count
}

// Summarize derives the headline figures.
func (r *Result) Summarize() Summary {
	seconds, writeCount, total := Figure(r.Workload.Duration.Seconds()), r.countAcknowledgements(), r.sumUsage()
	summary := Summary{
		WritesPerSecond:         writeCount / seconds,
		AcknowledgementP99:      r.Latencies[Acknowledgement].computePercentile(99),
		AgreedP99:               r.Latencies[Agreed].computePercentile(99),
		AcknowledgementFloorP99: r.Latencies[AcknowledgementFloor].computePercentile(99),
		AgreedFloorP99:          r.Latencies[AgreedFloor].computePercentile(99),
		AgreedReadPercent:       r.Reads.Overlap.computePercent(),
		AgreementKeepsUp:        r.Latencies[AgreementLag].computePercentile(99) <= maxAgreementLagMilliseconds,
		CPUMicrosecondsPerWrite: 1e6 * Figure(total.CPUSeconds) / writeCount,
		WritesPerCPUSecond:      writeCount / Figure(total.CPUSeconds),
		PacketsPerWrite:         Figure(total.sumTraffic().PacketCount) / writeCount,
		PeerBytesPerWrite:       Figure(total.sumTraffic().ByteCount) / writeCount,
		FsyncsPerWrite:          Figure(total.FsyncCount) / writeCount,
		ServerCores:             Figure(total.CPUSeconds) / seconds,
		Heal:                    r.summarizeHeal(),
		GeneratorCores:          Figure(r.sumGeneratorUsage().CPUSeconds) / seconds,
	}
	var residentMegabytes []float64
	machineCores := map[string]float64{}
	for _, n := range r.Nodes {
		residentMegabytes = append(residentMegabytes, float64(n.ResidentBytes)/1e6)
		machineCores[n.Machine] += n.CPUSeconds / float64(seconds)
	}
	summary.MedianResidentMegabytes, summary.LargestResidentMegabytes = computeMedianAndMax(residentMegabytes)
	summary.MedianMachineCores, summary.BusiestMachineCores = computeMedianAndMax(slices.Collect(maps.Values(machineCores)))
	return summary
}

// WriteJSON writes the summary and the whole result, in the form that LoadResult reads.
func (r *Result) WriteJSON(output io.Writer) error {
	encoder := json.NewEncoder(output)
	encoder.SetIndent("", "  ")
	return encoder.Encode(struct {
		Summary Summary `json:"summary"`
		*Result
	}{r.Summarize(), r})
}

// TableOptions selects the optional parts of a report.
type TableOptions struct {
	IncludesTimeline, IncludesTail bool
	// Intervals adds a row like the timeline's for each.
	Intervals []Interval
}

// WriteTable writes the report for a terminal.
func (r *Result) WriteTable(output io.Writer, options TableOptions) error {
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	r.writeHeader(table)
	intervals := slices.Clone(options.Intervals)
	for index := 0; options.IncludesTimeline && index < len(r.Timeline); index++ {
		intervals = append(intervals, Interval{index, index + 1})
	}
	if err := r.writeTimeline(table, intervals); err != nil {
		return err
	}
	if options.IncludesTail {
		r.writeTail(table)
	}
	r.writeGenerators(table)
	r.writeFaults(table)
	r.writeLatencies(table)
	r.writeSummary(table)
	if err := table.Flush(); err != nil {
		return err
	}
	return buffered.Flush()
}

func (r *Result) writeHeader(table io.Writer) {
	w, c := r.Workload, r.Cluster
	fmt.Fprintf(table, "%d tiles, %d overlaps, %d keys, %d nodes on %d machines\n",
		c.TileCount, c.OverlapCount, c.StripCount*w.KeysPerStrip, c.NodeCount, c.MachineCount)
	load := fmt.Sprintf("open loop at %g writes/s", w.WriteRate+w.BusiestRate)
	if w.Saturate {
		load = fmt.Sprintf("closed loop with %d writes in flight", w.InFlight)
	}
	fmt.Fprintf(table, "%s, batch %d, watch %s, seed %d, %v after %v of warm-up\n", load, w.BatchSize, w.Watch, w.Seed, w.Duration, w.Warmup)
	if len(r.ShardIndexes) < r.ShardCount {
		fmt.Fprintf(table, "PARTIAL: only %d of %d shards; the costs per write are not valid\n", len(r.ShardIndexes), r.ShardCount)
	}
	if indexes := r.listLateShards(); len(indexes) > 0 {
		fmt.Fprintf(table, "LATE: the send delay of the shards %v exceeds %d ms at the p99, and is part of their latencies\n",
			indexes, maxSendDelayMilliseconds)
	}
}

func (r *Result) writeLatencies(table io.Writer) {
	fmt.Fprintln(table, "\nlatency (ms)\tcount\tinfinite\tp50\tp90\tp99\tp99.9\tmax")
	for class, histogram := range r.Latencies {
		if histogram.getCount() == 0 {
			continue
		}
		fmt.Fprintf(table, "%s\t%d\t%d", latencyClassNames[class].title, histogram.getCount(), histogram.infiniteCount)
		for _, percentile := range []float64{50, 90, 99, 99.9, 100} {
			fmt.Fprintf(table, "\t%v", histogram.computePercentile(percentile))
		}
		fmt.Fprintln(table)
	}
}

func (r *Result) writeSummary(table io.Writer) {
	summary := r.Summarize()
	fmt.Fprintf(table, "\nacknowledged\t%v writes/s (%d refused, %d unknown)\n", summary.WritesPerSecond, r.RefusedCount, r.UnknownCount)
	if r.Latencies[AgreementLag].getCount() > 0 {
		fmt.Fprintf(table, "agreement keeps up\t%t\n", summary.AgreementKeepsUp)
	}
	if heal := summary.Heal; heal != nil {
		fmt.Fprintf(table, "after the heal\tall agreed in %v ms; of steady state: peak bytes %vx, peak packets %vx, p99 acknowledgement %vx\n",
			heal.AgreedMilliseconds, heal.PeakBytesRatio, heal.PeakPacketsRatio, heal.AcknowledgementP99Ratio)
	}
	writeShare := func(title string, counts ReadCounts) {
		if counts.Count > 0 {
			fmt.Fprintf(table, "%s\t%.3f%% agreed of %d\n", title, float64(counts.computePercent()), counts.Count)
		}
	}
	writeShare("overlap reads", r.Reads.Overlap)
	writeShare("  busiest overlap", r.Reads.BusiestOverlap)
	writeShare("  both tiles running", r.Reads.Running)
	r.Reads.Unsettled.writeRows(table)
	writeShare("tile reads", r.Reads.Tile)
	writeShare("watch events", r.Reads.WatchEvents)

	fmt.Fprintf(table, "server CPU\t%v µs/write, %v writes per CPU-second, %v cores (median machine %v, busiest %v)\n",
		summary.CPUMicrosecondsPerWrite, summary.WritesPerCPUSecond, summary.ServerCores, summary.MedianMachineCores, summary.BusiestMachineCores)
	traffic := r.sumUsage().Traffic
	var classes []string
	for _, class := range slices.Sorted(maps.Keys(traffic)) {
		classes = append(classes, fmt.Sprintf("%s %v", class, Figure(traffic[class].PacketCount)/r.countAcknowledgements()))
	}
	fmt.Fprintf(table, "peer traffic\t%v packets/write (%s), %v bytes/write\n", summary.PacketsPerWrite, strings.Join(classes, ", "), summary.PeerBytesPerWrite)
	fmt.Fprintf(table, "fsyncs\t%v per write\n", summary.FsyncsPerWrite)
	usage := r.sumUsage()
	fmt.Fprintf(table, "failovers\t%d, and %d handovers\n", usage.FailoverCount, usage.HandoverCount)
	for _, cause := range slices.Sorted(maps.Keys(usage.OwnerChangeCounts)) {
		fmt.Fprintf(table, "  %s\t%d\n", cause, usage.OwnerChangeCounts[cause])
	}
	if r.Floor.ProbeCount > 0 {
		fmt.Fprintf(table, "floor probes\t%d sent, %d lost; their fsyncs are %v%% of the nodes'\n",
			r.Floor.ProbeCount, r.Floor.LostCount, 100*Figure(r.Floor.FsyncCount)/Figure(r.sumUsage().FsyncCount))
	}
	fmt.Fprintf(table, "resident memory\t%v MB for the median node, %v MB for the largest\n", summary.MedianResidentMegabytes, summary.LargestResidentMegabytes)
	fmt.Fprintf(table, "generator CPU\t%v cores, for %d clients\n", summary.GeneratorCores, r.sumGeneratorUsage().ClientCount)
	if cells := r.ReadCells; cells.Count > 0 {
		fmt.Fprintf(table, "cells in reads\t%d checked, and %d that the reading shard does not write\n", cells.Count-cells.ForeignCount, cells.ForeignCount)
	}
	fmt.Fprintf(table, "checked\t%d final cells and %d agreed values: %d violations\n", r.CheckedCellCount, r.CheckedEventValueCount, r.Violations.Count)
	for _, example := range r.Violations.Examples {
		fmt.Fprintf(table, "  violation: %s\n", example)
	}
	if r.Errors.Count > 0 {
		fmt.Fprintf(table, "%d calls failed; the first: %s\n", r.Errors.Count, strings.Join(r.Errors.Examples[:min(len(r.Errors.Examples), 3)], "; "))
	}
}
