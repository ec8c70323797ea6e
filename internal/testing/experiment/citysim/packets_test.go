package citysim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// costMeter counts a city's datagrams and events, and times each write until its agreed events.
type costMeter struct {
	city       *City
	counts     map[string]int
	writeCount int
	isSeen     map[watchedWrite]bool
	// deliveredAt holds each node's last event. The events of one instant share a burst to the client.
	deliveredAt map[*sim.Node]time.Duration
	sentAt      map[cell.Version]time.Duration
	// latencies holds, for two-tile strips and for junctions, the time until the last watcher had each write.
	latencies map[string]map[cell.Version]time.Duration
}

type watchedWrite struct {
	overlap *topology.LocalOverlap
	version cell.Version
}

func (m *costMeter) reset() {
	m.counts, m.writeCount, m.latencies = map[string]int{}, 0, map[string]map[cell.Version]time.Duration{"border": {}, "junction": {}}
}

func (*costMeter) Interrupt() {}

func (m *costMeter) Deliver(owner *sim.Node, event node.WatchEvent) {
	now := m.city.Now()
	if m.counts["events"]++; m.deliveredAt[owner] != now {
		m.deliveredAt[owner] = now
		m.counts["event-bursts"]++
	}
	if event.Status != node.StatusAgreed || owner.NodeTime() > event.Expiry {
		m.counts["unsettled"]++
		return
	}
	for _, c := range event.Cells {
		for entry := range c.Register.Entries() {
			if sentAt, exists := m.sentAt[entry.Version]; !exists || c.Strip.GetMember().Origin == entry.Origin {
				continue
			} else if len(c.Strip.Members) == 2 {
				m.latencies["border"][entry.Version] = now - sentAt
				delete(m.sentAt, entry.Version)
			} else if key := (watchedWrite{event.Overlap, entry.Version}); len(c.Strip.Members) <= 8 && !m.isSeen[key] {
				m.latencies["junction"][entry.Version], m.isSeen[key] = now-sentAt, true
			}
		}
	}
}

func (m *costMeter) sendWrite(gateway *Gateway, write bench.Write) {
	m.writeCount++
	sentAt := m.city.Now()
	gateway.SendWrites([]bench.Write{write}, func(results node.WriteResults, _ error) {
		for version := range results.All() {
			m.sentAt[version] = sentAt
		}
	})
}

// countDatagram attributes a datagram to its first message, which caused it.
func (m *costMeter) countDatagram(_ *sim.Node, datagram wire.Datagram) {
	message := (&sim.Packet{Payload: datagram.Payload}).DecodeMessage()
	name := strings.TrimPrefix(fmt.Sprintf("%T", message), "*wire.")
	switch exchange, _ := message.(*wire.Exchange); {
	case exchange == nil:
	case exchange.ConfirmID != 0:
		name = "ReadRound"
	case len(exchange.Cells) > 0:
		name = "Push"
	case exchange.IsRound:
		name = "WatchRound"
	default:
		name = "Reply"
	}
	m.counts[name]++
	m.counts["packets"]++
	m.counts["bytes"] += len(datagram.Payload) + wire.PacketOverhead
}

// BenchmarkWriteCost reports what each write of the city load costs, with 4 and with 40 tiles on a node.
func BenchmarkWriteCost(b *testing.B) {
	for _, layout := range []struct {
		name                 string
		tileCount, nodeCount int
		// latency includes the wait for the event loop of a busy node.
		latency sim.Latency
	}{{"sparse", 96, 24, sim.Latency{Min: time.Millisecond}}, {"dense", 600, 15, sim.Latency{Min: 4 * time.Millisecond, Max: 6 * time.Millisecond}}} {
		b.Run(layout.name, func(b *testing.B) {
			settings, workload := sim.NewOptions(1), bench.NewWorkload(layout.tileCount)
			settings.Network.Latency, workload.WideRate = layout.latency, float64(layout.tileCount)/100
			shape := generate.Options{Shape: generate.ShapeCity, TileCount: layout.tileCount, Seed: 1}
			shape.NodeCount, shape.MachineCount = layout.nodeCount, layout.nodeCount
			city, err := Start(b.Context(), shape, settings, workload)
			if err != nil {
				b.Fatal(err)
			}
			m := &costMeter{city: city, isSeen: map[watchedWrite]bool{}, deliveredAt: map[*sim.Node]time.Duration{}, sentAt: map[cell.Version]time.Duration{}}
			m.reset()
			city.StartWatches(func(*topology.LocalTile, []int) Sink { return m })
			city.StartLoad(Clients{SendWrite: m.sendWrite})
			city.RunFor(3 * time.Second)
			m.reset()
			city.OnSend = m.countDatagram
			b.ResetTimer()
			if city.RunFor(2 * time.Second); city.Err() != nil {
				b.Fatal(city.Err())
			}
			for name, count := range m.counts {
				b.ReportMetric(float64(count)/float64(m.writeCount), name+"/write")
			}
			for kind, byWrite := range m.latencies {
				latencies := slices.Sorted(maps.Values(byWrite))
				for _, percentile := range []int{50, 90, 99} {
					b.ReportMetric(latencies[len(latencies)*percentile/100].Seconds()*1e3, fmt.Sprintf("%s-p%d-ms", kind, percentile))
				}
			}
		})
	}
}
