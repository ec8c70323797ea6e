package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// checkTileRefusals calls each kind of route for tile.
func (n *testNode) checkTileRefusals(t *testing.T, tile string, expected connect.Code, headers ...string) {
	t.Helper()
	service := n.newService(headers...)
	write := &sheafv1.WriteRequest{Tile: tile, Writes: []*sheafv1.Write{newNoteWrite("key", "")}}
	_, err := service.Write(t.Context(), write)
	checkCode(t, "Write", err, expected)
	_, err = service.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: tile})
	checkCode(t, "ReadTile", err, expected)
	watch, err := service.Watch(t.Context(), &sheafv1.WatchRequest{Tile: tile})
	requireNoError(t, err)
	watch.Receive()
	checkCode(t, "Watch", watch.Err(), expected)
	n.checkChangesFail(t, &sheafv1.StreamChangesRequest{Tiles: []string{tile}}, expected, tile, headers...)

	var written sheafv1.WriteResponse
	var readFailure, watchFailure sheafv1.WriteError
	connection := n.upgradeConnection(t, headers...)
	connection.sendFrame(t, multiplex.KindWrite, 0, write)
	connection.receiveFrame(t, multiplex.KindWrite, 0, &written)
	connection.sendFrame(t, multiplex.KindReadTile, 1, &sheafv1.ReadTileRequest{Tile: tile})
	connection.receiveFrame(t, multiplex.KindError, 1, &readFailure)
	connection.sendFrame(t, multiplex.KindWatch, 2, &sheafv1.WatchRequest{Tile: tile})
	connection.receiveFrame(t, multiplex.KindError, 2, &watchFailure)
	for name, failure := range map[string]*sheafv1.WriteError{"write": written.Error, "read": &readFailure, "watch": &watchFailure} {
		if failure.GetCode() != expected.String() {
			t.Errorf("the multiplexed %s of tile %s failed with %v, expected %v", name, tile, failure, expected)
		}
	}
}

func TestLabelTokenIsNotDeniedByANodeThatMissesTheLabel(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		var delay topologyDelay
		options := clusterOptions{credentialsDirectory: t.TempDir(), hasSpare: true, configure: delay.configureNode}
		c := &securedCluster{testCluster: startClusterWithOptions(t, options), t: t}
		c.admin = c.connect(client.Config{})
		red := formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "write", Labels: []string{"line=red"}}))
		time.Sleep(time.Second)
		c.east.checkTileRefusals(t, "west", connect.CodePermissionDenied, red...)
		c.east.checkTileRefusals(t, "yard", connect.CodeNotFound, red...)

		defer delay.applyDuringDelay(t, c.testCluster, c.admin, func(file *topology.File) {
			file.Tiles[0].Labels = map[string]string{"line": "red"}
			addYardTile(file)
		})()
		c.east.checkTileRefusals(t, "west", connect.CodeUnavailable, red...)
		c.east.checkTileRefusals(t, "yard", connect.CodeUnavailable, red...)
		cursors := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}, red...).cursors
		for _, allowsGaps := range []bool{false, true} {
			c.east.checkChangesFail(t, &sheafv1.StreamChangesRequest{Cursors: cursors, AllowGaps: allowsGaps}, connect.CodeUnavailable, "west", red...)
		}
	})
}

