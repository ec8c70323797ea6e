package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// changeLog is what a consumer has received. Any goroutine may use it.
type changeLog struct {
	mutex   sync.Mutex
	changes map[string][]*sheafv1.Change
	gaps    map[string][]sheafv1.Gap
	cursors map[string][]byte
}

func newChangeLog() *changeLog {
	return &changeLog{changes: map[string][]*sheafv1.Change{}, gaps: map[string][]sheafv1.Gap{}, cursors: map[string][]byte{}}
}

func (l *changeLog) addResponse(response *sheafv1.StreamChangesResponse) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, part := range response.Tiles {
		l.changes[part.Tile], l.cursors[part.Tile] = append(l.changes[part.Tile], part.Changes...), part.Cursor
		if part.Gap != sheafv1.Gap_GAP_UNSPECIFIED {
			l.gaps[part.Tile] = append(l.gaps[part.Tile], part.Gap)
		}
	}
	return nil
}

func (l *changeLog) listKeys(tile string) (keys []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, change := range l.changes[tile] {
		for _, write := range change.Writes {
			keys = append(keys, write.Key)
		}
	}
	return keys
}

func (l *changeLog) hasCursor(tile string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.cursors[tile]) > 0
}

func (l *changeLog) checkKeys(t *testing.T, tile string, expected ...string) {
	t.Helper()
	if actual := l.listKeys(tile); !slices.Equal(actual, expected) {
		t.Errorf("tile %s has %d keys %.200s, expected %d keys %.200s", tile, len(actual), fmt.Sprint(actual), len(expected), fmt.Sprint(expected))
	}
}

func (n *testNode) newChangeService(headers ...string) sheafv1connect.ChangeServiceClient {
	return sheafv1connect.NewChangeServiceClient(headerClient{n.grpcClient, headers}, n.url, connect.WithGRPC())
}

// receiveChanges runs one call. Unless isFollowing, it ends once every tile has caught up.
func (l *changeLog) receiveChanges(
	ctx context.Context, service sheafv1connect.ChangeServiceClient, request *sheafv1.StreamChangesRequest, isFollowing bool,
) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	stream, err := service.StreamChanges(ctx, request)
	if err != nil {
		return err
	}
	for stream.Receive() {
		_ = l.addResponse(stream.Msg())
		if !isFollowing && stream.Msg().BehindTileCount == 0 {
			return nil
		}
	}
	return stream.Err()
}

func (n *testNode) readChanges(t *testing.T, request *sheafv1.StreamChangesRequest, headers ...string) *changeLog {
	t.Helper()
	log := newChangeLog()
	requireNoError(t, log.receiveChanges(t.Context(), n.newChangeService(headers...), request, false))
	return log
}

func (n *testNode) checkChangesFail(t *testing.T, request *sheafv1.StreamChangesRequest, code connect.Code, text string, headers ...string) {
	t.Helper()
	err := newChangeLog().receiveChanges(t.Context(), n.newChangeService(headers...), request, false)
	if connect.CodeOf(err) != code || !strings.Contains(fmt.Sprint(err), text) {
		t.Errorf("the error is %v, expected %v with %q", err, code, text)
	}
}

// followChanges returns a channel for the call's error.
func (n *testNode) followChanges(t *testing.T, request *sheafv1.StreamChangesRequest, headers ...string) (*changeLog, chan error) {
	log, result := newChangeLog(), make(chan error, 1)
	go func() { result <- log.receiveChanges(t.Context(), n.newChangeService(headers...), request, true) }()
	return log, result
}

// overwriteKeys makes west rewrite its log several times, and returns the keys of its writes.
func overwriteKeys(t *testing.T, n *testNode) (keys []string) {
	for index := range 150 {
		keys = append(keys, fmt.Sprint("k", index%3))
		n.commitWrites(t, newNoteWrite(keys[index], strings.Repeat(fmt.Sprint(index), 2000)))
	}
	return keys
}

func editTopology(t *testing.T, admin *client.Client, edit func(*topology.File)) {
	t.Helper()
	response, err := admin.GetTopologyFile(t.Context())
	requireNoError(t, err)
	file, err := topology.Parse(response.File)
	requireNoError(t, err)
	file.Generation++
	edit(file)
	var text bytes.Buffer
	requireNoError(t, file.Write(&text))
	requireNoError(t, admin.ApplyTopology(t.Context(), text.Bytes(), client.ApplyOptions{Revert: true, DeleteData: true}, nil))
}

