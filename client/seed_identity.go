package client

// Without credentials, nothing tells a cluster from a copy of it that has taken a stopped node's address. A new client therefore
// compares its seeds before it adopts an identity.

import (
	"context"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

const (
	maxComparedSeedCount = 9
	// seedComparisonTimeout bounds the wait for silent seeds while those that have answered are no majority.
	seedComparisonTimeout = time.Second
)

// seedIdentity holds the headers of one seed. origin is "" if it is unreachable, unconfirmed, or not of Config.ClusterID.
type seedIdentity struct{ address, origin string }

// chooseCluster makes the transport expect the cluster of a majority of sampled seeds, or else the only one that has answered.
func (c *Client) chooseCluster(ctx context.Context) error {
	seeds := drawAddresses(c.config.Seeds, maxComparedSeedCount)
	if c.transport.credentials != nil || len(seeds) < 2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(seedComparisonTimeout, c.config.ResponseTimeout))
	defer cancel()
	replies := make(chan seedIdentity, len(seeds))
	for _, address := range seeds {
		go func() { replies <- c.transport.fetchIdentity(ctx, address) }()
	}
	var distinct []seedIdentity
	countsByOrigin := map[string]int{}
	for range seeds {
		reply := <-replies
		if reply.origin == "" {
			continue
		}
		if countsByOrigin[reply.origin]++; countsByOrigin[reply.origin] > len(seeds)/2 {
			distinct = []seedIdentity{reply}
			break
		} else if countsByOrigin[reply.origin] == 1 {
			distinct = append(distinct, reply)
		}
	}
	if len(distinct) > 1 {
		return newCodedError(connect.CodeFailedPrecondition, "the node at %s belongs to a cluster of origin %q, and the one at %s to another, of origin %q; "+
			"name only addresses of the intended cluster", distinct[0].address, distinct[0].origin, distinct[1].address, distinct[1].origin)
	}
	if len(distinct) == 1 {
		c.transport.clusterOrigin.Store(&distinct[0].origin)
	}
	return nil
}

// fetchIdentity calls GetTopology, for which a node that has just started waits until a peer has confirmed its origin.
func (t *transport) fetchIdentity(ctx context.Context, address string) seedIdentity {
	url := t.formatBaseURL(address) + sheafv1connect.SheafServiceGetTopologyProcedure
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(`{"maxTileCount": 1}`))
	if err != nil {
		return seedIdentity{}
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := t.roundTrip(request)
	if err != nil {
		return seedIdentity{}
	}
	defer response.Body.Close()
	if t.checkCluster(response.Header.Get(sheafv1.ClusterIDHeader)) != nil {
		return seedIdentity{}
	}
	return seedIdentity{address, response.Header.Get(sheafv1.ClusterOriginHeader)}
}
