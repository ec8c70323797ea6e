package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// drawWatchEvent returns a heartbeat, or an event that differs from one in a single property.
func drawWatchEvent(random *rand.Rand, overlaps []*topology.LocalOverlap, now time.Duration) (event codec.WatchEvent) {
	event.OverlapState = node.OverlapState{Overlap: overlaps[random.IntN(len(overlaps))], Status: node.StatusAgreed, Version: 7, HasResidual: true}
	event.Digest, event.Expiry = 9, now+time.Second
	switch random.IntN(40) {
	case 0:
		event.Version++
	case 1:
		event.Digest = random.Uint64N(2)
	case 2:
		event.Status, event.Reason = node.StatusUnsettled, agreement.ReasonBacklog
	case 3:
		event.Expire(now + time.Hour)
	case 4:
		event.IsSnapshot = true
	case 5:
		event.HasResidual = false
	case 6:
		event.Residual = 0.5
	case 7:
		event.ResidualAge = time.Millisecond
	case 8:
		event.IncludesExpiry = true
	case 9:
		event.PreviousAgreedAt = now - time.Duration(random.Int64N(int64(time.Second)))
	}
	return event
}

func TestHeartbeatsDecodeAsWholeEventsDo(t *testing.T) {
	var overlaps []*topology.LocalOverlap
	for position, index := range []int{0, 1, 1, 63, 64, multiplex.MaxEventSlotCount - 1, multiplex.MaxEventSlotCount} {
		overlaps = append(overlaps, &topology.LocalOverlap{Name: fmt.Sprint("overlap-", position), Index: index})
	}
	const now = time.Minute
	random, encoder, decoder := rand.New(rand.NewPCG(1, 0)), new(codec.HeartbeatEncoder), new(heartbeatDecoder)
	for range 1000 {
		events := make([]codec.WatchEvent, random.IntN(1+random.IntN(200)))
		whole := codec.AppendWatchElapsed(nil, now)
		for index := range events {
			events[index] = drawWatchEvent(random, overlaps, now)
			sent := events[index]
			sent.SetSendTime(now)
			whole = sent.Append(whole)
		}
		if random.IntN(10) == 0 {
			encoder.AppendEvents(nil, slices.Clone(events), now)
			encoder.Reset()
		}
		var expected, actual sheafv1.WatchResponse
		if err := proto.Unmarshal(whole, &expected); err != nil {
			t.Fatal(err)
		}
		err := decoder.Unmarshal(codec.AppendWatchElapsed(encoder.AppendEvents(nil, events, now), now), &actual)
		if err != nil || !proto.Equal(&actual, &expected) {
			t.Fatalf("decoded %v with error %v, expected %v", &actual, err, &expected)
		}
		for _, event := range actual.Events {
			event.Reset() // A handler may change its event.
		}
	}
}

func TestDamagedHeartbeatsFail(t *testing.T) {
	appendSlot := func(data []byte, slot uint64) []byte {
		return protowire.AppendVarint(protowire.AppendVarint(slices.Clone(data), tagWatchResponseEventSlot), slot)
	}
	appendHeartbeats := func(data []byte, content string) []byte {
		return protowire.AppendString(protowire.AppendVarint(slices.Clone(data), tagWatchResponseHeartbeats), content)
	}
	event := []byte("\x0a\x03\x0a\x01x")
	for name, data := range map[string][]byte{
		"a slot without an event": appendSlot(nil, 0),
		"a slot beyond the limit": appendSlot(event, multiplex.MaxEventSlotCount),
		"an empty slot":           appendHeartbeats(appendSlot(event, 1), "\x00"),
		"an unknown slot":         appendHeartbeats(appendSlot(event, 1), "\x04"),
		"a missing age":           appendHeartbeats(appendSlot(event, 1), "\x03"),
		"an incomplete event":     event[:3],
	} {
		if new(heartbeatDecoder).Unmarshal(data, new(sheafv1.WatchResponse)) == nil {
			t.Errorf("%s was decoded, expected an error", name)
		}
	}
}
