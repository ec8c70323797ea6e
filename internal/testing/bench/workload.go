// Package bench is the load generator behind `sheaf bench`.
//
// A run has three phases. It derives a plan from the topology and the seed: who writes what at which
// rate, and which watcher times it. It then sends that load and only appends what it sent and received
// to a history, which keeps the generator cheap and out of its own measurement. Afterwards it matches
// writes with agreed events, checks every value, and counts the latencies into mergeable histograms.
package bench

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"
)

// WatchMode selects the sides on which each overlap is watched.
type WatchMode string

// The watch modes.
const (
	// WatchOne watches a seeded side of each overlap. The other side writes, and races come from both.
	WatchOne WatchMode = "one"
	// WatchBoth watches both sides. Both write equally, and each write is timed at the other side.
	WatchBoth WatchMode = "both"
	// WatchNone watches nothing, so only acknowledgements are timed.
	WatchNone WatchMode = "none"
)

// The city load, per tile or overlap where it grows with the city.
const (
	DefaultWritesPerSecondPerTile       = 30
	DefaultOverlapReadsPerSecondPerTile = 5
	DefaultTileReadsPerSecondPerTile    = 0.25
	DefaultKeysPerStrip                 = 25
)

const (
	maxBatchSize    = 10_000 // the API's limit on the writes of one request
	maxKeysPerStrip = 1_000_000
	maxRate         = 1e8 // far above what one generator can send; it rejects a mistyped exponent
)

// Workload defines the load of a whole run. All shards of a run use the same Workload. Rates are per
// second.
type Workload struct {
	Seed     uint64        `json:"seed"`
	Warmup   time.Duration `json:"warmup_ns"`
	Duration time.Duration `json:"duration_ns"`

	// WriteRate is the rate of all writes. With Saturate it only sets the proportions.
	WriteRate float64 `json:"write_rate"`
	// BusiestRate, unless 0, is the write rate of the busiest overlap, in addition to WriteRate.
	BusiestRate float64 `json:"busiest_rate"`
	// WideRate is the part of WriteRate that goes to strips of more than maxJunctionTiles tiles.
	WideRate      float64 `json:"wide_rate"`
	PrivateShare  float64 `json:"private_share"`
	JunctionShare float64 `json:"junction_share"`
	// RaceShare is the share of writes to shared strips that are sent together with a write to the same
	// key at another tile.
	RaceShare    float64 `json:"race_share"`
	ZipfExponent float64 `json:"zipf_exponent"`
	KeysPerStrip int     `json:"keys_per_strip"`
	// BatchSize limits the writes of one request. The open loop never waits for a batch to fill.
	BatchSize int `json:"batch_size"`
	// Saturate replaces the schedule with a closed loop that keeps InFlight writes outstanding per shard.
	Saturate bool `json:"saturate"`
	InFlight int  `json:"in_flight"`

	OverlapReadRate float64   `json:"overlap_read_rate"`
	TileReadRate    float64   `json:"tile_read_rate"`
	Watch           WatchMode `json:"watch"`

	// Pauses declares that the nodes are paused as PauseSchedule prescribes.
	Pauses bool `json:"pauses"`
	// CutAt and HealAt, unless 0, declare a partition, as times in the measured interval.
	CutAt  time.Duration `json:"cut_at_ns"`
	HealAt time.Duration `json:"heal_at_ns"`
	// ShiftTimes lists the times in the measured interval at which the busiest overlap's load moves to another.
	ShiftTimes []time.Duration `json:"shift_times_ns,omitempty"`
	// HasRushHour sends a part of WriteRate to a district that moves.
	HasRushHour bool  `json:"has_rush_hour,omitempty"`
	Surge       Surge `json:"surge,omitzero"`
	// Faults declares the failures of machines, sites and links, in the order of their starts.
	Faults []Fault `json:"faults,omitempty"`
}

