package dev

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const (
	// A district has one in nodesPerDistrictNode of the nodes.
	nodesPerDistrictNode = 3
	// maxListedNodeCount keeps a message about a large district short.
	maxListedNodeCount = 8
)

// faultInjector applies the dashboard's faults, and knows which node can still survey the cluster.
type faultInjector struct {
	cluster *localcluster.Cluster
	network *railNetwork
	store   *client.Client

	// faultMutex admits one fault at a time, so that two wipes cannot both pass the redundancy check.
	faultMutex sync.Mutex

	mutex    sync.Mutex
	observer *localcluster.Node
}

func newFaultInjector(cluster *localcluster.Cluster, network *railNetwork, store *client.Client) *faultInjector {
	return &faultInjector{cluster: cluster, network: network, store: store, observer: cluster.Nodes()[0]}
}

// selectObserver returns the node that answers the dashboard. It changes only when it is paused or
// down. A cut does not matter: surveys use the client ports, so the page sees both sides of it.
func (f *faultInjector) selectObserver() *localcluster.Node {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.replaceObserver(nil)
	return f.observer
}

// replaceObserver moves the observer to a healthy node other than excluded, if it needs to and can.
// The caller holds mutex.
func (f *faultInjector) replaceObserver(excluded *localcluster.Node) {
	isHealthy := func(node *localcluster.Node) bool {
		return node != excluded && node.IsRunning() && !node.IsPaused()
	}
	if isHealthy(f.observer) {
		return
	}
	nodes := f.cluster.Nodes()
	if index := slices.IndexFunc(nodes, isHealthy); index >= 0 {
		f.observer = nodes[index]
	}
}

// applyFault performs action at tile, or at a random tile if that is empty, and says what it did.
func (f *faultInjector) applyFault(ctx context.Context, action, tile string) (string, error) {
	f.faultMutex.Lock()
	defer f.faultMutex.Unlock()
	if action == "heal" {
		return f.healCluster(), nil
	}
	if tile == "" && len(f.network.Routes) > 0 {
		tile = f.network.Routes[rand.IntN(len(f.network.Routes))].Tile
	}
	route := f.network.RoutesByTile[tile]
	if route == nil {
		return "", fmt.Errorf("tile %q is not in the topology", tile)
	}
	node := f.cluster.Node(route.Node.Name)
	switch action {
	case "cut":
		return f.cutOffDistrict(tile)
	case "pause":
		localcluster.Group{node}.Pause()
		return fmt.Sprintf("Paused node %s, which owns %s.", node.Name(), tile), nil
	case "wipe":
		return f.wipeNode(ctx, node)
	default:
		return "", fmt.Errorf(`action is %q, expected "cut", "pause", "wipe" or "heal"`, action)
	}
}

func (f *faultInjector) cutOffDistrict(tile string) (string, error) {
	if f.cluster.Network() == nil {
		return "", errors.New("cutting off needs the relay, which is off because the topology has too many nodes or peer addresses other than IPv4 loopback")
	}
	names := f.network.listNearestNodes(tile, max(1, len(f.network.Nodes)/nodesPerDistrictNode))
	f.cluster.Network().Isolate(names)
	list := strings.Join(names[:min(len(names), maxListedNodeCount)], ", ")
	if len(names) > maxListedNodeCount {
		list += fmt.Sprintf(" and %d more", len(names)-maxListedNodeCount)
	}
	return fmt.Sprintf("Cut off the district around %s: %s.", tile, list), nil
}

// wipeNode refuses unless redundancy is restored, because a second lost disk can lose acknowledged writes.
func (f *faultInjector) wipeNode(ctx context.Context, node *localcluster.Node) (string, error) {
	status, err := f.store.Service(f.selectObserver().ClientAddress()).GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{})
	if err != nil {
		return "", fmt.Errorf("check redundancy before wiping node %s: %w", node.Name(), err)
	}
	if !status.RedundancyRestored {
		return "", fmt.Errorf("node %s was not wiped: redundancy is reduced, so that could lose acknowledged writes; heal first", node.Name())
	}
	f.mutex.Lock()
	f.replaceObserver(node)
	f.mutex.Unlock()
	if err := (localcluster.Group{node}).Wipe(); err != nil {
		return "", err
	}
	return fmt.Sprintf("Killed node %s and deleted its data. It restarts and recovers from its backups.", node.Name()), nil
}

func (f *faultInjector) healCluster() string {
	if network := f.cluster.Network(); network != nil {
		network.Heal()
	}
	f.cluster.Nodes().Resume()
	return "Reconnected and resumed every node."
}
