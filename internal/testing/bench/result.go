package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"time"
)

// resultFormatVersion is raised when a result file can no longer be merged with older ones.
const resultFormatVersion = 3

// LatencyClass selects the operations that one histogram counts.
type LatencyClass int

// The latency classes. Writes to private strips count only for acknowledgement, and those to wide strips
// for no write-to-agreed class but their own.
const (
	Acknowledgement LatencyClass = iota
	AcknowledgementBusiestTiles
	AcknowledgementRunning
	AcknowledgementFloor
	Agreed
	AgreedBusiestTiles
	AgreedBusiestOverlap
	AgreedBetweenSites
	AgreedJunctions
	AgreedWideStrips
	AgreedRunning
	AgreedFloor
	AgreementLag
	HealToAgreed
	FaultEndToIdentical
	OverlapRead
	OverlapReadBetweenSites
	TileRead
	SendDelay
	latencyClassCount
)

var latencyClassNames = [latencyClassCount]struct{ key, title string }{
	Acknowledgement:             {"acknowledgement", "acknowledgement"},
	AcknowledgementBusiestTiles: {"acknowledgement_busiest_tiles", "  busiest tiles"},
	AcknowledgementRunning:      {"acknowledgement_running", "  own tile running"},
	AcknowledgementFloor:        {"acknowledgement_floor", "  floor (probes)"},
	Agreed:                      {"agreed", "write-to-agreed"},
	AgreedBusiestTiles:          {"agreed_busiest_tiles", "  busiest tiles"},
	AgreedBusiestOverlap:        {"agreed_busiest_overlap", "  busiest overlap"},
	AgreedBetweenSites:          {"agreed_between_sites", "  borders between sites"},
	AgreedJunctions:             {"agreed_junctions", "  junction strips"},
	AgreedWideStrips:            {"agreed_wide_strips", "  wide strips (apart)"},
	AgreedRunning:               {"agreed_running", "  own tiles running"},
	AgreedFloor:                 {"agreed_floor", "  floor (probes)"},
	AgreementLag:                {"agreement_lag", "acknowledgement-to-agreed"},
	HealToAgreed:                {"heal_to_agreed", "heal-to-agreed (overlaps)"},
	FaultEndToIdentical:         {"fault_end_to_identical", "fault-end-to-identical (strips)"},
	OverlapRead:                 {"overlap_read", "overlap read"},
	OverlapReadBetweenSites:     {"overlap_read_between_sites", "  between sites"},
	TileRead:                    {"tile_read", "tile read"},
	SendDelay:                   {"send_delay", "generator's send delay"},
}

// Latencies holds one histogram for each class. Its JSON form is an object by class name.
type Latencies [latencyClassCount]Histogram

// MarshalJSON implements json.Marshaler.
func (l Latencies) MarshalJSON() ([]byte, error) {
	named := map[string]Histogram{}
	for class, histogram := range l {
		named[latencyClassNames[class].key] = histogram
	}
	return json.Marshal(named)
}

// UnmarshalJSON implements json.Unmarshaler.
func (l *Latencies) UnmarshalJSON(data []byte) error {
	var named map[string]Histogram
	err := json.Unmarshal(data, &named)
	for class := range l {
		l[class] = named[latencyClassNames[class].key]
	}
	return err
}

// ReadCounts counts reads. A failed read is not agreed.
type ReadCounts struct {
	Count       int64 `json:"count"`
	AgreedCount int64 `json:"agreed_count"`
}

func (c *ReadCounts) record(isAgreed bool) {
	c.Count++
	if isAgreed {
		c.AgreedCount++
	}
}

func (c *ReadCounts) merge(other ReadCounts) {
	c.Count, c.AgreedCount = c.Count+other.Count, c.AgreedCount+other.AgreedCount
}

// Reads counts the reads and watch events of the measured interval.
type Reads struct {
	Overlap        ReadCounts     `json:"overlap"`
	BusiestOverlap ReadCounts     `json:"busiest_overlap"`
	Unsettled      UnsettledReads `json:"unsettled,omitzero"`
	// Running counts the overlap reads during which neither tile was paused.
	Running ReadCounts `json:"running"`
	// A tile read is agreed if all of the tile's overlaps are.
	Tile        ReadCounts `json:"tile"`
	WatchEvents ReadCounts `json:"watch_events"`
}

func (r *Reads) merge(other Reads) {
	r.Overlap.merge(other.Overlap)
	r.BusiestOverlap.merge(other.BusiestOverlap)
	r.Unsettled.merge(other.Unsettled)
	r.Running.merge(other.Running)
	r.Tile.merge(other.Tile)
	r.WatchEvents.merge(other.WatchEvents)
}

// Second is one second of the measured interval. An operation belongs to the second in which it was
// scheduled, except in AcknowledgedCount, which counts the acknowledgements that arrived.
type Second struct {
	AcknowledgedCount int64      `json:"acknowledged_count"`
	Acknowledgement   Histogram  `json:"acknowledgement"`
	Agreed            Histogram  `json:"agreed"`
	AgreedFloor       Histogram  `json:"agreed_floor"`
	OverlapReads      ReadCounts `json:"overlap_reads"`
	// Usage is sampled only with Options.SamplesEverySecond or a partition or a fault.
	Usage Usage `json:"usage,omitzero"`
	// UnrestoredNodeCount counts the nodes that did not report restored redundancy at the end of the second.
	UnrestoredNodeCount int `json:"unrestored_node_count,omitempty"`
}

