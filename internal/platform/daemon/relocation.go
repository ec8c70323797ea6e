package daemon

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/transport"
)

// relocation describes a node whose file gives it another peer_address than its cluster state, and that runs at the file's.
//
// Its cluster has been renumbered, or it is a copy of a cluster that still runs at the stored addresses. It cannot tell which,
// and so neither listens on, dials nor gives a client any stored address that the file does not have. Every topology that the
// node installs gets the file's addresses, until one has moved the node itself.
type relocation struct {
	file *topology.Local
	// storedPeerAddress is the node's own in the cluster state.
	storedPeerAddress string
	// unmovedPeers holds the nodes that the file lists at their stored peer_address.
	unmovedPeers map[topology.NodeID]bool
	// omittedAddresses holds the stored peer_address of each node that the file lacks.
	omittedAddresses map[topology.NodeID]string
}

func newRelocation(stored, file *topology.Local) *relocation {
	r := &relocation{
		file: file, storedPeerAddress: stored.Self.PeerAddress,
		unmovedPeers: map[topology.NodeID]bool{}, omittedAddresses: map[topology.NodeID]string{},
	}
	for _, node := range stored.Nodes {
		if listed := file.NodesByID[node.ID]; listed == nil {
			r.omittedAddresses[node.ID] = node.PeerAddress
		} else if listed.PeerAddress == node.PeerAddress {
			r.unmovedPeers[node.ID] = true
		}
	}
	return r
}

// replaceAddresses changes the nodes of local in place. It writes only those that local's generation has just created, which no
// other goroutine has yet: a node that local shares with the previous topology has its final addresses already.
func (r *relocation) replaceAddresses(local *topology.Local) {
	if local.Self.PeerAddress != r.storedPeerAddress {
		return
	}
	for _, node := range local.Nodes {
		listed := r.file.NodesByID[node.ID]
		if listed == nil && r.omittedAddresses[node.ID] == node.PeerAddress {
			listed = new(topology.Peer)
		}
		if listed != nil && (node.PeerAddress != listed.PeerAddress || node.ClientAddress != listed.ClientAddress) {
			node.PeerAddress, node.ClientAddress = listed.PeerAddress, listed.ClientAddress
		}
	}
}

// addressChoice is the daemon's decision between the addresses of its file and of its cluster state.
type addressChoice struct {
	// relocation is nil unless the file's addresses replace the stored ones.
	relocation *relocation
	// isFileOfOtherHost reports that the file puts the node on another host, while this one has its stored address.
	isFileOfOtherHost bool
	// hasStartedRelocated reports that relocation was set from the stored state. It and relocation then no longer change.
	hasStartedRelocated bool
	// hasMoved is set once a peer has sent a relocated node the generation that moves it.
	hasMoved atomic.Bool
}

// selectAddresses gives a topology that the node is about to use the addresses at which its cluster runs.
func (d *daemon) selectAddresses(local *topology.Local) {
	if d.topology.Load().Revision == 0 && local.Revision != 0 {
		d.chooseAddresses(local)
	}
	if d.relocation == nil {
		return
	}
	previous := d.topology.Load()
	if previous.Revision != 0 && local.Generation > previous.Generation && local.Self.PeerAddress != d.relocation.storedPeerAddress {
		d.hasMoved.Store(true)
	}
	d.relocation.replaceAddresses(local)
}

// chooseAddresses runs once, with the node's first cluster state. It decides between the addresses of that and of the file.
func (d *daemon) chooseAddresses(stored *topology.Local) {
	file := d.config.File.Local
	fileAddress := file.Self.PeerAddress
	if file.Generation < stored.Generation || fileAddress == "" || fileAddress == stored.Self.PeerAddress {
		return
	}
	// A node that has started empty is at the address of its file.
	if hasStarted := d.loop.transport != nil; !hasStarted && transport.IsLocalHost(context.Background(), stored.Self.PeerAddress) {
		d.isFileOfOtherHost = !transport.IsLocalHost(context.Background(), fileAddress)
		if d.isFileOfOtherHost || d.identityGuard.records.readOwnRecord(stored.Self.PeerAddress).origin == stored.Origin {
			return
		}
	}
	d.relocation = newRelocation(stored, file)
	d.logger.Warn("the topology file moves this node, so it uses only the file's addresses; apply the file with 'sheaf topology apply'",
		"peer_address", fileAddress, "stored_peer_address", stored.Self.PeerAddress)
}

// listFileNodes returns the file's nodes, whose addresses are also tried for silent peers, or nil.
func (d *daemon) listFileNodes() topology.FileNodes {
	file := d.config.File.Local
	if d.isFileOfOtherHost || d.config.CredentialsDirectory == "" && !file.IsLoopback() {
		return topology.FileNodes{}
	}
	return topology.FileNodes{Generation: file.Generation, NodesByID: file.NodesByID}
}

// getRefusalReason returns why the node is replaced or its routes may lead to another cluster, or "". Any goroutine may call it.
func (d *daemon) getRefusalReason() string {
	if reason := d.replacementGuard.getRefusalReason(); reason != "" {
		return reason
	}
	address, isAccepted := d.topology.Load().Self.PeerAddress, d.loop.transport.IsAccepted()
	switch {
	case isAccepted || d.hasMoved.Load():
		return ""
	case !d.hasStartedRelocated:
		return fmt.Sprintf("the node does not listen on its peer_address %s, and no peer has reached it there; "+
			"if it runs on other hosts than before, start every machine with a later generation that has the new addresses", address)
	case len(d.relocation.unmovedPeers) > 0:
		return fmt.Sprintf("the topology file moves the node to %s, and no node that keeps its address has accepted that; "+
			"stop this node if it is a copy of a running one, and otherwise apply the file; without a controller, start those nodes "+
			"with it and wait 30 s, or give new addresses also to those that cannot start", address)
	default:
		return fmt.Sprintf("the topology file moves the node to %s, and no peer has accepted that; start every machine with the file", address)
	}
}

// getIsolationReason returns why the node exchanges no datagrams with its peers or with one of them, or "". Any goroutine may call it.
func (d *daemon) getIsolationReason() string {
	if reason := d.getRefusalReason(); reason != "" {
		return reason
	}
	return cmp.Or(d.identityGuard.getIsolationReason(), d.loop.transport.DescribeRefusedPeer(time.Now()))
}
