package forward

import (
	"context"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

// ConfirmGeneration reports whether a majority of the cluster state's replicas lack the named tile or have no
// generation after that of local, and none that answers in time has one.
func (f *Forwarder) ConfirmGeneration(ctx context.Context, local *topology.Local, authorization, tile string) bool {
	ctx, cancel := context.WithTimeout(ctx, MinOwnerTimeout)
	defer cancel()
	replicas := local.StateRoute.Replicas
	type answer struct{ isConfirmed, isLater bool }
	answers := make(chan answer, len(replicas))
	for _, replica := range replicas {
		switch {
		case f.Owners.IsSelfNode(replica):
			answers <- answer{isConfirmed: true}
		case f.Calls.Reserve(1) != nil:
			answers <- answer{}
		default:
			go func() {
				defer f.Calls.Release(1)
				call := &peer.Call{Address: replica.ClientAddress, Authorization: authorization}
				response, err := f.locateTile.CallUnary(call.Attach(ctx), connect.NewRequest(&sheafv1.LocateTileRequest{Tile: tile, TimeoutMs: 1}))
				answers <- answer{err == nil || connect.CodeOf(err) == connect.CodeNotFound, err == nil && response.Msg.Generation > local.Generation}
			}()
		}
	}
	// Every answer is awaited, because a replica may hold the latest state without having installed it.
	confirmedCount := 0
	for range replicas {
		if received := <-answers; received.isLater {
			return false
		} else if received.isConfirmed {
			confirmedCount++
		}
	}
	return confirmedCount > len(replicas)/2
}