func TestChangesHaveEachRequestOfItsOwnTileWithItsToken(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		gateway := formatBearer(c.createToken(&sheafv1.Token{Name: "gateway-7", Role: "write"}))
		request := newWestRequest(newPositionWrite("train", -5), newNoteWrite("note", "ü\n"), client.Delete("west-depot", "note", "old"),
			client.Check("west-tunnel", "note", "absent", &sheafv1.Precondition{}))
		request.ProducerId, request.Sequence, request.Writes[0].ObservedAtMs = "producer", new(uint64(4)), 1234
		// The spare forwards the request, and its retry adds no change.
		response, err := c.spare.newService(gateway...).Write(t.Context(), request)
		requireNoError(t, err)
		_, err = c.west.newService(gateway...).Write(t.Context(), request)
		requireNoError(t, err)
		_, err = c.admin.Write(t.Context(), "west", client.Check("west-tunnel", "note", "absent", &sheafv1.Precondition{}))
		requireNoError(t, err)
		_, err = c.admin.Write(t.Context(), "central", newPositionWrite("train", 7))
		requireNoError(t, err)
		time.Sleep(time.Minute) // The neighbours log the cells, and the delete is purged.

		log := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{}, c.readAuthorization(t, "read.token")...)
		log.checkKeys(t, "west", "train", "note", "old")
		log.checkKeys(t, "central", "train")
		log.checkKeys(t, "east")
		if t.Failed() || len(log.changes["west"]) != 1 || len(log.gaps) > 0 || len(log.cursors) != 3 {
			t.Fatalf("changes %v, gaps %v and %d cursors, expected one request, no gap and 3 cursors", log.changes, log.gaps, len(log.cursors))
		}
		actual, getTimestamp := log.changes["west"][0], func(index int) uint64 { return response.Results[index].Version.Timestamp }
		expected := &sheafv1.Change{
			Position: actual.Position, Time: getTimestamp(0), Token: "gateway-7", ProducerId: "producer", Sequence: 4,
			Writes: []*sheafv1.ChangedCell{
				{Strip: "west-tunnel", Field: "position", Key: "train", Value: client.Integer(-5), Timestamp: getTimestamp(0), ObservedAtMs: 1234},
				{Strip: "west-tunnel", Field: "note", Key: "note", Value: client.Text("ü\n"), Timestamp: getTimestamp(1)},
				{Strip: "west-depot", Field: "note", Key: "old", Deleted: true, Timestamp: getTimestamp(2)},
			},
		}
		if !proto.Equal(actual, expected) {
			t.Errorf("the change is\n%v, expected\n%v", actual, expected)
		}
		if other := log.changes["central"][0]; other.Token == "" || other.Token == actual.Token || other.Writes[0].Value.GetInteger() != 7 {
			t.Errorf("the change of central is %v, expected the value 7 and the name of a token file", other)
		}
		c.admin.Close()
		for _, n := range []*testNode{c.west, c.spare} {
			n.waitUntilIdle(t)
		}
	})
}

func TestChangesReportClaimsAtTheirDeciderAndExpiriesAtTheirWriter(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClaimCluster(t)
		claim := newWestRequest(client.Claim("line-a", "owner", "block", client.Text("train-7"), nil))
		claim.ProducerId, claim.Sequence = "dispatcher", new(uint64(0))
		_, err := c.west.client.Write(t.Context(), claim)
		requireNoError(t, err)
		claim.Sequence = new(uint64(1))
		_, err = c.west.client.Write(t.Context(), claim)
		checkCode(t, "the second claim", err, connect.CodeFailedPrecondition)
		reading := c.east.commitWrites(t, client.Put("line-a", "speed", "train-7", client.Number(80)))
		time.Sleep(3 * time.Second)

		log := c.west.readChanges(t, &sheafv1.StreamChangesRequest{})
		if claims := log.changes["central"]; len(claims) != 1 || claims[0].ProducerId != "dispatcher" || len(log.changes["west"]) != 0 {
			t.Errorf("the changes are %v, expected the granted claim of producer dispatcher, only at central", log.changes)
		}
		expected := &sheafv1.ChangedCell{Strip: "line-a", Field: "speed", Key: "train-7", Timestamp: reading.Results[0].Version.Timestamp}
		if east := log.changes["east"]; len(east) != 2 || len(east[1].Expiries) != 1 || !proto.Equal(east[1].Expiries[0], expected) {
			t.Errorf("the changes of east are %v, expected the write and the expiry %v", east, expected)
		}
	})
}

