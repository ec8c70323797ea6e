package trains

import (
	"context"
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
)

// readTimeoutMs is the agreement timeout of one attempt to read a border.
const readTimeoutMs = 1000

// SampleHeader names the columns of Sample.String.
const SampleHeader = "seconds,trips,memory_mb,disk_mb,cells,read_kb,cores,p50_ms,p99_ms"

// Sample is the state of the whole cluster at one time.
type Sample struct {
	RunTime time.Duration
	// ArrivalCount counts the trips that have ended.
	ArrivalCount, ResidentBytes, DiskBytes int64
	CellCount                              uint64
	// ReadBytes is the size of an agreed read of the middle border.
	ReadBytes int
	// CoreCount is the nodes' CPU use, and Latencies the write-to-agreed times of the handovers, since the last sample.
	CoreCount float64
	Latencies bench.Histogram
}

// String returns a line of CSV. The percentiles are empty if there was no handover.
func (s Sample) String() string {
	formatPercentile := func(percentile float64) string {
		if milliseconds, _ := s.Latencies.SummarizeFinite(percentile); !math.IsNaN(float64(milliseconds)) {
			return milliseconds.String()
		}
		return ""
	}
	return fmt.Sprintf("%.0f,%d,%.0f,%.0f,%d,%.0f,%.1f,%s,%s", s.RunTime.Seconds(), s.ArrivalCount, float64(s.ResidentBytes)/1e6, float64(s.DiskBytes)/1e6,
		s.CellCount, float64(s.ReadBytes)/1e3, s.CoreCount, formatPercentile(50), formatPercentile(99))
}

// takeSamples returns when ctx ends. It skips the samples that were due during a slow one.
func (r *run) takeSamples(ctx context.Context, store *client.Client, onSample func(Sample)) {
	previousRunTime, previousCPUTime := r.readClock(), r.cluster.Nodes().ReadUsage().CPUTime
	for r.sleepUntil(ctx, r.readClock().Truncate(r.options.SampleInterval)+r.options.SampleInterval) {
		cpuTime := r.cluster.Nodes().ReadUsage().CPUTime
		sample := Sample{RunTime: r.readClock(), ArrivalCount: r.arrivalCount.Load()}
		sample.CoreCount = float64(cpuTime-previousCPUTime) / float64(sample.RunTime-previousRunTime)
		previousRunTime, previousCPUTime = sample.RunTime, cpuTime
		r.mutex.Lock()
		sample.Latencies, r.latencies = r.latencies, bench.Histogram{}
		r.mutex.Unlock()
		if err := r.measureSizes(ctx, store, &sample); err != nil {
			r.abort(err)
			return
		}
		onSample(sample)
	}
}

func (r *run) measureSizes(ctx context.Context, store *client.Client, sample *Sample) (err error) {
	sample.ResidentBytes, sample.DiskBytes = r.cluster.Nodes().ReadUsage().ResidentBytes, r.cluster.Nodes().MeasureDiskBytes()
	for _, address := range r.clientConfig.Seeds {
		status, err := store.GetNodeStatus(ctx, address)
		if err != nil {
			return fmt.Errorf("get the status of the node at %s: %w", address, err)
		}
		sample.CellCount += status.CellCount
	}
	sample.ReadBytes, err = r.readBorder(ctx, store, len(r.file.Overlaps)/2)
	return err
}

// readBorder checks the first agreed read of border, and returns its size.
func (r *run) readBorder(ctx context.Context, store *client.Client, border int) (byteCount int, err error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.Timeout)
	defer cancel()
	request := &sheafv1.ReadOverlapRequest{Tile: r.file.Tiles[border].Name, Overlap: r.file.Overlaps[border].Name, TimeoutMs: readTimeoutMs}
	for ; ; time.Sleep(pollInterval) {
		acknowledgedCounts := r.listAcknowledgedCounts()
		response, err := store.ReadOverlap(ctx, request)
		if err != nil {
			return 0, fmt.Errorf("wait for an agreed read of overlap %q: %w", request.Overlap, err)
		}
		if response.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
			continue
		}
		if err := r.checkRead(border, border, acknowledgedCounts, response.Cells); err != nil {
			return 0, fmt.Errorf("wrong read of overlap %q: %w", request.Overlap, err)
		}
		return proto.Size(response), nil
	}
}
