package topology

import "time"

// RemovalGracePeriod is how long a node that the topology no longer has is still a peer. It learns of its
// removal only from the others, in the answer to a report that it sends every 10 s.
const RemovalGracePeriod = time.Minute

// OriginGeneration is what a node tells its peers about its cluster state. It is zero while the node has none.
type OriginGeneration struct {
	// Origin is the cluster's random ID. Unlike File.ClusterID, it tells apart two clusters from one file.
	Origin, Generation uint64
}

// GetOriginGeneration returns the node's own.
func (l *Local) GetOriginGeneration() OriginGeneration {
	if l.Origin == 0 {
		return OriginGeneration{}
	}
	return OriginGeneration{l.Origin, l.Generation}
}

// IsForeign reports that origin is that of another cluster. A node without a state belongs to none yet.
func (l *Local) IsForeign(origin uint64) bool {
	return origin != 0 && l.Origin != 0 && origin != l.Origin
}

// AdmitsPeer reports whether the node exchanges datagrams with peer. A peer that it does not know may have been
// added by a later generation, and may be the only source of that. A node without a state trusts only its file.
func (l *Local) AdmitsPeer(peer NodeID, shown OriginGeneration) bool {
	return !l.IsForeign(shown.Origin) && (l.NodesByID[peer] != nil || l.Origin != 0 && shown.Generation > l.Generation)
}
