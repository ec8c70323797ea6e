package citysim

import (
	"fmt"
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

// costMeter counts a city's datagrams and events, and times each write until the first agreed event of each other tile.
type costMeter struct {
	city       *City
	counts     map[string]int
	writeCount int
	// deliveredAt holds each node's last event. The events of one instant share a burst to the client.
	deliveredAt map[*sim.Node]time.Duration
	sentAt      map[cell.Version]time.Duration
	latencies   []time.Duration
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
			if sentAt, exists := m.sentAt[entry.Version]; exists && len(c.Strip.Members) == 2 && c.Strip.Members[c.Strip.MemberIndex].Origin != entry.Origin {
				m.latencies = append(m.latencies, now-sentAt)
				delete(m.sentAt, entry.Version)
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
	}{{"sparse", 96, 24}, {"dense", 1000, 25}} {
		b.Run(layout.name, func(b *testing.B) {
			settings, workload := sim.NewOptions(1), bench.NewWorkload(layout.tileCount)
			settings.Network.Latency, workload.WideRate = sim.Latency{Min: time.Millisecond}, float64(layout.tileCount)/100
			shape := generate.Options{Shape: generate.ShapeCity, TileCount: layout.tileCount, Seed: 1}
			shape.NodeCount, shape.MachineCount = layout.nodeCount, layout.nodeCount
			city, err := Start(b.Context(), shape, settings, workload)
			if err != nil {
				b.Fatal(err)
			}
			m := &costMeter{city: city, counts: map[string]int{}, deliveredAt: map[*sim.Node]time.Duration{}, sentAt: map[cell.Version]time.Duration{}}
			city.StartWatches(func(*topology.LocalTile, []int) Sink { return m })
			city.StartLoad(Clients{SendWrite: m.sendWrite})
			city.RunFor(3 * time.Second)
			m.counts, m.writeCount, m.latencies, city.OnSend = map[string]int{}, 0, nil, m.countDatagram
			b.ResetTimer()
			if city.RunFor(2 * time.Second); city.Err() != nil {
				b.Fatal(city.Err())
			}
			for name, count := range m.counts {
				b.ReportMetric(float64(count)/float64(m.writeCount), name+"/write")
			}
			slices.Sort(m.latencies)
			for _, percentile := range []int{50, 90, 99} {
				b.ReportMetric(m.latencies[len(m.latencies)*percentile/100].Seconds()*1e3, fmt.Sprintf("p%d-ms", percentile))
			}
		})
	}
}
