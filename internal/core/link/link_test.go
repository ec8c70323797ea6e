package link

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

type recorder struct {
	bodies       [][]byte
	restartCount int
}

func (r *recorder) HandleMessage(message Message) error {
	r.bodies = append(r.bodies, bytes.Clone(message.Body))
	return nil
}

func (r *recorder) HandleRevision(*Peer) {}
func (r *recorder) HandleRestart(*Peer)  { r.restartCount++ }
func (r *recorder) HandleReturn(*Peer)   {}

// pair is two links joined by a network with a delay of 1 ms.
type pair struct {
	t         *testing.T
	clock     timer.Clock
	links     [2]*Link
	recorders [2]recorder
	random    *rand.Rand
	lossRate  float64
	// sentBytes counts what link 0 has emitted, as a packet filter would.
	sentBytes int
}

func newPair(t *testing.T) *pair {
	p := &pair{t: t, random: rand.New(rand.NewPCG(1, 2))}
	for index := range p.links {
		p.links[index] = New(topology.NodeID(index), &p.clock, &p.recorders[index], 1)
	}
	p.links[0].Send(p.links[0].GetPeer(1), wire.ClassCommit, []byte{byte(wire.TypePing)})
	p.runFor(time.Second)
	p.sentBytes = 0
	return p
}

func (p *pair) runFor(duration time.Duration) {
	for end := p.clock.Now + duration; p.clock.Now < end; p.clock.Now += time.Millisecond {
		p.clock.RunDueTimers()
		for index, l := range p.links {
			l.SendFragments()
			datagrams := l.TakeDatagrams()
			p.random.Shuffle(len(datagrams), func(i, j int) { datagrams[i], datagrams[j] = datagrams[j], datagrams[i] })
			for _, datagram := range datagrams {
				if len(datagram.Payload) > wire.MaxPayloadSize {
					p.t.Fatalf("a payload has %d bytes, expected at most %d", len(datagram.Payload), wire.MaxPayloadSize)
				}
				if index == 0 {
					p.sentBytes += len(datagram.Payload) + wire.PacketOverhead
				}
				if p.random.Float64() >= p.lossRate {
					if err := p.links[1-index].Receive(topology.NodeID(index), datagram.Payload); err != nil {
						p.t.Fatal(err)
					}
				}
			}
		}
	}
}

func (p *pair) send(class wire.Class, size int) (body []byte) {
	message := make([]byte, size)
	for index := range message {
		message[index] = byte(p.random.Uint32())
	}
	message[0] = byte(wire.TypeExchange)
	p.links[0].Send(p.links[0].GetPeer(1), class, message)
	return message[1:]
}

func (p *pair) expectOnly(body []byte) {
	p.t.Helper()
	if bodies := p.recorders[1].bodies; len(bodies) != 1 || !bytes.Equal(bodies[0], body) {
		p.t.Fatalf("received %d messages, expected exactly the one of %d bytes", len(bodies), len(body))
	}
}

func TestMessagesOfEverySizeArrive(t *testing.T) {
	for _, size := range []int{1, wire.MaxMessageSize, wire.MaxMessageSize + 1, 8 * wire.FragmentSize, wire.WindowSize*wire.FragmentSize + 1} {
		p := newPair(t)
		body := p.send(wire.ClassCommit, size)
		p.runFor(time.Second)
		p.expectOnly(body)
	}
}

func TestSmallMessagesShareADatagram(t *testing.T) {
	p := newPair(t)
	for range 20 {
		p.send(wire.ClassAgreement, 50)
	}
	if count := len(p.links[0].TakeDatagrams()); count != 1 {
		t.Errorf("20 messages of 50 bytes took %d datagrams, expected 1", count)
	}
}

func TestLargeMessageRepeatsOnlyLostFragments(t *testing.T) {
	const size = 3 << 20
	p := newPair(t)
	p.lossRate = 0.05
	body := p.send(wire.ClassCommit, size)
	p.runFor(30 * time.Second)
	p.expectOnly(body)
	if limit := size * 125 / 100; p.sentBytes > limit {
		t.Errorf("sent %d bytes for a message of %d at 5%% loss, expected at most %d", p.sentBytes, size, limit)
	}
}

func TestMessageLargerThanASecondOfBudgetIsPaced(t *testing.T) {
	const rate = 20_000
	p := newPair(t)
	p.links[0].Budgets[wire.ClassGossip].Bytes.Rate = rate
	body := p.send(wire.ClassGossip, 5*rate)
	for second := range 7 {
		p.sentBytes = 0
		p.runFor(time.Second)
		if limit := int(rate*(time.Second+BurstDuration).Seconds()) + wire.MaxPayloadSize + wire.PacketOverhead; p.sentBytes > limit {
			t.Errorf("second %d: sent %d bytes, expected at most %d", second, p.sentBytes, limit)
		}
	}
	p.expectOnly(body)
}

func TestNewNonceIsReportedAsRestart(t *testing.T) {
	p := newPair(t)
	p.links[1] = New(1, &p.clock, &p.recorders[1], 2)
	for range 2 {
		p.links[1].SendPong(p.links[1].GetPeer(0))
		p.runFor(10 * time.Millisecond)
	}
	if p.recorders[0].restartCount != 1 {
		t.Errorf("%d restarts, expected 1", p.recorders[0].restartCount)
	}
}

