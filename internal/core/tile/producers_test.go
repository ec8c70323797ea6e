package tile

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestRetryMatchesReceiptOfStoredFormat3(t *testing.T) {
	key := Key{Strip: &topology.LocalStrip{Strip: &topology.Strip{ID: 7, Name: "added"}}, Field: &topology.Field{ID: 9, Name: "note"}, Name: "k"}
	// computeRequestDigest of 94a9312 gives this digest for the text "v".
	receipt := stored.Receipt{Digest: 0x76d4326664ee7750}
	for text, expected := range map[string]bool{"v": true, "other": false} {
		if matchesReceipt(&WriteRequest{Writes: []Write{{Key: key, Value: cell.NewText(text)}}}, receipt, nil) != expected {
			t.Errorf("matchesReceipt is %t for the text %q, expected %t", !expected, text, expected)
		}
	}
}

func TestReceiptOfFormat3IsNotReportedAsOtherWrites(t *testing.T) {
	newRequest := func(name string, fieldID topology.FieldID) *WriteRequest {
		key := Key{Strip: &topology.LocalStrip{Strip: &topology.Strip{Name: "line", ID: topology.NewStripID("line")}}, Field: &topology.Field{Name: "speed", ID: fieldID}, Name: name}
		return &WriteRequest{Writes: []Write{{Key: key}}}
	}
	firstID, addedID, addedAgainID := topology.NewFieldID("speed"), topology.FieldID(2), topology.FieldID(3)
	removed := newRequest("k", firstID)
	removed.Refusal = NewRefusal(CodeNotFound, "unknown field")
	format3Digest := hashWrites(newRequest("k", addedID), getIdentities)
	for name, test := range map[string]struct {
		digest              uint64
		retry               *WriteRequest
		isMatch, isPossible bool
	}{
		"format 3, unchanged":        {format3Digest, newRequest("k", addedID), true, false},
		"format 3, removed":          {format3Digest, removed, false, true},
		"format 3, added again":      {format3Digest, newRequest("k", addedAgainID), false, true},
		"format 3, first generation": {hashWrites(newRequest("k", firstID), getIdentities), newRequest("k", addedAgainID), true, false},
		"format 3, other writes":     {hashWrites(newRequest("k", firstID), getIdentities), newRequest("other", firstID), false, false},
		"format 4, other writes":     {computeRequestDigest(newRequest("k", addedID)), newRequest("other", addedID), false, false},
	} {
		receipt := stored.Receipt{Digest: test.digest}
		isMatch := matchesReceipt(test.retry, receipt, nil)
		if isPossible := !isMatch && mayMatchReceipt(test.retry, receipt); isMatch != test.isMatch || isPossible != test.isPossible {
			t.Errorf("%s: the retry matches: %t, and may match: %t; expected %t and %t", name, isMatch, isPossible, test.isMatch, test.isPossible)
		}
	}
}

func TestReceiptOfFormat3MatchesAfterItsNamesAreRemoved(t *testing.T) {
	compile := func(strip, field string) *topology.Topology {
		t.Helper()
		file, err := topology.Parse(fmt.Appendf(nil, `{"format_version": 1, "cluster_id": "test", "generation": 1, "nodes": [
			{"name": "a", "machine": "a", "peer_address": "127.0.0.1:1", "client_address": "127.0.0.1:2"},
			{"name": "b", "machine": "b", "peer_address": "127.0.0.1:3", "client_address": "127.0.0.1:4"}],
			"fields": [{"name": %q, "type": "text"}], "tiles": [{"name": "west", "node": "a", "private_strips": [%q]}]}`, field, strip))
		if err != nil {
			t.Fatal(err)
		}
		compiled, err := topology.Compile(file)
		if err != nil {
			t.Fatal(err)
		}
		return compiled
	}
	current, err := compile("line", "speed").WithLineage(topology.Lineage{
		Fields: map[topology.FieldID]uint64{topology.NewFieldID("speed"): 7}, Strips: map[topology.StripID]topology.StripLineage{topology.NewStripID("line"): {Revision: 9}},
	})
	if err != nil {
		t.Fatal(err)
	}
	newRequest := func(strip *topology.Strip, field *topology.Field, name string) *WriteRequest {
		return &WriteRequest{Writes: []Write{{Key: Key{Strip: &topology.LocalStrip{Strip: strip}, Field: field, Name: name}}}}
	}
	receipt := stored.Receipt{Digest: hashWrites(newRequest(current.GetStrip("line"), current.FieldsByName["speed"], "k"), getIdentities)}
	for index, next := range []*topology.Topology{compile("yard", "note"), compile("line", "speed"), compile("yard", "note")} {
		if current, _, err = current.DeriveSuccessor(next, topology.Succession{Revision: uint64(10 + index)}); err != nil {
			t.Fatal(err)
		}
		for name, expected := range map[string]bool{"k": true, "other": false} {
			retry := newRequest(&topology.Strip{Name: "line"}, &topology.Field{Name: "speed"}, name)
			if actual := matchesReceipt(retry, receipt, current.Lineage.Format3Names); actual != expected {
				t.Errorf("after %d generations, a write of key %q matches: %t, expected %t", index+1, name, actual, expected)
			}
		}
	}
}