// Result holds the measurements of one or more shards. Everything in it is a sum or a maximum, so results merge exactly.
type Result struct {
	FormatVersion int       `json:"format_version"`
	Cluster       Cluster   `json:"cluster"`
	Workload      Workload  `json:"workload"`
	StartAt       time.Time `json:"start_at"`
	ShardCount    int       `json:"shard_count"`
	ShardIndexes  []int     `json:"shard_indexes"`

	Latencies    Latencies   `json:"latencies"`
	RefusedCount int64       `json:"refused_count"`
	UnknownCount int64       `json:"unknown_count"`
	Reads        Reads       `json:"reads"`
	Floor        FloorCounts `json:"floor,omitzero"`
	// Faults is parallel to Workload.Faults.
	Faults []FaultResult `json:"faults,omitempty"`
	// Errors holds failed calls, and Violations wrong answers.
	Errors     Findings `json:"errors"`
	Violations Findings `json:"violations"`
	// CheckedCellCount counts the (tile, key) pairs whose final siblings were checked.
	CheckedCellCount       int64          `json:"checked_cell_count"`
	CheckedEventValueCount int64          `json:"checked_event_value_count"`
	ReadCells              ReadCellCounts `json:"read_cells"`

	Generators []GeneratorUsage `json:"generators"`
	Nodes      []NodeUsage      `json:"nodes"`
	Tiles      Tiles            `json:"tiles"`
	Timeline   []Second         `json:"timeline"`
}

// Cluster describes the topology under test.
type Cluster struct {
	ID           string `json:"id"`
	TileCount    int    `json:"tile_count"`
	OverlapCount int    `json:"overlap_count"`
	StripCount   int    `json:"strip_count"`
	NodeCount    int    `json:"node_count"`
	MachineCount int    `json:"machine_count"`
}

func newResult(workload Workload) *Result {
	return &Result{
		FormatVersion: resultFormatVersion, Workload: workload, Tiles: Tiles{},
		Faults: make([]FaultResult, len(workload.Faults)), Timeline: make([]Second, workload.Duration/time.Second),
	}
}

// addMeasurements adds other, which has the same workload.
func (r *Result) addMeasurements(other *Result) {
	for class, histogram := range other.Latencies {
		r.Latencies[class].merge(histogram)
	}
	r.RefusedCount += other.RefusedCount
	r.UnknownCount += other.UnknownCount
	r.Reads.merge(other.Reads)
	r.Floor.merge(other.Floor)
	for index, fault := range other.Faults {
		r.Faults[index].merge(fault)
	}
	r.Errors.merge(other.Errors)
	r.Violations.merge(other.Violations)
	r.CheckedCellCount += other.CheckedCellCount
	r.CheckedEventValueCount += other.CheckedEventValueCount
	r.ReadCells.merge(other.ReadCells)
	r.Generators = append(r.Generators, other.Generators...)
	r.Nodes = append(r.Nodes, other.Nodes...)
	r.Tiles.merge(other.Tiles)
	for index, second := range other.Timeline {
		r.Timeline[index].merge(second)
	}
}

func (s *Second) merge(other Second) {
	s.AcknowledgedCount += other.AcknowledgedCount
	s.Acknowledgement.merge(other.Acknowledgement)
	s.Agreed.merge(other.Agreed)
	s.AgreedFloor.merge(other.AgreedFloor)
	s.OverlapReads.merge(other.OverlapReads)
	s.Usage.add(other.Usage)
	s.UnrestoredNodeCount += other.UnrestoredNodeCount
}

// Err returns an error if the run found a wrong answer.
func (r *Result) Err() error {
	if r.Violations.Count == 0 {
		return nil
	}
	return fmt.Errorf("%d checks failed; the first: %s", r.Violations.Count, r.Violations.Examples[0])
}

// LoadResult reads a file that Result.WriteJSON wrote.
func LoadResult(path string) (*Result, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var result Result
	if err := json.Unmarshal(data, &result); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if result.ShardCount == 0 {
		return nil, fmt.Errorf("%s has no shard_count, expected a result of 'sheaf bench --output'", path)
	}
	if result.FormatVersion != resultFormatVersion {
		return nil, fmt.Errorf("%s: format_version is %d, expected %d", path, result.FormatVersion, resultFormatVersion)
	}
	if err := result.Workload.Validate(); err != nil {
		return nil, fmt.Errorf("%s: workload: %w", path, err)
	}
	if len(result.Timeline) != int(result.Workload.Duration/time.Second) || len(result.Faults) != len(result.Workload.Faults) ||
		result.Violations.Count > 0 && len(result.Violations.Examples) == 0 {
		return nil, fmt.Errorf("%s: the timeline, the faults or the violations are incomplete", path)
	}
	for name, latencies := range result.Tiles {
		if latencies == nil {
			return nil, fmt.Errorf("%s: tile %q is null, expected its latencies", path, name)
		}
	}
	return &result, nil
}

// MergeResults combines shards of one run. Shards may be missing; the report then says so.
func MergeResults(results []*Result) (*Result, error) {
	if len(results) == 0 {
		return nil, errors.New("no results to merge")
	}
	first := results[0]
	merged := newResult(first.Workload)
	merged.Cluster, merged.StartAt, merged.ShardCount = first.Cluster, first.StartAt, first.ShardCount
	for index, result := range results {
		if !reflect.DeepEqual(result.Workload, first.Workload) || result.Cluster != first.Cluster || result.ShardCount != first.ShardCount || !result.StartAt.Equal(first.StartAt) {
			return nil, fmt.Errorf("result %d differs from result 1 in its workload, cluster, shard count or start time", index+1)
		}
		for _, shardIndex := range result.ShardIndexes {
			if slices.Contains(merged.ShardIndexes, shardIndex) {
				return nil, fmt.Errorf("result %d repeats shard %d", index+1, shardIndex)
			}
			merged.ShardIndexes = append(merged.ShardIndexes, shardIndex)
		}
		merged.addMeasurements(result)
	}
	slices.Sort(merged.ShardIndexes)
	return merged, nil
}
