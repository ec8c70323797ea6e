package transport

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// introduction is the payload of a handshake message.
//
//	| Origin: 8 | Generation: v | name: bytes |
//	| isConfirmed, hasController, supportsVersion6, isReplacement, isReceiverFenced, isRolledBack, isDiskTrusted, supportsVersion7: 1 |
//	| Revision: v | clusterstate.AppendGaps | certificate ...
//
// Invariant: no session connects two nodes with different origins. A handshake between them is refused, and a node
// that gets its origin ends the sessions whose peer has not shown the same. Datagrams therefore need not carry it.
type introduction struct {
	topology.OriginGeneration
	name string
	// isConfirmed and hasController are the sender's ConflictHandler.HasCurrentState and HasController.
	isConfirmed, hasController bool
	// maxClusterVersion is the highest version that the sender supports.
	maxClusterVersion version.Cluster
	// isReplacement reports that the sender has started without a cluster state, at the address that its file gives it.
	isReplacement bool
	// isReceiverFenced is clusterstate.Losses.IsFenced of a removed node that the sender refuses.
	isReceiverFenced bool
	// isRolledBack and isDiskTrusted are explained in rollback.go.
	isRolledBack, isDiskTrusted bool
	// history has only the revision and the recent gaps of its cluster state.
	history     clusterstate.State
	certificate []byte
}

func (e *endpoint) introduceSelf() []byte { return e.introduceSelfTo(false) }

func (e *endpoint) introduceSelfTo(isReceiverFenced bool) []byte {
	own := e.topology.GetOriginGeneration()
	payload := codec.AppendVarints(codec.AppendFixed(nil, own.Origin), own.Generation)
	var isConfirmed, hasController bool
	state := new(clusterstate.State)
	if e.conflicts != nil {
		isConfirmed, hasController, state = e.conflicts.HasCurrentState(), e.conflicts.HasController(), cmp.Or(e.conflicts.ClusterState(), state)
	}
	payload = codec.AppendBytes(payload, e.topology.Self.Name)
	payload = codec.AppendFlags(payload, isConfirmed, hasController, e.maxClusterVersion >= 6, e.hasStartedEmpty && e.isAtOwnAddress,
		isReceiverFenced, e.isRolledBack(), e.isDiskTrusted, e.maxClusterVersion >= 7)
	payload = clusterstate.AppendGaps(codec.AppendVarints(payload, state.Revision), state.ListRecentGaps())
	return append(payload, e.identity.Certificate...)
}

// decodeIntroduction returns no certificate if payload is malformed.
func decodeIntroduction(payload []byte) introduction {
	d := codec.Decoder{Input: payload}
	decoded := introduction{OriginGeneration: topology.OriginGeneration{Origin: d.ReadFixed(), Generation: d.ReadVarint()}, name: string(d.ReadBytes())}
	var supportsVersion6, supportsVersion7 bool
	d.ReadFlags(&decoded.isConfirmed, &decoded.hasController, &supportsVersion6, &decoded.isReplacement,
		&decoded.isReceiverFenced, &decoded.isRolledBack, &decoded.isDiskTrusted, &supportsVersion7)
	switch {
	case supportsVersion7:
		decoded.maxClusterVersion = 7
	case supportsVersion6:
		decoded.maxClusterVersion = 6
	default:
		decoded.maxClusterVersion = version.Lowest
	}
	decoded.history.Revision, decoded.history.Gaps, decoded.certificate = d.ReadVarint(), clusterstate.ReadGaps(&d), d.ReadRest()
	if d.Err != nil {
		return introduction{}
	}
	return decoded
}

// addLaterPeer admits a node that only a later generation has, for long enough to fetch that. It may return nil.
func (e *endpoint) addLaterPeer(id topology.NodeID, sender *introduction, publicKey []byte) *peer {
	if topology.NewNodeID(sender.name) != id || !e.topology.AdmitsPeer(id, sender.OriginGeneration) || !e.identity.VerifyCertificate(sender.name, publicKey, sender.certificate) {
		return nil
	}
	node := &topology.Peer{ID: id, Name: sender.name}
	if listed := e.fileNodes.Select(e.topology)[id]; listed != nil {
		node.PeerAddress = listed.PeerAddress
	}
	p := e.addPeer(node)
	p.expiresAt = e.now.Add(topology.RemovalGracePeriod)
	return p
}

func (p *peer) keepSessionsOf(origin uint64) {
	isOther := func(s *session) bool { return s.introduction.Origin != origin }
	p.sessions, p.unconfirmedSessions = slices.DeleteFunc(p.sessions, isOther), slices.DeleteFunc(p.unconfirmedSessions, isOther)
}

func (e *endpoint) rejectForeignPeer(p *peer, origin uint64, source netip.AddrPort) {
	e.counters.drop(dropOtherCluster, 1)
	if e.now.Before(p.nextVersionErrorAt) {
		return
	}
	p.nextVersionErrorAt = e.now.Add(versionErrorInterval)
	e.logger.Error("refused a peer of another cluster; one of the two nodes runs on a wrong data directory or has a wrong address",
		"peer", p.Name, "source", source, "peer_origin", fmt.Sprintf("%016x", origin), "origin", fmt.Sprintf("%016x", e.topology.Origin))
}

// mayJoinThrough reports whether an empty node answers an initiation. It joins the cluster of the first peer with a
// state, and another cluster with the same names and credentials may list this node's address. Only a peer that is where
// the node's file says therefore counts.
func (e *endpoint) mayJoinThrough(p *peer, sender *introduction, source netip.AddrPort) bool {
	return e.topology.Origin != 0 || sender.Origin == 0 || slices.Contains(p.addresses[:], source)
}
