package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestChangesAcceptACursorForEachTileOfTheLargestTopology(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		request := &sheafv1.StreamChangesRequest{Tiles: []string{"west"}, AllowGaps: true}
		request.Cursors = c.east.readChanges(t, request).cursors
		for index := range topology.MaxTileCount - 1 {
			name := fmt.Sprintf("%0*d", topology.MaxNameBytes, index)
			request.Tiles, request.Cursors[name] = append(request.Tiles, name), request.Cursors["west"]
		}
		c.west.commitWrites(t, newNoteWrite("key", ""))
		c.east.readChanges(t, request).checkKeys(t, "west", "key")
	})
}

func TestChangesStayBelowTheDefaultMessageLimitOfGRPC(t *testing.T) {
	// The first request is just below 4 MiB. The others repeat a long key, so that a page of the log decodes to many times its size.
	overheadBytes := proto.Size(&sheafv1.WriteRequest{Writes: []*sheafv1.Write{newNoteWrite("00000", strings.Repeat("t", 300))}}) - 300
	for _, test := range []struct{ requestCount, writeCount, keyCount, keyBytes, textBytes, fragmentCount int }{
		{1, 10_000, 10_000, 5, 419 - overheadBytes, 3}, {60, 1000, 1, 64, 0, 1},
	} {
		check := func(t *testing.T) {
			c := startCluster(t)
			request := &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}
			request.Cursors = c.east.readChanges(t, request).cursors
			var keys []string
			for range test.requestCount {
				writes := make([]*sheafv1.Write, test.writeCount)
				for index := range writes {
					keys = append(keys, fmt.Sprintf("%0*d", test.keyBytes, index%test.keyCount))
					writes[index] = newNoteWrite(keys[len(keys)-1], strings.Repeat("t", test.textBytes))
				}
				c.west.commitWrites(t, writes...)
			}
			for _, n := range []*testNode{c.west, c.east} {
				log := newChangeLog()
				service := sheafv1connect.NewChangeServiceClient(n.grpcClient, n.url, connect.WithGRPC(), connect.WithReadMaxBytes(4<<20))
				requireNoError(t, log.receiveChanges(t.Context(), service, request, false))
				log.checkKeys(t, "west", keys...)
				received := log.changes["west"]
				if len(received) != test.requestCount*test.fragmentCount {
					t.Fatalf("the stream has %d changes, expected %d for each request", len(received), test.fragmentCount)
				}
				for index, change := range received {
					if change.Partial != ((index+1)%test.fragmentCount != 0) || index > 0 && change.Position <= received[index-1].Position {
						t.Errorf("change %d has partial %t and the position %d", index, change.Partial, change.Position)
					}
				}
				n.readChanges(t, &sheafv1.StreamChangesRequest{Tiles: request.Tiles, Cursors: log.cursors}).checkKeys(t, "west")
			}
			request.WholeChanges = true
			if slices.ContainsFunc(c.east.readChanges(t, request).changes["west"], (*sheafv1.Change).GetPartial) {
				t.Error("a change is partial, although wholeChanges is set")
			}
		}
		t.Run(fmt.Sprint(test.requestCount), func(t *testing.T) { memnet.RunOnFakeClock(t, check) })
	}
}

// The Go and TypeScript clients, also those of 0971154d, promise each request once and whole.
func TestConnectLibraryGetsWholeChanges(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		request := &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}
		request.Cursors = c.east.readChanges(t, request).cursors
		overheadBytes := proto.Size(&sheafv1.WriteRequest{Writes: []*sheafv1.Write{newNoteWrite("00000", strings.Repeat("t", 300))}}) - 300
		writes := make([]*sheafv1.Write, 10_000)
		for index := range writes {
			writes[index] = newNoteWrite(fmt.Sprintf("%05d", index), strings.Repeat("t", 419-overheadBytes))
		}
		c.west.commitWrites(t, writes...)
		for _, n := range []*testNode{c.west, c.east} {
			log := newChangeLog()
			requireNoError(t, log.receiveChanges(t.Context(), sheafv1connect.NewChangeServiceClient(n.grpcClient, n.url), request, false))
			if received := log.changes["west"]; len(received) != 1 || len(received[0].Writes) != len(writes) {
				t.Errorf("the stream has %d changes, expected 1 with %d writes", len(received), len(writes))
			}
		}
	})
}
