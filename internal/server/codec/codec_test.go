package codec

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/google/go-cmp/cmp"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/testing/protocmp"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// loadCentral returns the topology of the node that owns the example's tile "central".
func loadCentral(t testing.TB) *topology.Local {
	local, err := topology.LoadLocal("../../../test/testdata/topology.json", "n1")
	if err != nil {
		t.Fatal(err)
	}
	return local
}

func parseJSON[Message proto.Message](t testing.TB, message Message, text string) Message {
	if err := protojson.Unmarshal([]byte(text), message); err != nil {
		t.Fatal(err)
	}
	return message
}

func encodeWriteRequest(t testing.TB, text string) []byte {
	data, err := proto.Marshal(parseJSON(t, new(sheafv1.WriteRequest), text))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func checkEncoding(t *testing.T, data []byte, message proto.Message, expectedJSON string) {
	t.Helper()
	expected := parseJSON(t, proto.Clone(message), expectedJSON)
	if err := proto.Unmarshal(data, message); err != nil {
		t.Fatal(err)
	}
	if difference := cmp.Diff(expected, message, protocmp.Transform()); difference != "" {
		t.Errorf("(-expected +actual):\n%s", difference)
	}
}

func checkRefusal(t *testing.T, err error, expectedCode connect.Code, expectedText string) {
	t.Helper()
	if code, isRefused := ClassifyError(err); code != expectedCode || !isRefused || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error %q with code %s, refused %t; expected a refusal with %s and %q", err, code, isRefused, expectedCode, expectedText)
	}
}

func TestWriteLimitsAdmitTheirBoundaries(t *testing.T) {
	local := loadCentral(t)
	data := encodeWriteRequest(t, `{"tile": "central", "producerId": "`+strings.Repeat("p", maxProducerBytes)+`", "sequence": "0", "writes": [
		{"strip": "line-a", "field": "note", "key": "`+strings.Repeat("k", maxKeyBytes)+`", "value": {"text": "`+strings.Repeat("t", maxTextBytes)+`"}},
		{"strip": "line-a", "field": "position", "key": "k", "value": {"integer": "9007199254740992"}},
		{"strip": "line-a", "field": "position", "key": "k", "value": {"integer": "-9007199254740992"}},
		{"strip": "line-a", "field": "signal-offset", "key": "k", "value": {"integer": "89999"}}`+
		strings.Repeat(`, {"strip": "line-a", "field": "signal-offset", "key": "k", "value": {"integer": "0"}}`, maxWriteCount-4)+`]}`)
	var request node.WriteRequest
	if err := DecodeWriteRequest(local, data, &request); err != nil || len(request.Writes) != maxWriteCount {
		t.Errorf("error %v and %d writes, expected none and %d", err, len(request.Writes), maxWriteCount)
	}
}

func TestBinaryWriteRequestsAreStrict(t *testing.T) {
	local := loadCentral(t)
	valid := encodeWriteRequest(t, `{"tile": "central", "writes": [{"strip": "line-a", "field": "note", "key": "KEY", "value": {"text": "TEXT"}}]}`)
	for expectedText, data := range map[string][]byte{
		"WriteRequest is not valid protobuf": valid[:len(valid)-1],
		"WriteRequest has no field 9":        appendVarint(slices.Clone(valid), 9<<3, 1),
		"writes[1]: Write has no field 7":    appendString(slices.Clone(valid), tagRequestWrites, "\x38\x01"),
		`key "K\xffY" is not valid UTF-8`:    []byte(strings.Replace(string(valid), "KEY", "K\xffY", 1)),
		"text is not valid UTF-8":            []byte(strings.Replace(string(valid), "TEXT", "T\xffXT", 1)),
	} {
		checkRefusal(t, DecodeWriteRequest(local, data, new(node.WriteRequest)), connect.CodeInvalidArgument, expectedText)
	}
}

