package citysim

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

var retainedSeconds = flag.Int("retained-seconds", 60, "seconds of changes that the nodes of BenchmarkRetainedCopy retain, up to 900")

// renewRetention reads the changes of every tile for 1 s.
func renewRetention(t testing.TB, m *siteTimeline) {
	for _, n := range m.city.Nodes {
		for route := range n.Local.Routes.Values() {
			reader := &changes.Reader{Start: changes.Start{IsFromNow: true}}
			// The first read waits for a confirmation of the owner.
			for _, delay := range []time.Duration{0, 500 * time.Millisecond} {
				m.city.Schedule(delay, func() {
					n.Submit(func(machine *node.Node) { _, _ = machine.ReadChanges(route, reader, 1) }) // A node refuses the tiles of others.
				})
			}
		}
	}
	m.runSeconds(t, 1)
}

// BenchmarkRetainedCopy prints each simulated second from the return of a wiped site with retained changes until redundancy is restored.
// Each node has the writes of a machine of the city.
func BenchmarkRetainedCopy(b *testing.B) {
	m := startSiteTimeline(b, siteLayout{seed: *siteSeed, tilesPerNode: 80, nodeCount: 3, batchLatency: 4 * time.Millisecond})
	for len(m.seconds) < *retainedSeconds {
		renewRetention(b, m)
		m.runSeconds(b, 9)
	}
	nodes := m.listSiteNodes("s0")
	getRetainedMiB := func() uint64 { return nodes[0].StateMachine().Summarize().Retained.RetainedBytes >> 20 }
	fmt.Printf("Before the wipe, the node retains %d MiB, and a second has %d kB.\n", getRetainedMiB(), m.getSecond().byteCount/1000)
	end := siteFaults["wipe"](m, nodes)
	m.runSeconds(b, 5)
	end()
	for index := 0; !m.getSecond().isRedundant; index++ {
		s := m.runSeconds(b, 1)[0]
		fmt.Printf("%4d s %5d MiB %7d kB, p99 %v\n", index, getRetainedMiB(), s.byteCount/1000, s.getLatency(99))
	}
}
