package citysim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// These fit a shared one-core machine which the regional load saturates: it runs 100 cycles a second, and its
// probes take 17 ms longer than the distance at the p50 and 85 ms at the p99.
const (
	busyCycleInterval                  = 6 * time.Millisecond
	meanRunDuration, meanStallDuration = 25 * time.Millisecond, 13 * time.Millisecond
)

// startStalls pauses each node at random times, as the other users of its core do.
func startStalls(city *City) {
	drawDuration := func(mean time.Duration) time.Duration {
		return time.Duration(min(city.Random.ExpFloat64(), 7) * float64(mean))
	}
	for _, n := range city.Nodes {
		city.repeatAction(1, func() time.Duration {
			if n.IsPaused() {
				n.Resume()
				return drawDuration(meanRunDuration)
			}
			n.Pause()
			return drawDuration(meanStallDuration)
		})
	}
}

// trafficCount counts the messages of one kind. packetCount counts the datagrams that they begin.
type trafficCount struct{ packetCount, messageCount, byteCount int }

// trafficMeter divides the datagrams between the nodes by the role of their receiver and by their messages.
type trafficMeter struct {
	city   *City
	counts map[string]*trafficCount
	// sentAt holds the time of the last datagram from one node to another.
	sentAt map[[2]*sim.Node]time.Duration
	total  trafficCount
}

func (m *trafficMeter) getCount(kind string) *trafficCount {
	if m.counts[kind] == nil {
		m.counts[kind] = new(trafficCount)
	}
	return m.counts[kind]
}

func classifyMessage(packet *sim.Packet) string {
	distance := "far"
	switch getSiteRoundTrip(packet.From.Local.Self.Site, packet.To.Local.Self.Site) {
	case 0:
		distance = "same site"
	case getSiteRoundTrip("s0", "s1"):
		distance = "near"
	}
	message := packet.DecodeMessage()
	kind := strings.TrimPrefix(fmt.Sprintf("%T", message), "*wire.")
	switch exchange, _ := message.(*wire.Exchange); {
	case message == nil:
		kind = fmt.Sprint("type ", packet.MessageType())
	case exchange == nil:
	case len(exchange.Cells) > 0:
		kind = "Exchange with cells"
	case exchange.RequestsReply:
		kind = "Exchange request"
	default:
		kind = "Exchange reply"
	}
	return kind + ", " + distance
}

func (m *trafficMeter) countPacket(packet *sim.Packet) (isIntercepted bool) {
	pair := [2]*sim.Node{packet.From, packet.To}
	isFurther := m.sentAt[pair] == m.city.Now()
	m.sentAt[pair] = m.city.Now()
	m.total.packetCount++
	m.total.byteCount += len(packet.Payload) + wire.PacketOverhead
	for index, part := range packet.Split() {
		count := m.getCount(classifyMessage(part))
		_, frames, _ := wire.DecodeHeader(part.Payload)
		count.messageCount++
		count.byteCount += len(frames)
		if index == 0 && isFurther {
			m.getCount("a further datagram of one flush").packetCount++
		} else if index == 0 {
			count.packetCount++
		}
	}
	return false
}

func countTraffic(city *City) *trafficMeter {
	m := &trafficMeter{city: city, counts: map[string]*trafficCount{}, sentAt: map[[2]*sim.Node]time.Duration{}}
	city.Network.Intercept = m.countPacket
	return m
}

func TestSecondBackupsGetSeveralWritesInEachAppend(t *testing.T) {
	t.Parallel()
	m := startRegionalCity(t, 1, 40, 3, busyCycleInterval)
	traffic := countTraffic(m.city)
	m.measure(t, time.Second)
	appendCount := traffic.getCount("Append, far").messageCount + traffic.getCount("Append, near").messageCount
	if actual, limit := float64(appendCount)/float64(len(m.commitDelays)), 1.15; actual > limit {
		t.Errorf("the two backups got %.2f appends for each write, expected at most %.2f", actual, limit)
	}
}

// BenchmarkRegionalTraffic reports what each write of the regional layout sends, on idle and on saturated cores.
func BenchmarkRegionalTraffic(b *testing.B) {
	for name, cycleInterval := range map[string]time.Duration{"idle": 0, "busy": busyCycleInterval} {
		b.Run(name, func(b *testing.B) {
			m := startRegionalCity(b, 1, 80, 24, cycleInterval)
			traffic := countTraffic(m.city)
			m.measure(b, 2*time.Second)
			writeCount := float64(len(m.commitDelays))
			table := ""
			for _, kind := range slices.SortedFunc(maps.Keys(traffic.counts), cmp.Compare) {
				count := traffic.counts[kind]
				table += fmt.Sprintf("\n%-36s %6.3f packets %6.3f messages %6.1f bytes", kind,
					float64(count.packetCount)/writeCount, float64(count.messageCount)/writeCount, float64(count.byteCount)/writeCount)
			}
			b.Log(table)
			latencies, _ := m.listSamples("")
			b.ReportMetric(float64(traffic.total.packetCount)/writeCount, "packets/write")
			b.ReportMetric(float64(traffic.total.byteCount)/writeCount, "bytes/write")
			b.ReportMetric(getPercentile(latencies, 50).Seconds()*1e3, "p50-ms")
			b.ReportMetric(getPercentile(latencies, 99).Seconds()*1e3, "p99-ms")
			b.ReportMetric(getPercentile(m.readTimes, 99).Seconds()*1e3, "read-p99-ms")
		})
	}
}
