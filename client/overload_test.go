package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// overloadedCluster is two replicas of many tiles. Each names no other owner, and gives one answer to every read.
type overloadedCluster struct {
	topology   *sheafv1.GetTopologyResponse
	readAnswer multiplex.Frame
	// upgradeDelay holds the nanoseconds for which each upgrade waits.
	upgradeDelay atomic.Int64
	// readCount counts the reads on multiplexed connections, and gatewayCallCount those in ordinary calls.
	readCount, gatewayCallCount atomic.Int64
	topologyRequestCount        atomic.Int64
	// isDisconnected fails all dials of the client, and isOwnerDisconnected those of the owner.
	isDisconnected, isOwnerDisconnected atomic.Bool
}

func connectToOverloadedCluster(t *testing.T, tileCount int, kind multiplex.Kind, answer proto.Message) (*overloadedCluster, *client.Client) {
	payload, err := proto.Marshal(answer)
	if err != nil {
		t.Fatal(err)
	}
	c := &overloadedCluster{topology: &sheafv1.GetTopologyResponse{Generation: 1}, readAnswer: multiplex.Frame{Kind: kind, Payload: payload}}
	for _, name := range []string{"n0", "n1"} {
		c.topology.Nodes = append(c.topology.Nodes, &sheafv1.NodeRoute{Name: name, ClientAddress: startHTTPServer(t, c)})
	}
	for index := range tileCount {
		tile := &sheafv1.TileRoute{Name: fmt.Sprint(index), Node: "n0", Owner: "n0", Epoch: 1, Replicas: []string{"n0", "n1"}}
		c.topology.Tiles = append(c.topology.Tiles, tile)
	}
	return c, connectInMemory(t, client.Config{Seeds: []string{c.topology.Nodes[0].ClientAddress}, DialContext: c.dial})
}

func (c *overloadedCluster) dial(ctx context.Context, network, address string) (net.Conn, error) {
	if c.isDisconnected.Load() || c.isOwnerDisconnected.Load() && address == c.topology.Nodes[0].ClientAddress {
		return nil, &net.OpError{Op: "dial", Net: network, Err: syscall.ENETUNREACH}
	}
	return memnet.Dial(ctx, network, address)
}

func (c *overloadedCluster) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case sheafv1connect.SheafServiceGetTopologyProcedure:
		c.topologyRequestCount.Add(1)
		data, _ := proto.Marshal(c.topology)
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(data)
	case multiplex.Path:
		if wait.Sleep(request.Context(), time.Duration(c.upgradeDelay.Load())) == nil {
			c.serveFrames(writer)
		}
	default:
		c.gatewayCallCount.Add(1)
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
}

func (c *overloadedCluster) serveFrames(writer http.ResponseWriter) {
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return
	}
	defer connection.Close()
	var writeLock wait.Lock
	_, err = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", multiplex.Protocol)
	for frames := multiplex.NewReader(buffers, multiplex.MaxRequestBytes); err == nil; {
		var frame multiplex.Frame
		frame, err = frames.ReadFrame()
		answer := multiplex.Frame{Kind: multiplex.KindResponse}
		if frame.Kind == multiplex.KindReadOverlap {
			c.readCount.Add(1)
			answer = c.readAnswer
		}
		answer.CallID = frame.CallID
		time.AfterFunc(10*time.Millisecond, func() {
			writeLock.Lock()
			defer writeLock.Unlock()
			_, _ = connection.Write(multiplex.AppendFrame(nil, answer))
		})
	}
}

func TestRefusedReadsAreRetriedAtABoundedRate(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const callCount, retriesPerSecond = 2000, 200
		cluster, store := connectToOverloadedCluster(t, 1, multiplex.KindError, &sheafv1.WriteError{Code: connect.CodeResourceExhausted.String()})
		var calls sync.WaitGroup
		startTime := time.Now()
		for index := range callCount {
			calls.Go(func() {
				_, err := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "0", Overlap: fmt.Sprint(index)})
				if connect.CodeOf(err) != connect.CodeResourceExhausted {
					t.Errorf("the read ended with %v, expected resource_exhausted", err)
				}
			})
		}
		calls.Wait()
		duration := time.Since(startTime)
		retryCount, expected := cluster.readCount.Load()-callCount, int64(retriesPerSecond*duration.Seconds())
		if retryCount > expected+1 || retryCount < expected/2 || duration < 9*time.Second || duration > 11*time.Second {
			t.Errorf("%d retries were made in %v, expected about %d in RetryTimeout", retryCount, duration, expected)
		}
	})
}

