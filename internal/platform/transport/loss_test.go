package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	echoRequestSize = 128
	echoDuration    = 10 * time.Second
	// echoRetransmitInterval is about twice the round trip of the network in journal/decisions/transport.md.
	echoRetransmitInterval = 5 * time.Millisecond
)

// echoSchedule is the open-loop schedule of one link, and the latency of each of its requests.
type echoSchedule struct {
	startTime time.Time
	interval  time.Duration
	latencies []time.Duration
}

func (s *echoSchedule) getSendTime(index int) time.Time {
	return s.startTime.Add(time.Duration(index) * s.interval)
}

func encodeEchoRequest(index int) []byte {
	request := make([]byte, echoRequestSize)
	binary.BigEndian.PutUint32(request, uint32(index))
	return request
}

// BenchmarkEchoLatency compares retransmitted datagrams with TCP, which is kept as the baseline. It
// is meant for a lossy network namespace, with -benchtime 1x; see journal/decisions/transport.md.
func BenchmarkEchoLatency(b *testing.B) {
	for _, load := range []struct{ linkCount, requestsPerSecond int }{{50, 10}, {5, 100}, {1, 2000}} {
		for _, protocol := range []struct {
			name string
			run  func(*testing.B, *echoSchedule)
		}{{"tcp", runStreamEcho}, {"datagram", runDatagramEcho}} {
			b.Run(fmt.Sprintf("rate=%d/%s", load.requestsPerSecond, protocol.name), func(b *testing.B) {
				interval := time.Second / time.Duration(load.requestsPerSecond)
				requestCount := int(echoDuration / interval)
				latencies := make([]time.Duration, load.linkCount*requestCount)
				startTime := time.Now().Add(2 * time.Second) // after a retransmitted SYN
				var links sync.WaitGroup
				for linkLatencies := range slices.Chunk(latencies, requestCount) {
					startTime = startTime.Add(interval / time.Duration(load.linkCount))
					schedule := &echoSchedule{startTime: startTime, interval: interval, latencies: linkLatencies}
					links.Go(func() { protocol.run(b, schedule) })
				}
				links.Wait()
				slices.Sort(latencies)
				for name, fraction := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p99.9-ms": 0.999} {
					b.ReportMetric(latencies[int(fraction*float64(len(latencies)))].Seconds()*1000, name)
				}
			})
		}
	}
}

func runStreamEcho(b *testing.B, schedule *echoSchedule) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Error(err)
		return
	}
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			_, _ = io.Copy(connection, connection) // the client reports a failure
		}
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		b.Error(err)
		return
	}
	defer connection.Close()
	go func() {
		for index := range schedule.latencies {
			time.Sleep(time.Until(schedule.getSendTime(index)))
			_, _ = connection.Write(encodeEchoRequest(index)) // the reader reports a failure
		}
	}()
	response := make([]byte, echoRequestSize)
	for index := range schedule.latencies {
		if _, err := io.ReadFull(connection, response); err != nil {
			b.Error(err)
			return
		}
		schedule.latencies[index] = time.Since(schedule.getSendTime(index))
	}
}

func runDatagramEcho(b *testing.B, schedule *echoSchedule) {
	pair := newTransportPair(b, "127.0.0.1:0", "127.0.0.1")
	client, server := pair[0], pair[1]
	ctx, cancel := context.WithCancel(b.Context())
	var serving sync.WaitGroup
	serving.Go(func() {
		for ctx.Err() == nil {
			server.Wait(time.Now().Add(time.Second))
			var responses []wire.Datagram
			server.Receive(time.Now(), distantDeadline, func(peer topology.NodeID, payload []byte) {
				responses = append(responses, wire.Datagram{Peer: peer, Payload: slices.Clone(payload)})
			})
			server.Send(time.Now(), responses)
		}
	})
	defer serving.Wait()
	defer cancel()

	// dueTimes holds when to send each unanswered request, and the one after them.
	dueTimes := map[int]time.Time{0: schedule.startTime}
	for lastIndex := 0; len(dueTimes) > 0; {
		now := time.Now()
		client.Receive(now, distantDeadline, func(_ topology.NodeID, payload []byte) {
			if index := int(binary.BigEndian.Uint32(payload)); schedule.latencies[index] == 0 {
				schedule.latencies[index] = time.Since(schedule.getSendTime(index))
				delete(dueTimes, index)
			}
		})
		for lastIndex+1 < len(schedule.latencies) && !now.Before(schedule.getSendTime(lastIndex)) {
			lastIndex++
			dueTimes[lastIndex] = schedule.getSendTime(lastIndex)
		}
		var requests []wire.Datagram
		deadline := now.Add(time.Second)
		for index, dueTime := range dueTimes {
			if !now.Before(dueTime) {
				requests = append(requests, wire.Datagram{Peer: 2, Payload: encodeEchoRequest(index)})
				dueTimes[index] = now.Add(echoRetransmitInterval)
			}
			if dueTimes[index].Before(deadline) {
				deadline = dueTimes[index]
			}
		}
		client.Send(now, requests)
		client.Wait(deadline)
	}
}
