package server

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func addYardTile(file *topology.File) {
	yard := topology.TileSpec{Name: "yard", Node: "n1", PrivateStrips: []string{"sidings"}, Labels: map[string]string{"line": "red"}}
	file.Tiles = append(file.Tiles, yard)
}

func removeYardTile(file *topology.File) {
	file.Tiles = slices.DeleteFunc(file.Tiles, func(tile topology.TileSpec) bool { return tile.Name == "yard" })
}

func writeYardNote(t *testing.T, store *client.Client, key, text string) {
	t.Helper()
	_, err := store.Write(t.Context(), "yard", client.Put("sidings", "note", key, client.Text(text)))
	requireNoError(t, err)
}

// topologyDelay keeps the server of east at an earlier cluster state, as if that node were cut off. It holds no replica of the
// state in a cluster with a spare.
type topologyDelay struct {
	mutex       sync.Mutex
	isActive    bool
	latest      *topology.Local
	setTopology func(*topology.Local)
}

func (d *topologyDelay) configureNode(config *node.Config) {
	if config.Topology.Self.Name != "n2" {
		return
	}
	d.setTopology = config.OnTopologyChange
	config.OnTopologyChange = func(local *topology.Local) {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if d.latest = local; !d.isActive {
			d.setTopology(local)
		}
	}
}

func (d *topologyDelay) setActive(isActive bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isActive = isActive
	d.setTopology(d.latest)
}

// applyDuringDelay begins an apply, which may wait for east. The result ends the delay, and waits for the apply.
func (d *topologyDelay) applyDuringDelay(t *testing.T, c *testCluster, admin *client.Client, edit func(*topology.File)) (finish func()) {
	d.setActive(true)
	generation := c.west.owners.Topology().Generation
	var apply sync.WaitGroup
	apply.Go(func() { editTopology(t, admin, edit) })
	waitUntil(t, "the other nodes have the generation", func() bool {
		return !slices.ContainsFunc([]*testNode{c.west, c.central, c.spare}, func(n *testNode) bool { return n.owners.Topology().Generation == generation })
	})
	return func() {
		d.setActive(false)
		apply.Wait()
	}
}

func (l *changeLog) checkGaps(t *testing.T, tile string, expected ...sheafv1.Gap) {
	t.Helper()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Equal(l.gaps[tile], expected) {
		t.Errorf("tile %s has the gaps %v, expected %v", tile, l.gaps[tile], expected)
	}
}

func TestFirstResponseFromNowWaitsForALateOwner(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		overwriteKeys(t, c.west)
		resume := c.west.pauseEventLoop(t)
		log, _ := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{FromNow: true})
		time.Sleep(2 * time.Second)
		resume()
		waitUntil(t, "the first response", func() bool { return log.hasCursor("east") })
		keys := overwriteKeys(t, c.west)
		time.Sleep(time.Second)
		log.checkKeys(t, "west", keys...)
		log.checkGaps(t, "west")
	})
}

func TestBacklogPausesWhileTheFirstResponseWaits(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		cursors := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}).cursors
		var keys []string
		for index := range 200 {
			keys = append(keys, fmt.Sprint("k", index%3))
			c.west.commitWrites(t, newNoteWrite(keys[index], strings.Repeat("x", 60_000)))
		}
		c.east.commitWrites(t, client.Put("east-bridge", "note", "earlier", client.Text("")))
		resume := c.east.pauseEventLoop(t)
		log, _ := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{FromNow: true, Cursors: cursors})
		time.Sleep(2 * time.Second)
		resume()
		waitUntil(t, "the backlog arrives", func() bool { return len(log.listKeys("west")) >= len(keys) })
		log.checkKeys(t, "west", keys...)
		log.checkKeys(t, "east")
	})
}

func TestLateTileFromNowReportsMissingChangesAsTrimmed(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		overwriteKeys(t, c.west)
		resume := c.west.pauseEventLoop(t)
		log, _ := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{FromNow: true, AllowGaps: true})
		waitUntil(t, "the first response", func() bool { return log.hasCursor("east") })
		resume()
		waitUntil(t, "west answers", func() bool { return log.hasCursor("west") })
		log.checkGaps(t, "west", sheafv1.Gap_GAP_TRIMMED)
	})
}

