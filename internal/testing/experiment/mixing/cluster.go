package mixing

import "time"

// cluster runs the nodes of a line, in simulated or in real time.
type cluster interface {
	getTime() time.Duration
	// waitUntil returns at the given time, or with the first failure of the cluster.
	waitUntil(deadline time.Duration) error
	// startWrite sends a position to a tile. A failure is returned by a later waitUntil.
	startWrite(tile int, key string, position int64)
	// observe watches the live tiles, and reports to tracker the writes that reach them from now on.
	observe(tracker *tracker) error
	// readCell returns the tile's local state of a key.
	readCell(tile int, key string) (cellState, error)
	countMessages() (MessageCounts, error)
	// getIdlePeriod returns the period of the messages that countMessages counts on an idle line.
	getIdlePeriod() time.Duration
	// readMaxHopCount returns the most hops that a broadcast had travelled to a live node.
	readMaxHopCount() (int, error)
	kill(nodes []string)
	// restrictLinks drops the datagrams of every other pair of nodes. nil restores all pairs.
	restrictLinks(links map[nodePair]bool)
	close() error
}

// cellState is what one tile shows for a key.
type cellState struct {
	position int64
	// origins lists the tiles of the live writes in name order. It is empty for a missing key.
	origins []string
}

// MessageCounts counts what nodes have sent to each other. A node process counts only datagrams
// for each traffic class, so there Broadcast is all of the gossip class and the others are 0.
type MessageCounts struct {
	// Broadcast and Notice include acknowledgements, and Replication heartbeats.
	Broadcast, Overlap, Replication, Ping, Notice float64
}

// GetTotal returns the sum of the counts.
func (m MessageCounts) GetTotal() float64 {
	return m.Broadcast + m.Overlap + m.Replication + m.Ping + m.Notice
}

// addScaled returns m + factor*other.
func (m MessageCounts) addScaled(other MessageCounts, factor float64) MessageCounts {
	return MessageCounts{
		m.Broadcast + factor*other.Broadcast, m.Overlap + factor*other.Overlap,
		m.Replication + factor*other.Replication, m.Ping + factor*other.Ping, m.Notice + factor*other.Notice,
	}
}
