package client

// Without credentials, nothing tells a cluster from a copy of it that has taken a stopped node's address. A new client therefore
// compares its seeds before it adopts an identity. They come from the intended cluster's topology, so that lists them all:
//
//	a majority of the seeds answers for a cluster that lists all    it is adopted at once
//	the seeds that answer in time are of one cluster                it is adopted
//	otherwise                                                       the client fails

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

const (
	maxComparedSeedCount = 9
	// maxSeedResponseBytes exceeds the nodes and fields of the largest topology.
	maxSeedResponseBytes = 64 << 20
	// seedComparisonTimeout bounds the wait for silent seeds.
	seedComparisonTimeout = time.Second
)

// seedIdentity holds the headers of one seed. origin is "" if it is unreachable, unconfirmed, or not of Config.ClusterID.
type seedIdentity struct {
	address, origin string
	// listsAllSeeds reports that its topology has a node at the address of each compared seed.
	listsAllSeeds bool
}

// chooseCluster makes the transport expect the cluster that a sample of the seeds shows, and fails if they leave a choice.
func (c *Client) chooseCluster(ctx context.Context) error {
	seeds := drawAddresses(c.config.Seeds, maxComparedSeedCount)
	if c.transport.credentials != nil || len(seeds) < 2 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, min(seedComparisonTimeout, c.config.ResponseTimeout))
	defer cancel()
	replies := make(chan seedIdentity, len(seeds))
	for _, address := range seeds {
		go func() { replies <- c.transport.fetchIdentity(ctx, address, seeds) }()
	}
	var distinct []seedIdentity
	countsByOrigin := map[string]int{}
	for range seeds {
		reply := <-replies
		if reply.origin == "" {
			continue
		}
		if countsByOrigin[reply.origin]++; countsByOrigin[reply.origin] > len(seeds)/2 && reply.listsAllSeeds {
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
func (t *transport) fetchIdentity(ctx context.Context, address string, seeds []string) seedIdentity {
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
	// A response that cannot be read lists no seed.
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxSeedResponseBytes))
	topology := new(sheafv1.GetTopologyResponse)
	_ = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(body, topology)
	isUnlisted := func(seed string) bool {
		return !slices.ContainsFunc(topology.Nodes, func(node *sheafv1.NodeRoute) bool { return node.ClientAddress == seed })
	}
	return seedIdentity{address, response.Header.Get(sheafv1.ClusterOriginHeader), !slices.ContainsFunc(seeds, isUnlisted)}
}