func TestStreamFailsIfAnAddedTileHasDroppedItsFirstChanges(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		var delay topologyDelay
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true, configure: func(config *node.Config) {
			delay.configureNode(config)
			config.ChangeRetentionBytes = 1
		}})
		admin := connectStore(t, c.west)
		tolerant, _ := c.east.followChanges(t, &sheafv1.StreamChangesRequest{AllowGaps: true})
		strict, result := c.east.followChanges(t, &sheafv1.StreamChangesRequest{})
		waitUntil(t, "the streams run", func() bool { return tolerant.hasCursor("west") && strict.hasCursor("west") })
		finishApply := delay.applyDuringDelay(t, c, admin, addYardTile)
		for index := range 30 {
			writeYardNote(t, admin, "key", strings.Repeat(fmt.Sprint(index), 20_000))
		}
		time.Sleep(500 * time.Millisecond)
		finishApply()
		checkCode(t, "the stream without allowGaps", <-result, connect.CodeOutOfRange)
		waitUntil(t, "yard answers", func() bool { return tolerant.hasCursor("yard") })
		tolerant.checkGaps(t, "yard", sheafv1.Gap_GAP_TRIMMED)
	})
}

// K256.
func TestResumedStreamFailsIfATileThatWasAddedMeanwhileHasDroppedItsFirstChanges(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true, configure: func(config *node.Config) { config.ChangeRetentionBytes = 1 }})
		admin := connectStore(t, c.west)
		cursors := c.east.readChanges(t, &sheafv1.StreamChangesRequest{}).cursors
		editTopology(t, admin, addYardTile)
		for index := range 30 {
			writeYardNote(t, admin, "key", strings.Repeat(fmt.Sprint(index), 20_000))
		}
		time.Sleep(500 * time.Millisecond)
		// The cursors of a call that has failed must not cover the tile.
		for range 2 {
			strict, result := c.spare.followChanges(t, &sheafv1.StreamChangesRequest{Cursors: cursors})
			waitUntil(t, "the stream fails", func() bool { return len(result) > 0 })
			checkCode(t, "the stream without allowGaps", <-result, connect.CodeOutOfRange)
			maps.Copy(cursors, strict.cursors)
		}
		tolerant := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: cursors, AllowGaps: true})
		tolerant.checkGaps(t, "yard", sheafv1.Gap_GAP_TRIMMED)
		cursors = c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: tolerant.cursors}).cursors
		delete(cursors, "yard")
		c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: cursors}).checkGaps(t, "yard", sheafv1.Gap_GAP_BEFORE_START)
	})
}

// K414.
func TestStreamReportsATileThatWasAddedAndRemovedWithoutItsCursor(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		options := clusterOptions{credentialsDirectory: t.TempDir(), hasSpare: true}
		c := &securedCluster{testCluster: startClusterWithOptions(t, options), t: t}
		c.admin = c.connect(client.Config{})
		createToken := func(name string, labels ...string) []string {
			return formatBearer(c.createToken(&sheafv1.Token{Name: name, Role: "read", Tiles: []string{"west"}, Labels: labels}))
		}
		red, blue := createToken("red", "line=red"), createToken("blue", "line=blue")
		resumed := &sheafv1.StreamChangesRequest{Cursors: c.spare.readChanges(t, &sheafv1.StreamChangesRequest{}, red...).cursors}
		running, result := c.spare.followChanges(t, resumed, red...)
		waitUntil(t, "the stream runs", func() bool { return running.hasCursor("west") })
		editTopology(t, c.admin, addYardTile)
		writeYardNote(t, c.admin, "key", "")
		waitUntil(t, "the running stream has the write", func() bool { return len(running.listKeys("yard")) == 1 })
		editTopology(t, c.admin, removeYardTile)
		checkCode(t, "the running stream", <-result, connect.CodeNotFound)

		c.spare.checkChangesFail(t, resumed, connect.CodeOutOfRange, `"yard"`, red...)
		c.spare.readChanges(t, resumed, blue...).checkGaps(t, "yard")
		tolerant := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: resumed.Cursors, AllowGaps: true}, red...)
		tolerant.checkGaps(t, "yard", sheafv1.Gap_GAP_TILE_REMOVED)
		// Each of these consumers knows of the removal.
		for _, informed := range []*changeLog{running, tolerant} {
			delete(informed.cursors, "yard")
			c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: informed.cursors}, red...).checkGaps(t, "yard")
		}
	})
}

