package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

const statusAgreed = sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED

// startFailoverCluster returns a cluster with a spare node, whose tiles can all fail over.
func startFailoverCluster(t *testing.T) *testCluster {
	cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true, failsOver: true})
	cluster.spare.waitUntilSettled(t)
	cluster.west.waitUntilOwner(t, "west")
	return cluster
}

// freeze stops the node as a pause of its process does, except that its server still accepts calls.
func (n *testNode) freeze(t *testing.T) {
	n.isIsolated.Store(true)
	n.pauseEventLoop(t)
}

func (n *testNode) kill(t *testing.T) {
	n.freeze(t)
	requireNoError(t, n.server.httpServer.Close())
}

func newSequencedRequest(sequence uint64, writes ...*sheafv1.Write) *sheafv1.WriteRequest {
	return &sheafv1.WriteRequest{Tile: "west", Writes: writes, ProducerId: "gateway", Sequence: &sequence}
}

func (n *testNode) readWestCells(t *testing.T, request *sheafv1.ReadTileRequest) []*sheafv1.Cell {
	t.Helper()
	request.Tile = "west"
	response, err := n.client.ReadTile(t.Context(), request)
	requireNoError(t, err)
	return response.Cells
}

func checkOwnerHeaders(t *testing.T, header http.Header, expected *testNode) {
	t.Helper()
	if address := header.Get(sheafv1.OwnerHeader); address != expected.local.Self.ClientAddress || owners.ParseEpochHeader(header) == 0 {
		t.Errorf("headers are %v, expected the owner %s and an epoch", header, expected.local.Self.ClientAddress)
	}
}

func TestEveryNodeServesEveryTileInEveryProtocol(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		var position int64
		for _, member := range []*testNode{cluster.west, cluster.central, cluster.spare} {
			for _, client := range []sheafv1connect.SheafServiceClient{
				member.client,
				sheafv1connect.NewSheafServiceClient(member.httpClient, member.url),
				sheafv1connect.NewSheafServiceClient(member.httpClient, member.url, connect.WithProtoJSON()),
				sheafv1connect.NewSheafServiceClient(member.httpClient, member.url, connect.WithGRPCWeb()),
			} {
				position++
				ctx, call := connect.NewClientContext(t.Context())
				written, err := client.Write(ctx, newWestRequest(newPositionWrite("train", position)))
				requireNoError(t, err)
				checkOwnerHeaders(t, call.ResponseHeader(), cluster.west)

				ctx, call = connect.NewClientContext(t.Context())
				overlap, err := client.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central", TimeoutMs: testTimeoutMs, Session: written.Session})
				requireNoError(t, err)
				checkOwnerHeaders(t, call.ResponseHeader(), cluster.west)
				tile, err := client.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west", TimeoutMs: testTimeoutMs})
				requireNoError(t, err)
				if overlap.Status != statusAgreed || overlap.Cells[0].Value.GetInteger() != position || !tile.Cells[0].Settled {
					t.Errorf("reads gave %v and %v, expected %d agreed", overlap, tile, position)
				}

				ctx, cancel := context.WithCancel(t.Context())
				stream, err := client.Watch(ctx, &sheafv1.WatchRequest{Tile: "west", TimeoutMs: testTimeoutMs})
				requireNoError(t, err)
				if !stream.Receive() || stream.Msg().Events[0].Status != statusAgreed || stream.Msg().Events[0].Cells[0].Value.GetInteger() != position {
					t.Errorf("the watch began with %v and error %v, expected %d agreed", stream.Msg(), stream.Err(), position)
				}
				checkOwnerHeaders(t, stream.ResponseHeader(), cluster.west)
				cancel()
			}
			member.waitUntilIdle(t)
		}
		cluster.west.waitUntilIdle(t)
	})
}