func TestCursorResumesAtAnyNodeAfterRewrites(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		c.west.commitWrites(t, newNoteWrite("before", ""))
		first := c.west.readChanges(t, &sheafv1.StreamChangesRequest{FromNow: true})
		first.checkKeys(t, "west")
		keys := overwriteKeys(t, c.west)
		second := c.east.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: first.cursors})
		second.checkKeys(t, "west", keys...)
		second.checkKeys(t, "central")
		c.east.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: second.cursors}).checkKeys(t, "west")
		whole := c.central.readChanges(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}})
		whole.checkKeys(t, "west", append([]string{"before"}, keys...)...)
		if !slices.EqualFunc(whole.changes["west"][1:], second.changes["west"], func(a, b *sheafv1.Change) bool { return proto.Equal(a, b) }) {
			t.Error("two calls have different changes or positions, expected the same")
		}
	})
}

func TestTrimmedCursorFailsOrReportsAGap(t *testing.T) {
	for name, configure := range map[string]func(*node.Config){
		"time":  func(config *node.Config) { config.ChangeRetention = 5 * time.Second },
		"bytes": func(config *node.Config) { config.ChangeRetentionBytes = 200 << 10 },
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{configure: configure})
				request := &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}
				request.Cursors = c.east.readChanges(t, request).cursors
				keys := overwriteKeys(t, c.west)
				time.Sleep(6 * time.Second)
				c.east.checkChangesFail(t, request, connect.CodeOutOfRange, `tile "west"`)
				request.AllowGaps = true
				for _, expected := range []sheafv1.Gap{sheafv1.Gap_GAP_TRIMMED, sheafv1.Gap_GAP_BEFORE_START} {
					log := c.east.readChanges(t, request)
					log.checkKeys(t, "west", keys[len(keys)-len(log.changes["west"]):]...)
					if !slices.Equal(log.gaps["west"], []sheafv1.Gap{expected}) {
						t.Errorf("the gaps are %v, expected %v", log.gaps, expected)
					}
					request.Cursors, request.AllowGaps = nil, false
				}
			})
		})
	}
}

func TestChangesRefuseCursorsOfOtherLogsAndBadRequests(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		c.west.commitWrites(t, newNoteWrite("key", ""))
		cursors := c.west.readChanges(t, &sheafv1.StreamChangesRequest{}).cursors
		changedChecksum := slices.Clone(cursors["west"])
		changedChecksum[len(changedChecksum)-1]++
		withCursor := func(cursor []byte) *sheafv1.StreamChangesRequest {
			return &sheafv1.StreamChangesRequest{Cursors: map[string][]byte{"west": cursor}}
		}
		for _, foreign := range [][]byte{cursors["east"], changedChecksum} {
			request := withCursor(foreign)
			c.east.checkChangesFail(t, request, connect.CodeFailedPrecondition, "another cluster")
			request.AllowGaps = true
			log := c.east.readChanges(t, request)
			log.checkKeys(t, "west", "key")
			if !slices.Equal(log.gaps["west"], []sheafv1.Gap{sheafv1.Gap_GAP_OTHER_HISTORY}) {
				t.Errorf("the gaps are %v, expected another history", log.gaps)
			}
		}
		for _, malformed := range [][]byte{nil, []byte("cursor"), cursors["west"][1:], append(slices.Clone(cursors["west"]), 0)} {
			c.east.checkChangesFail(t, withCursor(malformed), connect.CodeInvalidArgument, `cursors["west"]`)
		}
		c.east.checkChangesFail(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}, Cursors: cursors}, connect.CodeInvalidArgument, "lacks")
		c.east.checkChangesFail(t, &sheafv1.StreamChangesRequest{Tiles: []string{"wset"}, AllowGaps: true}, connect.CodeNotFound, "wset")
	})
}

