package client

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// createResponses returns one response of each directly decoded type, with count usual elements.
func createResponses(count int, unusualCells ...*sheafv1.Cell) []proto.Message {
	cells, version := unusualCells, &sheafv1.Version{Timestamp: 1_800_000_000_000_000, Origin: "t1234"}
	var results []*sheafv1.WriteResult
	var changes []*sheafv1.Change
	for _, unusual := range unusualCells {
		changes = append(changes, &sheafv1.Change{Expiries: []*sheafv1.ChangedCell{{Key: unusual.Key, Deleted: unusual.Deleted}}})
	}
	for index := range count {
		value := []*sheafv1.Value{Integer(-int64(index)), Number(0.75), Text("clear")}[index%3]
		cells = append(cells, &sheafv1.Cell{
			Strip: "west-tunnel", Field: "position", Key: fmt.Sprint("train-", index),
			Value: value, OverlapValue: value, Version: version, Settled: index%2 == 0,
		})
		results = append(results, &sheafv1.WriteResult{Version: version, Supersedes: slices.Repeat([]*sheafv1.Version{version}, 1+index*len(unusualCells))})
		write := &sheafv1.ChangedCell{Strip: "west-tunnel", Field: "position", Key: "train", Value: value, Timestamp: 5, ObservedAtMs: 6}
		changes = append(changes, &sheafv1.Change{
			Position: uint64(index), Time: 4, Token: "gateway", ProducerId: "p1", Sequence: 3,
			Writes: slices.Repeat([]*sheafv1.ChangedCell{write}, 1+len(unusualCells)),
		})
	}
	agreed := sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	return []proto.Message{
		&sheafv1.WriteResponse{Results: results, Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED, Session: "s1"},
		&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{{Overlap: "o1", Status: agreed, Version: 7, Cells: cells, Residual: proto.Float64(0), ExpiresInMs: 9}, {
			Overlap: "o2", Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_BACKLOG, Snapshot: true, Partial: true, ResidualAgeMs: 3, Digest: 1 << 63,
		}}},
		&sheafv1.ReadOverlapResponse{Status: agreed, Version: 7, Cells: cells},
		&sheafv1.ReadTileResponse{Cells: cells, NextPageToken: "next", Overlaps: []*sheafv1.OverlapState{{Overlap: "o1"}}},
		&sheafv1.StreamChangesResponse{TileCount: 2, Tiles: []*sheafv1.TileChanges{
			{Tile: "west", Changes: changes, Cursor: []byte{1, 2}, CaughtUp: true}, {Tile: "east", Gap: sheafv1.Gap_GAP_TRIMMED},
		}},
	}
}

func marshalMessage(t testing.TB, message proto.Message) []byte {
	t.Helper()
	data, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func FuzzResponseCodecEqualsProtobuf(f *testing.F) {
	responses := createResponses(3, &sheafv1.Cell{Key: "absent"}, &sheafv1.Cell{Deleted: true, Conflicts: []*sheafv1.Conflict{{Value: Integer(1)}}})
	for _, response := range responses {
		data := marshalMessage(f, response)
		f.Add(data)
		f.Add(slices.Concat(data, data))
		f.Add(data[:len(data)/2])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, response := range responses {
			// Starting from a clone checks that earlier content is replaced.
			expected, actual := proto.Clone(response), proto.Clone(response)
			expectedError, actualError := proto.Unmarshal(data, expected), responseCodec{}.Unmarshal(data, actual)
			if (expectedError == nil) != (actualError == nil) || expectedError == nil && !proto.Equal(expected, actual) {
				t.Fatalf("%T is {%v} with error %v, expected {%v} with error %v", response, actual, actualError, expected, expectedError)
			}
		}
	})
}

// A wrong tag would still decode correctly, through the fallback, so only the allocations show it.
func TestUsualResponsesAreDecodedDirectly(t *testing.T) {
	const elementCount, maxAllocationsPerElement = 300, 4.5
	for _, response := range createResponses(elementCount) {
		data := marshalMessage(t, response)
		count := testing.AllocsPerRun(5, func() {
			if err := (responseCodec{}).Unmarshal(data, response); err != nil {
				t.Error(err)
			}
		})
		if count > elementCount*maxAllocationsPerElement {
			t.Errorf("%T takes %g allocations for %d elements, expected at most %g each", response, count, elementCount, maxAllocationsPerElement)
		}
	}
}

func BenchmarkDecodeResponse(b *testing.B) {
	const elementCount = 64
	for _, response := range slices.Delete(createResponses(elementCount), 2, 4) {
		data := marshalMessage(b, response)
		for name, decode := range map[string]func() error{
			"reflective": func() error { return proto.Unmarshal(data, response) },
			"direct":     func() error { return responseCodec{}.Unmarshal(data, response) },
		} {
			b.Run(fmt.Sprintf("%s/%s", response.ProtoReflect().Descriptor().Name(), name), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if err := decode(); err != nil {
						b.Fatal(err)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*elementCount), "ns/element")
			})
		}
	}
}