func TestPauseDoesNotInflateTheTimeout(t *testing.T) {
	r := newPair(t).links[0].NewRoundTrip()
	for range 50 {
		r.AddSample(3 * time.Millisecond)
	}
	r.AddSample(500 * time.Millisecond)
	if timeout := r.GetTimeout(0); timeout > 15*time.Millisecond {
		t.Errorf("timeout after one 500 ms sample is %v, expected at most 15ms", timeout)
	}
	for range 20 {
		r.AddSample(80 * time.Millisecond)
	}
	if timeout := r.GetTimeout(0); timeout < 80*time.Millisecond {
		t.Errorf("timeout after lasting 80 ms samples is %v, expected at least 80ms", timeout)
	}
}

func TestRepetitiveMessageIsCompressed(t *testing.T) {
	p := newPair(t)
	message := append([]byte{byte(wire.TypeExchange)}, bytes.Repeat([]byte("one record "), 1000)...)
	p.links[0].Send(p.links[0].GetPeer(1), wire.ClassCommit, message)
	p.runFor(time.Second)
	p.expectOnly(message[1:])
	if p.sentBytes > wire.MaxDatagramSize {
		t.Errorf("sent %d bytes, expected one datagram", p.sentBytes)
	}
}

func FuzzReceive(f *testing.F) {
	sender := New(0, &timer.Clock{}, &recorder{}, 0)
	for _, message := range [][]byte{{byte(wire.TypePing)}, bytes.Repeat([]byte{byte(wire.TypeAppend)}, 5000)} {
		sender.Send(sender.GetPeer(1), wire.ClassCommit, message)
		f.Add(bytes.Clone(sender.TakeDatagrams()[0].Payload))
	}
	f.Add(codec.AppendBytes(wire.Header{Nonce: 1}.Append(nil), (&wire.Fragment{TotalSize: 1, RequestsAck: true, Data: []byte{byte(wire.TypePing)}}).Append(nil)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		p := newPair(t)
		_ = p.links[1].Receive(0, payload) // An error is a valid answer; the link must keep working.
		p.runFor(10 * time.Millisecond)
		p.recorders[1].bodies = nil
		body := p.send(wire.ClassCommit, 100)
		p.runFor(10 * time.Millisecond)
		p.expectOnly(body)
	})
}

func TestAppendsAreCompressedOnlyWhileThatPays(t *testing.T) {
	sender, random := New(0, &timer.Clock{}, &recorder{}, 0), make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random) // It never fails.
	repetitive := bytes.Repeat([]byte{byte(wire.TypeAppend)}, len(random))
	random[0] = repetitive[0]
	sender.compress(sender.GetPeer(1), random)
	for count := 1; count <= 2*appendSampleInterval; count++ {
		if isCompressed := len(sender.compress(sender.GetPeer(1), repetitive)) < len(repetitive); isCompressed != (count >= appendSampleInterval) {
			t.Fatalf("append %d after an incompressible one is compressed: %t", count, isCompressed)
		}
	}
}

func TestMixedClassesShareADatagram(t *testing.T) {
	p := newPair(t)
	sender := p.links[0]
	sender.MixesClasses = true
	var expected [][]byte
	for class := range wire.ClassCount {
		sender.Budgets[class].SentPackets, sender.Budgets[class].SentBytes = 0, 0
		expected = append(expected, p.send(class, 100), p.send(class, 200))
	}
	p.runFor(time.Millisecond)
	if !slices.EqualFunc(p.recorders[1].bodies, expected, bytes.Equal) {
		t.Errorf("received %d messages, expected the %d that were sent, in order", len(p.recorders[1].bodies), len(expected))
	}
	var packetCount, byteCount uint64
	for _, budget := range sender.Budgets {
		packetCount, byteCount = packetCount+budget.SentPackets, byteCount+budget.SentBytes
	}
	if packetCount != 1 || byteCount != uint64(p.sentBytes) {
		t.Errorf("counted %d packets and %d bytes, expected 1 and %d", packetCount, byteCount, p.sentBytes)
	}
}

func TestDeferredMessageLeavesWithAnotherOrAtItsDeadline(t *testing.T) {
	p := newPair(t)
	requireReceivedAfter := func(duration time.Duration, expected int) {
		t.Helper()
		if p.runFor(duration); len(p.recorders[1].bodies) != expected {
			t.Fatalf("received %d messages, expected %d", len(p.recorders[1].bodies), expected)
		}
	}
	sender, message := p.links[0], []byte{byte(wire.TypeExchange)}
	sender.Defer(sender.GetPeer(1), wire.ClassGossip, message, 10*time.Millisecond)
	requireReceivedAfter(9*time.Millisecond, 0)
	requireReceivedAfter(2*time.Millisecond, 1)
	sender.Defer(sender.GetPeer(1), wire.ClassGossip, message, 10*time.Millisecond)
	p.send(wire.ClassCommit, 100)
	requireReceivedAfter(time.Millisecond, 3)
	if actual := sender.Budgets[wire.ClassGossip].SentPackets; actual != 1 {
		t.Errorf("sent %d gossip packets, expected 1", actual)
	}
}

func TestRetainedLogGetsHalfOfAContendedBudget(t *testing.T) {
	const budgetBytes, messageCount = 100_000, 20
	p := newPair(t)
	l, message := p.links[0], make([]byte, 10_000)
	for index := range message {
		message[index] = byte(p.random.Uint32())
	}
	message[0] = byte(wire.TypeRetainedReply)
	gossip := &l.Budgets[wire.ClassGossip]
	gossip.Bytes.Rate, gossip.HasWaiters = budgetBytes, true
	for range messageCount {
		l.SendRetainedLog(l.GetPeer(1), message)
	}
	p.sentBytes = 0
	p.runFor(2 * time.Second)
	if p.sentBytes < budgetBytes*9/10 || p.sentBytes > budgetBytes*12/10 {
		t.Errorf("sent %d bytes in 2 s, expected about %d", p.sentBytes, budgetBytes)
	}
}