func TestForwardedErrorsKeepTheirCodeAndOutcome(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		spare := startClusterWithOptions(t, clusterOptions{hasSpare: true}).spare
		result := spare.callJSON(t, "Write", formatValue("note", `{"text": ""}, "precondition": {"versions": [{"timestamp": "1", "origin": "west"}]}`))
		if result.checkRefusal(t, connect.CodeFailedPrecondition, "precondition"); result.header.Get(sheafv1.OwnerHeader)+result.header.Get(sheafv1.NotOwnerHeader) != "" {
			t.Errorf("a failed precondition has the headers %v, which would redirect its client", result.header)
		}
		spare.callJSON(t, "Write", formatValue("speed", `{"integer": "1"}`)).checkRefusal(t, connect.CodeNotFound, `field "speed"`)
		spare.callJSON(t, "ReadOverlap", `{"tile": "west", "overlap": "x"}`).checkError(t, connect.CodeNotFound, `no overlap "x"`)
		written, err := spare.client.Write(t.Context(), newWestRequest(newPositionWrite("train", 1)))
		requireNoError(t, err)
		for _, session := range []string{"x", written.Session} {
			spare.callJSON(t, "ReadTile", fmt.Sprintf(`{"tile": "east", "session": %q}`, session)).checkError(t, connect.CodeInvalidArgument, "session")
		}
		stream, err := spare.client.Watch(t.Context(), &sheafv1.WatchRequest{Tile: "west", Overlaps: []string{"x"}})
		requireNoError(t, err)
		if stream.Receive() || connect.CodeOf(stream.Err()) != connect.CodeNotFound {
			t.Errorf("the watch ended with %v, expected not_found", stream.Err())
		}
	})
}

func TestLargestRequestIsForwarded(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		spare, request := startClusterWithOptions(t, clusterOptions{hasSpare: true}).spare, newWestRequest()
		for index := range 64 {
			request.Writes = append(request.Writes, newNoteWrite(fmt.Sprint(index), strings.Repeat("t", 64<<10)))
		}
		request.Writes[0] = newNoteWrite("0", strings.Repeat("t", 64<<10-(proto.Size(request)-codec.MaxRequestBytes)))
		if _, err := spare.client.Write(t.Context(), request); proto.Size(request) != codec.MaxRequestBytes || err != nil {
			t.Errorf("a request of %d bytes failed with %v, expected that %d bytes are admitted", proto.Size(request), err, codec.MaxRequestBytes)
		}
	})
}

func TestForwardingUsesTheCallersToken(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true, credentialsDirectory: t.TempDir()})
		reader, writer := cluster.readAuthorization(t, "read.token"), cluster.readAuthorization(t, "write.token")
		cluster.spare.callJSON(t, "Write", formatRequest(validWrite), reader...).checkRefusal(t, connect.CodePermissionDenied, "write token")
		cluster.spare.callJSON(t, "DeclareLost", `{"machine": "m0"}`, writer...).checkRefusal(t, connect.CodePermissionDenied, "admin.token")
		cluster.west.sendHTTP(t, sheafv1connect.ForwardServiceForwardWritesProcedure, "{}", reader...).checkRefusal(t, connect.CodePermissionDenied, "write token")
		cluster.west.sendHTTP(t, sheafv1connect.ForwardServiceForwardWatchProcedure, "{}").checkRefusal(t, connect.CodeUnauthenticated, "Authorization")
		checkOwnerHeaders(t, cluster.spare.callJSON(t, "Write", formatRequest(validWrite), writer...).header, cluster.west)
		checkOwnerHeaders(t, cluster.spare.callJSON(t, "ReadTile", `{"tile": "west"}`, reader...).header, cluster.west)
	})
}

// readAuthorization returns the name and the value of the header for a token file.
func (c *testCluster) readAuthorization(t *testing.T, name string) []string {
	token, err := os.ReadFile(filepath.Join(c.credentialsDirectory, name))
	requireNoError(t, err)
	return []string{"Authorization", "Bearer " + strings.TrimSpace(string(token))}
}

func TestNodeThatMustNotForwardNamesTheOwner(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		for _, member := range []*testNode{cluster.central, cluster.spare} {
			for method, body := range map[string]string{"Write": formatRequest(validWrite), "ReadTile": `{"tile": "west", "allowStale": true}`} {
				result := member.callJSON(t, method, body, sheafv1.ForwardHeader, sheafv1.ForwardNever)
				address := cluster.west.local.Self.ClientAddress
				if result.checkError(t, connect.CodeFailedPrecondition, address); result.header.Get(sheafv1.OwnerHeader) != address || result.header.Get(sheafv1.NotOwnerHeader) != "true" {
					t.Errorf("%s has the headers %v, expected a redirection to %s", method, result.header, address)
				}
			}
		}
	})
}

func TestNodesThatNameEachOtherAsOwnerDoNotLoop(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.central.server.forwarder.OwnerTimeout = forward.BriefOwnerTimeout
		for _, pair := range [][2]*testNode{{cluster.central, cluster.east}, {cluster.east, cluster.central}} {
			pair[0].owners.Learn(pair[0].getTileOwner("west"), node.Ownership{Node: pair[1].local.Self, Epoch: 1 << 60})
		}
		cluster.central.callJSON(t, "Write", formatRequest(validWrite)).checkRefusal(t, connect.CodeUnavailable, "no owner in reach")
		if metrics := cluster.east.sendHTTP(t, "/metrics", "").body; strings.Contains(metrics, "sheaf_forwarded_requests_total{") {
			t.Error("the second node forwarded the request again")
		}
	})
}

