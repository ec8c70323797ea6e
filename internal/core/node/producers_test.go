package node

import (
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
		if matchesReceipt(&WriteRequest{Writes: []Write{{Key: key, Value: cell.NewText(text)}}}, receipt) != expected {
			t.Errorf("matchesReceipt is %t for the text %q, expected %t", !expected, text, expected)
		}
	}
}