// FuzzDecodeWriteRequest checks that the decoder returns a refusal, or what the generated code reads.
func FuzzDecodeWriteRequest(f *testing.F) {
	local := loadCentral(f)
	f.Add(encodeWriteRequest(f, `{"tile": "central", "producerId": "p", "sequence": "7", "writes": [
		{"strip": "west-tunnel", "field": "position", "key": "a", "value": {"integer": "-5"}, "precondition": {}},
		{"strip": "line-a", "field": "occupancy", "key": "b", "value": {"number": 0.5}},
		{"strip": "line-a", "field": "note", "key": "c", "value": {"text": "é"}},
		{"strip": "line-a", "field": "note", "key": "d", "delete": true, "precondition": {"versions": [{"timestamp": "9", "origin": "west"}]}}]}`))
	f.Add(encodeWriteRequest(f, `{"tile": "central", "writes": [{"strip": "line-a", "field": "signal-offset", "key": "a", "value": {"integer": "0"}}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var actual node.WriteRequest
		var expected sheafv1.WriteRequest
		if err := DecodeWriteRequest(local, data, &actual); err != nil {
			if _, isRefused := ClassifyError(err); !isRefused {
				t.Fatalf("error %q is not a refusal", err)
			}
			if err := proto.Unmarshal(AppendWriteError(nil, err), new(sheafv1.WriteResponse)); err != nil {
				t.Fatalf("the refusal does not decode: %v", err)
			}
			return
		}
		if err := proto.Unmarshal(data, &expected); err != nil {
			// The decoder checks only the strings that it keeps: not an origin, or a field's earlier occurrence.
			if !strings.Contains(err.Error(), "UTF-8") {
				t.Fatalf("accepted a request that the generated code rejects: %v", err)
			}
			return
		}
		if actual.Tile.Name != expected.Tile || actual.Producer != expected.ProducerId ||
			actual.Sequence != expected.GetSequence() || len(actual.Writes) != len(expected.Writes) {
			t.Fatalf("decoded %+v, expected %v", actual, &expected)
		}
		for index, write := range expected.Writes {
			if !isEqualWrite(&actual.Writes[index], write) {
				t.Fatalf("writes[%d] is %+v, expected %v", index, actual.Writes[index], write)
			}
		}
	})
}

func isEqualWrite(actual *node.Write, expected *sheafv1.Write) bool {
	value := cell.Deleted
	switch kind := expected.GetValue().GetKind().(type) {
	case *sheafv1.Value_Integer:
		value = cell.NewInteger(kind.Integer)
	case *sheafv1.Value_Number:
		value = cell.NewNumber(kind.Number)
	case *sheafv1.Value_Text:
		value = cell.NewText(kind.Text)
	}
	var versions []cell.Version
	for _, version := range expected.GetPrecondition().GetVersions() {
		if converted := (cell.Version{Origin: topology.NewTileID(version.Origin), Timestamp: version.Timestamp}); !slices.Contains(versions, converted) {
			versions = append(versions, converted)
		}
	}
	return actual.Strip.Name == expected.Strip && actual.Field.Name == expected.Field && actual.Name == expected.Key &&
		actual.Value == value && actual.HasPrecondition == (expected.Precondition != nil) &&
		slices.Equal(actual.Precondition, versions[:min(len(versions), len(actual.Strip.Members)+1)])
}

type testWrite struct {
	origin    string
	timestamp uint64
	value     cell.Value
}

// newCell returns a cell of tile "central" that holds concurrent writes.
func newCell(local *topology.Local, strip, field, key string, writes ...testWrite) node.Cell {
	content := node.Cell{Key: node.Key{Strip: local.TilesByName["central"].StripsByName[strip], Field: local.FieldsByName[field], Name: key}}
	for _, write := range writes {
		delta, _ := cell.Register("").Write(topology.NewTileID(write.origin), write.timestamp, write.value)
		content.Register = cell.Join(content.Register, delta)
	}
	return content
}

func TestReadOverlapResponseHasSortedCellsInBothCoordinates(t *testing.T) {
	local, longText := loadCentral(t), strings.Repeat("x", 20_000)
	result := &node.OverlapResult{
		OverlapState: node.OverlapState{
			Overlap: local.TilesByName["central"].OverlapsByName["west-central"], Status: node.StatusAgreed, Version: 7,
			HasResidual: true, ResidualAge: 3 * time.Millisecond,
		},
		Cells: []node.Cell{
			newCell(local, "west-tunnel", "position", "b", testWrite{"west", 2, cell.NewInteger(2000)}, testWrite{"central", 1, cell.NewInteger(0)}),
			newCell(local, "west-tunnel", "position", "a", testWrite{"west", 3, cell.Deleted}),
			newCell(local, "line-a", "occupancy", "c", testWrite{"east", 4, cell.NewNumber(0)}, testWrite{"west", 5, cell.Deleted}),
			newCell(local, "line-a", "note", "d", testWrite{"central", 6, cell.NewText(longText)}),
		},
	}
	data := AppendReadOverlapResponse(nil, nil, result)
	checkEncoding(t, data, new(sheafv1.ReadOverlapResponse), `{
		"status": "OVERLAP_STATUS_AGREED", "version": "7", "residual": 0, "residualAgeMs": 3, "conflictCount": 2, "cells": [
		{"strip": "line-a", "field": "note", "key": "d", "version": {"timestamp": "6", "origin": "central"},
		 "value": {"text": "`+longText+`"}, "overlapValue": {"text": "`+longText+`"}},
		{"strip": "line-a", "field": "occupancy", "key": "c", "version": {"timestamp": "4", "origin": "east"},
		 "value": {"number": 0}, "overlapValue": {"number": 0}, "conflicts": [{"deleted": true, "version": {"timestamp": "5", "origin": "west"}}]},
		{"strip": "west-tunnel", "field": "position", "key": "a", "version": {"timestamp": "3", "origin": "west"}, "deleted": true},
		{"strip": "west-tunnel", "field": "position", "key": "b", "version": {"timestamp": "2", "origin": "west"},
		 "value": {"integer": "50000"}, "overlapValue": {"integer": "2000"},
		 "conflicts": [{"value": {"integer": "0"}, "overlapValue": {"integer": "52000"}, "version": {"timestamp": "1", "origin": "central"}}]}]}`)
	if result.Cells[0].Name != "b" {
		t.Error("sorting modified the node's result")
	}
}

func TestReadTileResponseFlagsAbsentKeysAndCountsConflicts(t *testing.T) {
	local := loadCentral(t)
	tile, absent := local.TilesByName["central"], newCell(local, "line-a", "note", "absent")
	absent.IsSettled = true
	result := &node.TileResult{
		Cells: []node.Cell{absent, newCell(local, "east-bridge", "note", "k", testWrite{"east", 1, cell.Deleted}, testWrite{"central", 2, cell.Deleted})},
		Overlaps: []node.OverlapState{
			{Overlap: tile.OverlapsByName["west-central"], Status: node.StatusAgreed, Version: 4},
			{Overlap: tile.OverlapsByName["central-east"], Status: node.StatusUnsettled, Version: 9, Reason: 3},
		},
	}
	data := AppendReadTileResponse(nil, nil, &TileRead{ReadTileRequest: &node.ReadTileRequest{Tile: tile}}, result, result.Cells)
	checkEncoding(t, data, new(sheafv1.ReadTileResponse), `{"cells": [
		{"strip": "east-bridge", "field": "note", "key": "k", "deleted": true, "version": {"timestamp": "2", "origin": "central"},
		 "conflicts": [{"deleted": true, "version": {"timestamp": "1", "origin": "east"}}]},
		{"strip": "line-a", "field": "note", "key": "absent", "settled": true}], "overlaps": [
		{"overlap": "central-east", "status": "OVERLAP_STATUS_UNSETTLED", "reason": "UNSETTLED_REASON_BACKLOG", "conflictCount": 1},
		{"overlap": "west-central", "status": "OVERLAP_STATUS_AGREED", "version": "4"}]}`)
}

func TestExpiredWatchEventIsUnsettledAndKeepsItsCells(t *testing.T) {
	local := loadCentral(t)
	var event WatchEvent
	event.WatchEvent = node.WatchEvent{IsSnapshot: true, Expiry: time.Second, OverlapResult: node.OverlapResult{
		OverlapState: node.OverlapState{
			Overlap: local.TilesByName["central"].OverlapsByName["central-east"], Status: node.StatusAgreed, Version: math.MaxUint64,
			HasResidual: true, Residual: 1.5, ResidualAge: time.Second,
		},
		Cells: []node.Cell{newCell(local, "line-a", "note", "k", testWrite{"east", 1, cell.Deleted})},
	}}
	var data []byte
	for _, now := range []time.Duration{time.Second, time.Second + 1} {
		event.Expire(now)
		data = event.Append(data)
	}
	const common = `"overlap": "central-east", "snapshot": true, "residual": 1.5, "residualAgeMs": 1000,
		"cells": [{"strip": "line-a", "field": "note", "key": "k", "deleted": true, "version": {"timestamp": "1", "origin": "east"}}]`
	checkEncoding(t, data, new(sheafv1.WatchResponse), `{"events": [
		{`+common+`, "status": "OVERLAP_STATUS_AGREED", "version": "18446744073709551615"},
		{`+common+`, "status": "OVERLAP_STATUS_UNSETTLED", "reason": "UNSETTLED_REASON_TIMEOUT"}]}`)
}

func TestCellWithManyLargeConflictsKeepsTheirVersionsWithinTheMessageLimit(t *testing.T) {
	local := loadCentral(t)
	var writes []testWrite
	for index := range 100 {
		writes = append(writes, testWrite{fmt.Sprint("tile-", index), uint64(index + 1), cell.NewText(strings.Repeat("x", maxTextBytes))})
	}
	content := newCell(local, "line-a", "note", "k", writes...)
	content.Strip.Members, content.Strip.MemberIndexes = nil, map[cell.TileID]int{}
	for index, write := range append(writes, testWrite{origin: "central"}) {
		id := topology.NewTileID(write.origin)
		content.Strip.Members, content.Strip.MemberIndexes[id] = append(content.Strip.Members, topology.Member{Tile: id, Origin: id, Name: write.origin}), index
	}
	result := node.OverlapResult{OverlapState: node.OverlapState{Overlap: content.Strip.Overlaps[0]}, Cells: []node.Cell{content}}
	event := (&WatchEvent{WatchEvent: node.WatchEvent{OverlapResult: result}}).Append(nil)
	read := AppendReadOverlapResponse(nil, nil, &result)
	var watched sheafv1.WatchResponse
	var whole sheafv1.ReadOverlapResponse
	if err := errors.Join(proto.Unmarshal(event, &watched), proto.Unmarshal(read, &whole)); err != nil {
		t.Fatal(err)
	}
	if len(event) > 4<<20-MaxEventBytes || len(whole.Cells[0].Conflicts) != len(writes)-1 {
		t.Errorf("the event has %d bytes and the read %d conflicts, expected at most 1 MiB and %d", len(event), len(whole.Cells[0].Conflicts), len(writes)-1)
	}
	for index, expected := range whole.Cells[0].Conflicts {
		actual := watched.Events[0].Cells[0].Conflicts[index]
		if expected.Value == nil || !proto.Equal(actual.Version, expected.Version) || actual.ValueOmitted != (actual.Value == nil) {
			t.Errorf("conflict %d is %.80v in the event and %.80v in the read", index, actual, expected)
		}
	}
}

func TestPageTokenFitsOnlyItsRequest(t *testing.T) {
	local, page := loadCentral(t), node.Page{Incarnation: 3, StripIndex: 1, CellIndex: 500}
	message := &sheafv1.ReadTileRequest{Tile: "central", Strips: []string{"line-a", "west-tunnel"}}
	request, err := ResolveReadTile(local, message)
	if err != nil {
		t.Fatal(err)
	}
	message.PageToken = encodePageToken(request.ReadTileRequest, page, pageCursor{})
	if request, err = ResolveReadTile(local, message); err != nil || request.Page != page {
		t.Fatalf("request %+v and error %v, expected page %+v", request, err, page)
	}
	message.Strips = message.Strips[:1]
	_, err = ResolveReadTile(local, message)
	checkRefusal(t, err, connect.CodeInvalidArgument, "pageToken")
}

// FuzzDecodePageToken checks that no token but the issued one is accepted.
func FuzzDecodePageToken(f *testing.F) {
	request := &node.ReadTileRequest{Tile: loadCentral(f).TilesByName["central"]}
	issued := encodePageToken(request, node.Page{Incarnation: 1, StripIndex: 2, CellIndex: 3}, pageCursor{})
	for _, seed := range []string{issued, issued + "A", issued[1:], "\n" + issued, strings.Repeat("A", len(issued))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, token string) {
		if err := (&TileRead{ReadTileRequest: new(*request)}).decodePageToken(token); (err == nil) != (token == issued || token == "") {
			t.Errorf("token %q gave error %v", token, err)
		}
	})
}

func TestCellsFromSeveralTopologiesAreSortedByKey(t *testing.T) {
	earlier, later := loadCentral(t), loadCentral(t)
	strip := earlier.TilesByName["central"].Strips[0]
	var actual []string
	for _, content := range sortCells([]node.Cell{
		{Key: node.Key{Strip: strip, Field: earlier.Fields[0], Name: "b"}},
		{Key: node.Key{Strip: strip, Field: later.Fields[0], Name: "a"}},
	}) {
		actual = append(actual, content.Name)
	}
	if expected := []string{"a", "b"}; !slices.Equal(actual, expected) {
		t.Errorf("keys are %q, expected %q", actual, expected)
	}
}

func TestForwardedEventsAreSentOnUnchangedUntilTheyExpire(t *testing.T) {
	cells := []*sheafv1.Cell{{Key: "a"}, {Key: "b", Deleted: true}}
	expected := &sheafv1.WatchResponse{Events: []*sheafv1.WatchEvent{
		{Overlap: "agreed", Status: sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED, Version: 7, Cells: cells, Snapshot: true, Digest: 9, Residual: new(1.5), ResidualAgeMs: 3},
		{Overlap: "partial", Status: sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_BACKLOG, Cells: cells, Partial: true},
	}}
	if fieldCount := expected.Events[0].ProtoReflect().Descriptor().Fields().Len(); fieldCount != 12+3 {
		t.Fatalf("WatchEvent has %d fields, expected the 12 that decodeWatchEvent and this test know, and the 3 that no owner sends", fieldCount)
	}
	expected.Events[0].PreviousAgreedAgeMs, expected.Events[0].ExpiresInMs = 200, 900
	data := AppendWatchExpiry(marshalResponse(t, expected), time.Second)
	expected.Events[0].PreviousAgreedAgeMs, expected.Events[0].ExpiresInMs = 0, 0 // They would lack the time of the forwarding.
	events, err := DecodeForwardedEvents(data)
	for _, now := range []time.Duration{time.Second, time.Second + 1} {
		var encoded []byte
		for index := range events {
			events[index].Expire(now)
			encoded = events[index].Append(encoded)
		}
		actual := new(sheafv1.WatchResponse)
		if err := errors.Join(err, proto.Unmarshal(encoded, actual)); err != nil || !proto.Equal(actual, expected) {
			t.Errorf("at %v the response is %v with error %v, expected %v", now, actual, err, expected)
		}
		first := expected.Events[0]
		first.Status, first.Version, first.Reason = sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED, 0, sheafv1.UnsettledReason_UNSETTLED_REASON_TIMEOUT
	}
	if _, err := DecodeForwardedEvents(data[:10]); err == nil {
		t.Error("a truncated response was accepted")
	}
}
