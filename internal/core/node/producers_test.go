package node

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestReceiptOfFormat3IsNotReportedAsOtherWrites(t *testing.T) {
	newRequest := func(name string, fieldID topology.FieldID) *WriteRequest {
		key := Key{Strip: &topology.LocalStrip{Strip: &topology.Strip{Name: "line", ID: topology.NewStripID("line")}}, Field: &topology.Field{Name: "speed", ID: fieldID}, Name: name}
		return &WriteRequest{Writes: []Write{{Key: key}}}
	}
	firstID, addedID, addedAgainID := topology.NewFieldID("speed"), topology.FieldID(2), topology.FieldID(3)
	removed := newRequest("k", firstID)
	removed.Refusal = newRefusal(CodeNotFound, "unknown field")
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
		isMatch := matchesReceipt(test.retry, receipt)
		if isPossible := !isMatch && mayMatchReceipt(test.retry, receipt); isMatch != test.isMatch || isPossible != test.isPossible {
			t.Errorf("%s: the retry matches: %t, and may match: %t; expected %t and %t", name, isMatch, isPossible, test.isMatch, test.isPossible)
		}
	}
}
