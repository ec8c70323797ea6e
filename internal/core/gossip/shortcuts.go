package gossip

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// connectInterval keeps the handshakes of ConnectShortcuts, under 0.5 ms each, below 3% of a core.
const connectInterval = 20 * time.Millisecond

// ConnectShortcuts sends one datagram to each node that can be a parent or a child of this one in a
// broadcast, which makes the transport open a session. A given shortcut near the root serves only
// one write in hundreds, so otherwise most writes would wait for several handshakes in series.
// Nothing is repeated: a node that is down connects in the other direction when it starts.
func (b *Broadcaster) ConnectShortcuts() {
	var nodes []topology.NodeID
	for _, strip := range b.strips {
		memberCount := len(strip.Members)
		for _, span := range sheaf.AppendBroadcastChildren(nil, memberCount, 0, 0) {
			child, parent := (strip.MemberIndex+span)%memberCount, (strip.MemberIndex-span+memberCount)%memberCount
			nodes = append(nodes, strip.Members[child].Node, strip.Members[parent].Node)
		}
	}
	slices.Sort(nodes)
	nodes = slices.Compact(nodes)
	// Starting after its own ID keeps nodes that start together from connecting to the same peer at once.
	selfIndex, _ := slices.BinarySearch(nodes, b.store.Local.Self.ID)
	nodes = slices.Concat(nodes[selfIndex:], nodes[:selfIndex])

	connectTimer := new(timer.Timer)
	b.clock.Init(connectTimer, func() {
		for len(nodes) > 0 {
			peer := b.link.GetPeer(nodes[0])
			if nodes = nodes[1:]; !peer.IsSelf() && peer.LastHeardAt == 0 {
				b.link.SendPong(peer)
				connectTimer.SetAfter(connectInterval)
				return
			}
		}
	})
	connectTimer.SetAfter(connectInterval)
}
