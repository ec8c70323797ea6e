package promise

import "github.com/sarnhold-transit/sheafstore/internal/testing/sim"

// maxAppendBytes may be on its way when a backup says that it is full. That is small beside a real limit, but not beside a simulated one.
const maxAppendBytes = 256 << 10

// CheckMemory requires that the logs of a running node and the cells of its tiles fit into its memory limit. It sums their bytes
// itself, and does not rely on the node's count.
func (c *Checker) CheckMemory(n *sim.Node) {
	logBytes, cellBytes := int64(n.StateMachine().Summarize().LogBytes), int64(0)
	for _, tile := range n.Local.Tiles {
		for _, strip := range tile.Strips {
			for _, listed := range n.StateMachine().InspectTiles().InspectStrip(strip) {
				cellBytes += int64(len(listed.Name) + len(listed.Register))
			}
		}
	}
	if logBytes+cellBytes > n.MemoryLimitBytes+maxAppendBytes {
		c.cluster.Failf("P11: %s holds %d bytes of logs and %d of cells, expected at most one append beyond its limit of %d",
			n, logBytes, cellBytes, n.MemoryLimitBytes)
	}
}
