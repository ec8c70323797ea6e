package forward

import (
	"context"
	"errors"
	"strconv"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

// GenerationHeader holds a node's generation, in decimal, on the not_found with which it answers another node's LocateTile.
const GenerationHeader = "Sheaf-Generation"

// ConfirmGeneration reports whether a majority of the cluster state's replicas have no generation after that of local,
// and none that answers in time has one. It asks them to locate tile, whose name does not affect the result.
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
				generation, isAnswered := readGeneration(response, err)
				answers <- answer{isAnswered, generation > local.Generation}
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

func readGeneration(response *connect.Response[sheafv1.LocateTileResponse], err error) (generation uint64, isAnswered bool) {
	if err == nil {
		return response.Msg.Generation, true
	}
	if refusal, isCoded := errors.AsType[*connect.Error](err); isCoded {
		generation, err = strconv.ParseUint(refusal.Meta().Get(GenerationHeader), 10, 64)
	}
	return generation, err == nil
}
