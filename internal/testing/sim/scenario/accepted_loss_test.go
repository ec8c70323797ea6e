package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const acceptedLossPath = "p/line/note/key"

// startBeforeLoss returns the border of p, which is on a, b and c, and q. The state's replicas are x, y and z.
func startBeforeLoss(t *testing.T, configure func(*node.Config)) uncheckedScenario {
	s := startUncheckedWithConfig(t, addOverlaps(makeGroupFile(1, "xyz abc", "p@a", "q@x"), "line", "p-q"), 1, configure)
	s.writeValue(acceptedLossPath, cell.NewText("old"))
	s.RunFor(settleTime)
	return s
}

// loseRequests runs submit while c gets no append, and then accepts the loss of the disks of a and b.
func (s uncheckedScenario) loseRequests(submit func()) {
	s.t.Helper()
	withheld := intercept[wire.Append](s.scenario, nil, s.GetNode("c"))
	submit()
	s.GetNode("a").Crash()
	s.GetNode("b").Crash()
	s.remove(withheld)
	s.wipeAndStart("ab")
	s.require(len(s.acceptDataLoss("p")) == 1, "the acceptance to concern p")
	s.RunFor(2 * settleTime)
}

// K562: the write returned from q without its receipt, so its retry replaced a later one.
func TestRetryAfterAnAcceptedLossIsRefused(t *testing.T) {
	for name, isKnown := range map[string]bool{"unknown producer": false, "known producer": true} {
		t.Run(name, func(t *testing.T) {
			s := startBeforeLoss(t, nil)
			submit := func(sequence uint64) error {
				writes := []node.Write{s.makeWrite(acceptedLossPath, "free")}
				_, err := s.submitRequest(node.WriteRequest{Producer: presentClaimant, Sequence: sequence, Writes: writes})
				return err
			}
			if isKnown {
				s.require(submit(1) == nil, "the first request to be acknowledged")
				s.RunFor(settleTime)
			}
			s.loseRequests(func() {
				s.require(submit(2) == nil, "the request to be acknowledged")
				s.RunFor(100 * time.Millisecond)
				s.writeValue("q/line/note/key", cell.NewText("occupied"))
			})
			s.requireRefusalCode(submit(2), node.CodeOutOfRange)
			s.requireShownValue(acceptedLossPath, "occupied")
		})
	}
}

// K562: no watermark covers such an ID.
func TestProducerWithoutAnIssueTimeIsRefusedForTheRetentionAfterAnAcceptedLoss(t *testing.T) {
	const retention = time.Minute
	for name, minRewriteBytes := range map[string]int{"log": noLogRewrites, "log rewrites": 1} {
		t.Run(name, func(t *testing.T) {
			s := startBeforeLoss(t, func(config *node.Config) {
				config.ProducerRetention, config.MinRewriteBytes = retention, minRewriteBytes
			})
			submit := func(producer string, sequence uint64) error {
				writes := []node.Write{s.makeWrite(acceptedLossPath, "free")}
				_, err := s.submitRequest(node.WriteRequest{Producer: producer, Sequence: sequence, Writes: writes})
				return err
			}
			s.require(submit("known", 1) == nil, "the first request to be acknowledged")
			s.RunFor(settleTime)
			s.loseRequests(func() {
				s.require(submit("known", 2) == nil && submit("unknown", 1) == nil, "the requests to be acknowledged")
				s.RunFor(100 * time.Millisecond)
				s.writeValue("q/line/note/key", cell.NewText("occupied"))
			})
			for range 2 {
				s.require(submit("known", 1) == nil, "the remaining receipt to answer its retry")
				s.requireRefusalCode(submit("known", 2), node.CodeOutOfRange)
				s.requireRefusalCode(submit("unknown", 1), node.CodeOutOfRange)
				s.requireShownValue(acceptedLossPath, "occupied")
				for index := range 100 {
					s.writeValue("p/line/note/filler", cell.NewText(fmt.Sprint(index)))
				}
				s.restartInTurn("abc")
			}
			s.RunFor(retention + settleTime)
			s.restartInTurn("abc")
			s.require(submit("known", 3) == nil && submit("unknown", 2) == nil, "a later owner to admit both IDs")
		})
	}
}

// loseWriteBehindPartition loses a write that q holds, and returns the rule that keeps p from hearing of it.
func (s uncheckedScenario) loseWriteBehindPartition() (partition *rule) {
	s.t.Helper()
	s.loseRequests(func() {
		s.writeValue(acceptedLossPath, cell.NewText("lost"))
		s.RunFor(100 * time.Millisecond)
		s.requireShownValue("q/line/note/key", "lost")
		partition = s.cutGossip("x")
	})
	return partition
}

// K610: the lost write had the timestamp of a fast clock, and the next one a lower or equal one.
func TestWriteAfterAnAcceptedLossWaitsForALostOneOfAFastClock(t *testing.T) {
	s := startBeforeLoss(t, nil)
	s.GetNode("x").Machine.SetWallClock(5*time.Minute, false)
	s.writeValue("q/line/note/key", cell.NewText("ahead"))
	// A new owner would wait for q anyway while the strip is open.
	s.RunFor(time.Minute)
	partition := s.loseWriteBehindPartition()
	_, err := s.tryWriteAt(s.GetOwner("p"), acceptedLossPath, cell.NewText("refused"))
	s.requireRefusalCode(err, node.CodeUnavailable)
	s.writeValue("p/p/note/key", cell.NewText("private"))
	s.remove(partition)
	s.RunFor(2 * settleTime)
	s.require(len(s.acceptDataLoss("p")) == 1, "p to have stopped for the lost write")
	s.RunFor(2 * settleTime)
	s.writeValue(acceptedLossPath, cell.NewText("later"))
	s.RunFor(settleTime)
	s.requireShownValue("q/line/note/key", "later")
}

// K564: the write had a timestamp below that of the lost one, which then returned from q.
func TestWriteAfterAnAcceptedLossOutlastsTheLostOne(t *testing.T) {
	const retention = time.Minute
	s := startBeforeLoss(t, func(config *node.Config) { config.ProducerRetention = retention })
	partition := s.loseWriteBehindPartition()
	s.RunFor(retention)
	for _, n := range s.listNodes("abc") {
		n.Machine.SetWallClock(-time.Hour, false)
	}
	s.writeValue(acceptedLossPath, cell.NewText("later"))
	s.remove(partition)
	s.RunFor(2 * settleTime)
	s.requireShownValue(acceptedLossPath, "later")
	s.requireShownValue("q/line/note/key", "later")
}

// K611: a tile that had stopped for a neighbour's writes kept its producers, so it committed the retry of a lost request.
func TestRetryAfterTheAcceptanceOfAStoppedTileIsRefused(t *testing.T) {
	s := startSplitScenario(t, false, version.Highest)
	s.restoreAroundRequest(cell.NewText("new"), settleTime)
	s.StartAll()
	s.requireStopForLostWrites()
	s.acceptDataLoss()
	s.requireServiceAfterAcceptance("new")
	_, err := s.submitRequest(node.WriteRequest{Producer: presentClaimant, Sequence: 1, Writes: []node.Write{s.makeWrite(splitSharedPath, "retry")}})
	s.requireRefusalCode(err, node.CodeOutOfRange)
}