// K414.
func TestStreamReportsATileThatHadItsLabelOnlyDuringTheStop(t *testing.T) {
	labelYard := func(line string) func(*topology.File) {
		return func(file *topology.File) {
			index := slices.IndexFunc(file.Tiles, func(tile topology.TileSpec) bool { return tile.Name == "yard" })
			file.Tiles[index].Labels = map[string]string{"line": line}
		}
	}
	for name, test := range map[string]struct {
		edits     []func(*topology.File)
		hasNoLoss bool
	}{
		"removed":                {edits: []func(*topology.File){removeYardTile}},
		"unlabelled":             {edits: []func(*topology.File){labelYard("green")}},
		"unlabelled and removed": {edits: []func(*topology.File){labelYard("green"), removeYardTile}},
		"added again":            {edits: []func(*topology.File){removeYardTile, addYardTile}},
		"labelled again":         {edits: []func(*topology.File){labelYard("green"), labelYard("red")}, hasNoLoss: true},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := &securedCluster{testCluster: startClusterWithOptions(t, clusterOptions{credentialsDirectory: t.TempDir(), hasSpare: true}), t: t}
				c.admin = c.connect(client.Config{})
				createToken := func(line string) []string {
					return formatBearer(c.createToken(&sheafv1.Token{Name: line, Role: "read", Tiles: []string{"west"}, Labels: []string{"line=" + line}}))
				}
				red, blue := createToken("red"), createToken("blue")
				editTopology(t, c.admin, func(file *topology.File) {
					addYardTile(file)
					labelYard("green")(file)
				})
				resumed := &sheafv1.StreamChangesRequest{Cursors: c.spare.readChanges(t, &sheafv1.StreamChangesRequest{}, red...).cursors}
				editTopology(t, c.admin, labelYard("red"))
				informed := c.spare.readChanges(t, resumed, red...)
				writeYardNote(t, c.admin, "key", "")
				for _, edit := range test.edits {
					editTopology(t, c.admin, edit)
				}
				c.spare.readChanges(t, resumed, blue...).checkGaps(t, "yard")
				if test.hasNoLoss {
					c.spare.readChanges(t, resumed, red...).checkKeys(t, "yard", "key")
					return
				}
				c.spare.checkChangesFail(t, resumed, connect.CodeOutOfRange, `"yard"`, red...)
				tolerant := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: resumed.Cursors, AllowGaps: true}, red...)
				tolerant.checkGaps(t, "yard", sheafv1.Gap_GAP_TILE_REMOVED)
				for _, log := range []*changeLog{informed, tolerant} {
					delete(log.cursors, "yard")
					c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: log.cursors}, red...).checkGaps(t, "yard")
				}
			})
		})
	}
}

// K472.
func TestConsumerOfAnEmptyScopeResumesWithACursor(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := &securedCluster{testCluster: startClusterWithOptions(t, clusterOptions{credentialsDirectory: t.TempDir(), hasSpare: true}), t: t}
		c.admin = c.connect(client.Config{})
		red := formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "read", Labels: []string{"line=red"}}))
		cursors := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{FromNow: true}, red...).cursors
		// 'sheaf changes --from-now' makes this request.
		resumed := &sheafv1.StreamChangesRequest{Cursors: cursors, FromNow: len(cursors) == 0}
		editTopology(t, c.admin, addYardTile)
		writeYardNote(t, c.admin, "key", "")
		informed := c.spare.readChanges(t, resumed, red...)
		informed.checkKeys(t, "yard", "key")
		editTopology(t, c.admin, removeYardTile)
		c.spare.checkChangesFail(t, resumed, connect.CodeOutOfRange, `"yard"`, red...)
		tolerant := c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: cursors, AllowGaps: true}, red...)
		tolerant.checkGaps(t, "yard", sheafv1.Gap_GAP_TILE_REMOVED)
		for _, log := range []*changeLog{informed, tolerant} {
			delete(log.cursors, "yard")
			c.spare.readChanges(t, &sheafv1.StreamChangesRequest{Cursors: log.cursors}, red...).checkGaps(t, "yard")
		}
	})
}

