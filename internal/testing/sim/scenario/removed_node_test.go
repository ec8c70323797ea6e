package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestLaggingPeerDoesNotStopANodeThatWasAddedAgain(t *testing.T) {
	for name, restarts := range map[string]bool{"restarted": true, "partitioned": false} {
		t.Run(name, func(t *testing.T) {
			s, d, e := startMovableSet(t)
			if s.isolate(d); restarts {
				d.Crash()
			}
			s.awaitOperation(s.beginApply(makePlacementFile(2, "abcexyz")))
			s.waitUntil("e to have generation 2", func() bool { return e.Local.Generation == 2 })
			s.Network.Isolate(e)
			s.awaitOperation(s.beginApply(makePlacementFile(3, "abcdexyz")))
			requests := observe[wire.StateRequest](s.scenario, d, e)
			s.isolate(d, e)
			d.Start()
			s.RunFor(stepTimeout)
			s.require(requests.hasMatched() && d.IsRunning(), "d to ask e for its state, and to keep running")
			s.Network.Heal()
			s.waitUntil("d to have generation 3", func() bool { return d.Local.Generation == 3 })
		})
	}
}

func TestNodeThatIsAddedAgainWhileItCompilesItsRemovalKeepsRunning(t *testing.T) {
	for name, isEmpty := range map[string]bool{"old disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			s, d, _ := startMovableSet(t)
			if d.Crash(); isEmpty {
				d.Machine.Wipe()
			}
			s.awaitOperation(s.beginApply(makePlacementFile(2, "abcexyz")))
			taskLatency := s.Options.TaskLatency
			s.Options.TaskLatency = sim.Latency{Min: 3 * time.Second, Max: 3 * time.Second}
			requests := observe[wire.StateRequest](s.scenario, d, nil)
			d.Start()
			s.waitUntil("d to ask for the state", requests.hasMatched)
			s.RunFor(time.Second)
			s.Options.TaskLatency = taskLatency
			s.isolate(d)
			s.awaitOperation(s.beginApply(makePlacementFile(3, "abcdexyz")))
			s.require(d.IsRunning(), "d to run when generation 3 has been applied")
			s.RunFor(3 * time.Second)
			s.Network.Heal()
			s.RunFor(stepTimeout)
			s.require(d.IsRunning() && d.Local.Generation == 3, "d to run with generation 3")
		})
	}
}

func TestRecoveringNodeSendsNoStateToALongRemovedNode(t *testing.T) {
	for name, hasOldDisk := range map[string]bool{"empty disk": false, "old disk": true} {
		t.Run(name, func(t *testing.T) {
			s, d, e := startMovableSet(t)
			image := e.Machine.TakeImage()
			d.Crash()
			s.awaitOperation(s.beginApply(makePlacementFile(2, "abcexyz")))
			s.RunFor(topology.RemovalGracePeriod + settleTime)
			if e.Machine.Wipe(); hasOldDisk {
				e.Machine.RollBack(image)
			}
			e.Start()
			s.waitUntil("e to have generation 2", func() bool { return e.Local.Generation == 2 })
			d.Start()
			s.RunFor(stepTimeout)
			s.require(d.IsRunning(), "d not to be sent generation 2")
		})
	}
}

func TestUnlistedPeerThatClaimsALaterGenerationGetsNoAnswer(t *testing.T) {
	s, d, e := startMovableSet(t)
	d.Crash()
	s.awaitOperation(s.beginApply(makePlacementFile(2, "abcexyz")))
	s.RunFor(topology.RemovalGracePeriod + settleTime)
	sentCount := 0
	s.Network.Intercept = func(packet *sim.Packet) bool {
		if packet.To == d {
			sentCount++
		}
		return false
	}
	for _, message := range [][]byte{(&wire.StateRequest{}).Append(nil), (&wire.MinEpoch{Tile: topology.StateTile}).Append(nil, wire.TypeMinEpochQuery)} {
		payload := codec.AppendBytes(wire.Header{Nonce: 1}.Append(nil), message)
		e.Submit(func(n *node.Node) { n.Receive(d.ID, payload) })
	}
	s.RunFor(settleTime)
	s.require(sentCount == 0, "e to send d nothing")
}

// The backups forget a removed node, and with it the count that shows a that they have stopped following it.
func TestDeposedOwnerThatWasAddedAgainIsNotConfirmed(t *testing.T) {
	s, _, _ := startMovableSet(t)
	s.commit(s.a, privateKey)
	s.startAll()
	s.deposeUnnoticed()
	s.awaitOperation(s.beginApply(makePlacementFile(2, "bcdexyz")))
	s.commit(s.a, privateKey)
	s.RunFor(settleTime)
	s.awaitOperation(s.beginApply(makePlacementFile(3, "bcdaexyz")))
	s.RunFor(settleTime)

	s.interceptOwnerAnnouncements(s.a)
	s.withholdState(s.a)
	intercept[wire.AppendAck](s.scenario, nil, s.a)
	replies := observe[wire.ProbeReply](s.scenario, nil, s.a)
	s.Network.Heal()
	s.a.Resume()
	s.require(isOwner(s.a, soleTile), "a to believe that it owns the tile")
	s.require(s.readAt(s.a).Err != nil && replies.hasMatched(), "a plain read to fail although the backups answer")
}