// streamPositions writes ascending positions to one key of each of tiles, in turn on one stream. It calls isComplete
// after the responses to each position, and stops sending once that returns true. Each write that it has sent must
// commit and supersede the previous one.
func streamPositions(t *testing.T, member *testNode, tiles []string, isComplete func(sequence uint64) bool) {
	stream, err := member.client.WriteStream(t.Context())
	requireNoError(t, err)
	// A producer may have 128 requests in flight.
	window := make(chan struct{}, 100)
	var isStopped atomic.Bool
	go func() {
		for sequence := uint64(1); !isStopped.Load(); sequence++ {
			for _, tile := range tiles {
				request := newSequencedRequest(sequence, newPositionWrite(tile, int64(sequence)))
				request.Tile, request.Writes[0].Strip = tile, "line-a"
				if window <- (struct{}{}); stream.Send(request) != nil {
					return
				}
			}
		}
		_ = stream.CloseRequest()
	}()
	previous := map[string]*sheafv1.WriteResponse{}
	for sequence := uint64(1); ; sequence++ {
		for _, tile := range tiles {
			response, err := stream.Receive()
			if errors.Is(err, io.EOF) && isStopped.Load() && len(window) == 0 {
				member.waitUntilIdle(t)
				return
			}
			requireNoError(t, err)
			<-window
			if response.Error != nil || response.Results[0].Version.Origin != tile {
				t.Fatalf("write %d to %s gave %v, expected a commit", sequence, tile, response)
			}
			if last := previous[tile]; last != nil && (len(response.Results[0].Supersedes) != 1 || !proto.Equal(response.Results[0].Supersedes[0], last.Results[0].Version)) {
				t.Fatalf("write %d to %s gave %v, expected that it follows %v", sequence, tile, response, last)
			}
			previous[tile] = response
		}
		if isComplete(sequence) {
			isStopped.Store(true)
		}
	}
}

func TestForwardedStreamKeepsTheOrderOfEachTile(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		streamPositions(t, cluster.central, []string{"west", "central", "east"}, func(sequence uint64) bool { return sequence >= 2000 })
	})
}

// listOwnerFaults returns ways for the tile "west" to lose its owner, each with the node that the client calls.
func listOwnerFaults() map[string]func(*testing.T, *testCluster) (entry *testNode, fault func()) {
	return map[string]func(*testing.T, *testCluster) (entry *testNode, fault func()){
		"killed owner, through the spare": func(t *testing.T, c *testCluster) (*testNode, func()) { return c.spare, func() { c.west.kill(t) } },
		"frozen owner, through the spare": func(t *testing.T, c *testCluster) (*testNode, func()) { return c.spare, func() { c.west.freeze(t) } },
		"frozen owner, through a backup":  func(t *testing.T, c *testCluster) (*testNode, func()) { return c.central, func() { c.west.freeze(t) } },
		"the called node leaves": func(_ *testing.T, c *testCluster) (*testNode, func()) {
			return c.west, func() { c.west.Submit((*node.Node).BeginLeave) }
		},
	}
}

func TestStreamSurvivesChangesOfOwner(t *testing.T) {
	for name, test := range listOwnerFaults() {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster := startFailoverCluster(t)
				entry, fault := test(t, cluster)
				// A leaving owner serves until its successor has loaded the tile, which no count of writes bounds.
				const writeCountPerOwner = 1000
				successorWriteCount, deadline := 0, entry.Now()+time.Minute
				streamPositions(t, entry, []string{"west"}, func(sequence uint64) bool {
					switch owner := entry.getTileOwner("west").View.Load().Node; {
					case sequence == writeCountPerOwner:
						fault()
					case sequence > writeCountPerOwner && owner != nil && owner.ID != cluster.west.local.Self.ID:
						successorWriteCount++
					case entry.Now() > deadline:
						t.Fatalf("the tile has not moved after %d writes", sequence)
					}
					return successorWriteCount >= writeCountPerOwner
				})
			})
		})
	}
}