// K590: a consumer that stopped before the first cursor of the added tile had none, and resumed like a new one.
func TestRemovalOfTheLastTileWithACursorComesWithAnother(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := &securedCluster{testCluster: startClusterWithOptions(t, clusterOptions{credentialsDirectory: t.TempDir(), hasSpare: true}), t: t}
		c.admin = c.connect(client.Config{})
		red := formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "read", Labels: []string{"line=red"}}))
		editTopology(t, c.admin, addYardTile)
		request := &sheafv1.StreamChangesRequest{Cursors: c.spare.readChanges(t, &sheafv1.StreamChangesRequest{}, red...).cursors, AllowGaps: true}
		editTopology(t, c.admin, func(file *topology.File) { file.Tiles[len(file.Tiles)-1].Name = "successor" })
		_, err := c.admin.Write(t.Context(), "successor", client.Put("sidings", "note", "key", client.Text("")))
		requireNoError(t, err)
		stream, err := c.spare.newChangeService(red...).StreamChanges(t.Context(), request)
		requireNoError(t, err)
		defer stream.Close()
		stopped := newChangeLog()
		if !stream.Receive() {
			t.Fatal(stream.Err())
		}
		requireNoError(t, stopped.addResponse(stream.Msg()))
		stopped.checkGaps(t, "yard", sheafv1.Gap_GAP_TILE_REMOVED)
		delete(stopped.cursors, "yard")
		resumed := &sheafv1.StreamChangesRequest{Cursors: stopped.cursors, FromNow: len(stopped.cursors) == 0}
		c.spare.readChanges(t, resumed, red...).checkKeys(t, "successor", "key")
	})
}

// K315: the eviction of the bytes after such a cursor would fail a call that has delivered nothing.
func TestStreamWithoutACursorGetsNoneBeforeAChangeOrItsCatchUp(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true, configure: func(config *node.Config) { config.ChangeRetentionBytes = 1 }})
		consumer, errFirstPart := connectStore(t, c.spare), errors.New("the first part has arrived")
		checkFirstPart := func(response *sheafv1.StreamChangesResponse) error {
			if len(response.Tiles) == 0 {
				return nil
			}
			if first := response.Tiles[0]; len(first.Changes) == 0 && !first.CaughtUp {
				t.Errorf("the first part is %v, expected a change or the catch-up", first)
			}
			return errFirstPart
		}
		// The log's rewrites have more bytes than one page.
		for round := range 10 {
			var writes []*sheafv1.Write
			for index := range 300 {
				text := make([]byte, 500)
				_, _ = rand.Read(text) // It never fails.
				writes = append(writes, newNoteWrite(fmt.Sprint(index), hex.EncodeToString(text)))
			}
			c.west.commitWrites(t, writes...)
			time.Sleep(5 * time.Second)
			if err := consumer.StreamChanges(t.Context(), &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}, checkFirstPart); !errors.Is(err, errFirstPart) {
				t.Fatalf("the call of round %d ends with %v, expected a part", round, err)
			}
		}
	})
}

func TestStreamOfAllTilesEndsAtANodeThatMissesATopology(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		var delay topologyDelay
		c := startClusterWithOptions(t, clusterOptions{hasSpare: true, configure: delay.configureNode})
		all, allResult := c.east.followChanges(t, &sheafv1.StreamChangesRequest{})
		named, _ := c.east.followChanges(t, &sheafv1.StreamChangesRequest{Tiles: []string{"west"}})
		waitUntil(t, "the streams run", func() bool { return all.hasCursor("west") && named.hasCursor("west") })
		defer delay.applyDuringDelay(t, c, connectStore(t, c.west), addYardTile)()
		checkCode(t, "the stream of all tiles", <-allResult, connect.CodeUnavailable)
		// A new call must not report that every tile has caught up.
		c.east.checkChangesFail(t, &sheafv1.StreamChangesRequest{}, connect.CodeUnavailable, "lacks the topology")
		c.west.commitWrites(t, newNoteWrite("key", ""))
		waitUntil(t, "the stream of west continues", func() bool { return len(named.listKeys("west")) == 1 })
	})
}

