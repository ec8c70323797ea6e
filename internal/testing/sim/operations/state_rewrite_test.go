package operations

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// A whole state has 19 MB at 20,000 tiles, which a slow replica may never store within the commit timeout.
func TestCommandsCompleteWhileAWholeStateCannotCommit(t *testing.T) {
	const maxDeltaBytes = 600
	r := startRing(t, makeRingFile(1, 4, 8), nil)
	r.isStopping = true
	droppedCount := 0
	r.Network.Intercept = func(packet *sim.Packet) bool {
		for _, part := range packet.Split() {
			message, isAppend := part.DecodeMessage().(*wire.Append)
			if isAppend && message.Tile == topology.StateTile && len(message.Data) > maxDeltaBytes ||
				part.MessageType() == wire.TypeCompressed || part.MessageType() == wire.TypeFragment {
				droppedCount++
				return true
			}
		}
		return false
	}
	for range 60 {
		r.control(controller.Command{Drain: "m0"})
		r.control(controller.Command{Undrain: "m0"})
	}
	r.require(droppedCount > 0, "an attempt to write the whole state")
}
