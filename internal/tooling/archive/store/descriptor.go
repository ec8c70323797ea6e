package store

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
)

// segmentInfo says what a segment covers.
type segmentInfo struct {
	// Run is the Number of the run's first segment.
	Number, Run uint64
	// The segment has the batches of its run from FirstBatch to NextBatch - 1.
	FirstBatch, NextBatch uint64
	// It covers the times above Start, up to End.
	Start, End int64
	// Timestamps includes those of all its writes. They are from the nodes' clocks, of which a wrong one adds a range.
	Timestamps []timestampRange
}

// continues reports whether s follows previous in one run, with no batch missing.
func (s *segmentInfo) continues(previous *segmentInfo) bool {
	return s.Run == previous.Run && s.FirstBatch == previous.NextBatch
}

// timestampRange includes both of its ends.
type timestampRange [2]uint64

// timestampBucketMicroseconds is about the least distance between two ranges.
const timestampBucketMicroseconds = 1 << 25

// timestampSet holds a range for each bucket.
type timestampSet map[uint64]timestampRange

func (s timestampSet) add(timestamp uint64) {
	bounds, exists := s[timestamp/timestampBucketMicroseconds]
	if !exists {
		bounds[0] = timestamp
	}
	s[timestamp/timestampBucketMicroseconds] = timestampRange{min(bounds[0], timestamp), max(bounds[1], timestamp)}
}

func (s timestampSet) listRanges() (ranges []timestampRange) {
	for _, bucket := range slices.Sorted(maps.Keys(s)) {
		if _, isAdjacent := s[bucket-1]; isAdjacent {
			ranges[len(ranges)-1][1] = s[bucket][1]
		} else {
			ranges = append(ranges, s[bucket])
		}
	}
	return ranges
}

// descriptor is the first frame of its file, in JSON. The second has the cursors after the segment, by tile.
type descriptor struct {
	segmentInfo
	Tables map[string]*tableChecksums
}

func (d directory) writeDescriptor(described *descriptor, cursors map[string][]byte) error {
	var data []byte
	for _, part := range []any{described, cursors} {
		payload, err := json.Marshal(part)
		if err != nil {
			return err
		}
		data = appendFrame(data, described.Number, payload)
	}
	return replaceContent(d.getSegmentPath(descriptorDirectory, described.Number), data)
}

// readDescriptor also decodes the cursors, unless cursors is nil.
func (d directory) readDescriptor(number uint64, cursors *map[string][]byte) (*descriptor, error) {
	path := d.getSegmentPath(descriptorDirectory, number)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	described := new(descriptor)
	payload, rest, isValid := cutFrame(data, number)
	isValid = isValid && json.Unmarshal(payload, described) == nil
	if isValid && cursors != nil {
		payload, _, isValid = cutFrame(rest, number)
		isValid = isValid && json.Unmarshal(payload, cursors) == nil
	}
	if !isValid {
		return nil, fmt.Errorf("%s %w", path, ErrDamaged)
	}
	return described, nil
}