// K515. The call's only feed is that of the outdated node itself.
func TestStreamOfATokenDoesNotCatchUpAtANodeThatMissesATopology(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		var delay topologyDelay
		options := clusterOptions{credentialsDirectory: t.TempDir(), hasSpare: true, configure: delay.configureNode}
		c := &securedCluster{testCluster: startClusterWithOptions(t, options), t: t}
		c.admin = c.connect(client.Config{})
		bearer := formatBearer(c.createToken(&sheafv1.Token{Name: "red", Role: "read", Tiles: []string{"east"}, Labels: []string{"line=red"}}))
		_, err := c.admin.Write(t.Context(), "east", client.Put(c.east.local.TilesByName["east"].Strips[0].Name, "note", "key", client.Text("text")))
		requireNoError(t, err)
		finishApply := delay.applyDuringDelay(t, c.testCluster, c.admin, addYardTile)
		log, result := newChangeLog(), make(chan error, 1)
		go func() {
			result <- log.receiveChanges(t.Context(), c.east.newChangeService(bearer...), &sheafv1.StreamChangesRequest{}, false)
		}()
		time.Sleep(5 * time.Second)
		log.checkKeys(t, "east", "key")
		finishApply()
		if err := <-result; err != nil || !log.hasCursor("yard") {
			t.Errorf("the call has ended with %v, expected it to catch up on the added tile too", err)
		}
	})
}

func TestStreamFollowsANamedTileThatIsAddedAgain(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		t.Run(fmt.Sprint("reconnects=", reconnects), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{hasSpare: true})
				admin, log, connections := connectStore(t, c.west), newChangeLog(), make(chan net.Conn, 100)
				consumer, err := client.Connect(t.Context(), client.Config{
					Seeds: []string{c.spare.local.Self.ClientAddress},
					DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
						connection, err := memnet.Dial(ctx, network, address)
						if err == nil {
							connections <- connection
						}
						return connection, err
					},
				})
				requireNoError(t, err)
				t.Cleanup(consumer.Close)
				editTopology(t, admin, addYardTile)
				request := &sheafv1.StreamChangesRequest{Tiles: []string{"west", "yard"}, AllowGaps: true}
				go func() { _ = consumer.StreamChanges(t.Context(), request, log.addResponse) }()
				waitUntil(t, "the stream runs", func() bool { return log.hasCursor("yard") })
				editTopology(t, admin, removeYardTile)
				waitUntil(t, "the removal arrives", func() bool { return !log.hasCursor("yard") })
				if reconnects {
					for range len(connections) {
						_ = (<-connections).Close()
					}
					time.Sleep(5 * time.Second)
				}
				editTopology(t, admin, addYardTile)
				writeYardNote(t, admin, "second", "")
				time.Sleep(2 * time.Second)
				log.checkKeys(t, "yard", "second")
				log.checkGaps(t, "yard", sheafv1.Gap_GAP_TILE_REMOVED)
			})
		})
	}
}

func TestFeatureIsUnavailableAtANodeThatMissesTheFinalization(t *testing.T) {
	for clusterVersion, expected := range map[version.Cluster]connect.Code{
		version.Lowest: connect.CodeFailedPrecondition, version.Highest: connect.CodeUnavailable,
	} {
		t.Run(expected.String(), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				var delay topologyDelay
				c := startClusterWithOptions(t, clusterOptions{hasSpare: true, configure: func(config *node.Config) {
					delay.configureNode(config)
					config.InitialClusterVersion = clusterVersion
				}})
				delay.setActive(true)
				unfinalized := *c.east.owners.Topology()
				unfinalized.ClusterVersion = version.Lowest
				c.east.owners.SetTopology(&unfinalized)
				c.east.checkChangesFail(t, &sheafv1.StreamChangesRequest{}, expected, "finalize-upgrade")
				watch, err := c.east.client.Watch(t.Context(), &sheafv1.WatchRequest{Tiles: allTiles})
				requireNoError(t, err)
				watch.Receive()
				checkCode(t, "the district watch", watch.Err(), expected)
				c.east.callJSON(t, "GetDisagreements", "{}").checkError(t, expected, "finalize-upgrade")
			})
		})
	}
}
