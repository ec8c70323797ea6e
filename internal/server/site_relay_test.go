package server

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func (n *testNode) deliver(destination *testNode, payload []byte) {
	if n.unreachable.Load() != destination || n.cutsOnlyConnections.Load() {
		destination.Submit(func(receiver *node.Node) { receiver.Receive(n.local.Self.ID, payload) })
	}
}

func (n *testNode) isUnreachable(address string) bool {
	unreachable := n.unreachable.Load()
	return unreachable != nil && unreachable.local.Self.ClientAddress == address
}

// cuttableConnection loses all that is written from the first cut on, like one that is in TCP's backoff afterwards.
type cuttableConnection struct {
	net.Conn
	isCut  func() bool
	wasCut bool
	// onLoss, unless it holds nil, gets the lost data.
	onLoss *atomic.Pointer[func(net.Conn, []byte)]
}

func (c *cuttableConnection) Write(data []byte) (int, error) {
	c.wasCut = c.wasCut || c.isCut()
	if c.wasCut {
		if onLoss := c.onLoss.Load(); onLoss != nil {
			(*onLoss)(c.Conn, data)
		}
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (n *testNode) dialNode(ctx context.Context, network, address string) (net.Conn, error) {
	if n.isUnreachable(address) {
		select {
		case <-ctx.Done():
		case <-time.After(peer.DialTimeout):
		}
		return nil, context.DeadlineExceeded
	}
	connection, err := memnet.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return &cuttableConnection{Conn: connection, onLoss: &n.onLoss, isCut: func() bool { return n.isUnreachable(address) }}, nil
}

func requireWithin(t *testing.T, limit time.Duration, description string, action func()) {
	t.Helper()
	start := time.Now()
	action()
	if elapsed := time.Since(start); elapsed > limit {
		t.Errorf("%s took %v, expected at most %v", description, elapsed, limit)
	}
}

// receiveAgreedPosition accepts a snapshot, with which a watch may resume.
func receiveAgreedPosition(t *testing.T, stream *watchStream, expected int64) {
	t.Helper()
	var actual int64
	for stream.Receive() {
		for _, event := range stream.Msg().Events {
			for _, received := range event.Cells {
				actual = received.Value.GetInteger()
			}
			if actual == expected && isAgreed(event) {
				return
			}
		}
	}
	t.Fatalf("the watch ended with %v at position %d, expected an agreed event with %d", stream.Err(), actual, expected)
}

func TestForwardedCallsCrossTheThirdSite(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSites: true, failsOver: true})
		entry, owner := cluster.east, cluster.west
		epoch := owner.getTileOwner("west").View.Load().Epoch
		stream := entry.watchWest(t, &sheafv1.WatchRequest{})
		var sequence uint64
		checkCalls := func() {
			sequence++
			_, err := entry.client.Write(t.Context(), newSequencedRequest(sequence, newPositionWrite("train", int64(sequence))))
			requireNoError(t, err)
			if cells := entry.readWestCells(t, &sheafv1.ReadTileRequest{}); len(cells) != 1 || cells[0].Value.GetInteger() != int64(sequence) {
				t.Errorf("cells are %v, expected position %d", cells, sequence)
			}
			receiveAgreedPosition(t, stream, int64(sequence))
			status, err := entry.client.GetClusterStatus(t.Context(), &sheafv1.GetClusterStatusRequest{})
			requireNoError(t, err)
			if len(status.UnreachableNodes) > 0 {
				t.Errorf("unreachable nodes are %v, expected none", status.UnreachableNodes)
			}
		}
		checkCalls()
		entry.unreachable.Store(owner)
		owner.unreachable.Store(entry)
		requireWithin(t, time.Second, "the calls after the cut", checkCalls)
		time.Sleep(transferTimeout + time.Second)
		requireWithin(t, 100*time.Millisecond, "the calls during the cut", checkCalls)
		metrics := entry.sendHTTP(t, "/metrics", "").body
		for _, expected := range []string{
			fmt.Sprintf("sheaf_relayed_peers{peer_site=%q} 1", owner.local.Self.Site),
			fmt.Sprintf("sheaf_relayed_peers{peer_site=%q} 0", cluster.central.local.Self.Site),
			"sheaf_temporary_replicas 0", "sheaf_displaced_tiles 0",
		} {
			if !strings.Contains(metrics, expected) {
				t.Errorf("/metrics lacks %q", expected)
			}
		}

		entry.unreachable.Store(nil)
		owner.unreachable.Store(nil)
		time.Sleep(4 * time.Second)
		cluster.central.unreachable.Store(owner)
		requireWithin(t, time.Second, "the calls after the cut of the former relay's link", checkCalls)
		if actual := owner.getTileOwner("west").View.Load().Epoch; actual != epoch {
			t.Errorf("owner epoch is %d, expected still %d", actual, epoch)
		}
	})
}

