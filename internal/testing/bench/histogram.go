package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// Infinite is the latency of an operation that never completed.
	Infinite = never
	// maxLatency is the top of a histogram's range. A longer latency is counted as maxLatency.
	maxLatency = time.Hour
	// significantDigits bounds the error of a percentile at 1%, with about 26 KB for each histogram.
	significantDigits = 2
)

// Histogram counts latencies, of which some may be infinite. The zero value is empty.
type Histogram struct {
	finite        *hdrhistogram.Histogram // in microseconds
	infiniteCount int64
}

func (h *Histogram) allocate() {
	if h.finite == nil {
		h.finite = hdrhistogram.New(1, maxLatency.Microseconds(), significantDigits)
	}
}

// Record counts one latency.
func (h *Histogram) Record(latency time.Duration) {
	if latency == never {
		h.infiniteCount++
		return
	}
	h.allocate()
	_ = h.finite.RecordValue(min(max(latency, 0), maxLatency).Microseconds()) // It fails only out of range.
}

func (h *Histogram) merge(other Histogram) {
	h.infiniteCount += other.infiniteCount
	if other.finite != nil {
		h.allocate()
		h.finite.Merge(other.finite)
	}
}

func (h Histogram) getCount() int64 {
	if h.finite == nil {
		return h.infiniteCount
	}
	return h.infiniteCount + h.finite.TotalCount()
}

// computePercentile returns the nearest-rank percentile in milliseconds. It is NaN if h is empty.
func (h Histogram) computePercentile(percentile float64) Figure {
	count := h.getCount()
	if count == 0 {
		return Figure(math.NaN())
	}
	// The tolerance keeps a product such as 99.9% of 1,000 from rounding up to the next rank.
	rank := max(math.Ceil(percentile*float64(count)/100-1e-6), 1)
	finiteCount := float64(count - h.infiniteCount)
	if rank > finiteCount {
		return Figure(math.Inf(1))
	}
	return Figure(h.finite.ValueAtPercentile(100*rank/finiteCount)) / 1000
}

// SummarizeFinite returns a percentile of the finite latencies in milliseconds, and the number of
// infinite ones.
func (h Histogram) SummarizeFinite(percentile float64) (milliseconds Figure, infiniteCount int64) {
	return Histogram{finite: h.finite}.computePercentile(percentile), h.infiniteCount
}

// encodedHistogram is the JSON form of a Histogram. Decoding ignores the percentiles.
type encodedHistogram struct {
	Count         int64  `json:"count"`
	InfiniteCount int64  `json:"infinite_count"`
	P50           Figure `json:"p50_ms"`
	P90           Figure `json:"p90_ms"`
	P99           Figure `json:"p99_ms"`
	P999          Figure `json:"p999_ms"`
	Max           Figure `json:"max_ms"`
	// HDR is the finite part in HdrHistogram's compressed V2 encoding, in microseconds.
	HDR string `json:"hdr,omitempty"`
}

// MarshalJSON encodes the percentiles and the counts that `sheaf bench merge` needs.
func (h Histogram) MarshalJSON() ([]byte, error) {
	encoded := encodedHistogram{
		Count: h.getCount(), InfiniteCount: h.infiniteCount,
		P50: h.computePercentile(50), P90: h.computePercentile(90), P99: h.computePercentile(99),
		P999: h.computePercentile(99.9), Max: h.computePercentile(100),
	}
	if h.finite != nil {
		counts, err := h.finite.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
		if err != nil {
			return nil, fmt.Errorf("encode histogram: %w", err)
		}
		encoded.HDR = string(counts)
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON is the inverse of MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) (err error) {
	var encoded struct {
		InfiniteCount int64  `json:"infinite_count"`
		HDR           string `json:"hdr"`
	}
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*h = Histogram{infiniteCount: encoded.InfiniteCount}
	if encoded.HDR != "" {
		if h.finite, err = hdrhistogram.Decode([]byte(encoded.HDR)); err != nil {
			return fmt.Errorf("decode histogram: %w", err)
		}
	}
	return nil
}

// Figure is a derived number. It is NaN if there were no samples, and may be infinite.
type Figure float64

// MarshalJSON encodes NaN as null and infinity as "inf", since JSON has neither.
func (f Figure) MarshalJSON() ([]byte, error) {
	switch {
	case math.IsNaN(float64(f)):
		return []byte("null"), nil
	case math.IsInf(float64(f), 0):
		return []byte(`"inf"`), nil
	default:
		return json.Marshal(float64(f))
	}
}

// String returns at least three significant digits, "inf", or "-" for NaN.
func (f Figure) String() string {
	switch value := float64(f); {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 0):
		return "inf"
	case value >= 100 || value == 0:
		return fmt.Sprintf("%.0f", value)
	default:
		return fmt.Sprintf("%.*f", min(2-int(math.Floor(math.Log10(value))), 4), value)
	}
}
