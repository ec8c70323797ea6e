package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// startClaimCluster adds fields with the properties of cluster version 6. central decides the claims of every shared strip.
func startClaimCluster(t *testing.T) *testCluster {
	return startClusterWithOptions(t, clusterOptions{addedFields: []topology.FieldSpec{
		{Name: "owner", Type: "text", Exclusive: new(true)},
		{Name: "lease", Type: "text", Exclusive: new(true), TTLMs: new(int64(2000))},
		{Name: "speed", Type: "number", Supersedes: topology.SupersedesOwn, Tolerance: 1, TTLMs: new(int64(1000))},
	}})
}

func connectStore(t *testing.T, n *testNode) *client.Client {
	store, err := client.Connect(t.Context(), client.Config{Seeds: []string{n.local.Self.ClientAddress}, DialContext: memnet.Dial})
	requireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func (n *testNode) readCell(t *testing.T, strip, field, key string) *sheafv1.Cell {
	t.Helper()
	for _, c := range n.readLocalCells(t) {
		if c.Strip == strip && c.Field == field && c.Key == key {
			return c
		}
	}
	return nil
}

func TestRacingClaimsHaveOneWinnerThatItsTileShows(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		store, nodes := connectStore(t, c.west), []*testNode{c.west, c.central, c.east}
		for round := range 30 {
			key, errs := fmt.Sprint("block-", round), make([]error, len(nodes))
			var racers sync.WaitGroup
			for index, n := range nodes {
				racers.Go(func() {
					time.Sleep(time.Duration((round+index)%len(nodes)) * diskWriteDuration / 2)
					_, errs[index] = store.Write(t.Context(), n.tile, client.Claim("line-a", "owner", key, client.Text(n.tile), nil))
					if errs[index] == nil && n.readCell(t, "line-a", "owner", key).GetValue().GetText() != n.tile {
						t.Errorf("%s does not show its claim of %s", n.tile, key)
					}
				})
			}
			racers.Wait()
			winnerCount := 0
			for _, err := range errs {
				if err == nil {
					winnerCount++
				} else if !errors.Is(err, client.ErrRefused) || connect.CodeOf(err) != connect.CodeFailedPrecondition {
					t.Errorf("%s: error %v, expected a failed precondition", key, err)
				}
			}
			if winnerCount != 1 {
				t.Fatalf("%s has %d winners, expected 1", key, winnerCount)
			}
		}
	})
}

func TestForwardedClaimInJSON(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		formatClaim := func(producer, rest string) string {
			return fmt.Sprintf(`{"tile": "west", "producerId": %q, "sequence": 1, "writes": [
				{"strip": "line-a", "field": "owner", "key": "k", "value": {"text": "west"}, "precondition": {}}%s]}`, producer, rest)
		}
		// east's node forwards to west's, which forwards to central's.
		first := c.east.callJSON(t, "Write", formatClaim("first", ""))
		if version := parseJSON(t, new(sheafv1.WriteResponse), first.body).Results[0].Version; version.Origin != "central" {
			t.Errorf("version %v, expected one of central", version)
		}
		if retry := c.west.callJSON(t, "Write", formatClaim("first", "")); retry.body != first.body {
			t.Errorf("the retry returns %s, expected %s", retry.body, first.body)
		}
		for range 2 {
			lost := c.east.callJSON(t, "Write", formatClaim("second", ""))
			if lost.checkRefusal(t, connect.CodeFailedPrecondition, "precondition"); lost.header.Get(sheafv1.ForwardedClaimHeader) != "true" {
				t.Errorf("headers %v, expected %s", lost.header, sheafv1.ForwardedClaimHeader)
			}
		}
		c.west.callJSON(t, "Write", formatClaim("third", `, {"strip": "line-a", "field": "note", "key": "k", "delete": true}`)).
			checkRefusal(t, connect.CodeInvalidArgument, "must stay on one strip and write no other field")
		c.west.callJSON(t, "Write", `{"tile": "west", "writes": [{"strip": "line-a", "field": "note", "key": "k", "checkOnly": true}]}`).
			checkRefusal(t, connect.CodeInvalidArgument, "checkOnly needs a precondition")
	})
}

func TestClaimIsRefusedWhileItsDecidingTileIsOutOfReach(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		c.central.isIsolated.Store(true)
		time.Sleep(2 * time.Second)
		result := c.west.callJSON(t, "Write",
			`{"tile": "west", "writes": [{"strip": "line-a", "field": "owner", "key": "k", "value": {"text": "west"}, "precondition": {}}]}`)
		result.checkRefusal(t, connect.CodeUnavailable, `deciding tile "central"`)
		c.west.commitWrites(t, client.Claim("west-depot", "owner", "k", client.Text("west"), nil))
	})
}

func TestExpiredLeaseIsTakenOverAndFencesItsHolder(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		store := connectStore(t, c.west)
		first, err := store.Write(t.Context(), "west", client.Claim("line-a", "lease", "k", client.Text("first"), nil))
		requireNoError(t, err)
		writeAsFirst := func() error {
			guard := client.Check("line-a", "lease", "k", &sheafv1.Precondition{Versions: []*sheafv1.Version{first[0].Version}})
			results, err := store.Write(t.Context(), "central", client.Put("line-a", "note", "route", client.Text("set")), guard)
			if err == nil && (results[0].Version == nil || results[1].Version != nil) {
				t.Errorf("results %v, expected a version for the write alone", results)
			}
			return err
		}
		requireNoError(t, writeAsFirst())

		time.Sleep(3 * time.Second)
		expired := c.east.readCell(t, "line-a", "lease", "k")
		if !expired.Expired {
			t.Fatalf("cell %v, expected an expired one", expired)
		}
		second, err := store.Write(t.Context(), "east", client.Claim("line-a", "lease", "k", client.Text("second"), expired))
		requireNoError(t, err)
		if second[0].Version.Timestamp <= first[0].Version.Timestamp {
			t.Errorf("token %v, expected more than %v", second[0].Version, first[0].Version)
		}
		if err := writeAsFirst(); connect.CodeOf(err) != connect.CodeFailedPrecondition {
			t.Errorf("the former holder gets %v, expected a failed precondition", err)
		}
		requireNoError(t, store.ResetClaims(t.Context(), nil))
	})
}

