package survey

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ComputeTopologyDigest returns the topology_digest of the API.
func ComputeTopologyDigest(local *topology.Local) uint64 {
	hasher := xxh3.New()
	fmt.Fprintln(hasher, local.ClusterID, local.Generation, local.OverlapCount)
	for _, peer := range local.Nodes {
		fmt.Fprintln(hasher, peer.Name, peer.Machine)
	}
	for route := range local.Routes.Values() {
		fmt.Fprintln(hasher, route.Tile, route.Location)
	}
	return hasher.Sum64()
}

// cachedDigest is the digest of the topology that one revision has applied.
type cachedDigest struct{ origin, documentRevision, digest uint64 }

// GetTopologyDigest is ComputeTopologyDigest once for each topology, since that takes 15 ms at 20,000 tiles.
func (s *Surveyor) GetTopologyDigest(local *topology.Local) uint64 {
	cached := s.cachedDigest.Load()
	if cached == nil || local.Origin == 0 || cached.origin != local.Origin || cached.documentRevision != local.DocumentRevision {
		cached = &cachedDigest{local.Origin, local.DocumentRevision, ComputeTopologyDigest(local)}
		s.cachedDigest.Store(cached)
	}
	return cached.digest
}
