package server

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// connectWithinLimit returns a client that fails on a response of 4 MiB.
func (n *testNode) connectWithinLimit(protocol connect.ClientOption) sheafv1connect.SheafServiceClient {
	return sheafv1connect.NewSheafServiceClient(n.grpcClient, n.url, protocol, connect.WithReadMaxBytes(4<<20-1))
}

func checkPagedRead(t *testing.T, client sheafv1connect.SheafServiceClient, request *sheafv1.ReadTileRequest, expectedCount int) {
	t.Helper()
	request.Tile, request.Local = "west", true
	cellCount, keys := 0, map[string]bool{}
	for isFirst := true; isFirst || request.PageToken != ""; isFirst = false {
		response, err := client.ReadTile(t.Context(), request)
		requireNoError(t, err)
		for _, content := range response.Cells {
			keys[content.Key] = true
		}
		cellCount, request.PageToken = cellCount+len(response.Cells), response.NextPageToken
	}
	if cellCount != expectedCount || len(keys) != expectedCount {
		t.Errorf("the pages held %d cells with %d keys, expected %d", cellCount, len(keys), expectedCount)
	}
}

func TestReadOfKeysIsPaged(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		const noteCount = 120
		west.commitIncompressibleNotes(t, noteCount)
		west.commitWrites(t, &sheafv1.Write{Strip: "west-depot", Field: "position", Key: "listed", Value: newPositionWrite("", 1).Value})
		request := &sheafv1.ReadTileRequest{Strips: []string{"west-depot"}}
		for index := range noteCount {
			request.Keys = append(request.Keys, &sheafv1.CellKey{Strip: "west-tunnel", Field: "note", Key: fmt.Sprint(index)},
				&sheafv1.CellKey{Strip: "west-depot", Field: "note", Key: fmt.Sprint("absent-", index)})
		}
		checkPagedRead(t, west.connectWithinLimit(connect.WithGRPC()), request, 2*noteCount+1)
	})
}

func TestJSONResponsesStayBelowTheLimit(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		const noteCount = 20
		for index := range noteCount {
			cluster.west.commitWrites(t, newNoteWrite(fmt.Sprint(index), strings.Repeat("\x01", 60<<10))) // JSON takes six bytes for each.
		}
		for _, called := range []*testNode{cluster.west, cluster.spare} {
			client := called.connectWithinLimit(connect.WithProtoJSON())
			checkPagedRead(t, client, new(sheafv1.ReadTileRequest), noteCount)
			stream, err := client.Watch(t.Context(), &sheafv1.WatchRequest{Tile: "west"})
			requireNoError(t, err)
			for cellCount := 0; cellCount < noteCount; cellCount += countCells(stream.Msg()) {
				if !stream.Receive() {
					t.Fatalf("the watch ended after %d cells with %v", cellCount, stream.Err())
				}
			}
		}
	})
}
