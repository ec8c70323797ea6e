package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
)

// maxWatcherLagMilliseconds is the watcher's p99 beyond which a saturation rate is not an end-to-end rate.
const maxWatcherLagMilliseconds = 1000

// comparedPeers are the columns of the summary. The first is compared with the best of the others.
var comparedPeers = []string{"sheafstore", "valkey", "etcd", "nats"}

// measure is one row of the summary.
type measure struct {
	title          string
	isSelected     func(*runResult) bool
	getValue       func(*runResult) float64
	isHigherBetter bool
}

func selectSaturation(batchSize int) func(*runResult) bool {
	return func(r *runResult) bool { return r.Rate == 0 && r.Fault == "" && r.BatchSize == batchSize }
}

func selectRate(rate int, fault string) func(*runResult) bool {
	return func(r *runResult) bool { return r.Rate == rate && r.Fault == fault }
}

func getWriteRate(r *runResult) float64          { return r.WritesPerSecond }
func getAcknowledgementP99(r *runResult) float64 { return r.AcknowledgementP99 }

var measures = []measure{
	{"saturation, 1/request, writes/s", selectSaturation(1), getWriteRate, true},
	{"saturation, 64/request, writes/s", selectSaturation(64), getWriteRate, true},
	{"CPU per write, 1/request, us", selectSaturation(1), func(r *runResult) float64 { return r.CPUMicrosecondsPerWrite }, false},
	{"p99 ack at 60,000/s, ms", selectRate(60000, ""), getAcknowledgementP99, false},
	{"p99 watcher at 60,000/s, ms", selectRate(60000, ""), func(r *runResult) float64 { return r.WatchP99 }, false},
	{"p99 ack, 2% loss, 5,000/s, ms", selectRate(5000, "loss"), getAcknowledgementP99, false},
}

func (m measure) isBetter(a, b float64) bool {
	return m.isHigherBetter && a > b || !m.isHigherBetter && a < b
}

// findBest returns the runs of the peer's configuration with the best median, best first, or nil.
func (m measure) findBest(configurations [][]*runResult, peerName string) (best []*runResult) {
	for _, runs := range configurations {
		runsByWorkerCount := map[int][]*runResult{}
		for _, run := range runs {
			if run.Peer == peerName && m.isSelected(run) {
				runsByWorkerCount[run.WorkerCount] = append(runsByWorkerCount[run.WorkerCount], run)
			}
		}
		for _, candidate := range runsByWorkerCount {
			slices.SortFunc(candidate, func(a, b *runResult) int { return cmp.Compare(m.getValue(a), m.getValue(b)) })
			if m.isHigherBetter {
				slices.Reverse(candidate)
			}
			if best == nil || m.isBetter(m.getValue(getMedian(candidate)), m.getValue(getMedian(best))) {
				best = candidate
			}
		}
	}
	return best
}

func getMedian(sorted []*runResult) *runResult { return sorted[len(sorted)/2] }

// formatCell returns the text of one peer's cell and its median, which is NaN if there are no runs.
func (m measure) formatCell(runs []*runResult) (text string, median float64) {
	if runs == nil {
		return "-", math.NaN()
	}
	median = m.getValue(getMedian(runs))
	text = fmt.Sprintf("%s (%s)", formatFigure(median), formatFigure(m.getValue(runs[len(runs)-1])))
	if getMedian(runs).Rate == 0 && getMedian(runs).WatchP99 > maxWatcherLagMilliseconds {
		text += "*"
	}
	return text, median
}

func formatFigure(value float64) string {
	switch {
	case value >= infiniteMilliseconds:
		return "inf"
	case value >= 100 || value == 0:
		return fmt.Sprintf("%.0f", value)
	case value < 1:
		return fmt.Sprintf("%.2f", value)
	default:
		return fmt.Sprintf("%.1f", value)
	}
}

func loadRuns(path string) (runs []*runResult, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		run := &runResult{}
		if err := decoder.Decode(run); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		runs = append(runs, run)
	}
	return runs, nil
}

// printSummary prints each measure for each peer. Each file holds the runs of one configuration.
func printSummary(output io.Writer, paths []string) error {
	var configurations [][]*runResult
	var names []string
	otherCores := 0.0
	for _, path := range paths {
		runs, err := loadRuns(path)
		if err != nil {
			return err
		}
		configurations, names = append(configurations, runs), append(names, strings.TrimSuffix(filepath.Base(path), ".jsonl"))
		for _, run := range runs {
			otherCores = max(otherCores, max(run.OtherCores, 0)+run.StealCores)
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "median (worst)")
	for _, name := range comparedPeers {
		fmt.Fprint(table, "\t", name)
	}
	fmt.Fprintln(table, "\tvs best")
	for _, m := range measures {
		fmt.Fprint(table, m.title)
		own, best := math.NaN(), math.NaN()
		for index, name := range comparedPeers {
			text, median := m.formatCell(m.findBest(configurations, name))
			fmt.Fprint(table, "\t", text)
			if index == 0 {
				own = median
			} else if math.IsNaN(best) || m.isBetter(median, best) {
				best = median
			}
		}
		if ratio := own / best; math.IsNaN(ratio) || max(own, best) >= infiniteMilliseconds {
			fmt.Fprintln(table, "\t-")
		} else {
			fmt.Fprintf(table, "\t%.2fx\n", ratio)
		}
	}
	fmt.Fprintf(table, "* watcher p99 above %d ms. Other load on the host: at most %.1f cores.\n", maxWatcherLagMilliseconds, otherCores)
	return errors.Join(table.Flush(), printLeaderLosses(output, names, configurations))
}