func TestChangesFollowAddedAndRemovedTiles(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		admin := connectStore(t, c.west)
		addYard := func(key string) {
			editTopology(t, admin, func(file *topology.File) {
				file.Tiles = append(file.Tiles, topology.TileSpec{Name: "yard", Node: "n1", PrivateStrips: []string{"sidings"}})
			})
			_, err := admin.Write(t.Context(), "yard", client.Put("sidings", "note", key, client.Text("")))
			requireNoError(t, err)
		}
		tolerant, _ := c.east.followChanges(t, &sheafv1.StreamChangesRequest{FromNow: true, AllowGaps: true})
		strict, result := c.east.followChanges(t, &sheafv1.StreamChangesRequest{})
		waitUntil(t, "the streams run", func() bool { return tolerant.hasCursor("west") && strict.hasCursor("west") })
		addYard("first")
		waitUntil(t, "the write arrives", func() bool { return len(tolerant.listKeys("yard")) == 1 && len(strict.listKeys("yard")) == 1 })
		editTopology(t, admin, func(file *topology.File) {
			file.Tiles = slices.DeleteFunc(file.Tiles, func(tile topology.TileSpec) bool { return tile.Name == "yard" })
		})
		checkCode(t, "the stream without allowGaps", <-result, connect.CodeNotFound)
		resumed := &sheafv1.StreamChangesRequest{Cursors: strict.cursors}
		c.east.checkChangesFail(t, resumed, connect.CodeNotFound, "removed")
		addYard("second")
		c.east.checkChangesFail(t, resumed, connect.CodeFailedPrecondition, "created again")
		waitUntil(t, "the second write arrives", func() bool { return len(tolerant.listKeys("yard")) == 2 })
		if gaps := tolerant.gaps["yard"]; !slices.Equal(gaps, []sheafv1.Gap{sheafv1.Gap_GAP_TILE_REMOVED}) {
			t.Errorf("the gaps are %v, expected the removal", gaps)
		}
	})
}

func TestChangesKeepToTheScopeOfTheirToken(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		c.setWestLabels(map[string]string{"line": "red"})
		red := formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "read", Labels: []string{"line=red"}}))
		east := formatBearer(c.createToken(&sheafv1.Token{Name: "east", Role: "read", Tiles: []string{"east"}}))
		cursors := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{}, red...).cursors
		if tiles := slices.Collect(maps.Keys(cursors)); !slices.Equal(tiles, []string{"west"}) {
			t.Errorf("the stream has the tiles %v, expected only west", tiles)
		}
		for _, request := range []*sheafv1.StreamChangesRequest{{Tiles: []string{"east", "west"}}, {Cursors: cursors}} {
			c.spare.checkChangesFail(t, request, connect.CodePermissionDenied, "west", east...)
		}
		excluded := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: cursors, AllowGaps: true}, east...)
		if gaps := excluded.gaps["west"]; !slices.Equal(gaps, []sheafv1.Gap{sheafv1.Gap_GAP_TILE_REMOVED}) ||
			excluded.hasCursor("west") || len(excluded.changes["west"]) > 0 || !excluded.hasCursor("east") {
			t.Errorf("the gaps are %v and the cursors %v, expected the removal of west and a cursor of east", excluded.gaps, excluded.cursors)
		}
		named := &sheafv1.StreamChangesRequest{Tiles: []string{"east", "west"}, Cursors: cursors, AllowGaps: true}
		c.spare.checkChangesFail(t, named, connect.CodePermissionDenied, "west", east...)
		// A caller of the nodes' method gets no tile outside its scope, by name or by ID.
		for _, name := range []string{"west", "east"} {
			stream, err := c.west.newChangeService(east...).ForwardChanges(t.Context())
			requireNoError(t, err)
			subscription := &sheafv1.ChangeSubscription{Id: 1, TileId: uint64(c.west.local.GetRouteByName("west").ID)}
			_ = stream.Send(&sheafv1.ForwardChangesRequest{Tiles: []string{name}, Subscriptions: []*sheafv1.ChangeSubscription{subscription}})
			if response, err := stream.Receive(); connect.CodeOf(err) != connect.CodePermissionDenied && response.Parts[0].Failure == nil {
				t.Errorf("under the name %s, the response is %v, expected a refusal", name, response)
			}
			requireNoError(t, stream.CloseRequest())
		}

		redLog, redResult := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{}, red...)
		eastLog, eastResult := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{}, east...)
		waitUntil(t, "the streams run", func() bool { return redLog.hasCursor("west") && eastLog.hasCursor("east") })
		startTime := time.Now()
		c.setWestLabels(nil)
		checkCode(t, "after the label's removal", <-redResult, connect.CodePermissionDenied)
		c.revokeToken("east")
		checkCode(t, "after the revocation", <-eastResult, connect.CodeUnauthenticated)
		if duration := time.Since(startTime); duration > revocationTimeout {
			t.Errorf("the streams ended after %v, expected at most %v", duration, revocationTimeout)
		}
	})
}

