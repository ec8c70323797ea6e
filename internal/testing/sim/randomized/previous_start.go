package randomized

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// A random sample of old packets almost never forms a whole dialogue. The packets that followed a node's
// previous start do: in their order and timing, they answer the requests that the next start repeats.

// maxStartPackets covers a recovery and the first exchanges of a few overlaps.
const maxStartPackets = 48

// startRecording holds the first packets that were sent to one process.
type startRecording struct {
	startCount int
	packets    []*sim.Packet
	// offsets is parallel to packets, and counts from the start of the process.
	offsets []time.Duration
}

func (r *run) recordAfterStart(packet *sim.Packet) {
	n := packet.To
	if !n.IsRunning() {
		return
	}
	if r.recordings[n] == nil || r.recordings[n].startCount != n.StartCount {
		r.recordings[n] = &startRecording{startCount: n.StartCount}
	}
	if recording := r.recordings[n]; len(recording.packets) < maxStartPackets {
		recording.packets, recording.offsets = append(recording.packets, packet), append(recording.offsets, n.NodeTime())
	}
}

// replayPreviousStart delivers each packet twice, since the new process keeps its own pace.
func (r *run) replayPreviousStart(n *sim.Node) {
	recording := r.recordings[n]
	if recording == nil {
		return
	}
	r.cluster.Tracef("network", "replays to %s the packets that followed its start %d", n, recording.startCount)
	for index, packet := range recording.packets {
		for _, delay := range []time.Duration{0, sim.Latency{Max: r.getRoundTrip()}.Draw(r.random)} {
			r.scheduleWhileActive(recording.offsets[index]+delay, func() { r.cluster.Network.Deliver(packet) })
		}
	}
}