func TestReadingsInJSON(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		write := func(n *testNode, speed, observedAtMs int) httpResult {
			return n.callJSON(t, "Write", fmt.Sprintf(`{"tile": %q, "writes": [
				{"strip": "line-a", "field": "speed", "key": "k", "value": {"number": %d}, "observedAtMs": %d}]}`, n.tile, speed, observedAtMs))
		}
		read := func() *sheafv1.Cell {
			body := c.central.callJSON(t, "ReadOverlap", `{"tile": "central", "overlap": "west-central", "timeoutMs": 5000}`).body
			return parseJSON(t, new(sheafv1.ReadOverlapResponse), body).Cells[0]
		}
		write(c.west, 10, 500)
		time.Sleep(700 * time.Millisecond)
		write(c.central, 14, 400)
		write(c.central, 12, 300).checkRefusal(t, connect.CodeFailedPrecondition, "observed")
		if cell := read(); cell.GetSpread() != 4 || cell.WithinTolerance || cell.ObservedAtMs != 400 || cell.Conflicts[0].Expired {
			t.Errorf("cell %v, expected two fresh readings with a spread of 4", cell)
		}
		time.Sleep(900 * time.Millisecond)
		if cell := read(); cell.Expired || !cell.Conflicts[0].Expired {
			t.Errorf("cell %v, expected only the reading of west to have expired", cell)
		}
	})
}

func TestTokenOfOneTileClaimsAtTheDecidingTile(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		options := clusterOptions{credentialsDirectory: t.TempDir(), addedFields: []topology.FieldSpec{{Name: "owner", Type: "text", Exclusive: new(true)}}}
		c := &securedCluster{testCluster: startClusterWithOptions(t, options), t: t}
		c.admin = c.connect(client.Config{})
		bearer := formatBearer(c.createToken(&sheafv1.Token{Name: "west-only", Role: "write", Tiles: []string{"west"}}))
		const writes = `"writes": [{"strip": %q, "field": "owner", "key": "k", "value": {"text": "west"}}]}`
		if result := c.west.callJSON(t, "Write", fmt.Sprintf(`{"tile": "west", `+writes, "line-a"), bearer...); result.status != http.StatusOK {
			t.Errorf("status %d and body %s, expected a grant", result.status, result.body)
		}
		c.central.callJSON(t, "Write", fmt.Sprintf(`{"tile": "west", "decidingTile": "central", `+writes, "east-bridge"), bearer...).
			checkRefusal(t, connect.CodeUnavailable, `does not decide the claims of tile "west"`)
	})
}

func TestMultiplexedClaimReachesADecidingTileOnTheSameNode(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		store := connectStore(t, c.west)
		requireNoError(t, store.MoveTile(t.Context(), "west", "n1", nil))
		_, err := store.Write(t.Context(), "west", client.Claim("line-a", "owner", "k", client.Text("west"), nil))
		requireNoError(t, err)
	})
}

// The Go client has two writers for the tile, whose attempts share a connection.
func TestClaimsAndOtherWritesOutlastAFailover(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		fields := []topology.FieldSpec{{Name: "owner", Type: "text", Exclusive: new(true)}}
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true, failsOver: true, addedFields: fields})
		c.spare.waitUntilSettled(t)
		store := connectStore(t, c.central)
		writeBoth := func(key string) {
			var writers sync.WaitGroup
			for _, write := range []*sheafv1.Write{newNoteWrite(key, "text"), client.Claim("west-depot", "owner", key, client.Text("west"), nil)} {
				writers.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
					defer cancel()
					if _, err := store.Write(ctx, "west", write); err != nil {
						t.Errorf("%s/%s: %v", write.Field, key, err)
					}
				})
			}
			writers.Wait()
		}
		writeBoth("before")
		c.west.freeze(t)
		writeBoth("during")
		writeBoth("after")
	})
}

// The race detector reports a change of the write's tile without the pipeline's mutex.
func TestClaimIsForwardedWhileItsPipelineChecksDeadlines(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startClaimCluster(t).west
		pipeline, decider := &writePipeline{server: west.server}, west.getTileOwner("central")
		// An existing queue starts no goroutine that would take the write.
		pipeline.claims.queues = map[*owners.Tile][]*pendingWrite{decider: nil}
		write := &pendingWrite{pipeline: pipeline, tile: west.getTileOwner("west")}
		write.isComplete.Store(true)
		pipeline.queue = []*pendingWrite{write}
		var timer sync.WaitGroup
		timer.Go(pipeline.expireWrites)
		isForwarded := write.forwardClaim(&node.Error{Decider: decider.Route.Load().ID})
		timer.Wait()
		if !isForwarded || write.tile != decider {
			t.Errorf("forwardClaim returned %t and the write's tile is %q, expected true and %q", isForwarded, write.tile.Name, decider.Name)
		}
	})
}
