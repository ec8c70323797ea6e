package forward

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

// GenerationHeader holds a node's generation, in decimal, on the not_found with which it answers another node's LocateTile.
const GenerationHeader = "Sheaf-Generation"

// CurrentStateHeader is "true" on any answer to LocateTile if a controller has confirmed the node's state since its start.
const CurrentStateHeader = "Sheaf-Current-State"

// ClusterVersionHeader holds a node's cluster version, in decimal, on any answer to LocateTile. A finalization keeps the generation.
const ClusterVersionHeader = "Sheaf-Cluster-Version"

// confirmationPollInterval is the delay before a replica is asked again whose state a controller has not confirmed yet.
const confirmationPollInterval = 50 * time.Millisecond

// ConfirmGeneration reports whether a majority of the cluster state's replicas have no generation or cluster version after
// that of local, and none that answers in time has one. It asks them to locate tile, whose name does not affect the result.
// A replica counts only if it has a current state, as hasCurrentState says of this node, because any other may have lost its disk.
func (f *Forwarder) ConfirmGeneration(ctx context.Context, local *topology.Local, hasCurrentState func() bool, authorization, tile string) bool {
	ctx, cancel := context.WithTimeout(ctx, MinOwnerTimeout)
	defer cancel()
	replicas := local.StateRoute.Replicas
	answers := make(chan generationAnswer, len(replicas))
	for _, replica := range replicas {
		query := func() generationAnswer {
			if f.Owners.IsSelfNode(replica) {
				return generationAnswer{local.Generation, local.ClusterVersion, hasCurrentState()}
			}
			return f.queryGeneration(ctx, replica, authorization, tile)
		}
		go func() {
			answer := query()
			for answer.generation == local.Generation && !answer.isCurrent && wait.Sleep(ctx, confirmationPollInterval) == nil {
				answer = query()
			}
			answers <- answer
		}()
	}
	// Every answer is awaited, because a replica may hold the latest state without having installed it.
	confirmedCount := 0
	for range replicas {
		if received := <-answers; received.generation > local.Generation || received.clusterVersion > local.ClusterVersion {
			return false
		} else if received.isCurrent {
			confirmedCount++
		}
	}
	return confirmedCount > len(replicas)/2
}

// generationAnswer is the zero value if the replica has not answered.
type generationAnswer struct {
	generation uint64
	// clusterVersion is 0 from a release that does not report it.
	clusterVersion version.Cluster
	isCurrent      bool
}

func parseGenerationAnswer(generation uint64, header http.Header) generationAnswer {
	clusterVersion, _ := strconv.ParseUint(header.Get(ClusterVersionHeader), 10, 8)
	return generationAnswer{generation, version.Cluster(clusterVersion), header.Get(CurrentStateHeader) == "true"}
}

func (f *Forwarder) queryGeneration(ctx context.Context, replica *topology.Peer, authorization, tile string) generationAnswer {
	if f.Calls.Reserve(1) != nil {
		return generationAnswer{}
	}
	defer f.Calls.Release(1)
	call := &peer.Call{Address: replica.ClientAddress, Authorization: authorization}
	response, err := f.locateTile.CallUnary(call.Attach(ctx), connect.NewRequest(&sheafv1.LocateTileRequest{Tile: tile, TimeoutMs: 1}))
	if err == nil {
		return parseGenerationAnswer(response.Msg.Generation, response.Header())
	}
	if refusal, isCoded := errors.AsType[*connect.Error](err); isCoded {
		if generation, err := strconv.ParseUint(refusal.Meta().Get(GenerationHeader), 10, 64); err == nil {
			return parseGenerationAnswer(generation, refusal.Meta())
		}
	}
	return generationAnswer{}
}
