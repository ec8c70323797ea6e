package node

// IsStateConfirmed reports that the node has heard from another replica of the cluster state since it started, unless
// there is none, and knows of no later revision than its own.
func (n *Node) IsStateConfirmed() bool {
	if n.installed.State == nil || n.installed.HasOffer() {
		return false
	}
	hasPeer, hasHeardPeer := false, false
	for _, replica := range n.installed.Local.StateRoute.Replicas {
		if peer := n.link.GetPeer(replica.ID); !peer.IsSelf() {
			if peer.Revision > n.installed.State.Revision {
				return false
			}
			hasPeer, hasHeardPeer = true, hasHeardPeer || peer.LastHeardAt != 0
		}
	}
	return hasHeardPeer || !hasPeer
}
