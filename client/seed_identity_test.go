package client_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// listStoppedNodes adds nodes to the topology of n, whose addresses others have taken.
func (n *fakeNode) listStoppedNodes(others ...*fakeNode) {
	n.update(func() {
		n.topology = proto.CloneOf(n.topology)
		for _, other := range others {
			n.topology.Nodes = append(n.topology.Nodes, &sheafv1.NodeRoute{Name: "stopped-" + other.name, ClientAddress: other.address})
		}
	})
}

// K281: the client wrote to the other cluster, which had most of the addresses.
func TestClientJoinsNoMajorityThatLacksASeed(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		own, foreign := startFakeNode(t), startFakeCluster(t, 2)
		own.clusterOrigin.Store(new("a1"))
		foreign[0].clusterOrigin.Store(new("b2"))
		config := client.Config{Seeds: []string{foreign[0].address, foreign[1].address, own.address}, DialContext: memnet.Dial}
		if store, err := client.Connect(t.Context(), config); err == nil {
			store.Close()
			t.Error("Connect succeeded although neither cluster lists every seed")
		}
		own.listStoppedNodes(foreign...)
		// K453: the file's own cluster may be the one that was given up.
		if store, err := client.Connect(t.Context(), config); err == nil {
			store.Close()
			t.Error("Connect succeeded although only a minority lists every seed")
		}
	})
}

// The first seed is of another cluster with the same cluster_id, and answers first.
func TestClientJoinsTheClusterOfMostSeeds(t *testing.T) {
	t.Run("both list every seed", func(t *testing.T) { checkJoinOfMostSeeds(t, true) })
	t.Run("only the majority lists every seed", func(t *testing.T) { checkJoinOfMostSeeds(t, false) })
}

func checkJoinOfMostSeeds(t *testing.T, isListedByForeignNode bool) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		nodes, foreign := startFakeCluster(t, 2), startFakeNode(t)
		nodes[0].listStoppedNodes(foreign)
		if isListedByForeignNode {
			foreign.listStoppedNodes(nodes...)
		}
		nodes[0].clusterOrigin.Store(new("a1"))
		foreign.clusterOrigin.Store(new("b2"))
		config := client.Config{Seeds: []string{foreign.address, nodes[0].address, nodes[1].address}}
		config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != foreign.address {
				time.Sleep(20 * time.Millisecond)
			}
			return memnet.Dial(ctx, network, address)
		}
		if _, err := connectInMemory(t, config).Write(t.Context(), tileName, newWrite("k", 1)); err != nil || len(nodes[0].getHistory("k")) != 1 {
			t.Errorf("the error is %v, and the other cluster has the values %v; expected neither", err, foreign.getHistory("k"))
		}

		config.Seeds = config.Seeds[:2]
		store, err := client.Connect(t.Context(), config)
		if err == nil {
			store.Close()
		}
		if err == nil || !strings.Contains(err.Error(), foreign.address) || !strings.Contains(err.Error(), nodes[0].address) {
			t.Errorf("with one seed of each cluster the error is %v, expected one that names both", err)
		}
	})
}
