package server

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func drainStream[Response any](stream *connect.ServerStreamForClient[Response], err error) error {
	if err != nil {
		return err
	}
	for stream.Receive() {
	}
	return errors.Join(stream.Err(), stream.Close())
}

func (n *testNode) waitForClusterState(t *testing.T) {
	t.Helper()
	waitUntil(t, "the node has a cluster state", func() bool { return n.owners.Topology().Revision > 0 })
}

// applyChange applies the successor of the node's topology that change makes.
func (n *testNode) applyChange(ctx context.Context, change func(*topology.File)) error {
	current, err := n.client.GetTopologyFile(ctx, &sheafv1.GetTopologyFileRequest{})
	if err != nil {
		return err
	}
	file, err := topology.Parse(current.File)
	if err != nil {
		return err
	}
	file.Generation++
	change(file)
	var text bytes.Buffer
	if err := file.Write(&text); err != nil {
		return err
	}
	return drainStream(n.client.ApplyTopology(ctx, &sheafv1.ApplyTopologyRequest{File: text.Bytes()}))
}

func addWestStrip(name string) func(*topology.File) {
	return func(file *topology.File) { file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, name) }
}

// The writes have no sequence, so only a refusal permits the server to send one again.
func TestStreamKeepsItsOrderThroughNewDefinitionsAndMoves(t *testing.T) {
	for _, entryName := range []string{"owner", "backup", "spare"} {
		t.Run(entryName, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
				entry := map[string]*testNode{"owner": cluster.west, "backup": cluster.central, "spare": cluster.spare}[entryName]
				entry.waitForClusterState(t)
				stream, err := entry.client.WriteStream(t.Context())
				requireNoError(t, err)
				var tasks errgroup.Group
				sendContext, stopSending := context.WithCancel(t.Context())
				defer stopSending()
				tasks.Go(func() (err error) {
					defer stopSending()
					for index := 0; index < 10 && err == nil; index++ {
						err = entry.applyChange(t.Context(), addWestStrip(fmt.Sprint("yard-", index)))
					}
					return errors.Join(err, drainStream(entry.client.MoveTile(t.Context(), &sheafv1.MoveTileRequest{Tile: "west", Node: "n3"})))
				})
				window := make(chan struct{}, 64)
				tasks.Go(func() error {
					for position := int64(0); sendContext.Err() == nil; position++ {
						window <- struct{}{}
						if err := stream.Send(newWestRequest(newPositionWrite("train", position))); err != nil {
							return err
						}
					}
					return stream.CloseRequest()
				})
				var previous *sheafv1.Version
				for response, err := stream.Receive(); !errors.Is(err, io.EOF); response, err = stream.Receive() {
					requireNoError(t, err)
					<-window
					if response.Error != nil || previous != nil && !proto.Equal(response.Results[0].Supersedes[0], previous) {
						t.Fatalf("response is %v, expected a commit that follows %v", response, previous)
					}
					previous = response.Results[0].Version
				}
				requireNoError(t, tasks.Wait())
				entry.waitUntilIdle(t)
			})
		})
	}
}

func TestNewNameWaitsForItsDefinition(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		west := cluster.west
		west.waitForClusterState(t)
		west.stalledGeneration.Store(2)
		var tasks errgroup.Group
		tasks.Go(func() error { return west.applyChange(t.Context(), addWestStrip("yard")) })
		waitUntil(t, "the node has generation 2", func() bool { return west.owners.Topology().Generation == 2 })

		status, err := west.client.GetClusterStatus(t.Context(), &sheafv1.GetClusterStatusRequest{NodesOnly: true, TimeoutMs: testTimeoutMs})
		requireNoError(t, err)
		if revision := west.owners.Topology().GetRouteByName("west").DefinitionRevision; status.LowestRevision >= revision {
			t.Errorf("lowest revision is %d, expected less than %d while a node compiles", status.LowestRevision, revision)
		}
		west.commitWrites(t, newPositionWrite("train", 1))
		read := `{"tile": "west", "strips": ["yard"]}`
		west.callJSON(t, "ReadTile", read, sheafv1.ForwardHeader, sheafv1.ForwardNever).checkError(t, connect.CodeUnavailable, "compiling")
		tasks.Go(func() error {
			write := newPositionWrite("train", 2)
			write.Strip = "yard"
			_, err := west.client.Write(t.Context(), newWestRequest(write))
			return err
		})
		waitUntil(t, "the write waits", func() bool { return west.server.limits.unaryCalls.Usage.Load() > 0 })
		west.stalledGeneration.Store(0)
		requireNoError(t, tasks.Wait())
		west.callJSON(t, "ReadTile", `{"tile": "west", "strips": ["shed"]}`).checkError(t, connect.CodeNotFound, "shed")
	})
}

func TestClusterWithoutCredentialsStaysOnLoopback(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		west.waitForClusterState(t)
		err := west.applyChange(t.Context(), func(file *topology.File) { file.Nodes[0].ClientAddress = "node.invalid:8000" })
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "without credentials") {
			t.Fatalf("error is %v, expected invalid_argument", err)
		}
	})
}