// K256.
func TestStreamHasTheChangesSinceATileGainedItsLabelOrFails(t *testing.T) {
	for name, retentionBytes := range map[string]int64{"retained": 0, "dropped": 1} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				configure := func(config *node.Config) { config.ChangeRetentionBytes = retentionBytes }
				options := clusterOptions{credentialsDirectory: t.TempDir(), hasSpare: true, configure: configure}
				c := &securedCluster{testCluster: startClusterWithOptions(t, options), t: t}
				c.admin = c.connect(client.Config{})
				red := formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "read", Labels: []string{"line=red"}}))
				blue := formatBearer(c.createToken(&sheafv1.Token{Name: "blue", Role: "read", Labels: []string{"line=blue"}, Tiles: []string{"east"}}))
				editTopology(t, c.admin, addYardTile)
				writeNotes := func(key string, count int) {
					for index := range count {
						_, err := c.admin.Write(t.Context(), "west", newNoteWrite(key, strings.Repeat(fmt.Sprint(index), 5000)))
						requireNoError(t, err)
					}
				}
				writeNotes("filler", 100)
				cursors := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{}, red...).cursors
				editTopology(t, c.admin, func(file *topology.File) { file.Tiles[0].Labels = map[string]string{"line": "red"} })
				writeNotes("labelled", 1)
				writeNotes("filler", 100)
				time.Sleep(time.Second)

				request, expectedGap := &sheafv1.StreamChangesRequest{Cursors: cursors}, sheafv1.Gap_GAP_BEFORE_START
				if retentionBytes != 0 {
					c.spare.checkChangesFail(t, request, connect.CodeOutOfRange, `"west"`, red...)
					request.AllowGaps, expectedGap = true, sheafv1.Gap_GAP_TRIMMED
				}
				resumed := c.spare.readChanges(t, request, red...)
				resumed.checkGaps(t, "west", expectedGap)
				if retentionBytes == 0 && !slices.Contains(resumed.listKeys("west"), "labelled") {
					t.Error("the stream lacks the first write after the label")
				}

				// Neither a dropped cursor nor a label that a running stream finds in time is an error.
				running, _ := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{}, blue...)
				waitUntil(t, "the stream runs", func() bool { return running.hasCursor("east") })
				cursors = c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: resumed.cursors}, red...).cursors
				editTopology(t, c.admin, func(*topology.File) {})
				delete(cursors, "west")
				c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: cursors}, red...).checkGaps(t, "west", sheafv1.Gap_GAP_BEFORE_START)
				editTopology(t, c.admin, func(file *topology.File) { file.Tiles[0].Labels["line"] = "blue" })
				waitUntil(t, "west enters the running stream", func() bool { return running.hasCursor("west") })
				running.checkGaps(t, "west", sheafv1.Gap_GAP_BEFORE_START)
			})
		})
	}
}

func TestRemovedTileEndsNoStreamOfALabelToken(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startSecuredCluster(t)
		c.setWestLabels(map[string]string{"line": "red"})
		editTopology(t, c.admin, addYardTile)
		red := formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "read", Labels: []string{"line=red"}}))
		request := &sheafv1.StreamChangesRequest{Tiles: []string{"west", "yard"}, AllowGaps: true}
		all, _ := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{AllowGaps: true}, red...)
		named, namedResult := c.spare.followChanges(t, request, red...)
		cursors := c.spare.readChanges(t, request, red...).cursors
		waitUntil(t, "the streams run", func() bool { return all.hasCursor("yard") && named.hasCursor("yard") })
		editTopology(t, c.admin, removeYardTile)
		_, err := c.admin.Write(t.Context(), "west", newNoteWrite("first", ""))
		requireNoError(t, err)
		time.Sleep(5 * time.Second)
		resumed := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Tiles: request.Tiles, Cursors: cursors, AllowGaps: true}, red...)
		for _, log := range []*changeLog{all, named, resumed} {
			log.checkKeys(t, "west", "first")
			log.checkGaps(t, "yard", sheafv1.Gap_GAP_TILE_REMOVED)
		}

		editTopology(t, c.admin, func(file *topology.File) {
			addYardTile(file)
			file.Tiles[len(file.Tiles)-1].Labels = nil
		})
		writeYardNote(t, c.admin, "hidden", "")
		_, err = c.admin.Write(t.Context(), "west", newNoteWrite("second", ""))
		requireNoError(t, err)
		checkCode(t, "the stream that names a tile without the label", <-namedResult, connect.CodePermissionDenied)
		time.Sleep(5 * time.Second)
		all.checkKeys(t, "west", "first", "second")
		all.checkKeys(t, "yard")
		named.checkKeys(t, "yard")
	})
}
