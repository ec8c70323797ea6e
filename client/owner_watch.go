package client

import (
	"sync/atomic"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// maxReconnectDelay is shorter than the time from a node's restart until its tiles return to it.
	maxReconnectDelay = time.Second
	// maxFirstConnectDelay applies to a node that has never answered, like all that are behind a load balancer.
	maxFirstConnectDelay = 30 * time.Second
)

// ownerWatch is a WatchOwners call to one node, which is repeated while the topology lists the node. It
// shares the connection of that node's watches, which is therefore open before they move there.
type ownerWatch struct{ isConnected atomic.Bool }

// followNodes starts the owner watches that are missing.
func (r *router) followNodes(addresses []string) {
	for _, address := range addresses {
		watch := new(ownerWatch)
		if _, isStarted := r.ownerWatches.LoadOrStore(address, watch); !isStarted {
			go r.runOwnerWatch(address, watch)
		}
	}
}

// isConnected reports whether the node at address is known to be reachable.
func (r *router) isConnected(address string) bool {
	watch, isStarted := r.ownerWatches.Load(address)
	return isStarted && watch.(*ownerWatch).isConnected.Load()
}

func (r *router) runOwnerWatch(address string, watch *ownerWatch) {
	defer r.ownerWatches.Delete(address)
	retry := backoff{maxDelay: maxFirstConnectDelay}
	for r.ctx.Err() == nil && r.table.Load().hasNode(address) {
		if r.receiveOwners(address, watch); watch.isConnected.Swap(false) {
			retry = backoff{maxDelay: maxReconnectDelay}
		}
		_ = wait.Sleep(r.ctx, retry.takeDelay()) // The loop checks the context.
	}
}

// receiveOwners runs one call until it fails.
func (r *router) receiveOwners(address string, watch *ownerWatch) {
	stream, err := openStream(r.ctx, r.client, endpoint{address: address}, multiplex.KindWatchOwners,
		&sheafv1.WatchOwnersRequest{}, sheafv1connect.SheafServiceClient.WatchOwners)
	if err != nil {
		return
	}
	defer stream.Close()
	for stream.Receive() {
		watch.isConnected.Store(true)
		table, response := r.table.Load(), stream.Msg()
		r.offerPlacements(address, response.Generation, response.Routes)
		for _, owner := range response.Owners {
			if route := table.routesByTile[owner.Tile]; route != nil {
				route.offerOwner(owner.ClientAddress, owner.Epoch)
				route.handleConnected(address)
			}
		}
	}
}