func TestTilesOfALateOwnerShareTheirProbes(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const tileCount, duration = 80, 5 * time.Second
		answer := &sheafv1.ReadOverlapResponse{Reason: sheafv1.UnsettledReason_UNSETTLED_REASON_OWNER_UNCONFIRMED}
		cluster, store := connectToOverloadedCluster(t, tileCount, multiplex.KindResponse, answer)
		var calls sync.WaitGroup
		for index := range tileCount {
			calls.Go(func() {
				for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(200 * time.Millisecond) {
					if _, err := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: fmt.Sprint(index), Overlap: "o"}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		calls.Wait()
		if actual, expected := cluster.gatewayCallCount.Load(), int64(2); actual == 0 || actual > expected {
			t.Errorf("the tiles made %d probes through gateways, expected 1 to %d", actual, expected)
		}
	})
}

func TestLateOwnerCausesNoTopologyRequestWhileABackupIsConnected(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		const tileCount = 20
		cluster, store := connectToOverloadedCluster(t, tileCount, multiplex.KindError, &sheafv1.WriteError{Code: connect.CodeUnavailable.String()})
		var calls sync.WaitGroup
		for index := range tileCount {
			calls.Go(func() {
				_, err := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: fmt.Sprint(index), Overlap: "o"})
				if connect.CodeOf(err) != connect.CodeUnavailable {
					t.Errorf("the read ended with %v, expected unavailable", err)
				}
			})
		}
		calls.Wait()
		if actual := cluster.topologyRequestCount.Load(); actual != 1 {
			t.Errorf("the client requested the topology %d times, expected only the first request", actual)
		}
	})
}

func TestSlowHandshakeOpensNoGatewayUnlessItTimesOut(t *testing.T) {
	for upgradeDelay, isProbed := range map[time.Duration]bool{2 * time.Second: false, time.Minute: true} {
		t.Run(upgradeDelay.String(), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster, store := connectToOverloadedCluster(t, 1, multiplex.KindResponse, &sheafv1.ReadOverlapResponse{})
				cluster.upgradeDelay.Store(int64(upgradeDelay))
				_, err := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "0", Overlap: "o"})
				if count := cluster.gatewayCallCount.Load(); (count > 0) != isProbed || (err != nil) != isProbed {
					t.Errorf("a handshake of %v caused %d probes through gateways and the error %v", upgradeDelay, count, err)
				}
			})
		})
	}
}

// The probes of a tile are due 500 ms apart, so some of the outages end just before one.
func TestReconnectionOpensNoGateway(t *testing.T) {
	for outage := 399 * time.Millisecond; outage < 2*time.Second; outage += 100 * time.Millisecond {
		t.Run(outage.String(), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				cluster, store := connectToOverloadedCluster(t, 1, multiplex.KindResponse, &sheafv1.ReadOverlapResponse{})
				cluster.upgradeDelay.Store(int64(50 * time.Millisecond))
				cluster.isDisconnected.Store(true)
				time.AfterFunc(outage, func() { cluster.isDisconnected.Store(false) })
				_, err := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "0", Overlap: "o"})
				if count := cluster.gatewayCallCount.Load(); count > 0 || err != nil {
					t.Errorf("an outage of %v caused %d probes through gateways and the error %v, expected neither", outage, count, err)
				}
			})
		})
	}
}

func TestReconnectedOwnerThatServesNothingIsProbedThroughAGateway(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster, store := connectToOverloadedCluster(t, 1, multiplex.KindError, &sheafv1.WriteError{Code: connect.CodeUnavailable.String()})
		cluster.isDisconnected.Store(true)
		time.AfterFunc(time.Second, func() { cluster.isDisconnected.Store(false) })
		_, err := store.ReadOverlap(t.Context(), &sheafv1.ReadOverlapRequest{Tile: "0", Overlap: "o"})
		if count := cluster.gatewayCallCount.Load(); count == 0 || connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("the read made %d probes through gateways and ended with %v, expected a probe and unavailable", count, err)
		}
	})
}

func TestFailedDialOfTheOwnerDelaysNoProbe(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster, store := connectToOverloadedCluster(t, 1, multiplex.KindResponse, &sheafv1.ReadOverlapResponse{})
		cluster.isOwnerDisconnected.Store(true)
		ctx, cancel := context.WithTimeout(t.Context(), 510*time.Millisecond)
		defer cancel()
		_, err := store.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{Tile: "0", Overlap: "o"})
		if count := cluster.gatewayCallCount.Load(); count != 1 || err == nil {
			t.Errorf("the read made %d probes through gateways in 510 ms and ended with %v, expected 1 and an error", count, err)
		}
	})
}
