package sim

import "github.com/sarnhold-transit/sheafstore/internal/format/version"

// These methods imitate what the transport does with a version.Latch.

// GetLatchVersion returns the version of the latest process's latch.
func (n *Node) GetLatchVersion() version.Cluster {
	if n.latch == nil {
		return version.Lowest
	}
	return n.latch.GetVersion()
}

// IsLatched reports whether the latest process knows of the finalization to version.Highest.
func (n *Node) IsLatched() bool { return n.GetLatchVersion() == version.Highest }

// BeginFinalization leaves the running node as a finalization to target does that is interrupted after the controller's latch.
func (n *Node) BeginFinalization(target version.Cluster) {
	n.cluster.HasBegunFinalization = true
	n.latch.Raise(target)
}

func (n *Node) isCutOffByFinalization(packet *Packet) bool {
	return packet.LatchVersion > n.Config.MaxClusterVersion || packet.MaxClusterVersion != 0 && packet.MaxClusterVersion < n.GetLatchVersion()
}

func (n *Node) observeMark(packet *Packet) {
	if packet.OriginGeneration.Origin != 0 && n.Local.Origin != 0 {
		n.latch.Raise(packet.LatchVersion)
	}
}