func TestWriteWithoutSequenceToSilentOwnerHasUnknownOutcome(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startFailoverCluster(t)
		cluster.west.freeze(t)
		result := cluster.spare.callJSON(t, "Write", formatRequest(validWrite))
		if result.checkError(t, connect.CodeUnavailable, "did not answer"); result.header.Get(sheafv1.OutcomeHeader) != "" {
			t.Errorf("headers are %v, expected no refusal", result.header)
		}
		if cells := cluster.spare.readWestCells(t, &sheafv1.ReadTileRequest{}); len(cells) != 0 {
			t.Errorf("the successor holds %v, expected that the write was not sent again", cells)
		}
	})
}

func TestWriteWithoutSequenceWaitsForTheSuccessorOfADeadOwner(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startFailoverCluster(t)
		cluster.west.kill(t)
		waitUntil(t, "the spare has no connection", func() bool {
			cluster.spare.server.peers.CloseIdleConnections()
			return cluster.spare.server.limits.dialedConnections.Usage.Load() == 0
		})
		if result := cluster.spare.callJSON(t, "Write", formatRequest(validWrite)); result.status != http.StatusOK {
			t.Errorf("the write gave %+v, expected status 200", result)
		}
	})
}

func TestRefusalAfterUnansweredAttemptIsNotReportedAsOne(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		cluster.spare.server.forwarder.OwnerTimeout = forward.BriefOwnerTimeout
		cluster.west.freeze(t)
		outcome := make(chan error)
		go func() {
			_, err := cluster.spare.client.Write(t.Context(), newSequencedRequest(1, newPositionWrite("train", 1)))
			outcome <- err
		}()
		waitUntil(t, "the write has reached the owner", func() bool { return cluster.west.server.limits.pendingWriteBytes.Usage.Load() > 0 })
		requireNoError(t, cluster.west.server.httpServer.Close())
		if failure, _ := errors.AsType[*connect.Error](<-outcome); failure == nil || failure.Code() != connect.CodeUnavailable || failure.Meta().Get(sheafv1.OutcomeHeader) != "" {
			t.Errorf("error %v, expected unavailable with an unknown outcome", failure)
		}
		cluster.spare.waitUntilIdle(t)
	})
}

func TestReplicaAnswersOnlyReadsThatAcceptIt(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		cluster.spare.server.forwarder.OwnerTimeout, cluster.central.server.forwarder.OwnerTimeout = time.Second, time.Second
		session := cluster.west.commitWrites(t, newPositionWrite("train", 1)).Session
		for _, backup := range []*testNode{cluster.central, cluster.east} {
			waitUntil(t, "the backup holds the write as committed", func() bool {
				return backup.callJSON(t, "ReadTile", fmt.Sprintf(`{"tile": "west", "session": %q}`, session), sheafv1.ForwardHeader, sheafv1.ForwardReplica).status == http.StatusOK
			})
		}
		cluster.west.kill(t)
		cluster.east.kill(t)
		for _, member := range []*testNode{cluster.spare, cluster.central} {
			member.callJSON(t, "ReadTile", `{"tile": "west"}`).checkError(t, connect.CodeUnavailable, "west")
			member.callJSON(t, "ReadTile", `{"tile": "west", "session": "f`+session[1:]+`"}`).checkError(t, connect.CodeUnavailable, "west")
			for _, option := range []string{`"allowStale": true`, fmt.Sprintf(`"session": %q`, session)} {
				result := member.callJSON(t, "ReadOverlap", `{"tile": "west", "overlap": "west-central", `+option+`}`)
				response := parseJSON(t, new(sheafv1.ReadOverlapResponse), result.body)
				if response.Reason != sheafv1.UnsettledReason_UNSETTLED_REASON_OWNER_UNCONFIRMED || len(response.Cells) != 1 || result.header.Get(sheafv1.OwnerHeader) != "" {
					t.Errorf("a read with %s gave %+v, expected the cell, unconfirmed and without an owner", option, result)
				}
			}
		}
	})
}

func TestForwardedWriteEndsWhileItsSilentOwnerKeepsTheTile(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		cluster.spare.server.forwarder.OwnerTimeout = forward.MinOwnerTimeout
		cluster.west.freeze(t)
		startTime := time.Now()
		_, err := cluster.spare.client.Write(t.Context(), newSequencedRequest(1, newPositionWrite("train", 1)))
		t.Logf("the write failed after %v", time.Since(startTime))
		if failure, _ := errors.AsType[*connect.Error](err); failure == nil || failure.Code() != connect.CodeUnavailable || failure.Meta().Get(sheafv1.OutcomeHeader) != "" {
			t.Errorf("error %v, expected unavailable with an unknown outcome", err)
		}
	})
}
