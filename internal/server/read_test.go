package server

import (
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// readAgreed reads the overlap "west-central" and requires it to be agreed.
func (n *testNode) readAgreed(t testing.TB) *sheafv1.ReadOverlapResponse {
	t.Helper()
	response, err := n.client.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: n.tile, Overlap: "west-central", TimeoutMs: testTimeoutMs})
	requireNoError(t, err)
	if response.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
		t.Fatalf("status %s with reason %s, expected agreed", response.Status, response.Reason)
	}
	return response
}

func TestReadsTranslateCoordinates(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.west.callJSON(t, "Write", formatValue("signal-offset", `{"integer": "1000"}`))
		agreed := cluster.central.readAgreed(t)
		var actual []int64
		for _, content := range agreed.Cells {
			actual = append(actual, content.Value.GetInteger(), content.OverlapValue.GetInteger())
		}
		if expected := []int64{76000, 1000, 50000, 2000}; !slices.Equal(actual, expected) {
			t.Errorf("values %v, expected %v", actual, expected)
		}

		result := cluster.west.callJSON(t, "ReadOverlap", fmt.Sprintf(`{"tile": "west", "overlap": "west-central", "atVersion": "%d"}`, agreed.Version))
		if past := parseJSON(t, new(sheafv1.ReadOverlapResponse), result.body); past.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_HISTORICAL || len(past.Cells) != 2 {
			t.Errorf("atVersion returned %v, expected two historical cells", past)
		}

		result = cluster.central.callJSON(t, "ReadTile", fmt.Sprintf(`{"tile": "central", "timeoutMs": %d, "keys": [
		{"strip": "west-tunnel", "field": "position", "key": "train"}, {"strip": "west-tunnel", "field": "position", "key": "absent"},
		{"strip": "west-tunnel", "field": "position", "key": "train"}]}`, testTimeoutMs))
		tile := parseJSON(t, new(sheafv1.ReadTileResponse), result.body)
		if len(tile.Cells) != 2 || len(tile.Overlaps) != 1 || tile.Cells[0].Value != nil || !tile.Cells[0].Settled || tile.Cells[1].Value.GetInteger() != 50000 {
			t.Errorf("ReadTile returned %v, expected a settled absent key and one position", tile)
		}
	})
}

func TestBadReadsAreNamed(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		for _, test := range []struct {
			method, body string
			code         connect.Code
			text         string
		}{
			{"ReadOverlap", `{"tile": "west", "overlap": "central-east"}`, connect.CodeNotFound, `no overlap "central-east"`},
			{"ReadOverlap", `{"tile": "nowhere", "overlap": "west-central"}`, connect.CodeNotFound, `tile "nowhere"`},
			{"ReadOverlap", `{"tile": "west", "overlap": "west-central", "atVersion": "123456789"}`, connect.CodeNotFound, "123456789"},
			{"ReadOverlap", `{"tile": "west", "overlap": "west-central", "timeoutMs": 60001}`, connect.CodeInvalidArgument, "timeoutMs"},
			{"ReadOverlap", `{"tile": "west", "overlap": "west-central", "at": "1"}`, connect.CodeInvalidArgument, `"at"`},
			{"ReadTile", `{"tile": "west", "strips": ["line-b"]}`, connect.CodeNotFound, `strips[0]: tile "west" has no strip "line-b"`},
			{"ReadTile", `{"tile": "west", "keys": [{"strip": "line-a", "field": "x", "key": "k"}]}`, connect.CodeNotFound, `field "x"`},
			{"ReadTile", `{"tile": "west", "pageToken": "x"}`, connect.CodeInvalidArgument, "pageToken"},
			{"GetClusterStatus", `{"timeoutMs": 60001}`, connect.CodeInvalidArgument, "timeoutMs"},
			{"Read", `{}`, connect.CodeUnimplemented, "unknown method"},
		} {
			cluster.west.callJSON(t, test.method, test.body).checkError(t, test.code, test.text)
		}
	})
}

func TestPagesCoverEveryCellOnce(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		const requestCount, writeCount = 60, 1000
		for request := range requestCount {
			var writes []*sheafv1.Write
			for index := range writeCount {
				write := newPositionWrite(fmt.Sprint(request*writeCount+index), 1)
				write.Strip = []string{"west-depot", "west-tunnel"}[request%2]
				writes = append(writes, write)
			}
			west.commitWrites(t, writes...)
		}
		request, keys, cellCount, pageCount := &sheafv1.ReadTileRequest{Tile: "west", Local: true}, make(map[string]bool), 0, 0
		for ; pageCount == 0 || request.PageToken != ""; pageCount++ {
			response, err := west.client.ReadTile(t.Context(), request)
			requireNoError(t, err)
			for _, content := range response.Cells {
				keys[content.Key] = true
			}
			cellCount, request.PageToken = cellCount+len(response.Cells), response.NextPageToken
		}
		if pageCount < 2 || cellCount != requestCount*writeCount || len(keys) != cellCount {
			t.Errorf("%d pages held %d cells with %d keys, expected several pages and %d", pageCount, cellCount, len(keys), requestCount*writeCount)
		}
		west.waitUntilIdle(t)
	})
}
