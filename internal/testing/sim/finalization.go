package sim

import "github.com/sarnhold-transit/sheafstore/internal/format/version"

// These methods imitate what the transport does with a version.Latch.

// IsLatched reports whether the latest process knows of the finalization.
func (n *Node) IsLatched() bool { return n.latch != nil && n.latch.IsSet() }

func (n *Node) runsPreviousRelease() bool { return n.Config.MaxClusterVersion < version.Highest }

func (n *Node) isCutOffByFinalization(packet *Packet) bool {
	return packet.IsFinalized && n.runsPreviousRelease() || packet.IsOfPreviousRelease && n.IsLatched()
}

func (n *Node) observeMark(packet *Packet) {
	if packet.IsFinalized && packet.OriginGeneration.Origin != 0 && n.Local.Origin != 0 {
		n.latch.Set()
	}
}