// NewWorkload returns the city load, scaled to tileCount tiles.
func NewWorkload(tileCount int) Workload {
	return Workload{
		Seed:            1,
		Warmup:          5 * time.Second,
		Duration:        20 * time.Second,
		WriteRate:       DefaultWritesPerSecondPerTile * float64(tileCount),
		WideRate:        20,
		PrivateShare:    0.05,
		JunctionShare:   0.04,
		RaceShare:       0.1,
		ZipfExponent:    0.99,
		KeysPerStrip:    DefaultKeysPerStrip,
		BatchSize:       1,
		InFlight:        8192,
		OverlapReadRate: DefaultOverlapReadsPerSecondPerTile * float64(tileCount),
		TileReadRate:    DefaultTileReadsPerSecondPerTile * float64(tileCount),
		Watch:           WatchOne,
	}
}

// Validate returns every setting that is out of range, by the name of its flag.
func (w Workload) Validate() error {
	var failures []error
	checkRange := func(name string, value, low, high float64) {
		if math.IsNaN(value) || value < low || value > high {
			failures = append(failures, fmt.Errorf("--%s is %g, expected %g to %g", name, value, low, high))
		}
	}
	checkRange("rate", w.WriteRate, 0, maxRate)
	checkRange("busiest-rate", w.BusiestRate, 0, maxRate)
	checkRange("wide-rate", w.WideRate, 0, maxRate)
	checkRange("overlap-read-rate", w.OverlapReadRate, 0, maxRate)
	checkRange("tile-read-rate", w.TileReadRate, 0, maxRate)
	checkRange("private-share", w.PrivateShare, 0, 1)
	checkRange("junction-share", w.JunctionShare, 0, 1-min(w.PrivateShare, 1))
	checkRange("race-share", w.RaceShare, 0, 1)
	checkRange("zipf", w.ZipfExponent, 0, 10)
	checkRange("keys-per-strip", float64(w.KeysPerStrip), 1, maxKeysPerStrip)
	checkRange("batch", float64(w.BatchSize), 1, maxBatchSize)
	if w.Saturate && w.InFlight < w.BatchSize {
		failures = append(failures, fmt.Errorf("--in-flight is %d, expected at least --batch (%d)", w.InFlight, w.BatchSize))
	}
	if w.Duration <= 0 || w.Duration%time.Second != 0 {
		failures = append(failures, fmt.Errorf("--duration is %v, expected a positive whole number of seconds", w.Duration))
	}
	if isOrdered := 0 < w.CutAt && w.CutAt < w.HealAt && w.HealAt < w.Duration; (w.CutAt != 0 || w.HealAt != 0) && (!isOrdered || w.CutAt%time.Second != 0 || w.HealAt%time.Second != 0) {
		failures = append(failures, fmt.Errorf("--cut-at is %v and --heal-at is %v, expected whole seconds in that order within --duration", w.CutAt, w.HealAt))
	}
	if len(w.ShiftTimes) > 0 && (w.Saturate || !slices.IsSorted(w.ShiftTimes) || w.ShiftTimes[0] <= 0 || slices.Max(w.ShiftTimes) >= w.Duration) {
		failures = append(failures, fmt.Errorf("--shift-at is %v, expected ascending times within --duration, and no --saturate", w.ShiftTimes))
	}
	if w.Warmup < 0 {
		failures = append(failures, fmt.Errorf("--warmup is %v, expected 0 or more", w.Warmup))
	}
	if w.Watch != WatchOne && w.Watch != WatchBoth && w.Watch != WatchNone {
		failures = append(failures, fmt.Errorf("--watch is %q, expected one, both or none", w.Watch))
	}
	return errors.Join(append(failures, w.validateRushHour(), w.validateFaults())...)
}

// getSecond returns the index in the timeline of a time since the start of the run, and whether that
// time is in the measured interval.
func (w Workload) getSecond(elapsed time.Duration) (index int, isMeasured bool) {
	elapsed -= w.Warmup
	return int(elapsed / time.Second), elapsed >= 0 && elapsed < w.Duration
}