// K311. A connection in memory has no acknowledgements, so only its ping timeout and the next dial show the cut.
func TestCallsCrossTheThirdSiteWhileOnlyConnectionsAreCut(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSites: true, failsOver: true})
		entry, owner := cluster.east, cluster.west
		stream := entry.watchWest(t, &sheafv1.WatchRequest{})
		var sequence uint64
		// countFailures writes ten times a second.
		countFailures := func(duration time.Duration) (failureCount int) {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
				sequence++
				if _, err := entry.client.Write(t.Context(), newSequencedRequest(sequence, newPositionWrite("train", int64(sequence)))); err != nil {
					failureCount++
				}
			}
			return failureCount
		}
		requireService := func(duration time.Duration, relayedPeerCount int) {
			t.Helper()
			if failureCount := countFailures(duration); failureCount > 0 {
				t.Fatalf("%d writes have failed, expected none", failureCount)
			}
			receiveAgreedPosition(t, stream, int64(sequence))
			expected := fmt.Sprintf("sheaf_relayed_peers{peer_site=%q} %d", owner.local.Self.Site, relayedPeerCount)
			if !strings.Contains(entry.sendHTTP(t, "/metrics", "").body, expected) {
				t.Fatalf("/metrics lacks %q", expected)
			}
		}
		requireService(time.Second, 0)
		entry.cutsOnlyConnections.Store(true)
		entry.unreachable.Store(owner)
		countFailures(6 * time.Second)
		requireService(10*time.Second, 1)
		entry.unreachable.Store(nil)
		requireService(5*time.Second, 0)

		// The relay's link fails during the hold time.
		entry.unreachable.Store(owner)
		countFailures(6 * time.Second)
		requireService(time.Second, 1)
		entry.unreachable.Store(cluster.central)
		countFailures(time.Second)
		requireService(time.Second, 0)
	})
}

// K445 and K446.
func TestOnlyRelayOfCallsIsRequiredUntilTheCutEnds(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSites: true, failsOver: true})
		entry, owner, relay := cluster.east, cluster.west, cluster.central.local.Self
		entry.cutsOnlyConnections.Store(true)
		entry.unreachable.Store(owner)
		entry.callJSON(t, "ReadTile", `{"tile": "west"}`)
		time.Sleep(10 * time.Second)
		checkAdvice := func(isRequired bool) {
			t.Helper()
			status, err := entry.client.GetNodeStatus(t.Context(), &sheafv1.GetNodeStatusRequest{})
			requireNoError(t, err)
			for _, name := range []string{relay.Machine, relay.Site} {
				if reason := status.RequiredMachines[name]; strings.Contains(reason, "only through node") != isRequired {
					t.Errorf("the reason for %q is %q, expected the relay to be required: %t", name, reason, isRequired)
				}
			}
		}
		checkAdvice(true)

		// No call follows the heal.
		entry.unreachable.Store(nil)
		for range 2 {
			time.Sleep(5 * time.Second)
			entry.sendHTTP(t, "/metrics", "")
		}
		checkAdvice(false)
	})
}

func TestLimitedTokenFindsARelayForItsCalls(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := &securedCluster{testCluster: startClusterWithOptions(t, clusterOptions{credentialsDirectory: t.TempDir(), hasSites: true}), t: t}
		c.admin = c.connect(client.Config{})
		bearer := formatBearer(c.createToken(&sheafv1.Token{Name: "west-only", Role: "read", Tiles: []string{"west"}}))
		c.east.cutsOnlyConnections.Store(true)
		c.east.unreachable.Store(c.west)
		requireWithin(t, 6*time.Second, "the read", func() {
			if result := c.east.callJSON(t, "ReadTile", `{"tile": "west"}`, bearer...); result.status != http.StatusOK {
				t.Errorf("status %d and body %s, expected a response", result.status, result.body)
			}
		})
	})
}

func TestRelayRefusesCallsThatItCannotPassOn(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSites: true})
		nodeHeader := peer.GetCluster(cluster.central.owners.Topology()).String()
		for _, headers := range [][]string{
			{peer.RelayHeader, "n0"},
			{peer.RelayHeader, "n1", "Sheaf-Cluster", nodeHeader, "Sheaf-Max-Cluster-Version", "6"},
			{peer.RelayHeader, "unknown", "Sheaf-Cluster", nodeHeader, "Sheaf-Max-Cluster-Version", "6"},
		} {
			result := cluster.central.callJSON(t, "GetNodeStatus", "{}", headers...)
			if result.status != http.StatusBadGateway || result.header.Get(peer.RelayFailureHeader) == "" {
				t.Errorf("headers %q get status %d and %v, expected the failure of a relay", headers, result.status, result.header)
			}
		}
	})
}
