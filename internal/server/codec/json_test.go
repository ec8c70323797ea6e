package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// listTranscodedResponses returns one message of each type that must not need the generated decoder.
func listTranscodedResponses() []proto.Message {
	version := &sheafv1.Version{Timestamp: math.MaxUint64, Origin: "west"}
	cells := []*sheafv1.Cell{{}, {Key: "k", Deleted: true, Version: version, Conflicts: []*sheafv1.Conflict{{Deleted: true}, {Version: version}}, Settled: true}}
	for _, value := range []*sheafv1.Value{
		{Kind: &sheafv1.Value_Integer{}}, {Kind: &sheafv1.Value_Integer{Integer: math.MinInt64}},
		{Kind: &sheafv1.Value_Number{Number: math.Copysign(0, -1)}}, {Kind: &sheafv1.Value_Number{Number: 1e-7}}, {Kind: &sheafv1.Value_Number{Number: 1e21}},
		{Kind: &sheafv1.Value_Text{}}, {Kind: &sheafv1.Value_Text{Text: "\"\\\x00\n<é\u2028\ufffd🚆"}},
	} {
		cells = append(cells, &sheafv1.Cell{Strip: "s", Field: "f", Key: "k", Value: value, OverlapValue: value})
	}
	const status, reason = sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, sheafv1.UnsettledReason_UNSETTLED_REASON_BACKLOG
	return []proto.Message{
		&sheafv1.ReadOverlapResponse{Status: status, Reason: reason, Version: 7, Residual: proto.Float64(0), ResidualAgeMs: math.MaxUint32, Cells: cells},
		&sheafv1.ReadTileResponse{Cells: cells, NextPageToken: "t", Overlaps: []*sheafv1.OverlapState{{Tiles: []string{"", "west"}, MessageCount: 1}}},
		&sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{{Cells: cells, Snapshot: true}, {}}, ElapsedMs: 1},
		&sheafv1.WriteResponse{Results: []*sheafv1.WriteResult{{Supersedes: []*sheafv1.Version{version}}}, Error: &sheafv1.WriteError{Code: "c"}},
	}
}

func marshalResponse(t testing.TB, message proto.Message) []byte {
	t.Helper()
	data, err := proto.Marshal(message)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestResponsesWithCellsOrResultsAreTranscoded(t *testing.T) {
	for _, response := range listTranscodedResponses() {
		if _, err := new(transcoder).appendObject(nil, getJSONSchema(response.ProtoReflect().Descriptor()), marshalResponse(t, response)); err != nil {
			t.Errorf("%T: %v", response, err)
		}
	}
}

func compactJSON(t *testing.T, text []byte) string {
	t.Helper()
	var compacted bytes.Buffer
	if err := json.Compact(&compacted, text); err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	return compacted.String()
}

func FuzzConvertToJSONEqualsProtojson(f *testing.F) {
	responses := append(listTranscodedResponses(),
		&sheafv1.GetTopologyResponse{Tiles: []*sheafv1.TileRoute{{Location: []float64{13.4, 52.5}}}},
		&sheafv1.ReadOverlapResponse{Status: 99}, &sheafv1.ReadOverlapResponse{Residual: proto.Float64(math.Inf(1))})
	for index, response := range responses {
		data := marshalResponse(f, response)
		explicitZero := []byte{2<<3 | byte(varintType), 0}
		for _, seed := range [][]byte{data, slices.Concat(data, data), data[:len(data)-1], explicitZero, slices.Concat(explicitZero, data), nil} {
			f.Add(uint8(index), seed)
		}
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		generated := responses[int(typeIndex)%len(responses)].ProtoReflect().Type().New().Interface()
		actual, err := AppendJSON(nil, generated, data)
		if expectedErr := proto.Unmarshal(data, generated); (err == nil) != (expectedErr == nil) {
			t.Fatalf("error is %v, expected %v", err, expectedErr)
		} else if err != nil {
			return
		}
		expected, err := protojson.Marshal(generated)
		if err != nil || compactJSON(t, actual) != compactJSON(t, expected) {
			t.Fatalf("JSON is %s, expected %s (error %v)", actual, expected, err)
		}
	})
}

const usualWriteRequest = `{"tile": "west", "producerId": "p", "sequence": "0", "writes": [
	{"strip": "s", "field": "f", "key": "\u00e9\n", "value": {"integer": -7}, "precondition": {"versions": [{"timestamp": "18446744073709551615", "origin": "o"}]}},
	{"value": {"number": 1e-7}, "delete": false}, {"value": {"text": ""}, "precondition": {}}, {"delete": true}]} `

func TestUsualWriteRequestIsTranscoded(t *testing.T) {
	if _, isTranscoded := appendFromJSON(nil, (*sheafv1.WriteRequest)(nil), []byte(usualWriteRequest)); !isTranscoded {
		t.Error("the request was left to protojson")
	}
}

func FuzzTranscodedWriteRequestEqualsProtojson(f *testing.F) {
	for _, seed := range []string{
		usualWriteRequest, usualWriteRequest + "{}", usualWriteRequest[:80], `{"tile": "a", "tile": "b"}`, `{"tile": null}`, `{"tile": 1}`, "{\"tile\": \"\xff\"}",
		`{"tile": "\ud800"}`, `{"til": ""}`, `{"producer_id": "p"}`, `{"afterSequences": [1]}`, `{"writes": {}}`, `{"writes": [{},]}`, `{"writes": [null]}`,
		`{"sequence": "+1"}`, `{"sequence": "01"}`, `{"sequence": -1}`, `{"sequence": 1e2}`, `{"sequence": " 1"}`, `{"sequence": ""}`, `{"sequence": true}`,
		`{"writes": [{"value": {"integer": "-01"}}]}`, `{"writes": [{"value": {"number": 1e999}}]}`, `{"writes": [{"value": {"integer": 1, "text": ""}}]}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var actual, expected sheafv1.WriteRequest
		data, isTranscoded := appendFromJSON(nil, &actual, text)
		if !isTranscoded {
			return
		}
		if err := errors.Join(proto.Unmarshal(data, &actual), protojson.Unmarshal(text, &expected)); err != nil || !proto.Equal(&actual, &expected) {
			t.Fatalf("the request is %v, expected %v (error %v)", &actual, &expected, err)
		}
	})
}