func TestClientGetsEachChangeOnceThroughFailoversAndTheEndOfItsNode(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{failsOver: true, hasSpare: true})
		consumer, writer, log := connectStore(t, c.spare), connectStore(t, c.central), newChangeLog()
		go func() { _ = consumer.StreamChanges(t.Context(), &sheafv1.StreamChangesRequest{}, log.addResponse) }()
		var keys []string
		for index := range 400 {
			switch index {
			case 100, 200:
				c.west.isIsolated.Store(index == 100)
			case 300:
				c.spare.server.EndStreams(errShuttingDown)
			}
			keys = append(keys, fmt.Sprint("k", index))
			_, err := writer.Write(t.Context(), "west", newNoteWrite(keys[index], strings.Repeat("x", 1000)))
			requireNoError(t, err)
			time.Sleep(20 * time.Millisecond)
			if index == 199 && len(log.listKeys("west")) < 190 {
				t.Errorf("while the first owner is cut off, the stream has %d of 200 changes, expected it to follow", len(log.listKeys("west")))
			}
		}
		time.Sleep(time.Second)
		log.checkKeys(t, "west", keys...)
	})
}

func TestChangesFromNowLeaveOutNothingAfterTheFirstResponse(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		c.west.commitWrites(t, newNoteWrite("earlier", ""))
		request := &sheafv1.StreamChangesRequest{FromNow: true}
		stream, err := c.spare.newChangeService().StreamChanges(t.Context(), request)
		requireNoError(t, err)
		if !stream.Receive() || len(stream.Msg().Tiles) != 3 || len(stream.Msg().Tiles[0].Changes) > 0 {
			t.Errorf("the first response is %v, expected the cursors of all 3 tiles", stream.Msg())
		}

		c.west.isIsolated.Store(true)
		time.Sleep(2 * time.Second)
		c.spare.checkChangesFail(t, request, connect.CodeUnavailable, `such as that of "west"`)
		log, _ := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{FromNow: true, AllowGaps: true})
		waitUntil(t, "the first response", func() bool { return log.hasCursor("east") })
		c.west.isIsolated.Store(false)
		_, err = connectStore(t, c.west).Write(t.Context(), "west", newNoteWrite("later", ""))
		requireNoError(t, err)
		time.Sleep(3 * time.Second)
		log.checkKeys(t, "west", "earlier", "later")
	})
}

func TestStreamOfChangesHasOneCallForEachNode(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		const tileCount = 600
		editTopology(t, connectStore(t, c.west), func(file *topology.File) {
			for index := range tileCount {
				name := fmt.Sprint("yard-", index)
				file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: fmt.Sprint("n", index%2), PrivateStrips: []string{name}})
			}
		})
		callCount := c.west.server.limits.streams.Usage.Load()
		errCaughtUp := errors.New("caught up")
		err := connectStore(t, c.spare).StreamChanges(t.Context(), &sheafv1.StreamChangesRequest{}, func(r *sheafv1.StreamChangesResponse) error {
			if r.BehindTileCount > 0 {
				return nil
			}
			if addedCount := c.west.server.limits.streams.Usage.Load() - callCount; r.TileCount != tileCount+3 || addedCount > 2 {
				t.Errorf("%d tiles take %d calls at n0, expected %d tiles, one feed and the client's watch of owners",
					r.TileCount, addedCount, tileCount+3)
			}
			return errCaughtUp
		})
		if !errors.Is(err, errCaughtUp) {
			t.Error(err)
		}
	})
}

func TestChangesOfALargeRequestArriveWholeAsJSON(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		var writes []*sheafv1.Write
		for index := range 40 {
			writes = append(writes, newNoteWrite(fmt.Sprint(index), strings.Repeat("x", 60_000)))
		}
		c.west.commitWrites(t, writes...)
		log, service := newChangeLog(), sheafv1connect.NewChangeServiceClient(c.east.httpClient, c.east.url, connect.WithProtoJSON())
		requireNoError(t, log.receiveChanges(t.Context(), service, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}, false))
		binaryLog := c.east.readChanges(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}})
		if changes := log.changes["west"]; len(changes) != 1 || len(changes[0].Writes) != 40 || !proto.Equal(changes[0], binaryLog.changes["west"][0]) {
			t.Errorf("JSON has %d changes, expected the one with 40 writes that gRPC has", len(changes))
		}
		c.east.readChanges(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}, Cursors: log.cursors}).checkKeys(t, "west")
	})
}
