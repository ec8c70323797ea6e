package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func hasRecords(m *wire.Append) bool { return len(m.Data) > 0 }

// startDeferral returns a line on which c shows a broadcast write of the third tile that no backup
// holds. The rule holds c's appends, and the third tile has stopped gossiping.
func startDeferral(t *testing.T) (line, *promise.Write, *rule) {
	t.Helper()
	base := newScenario(t, makeLineFile("m-c"), 1, nil)
	base.startAll()
	s := line{base, base.GetNode("c"), base.GetNode("f"), base.GetNode("third")}
	// A probe shows c that the reads of the surveys have ended.
	s.RunFor(2 * s.c.Config.ProbeInterval)
	appends := hold(s.scenario, s.c, nil, hasRecords)
	hold[wire.Exchange](s.scenario, s.third, nil)
	learned := s.commit(s.third, lineKey)
	s.awaitWrite(s.c, learned)
	s.awaitWrite(s.f, learned)
	return s, learned, appends
}

func TestDeferredCellIsNotAgreedBeforeItsCommit(t *testing.T) {
	s, learned, appends := startDeferral(t)
	// The reads outlast a commit timeout, so the record is aborted and must be appended again.
	for _, read := range []*promise.Read{s.beginRead(s.c, settleTime), s.beginRead(s.f, settleTime)} {
		s.require(s.awaitRead(read).Status == node.StatusUnsettled, "an unsettled read while no backup holds the cell")
	}
	s.remove(appends)
	s.requireAgreed(s.beginRead(s.f, settleTime), learned)
	s.c.Machine.Wipe()
	s.f.Start()
	s.start(s.c)
	s.requireAgreed(s.beginRead(s.c, time.Second), learned)
	s.requireConvergence()
}

func TestReadCommitsDeferredCellAtOnce(t *testing.T) {
	s, learned, appends := startDeferral(t)
	s.require(!appends.hasMatched(), "no append before a heartbeat or a read")
	s.remove(appends)
	s.requireAgreed(s.beginRead(s.f, 20*time.Millisecond), learned)
}

func TestRestartCommitsDeferredCell(t *testing.T) {
	s, learned, appends := startDeferral(t)
	s.c.Crash()
	s.remove(appends)
	s.start(s.c)
	s.requireAgreed(s.beginRead(s.c, time.Second), learned)
	s.c.Machine.Wipe()
	s.f.Start()
	s.start(s.c)
	s.requireAgreed(s.beginRead(s.c, time.Second), learned)
}

// f proposes a version with the cell in its reply to a message that c sent before it was held.
func TestHeldOverlapAcceptsNoVersion(t *testing.T) {
	base := newScenario(t, makeLineFile("m-c"), 1, nil)
	base.startAll()
	s := line{base, base.GetNode("c"), base.GetNode("f"), base.GetNode("third")}
	s.RunFor(s.c.Config.ProbeInterval)
	probes := hold[wire.Exchange](s.scenario, s.c, s.f)
	s.waitUntil("a probe", probes.hasMatched)
	appends := hold(s.scenario, s.c, nil, hasRecords)
	learned := s.commit(s.third, lineKey)
	s.awaitWrite(s.c, learned)
	s.awaitWrite(s.f, learned)
	s.deliver(probes)
	s.RunFor(10 * time.Millisecond)
	var survey node.Survey
	s.c.Submit(func(machine *node.Node) {
		machine.Survey(&node.SurveyRequest{Timeout: 50 * time.Millisecond, ReadsOverlaps: true, MaxAge: time.Second, Done: func(result node.Survey) { survey = result }})
	})
	s.waitUntil("the survey to end", func() bool { return survey.Overlaps != nil })
	s.require(survey.Overlaps[0].Status == node.StatusUnsettled, "no agreed version while no backup holds the cell")
	s.require(appends.hasMatched(), "the survey to append the record")
}

func TestCoordinatorWithoutBackupsLearnsButDoesNotAgree(t *testing.T) {
	s := startLine(t, "m-c", noSnapshots)
	appends := hold[wire.Append](s.scenario, s.c, nil)
	s.waitUntil("c to refuse writes", func() bool { return s.c.State() == node.StateReadOnly })
	learned := s.commit(s.third, lineKey)
	s.awaitWrite(s.c, learned)
	s.require(s.awaitRead(s.beginRead(s.f, settleTime)).Status == node.StatusUnsettled, "an unsettled read while no backup holds the cell")
	s.remove(appends)
	s.requireAgreed(s.beginRead(s.f, settleTime), learned)
}

// The deferred cells take the link several commit timeouts, and cannot be compressed.
func TestDeferredRecordsAbortNoWriteOnASlowLink(t *testing.T) {
	const cellCount, textBytes, bytesPerSecond = 900, 1000, 200_000
	cluster, err := citysim.StartCluster(makeLineFile("m-c"), sim.NewOptions(1))
	if err != nil {
		t.Fatal(err)
	}
	c, third := cluster.GetNode("c"), cluster.GetNode("third")
	writeText := func(owner *sim.Node, strip, key string, done func(node.WriteResults, error)) {
		text := make([]byte, textBytes)
		for index := range text {
			text[index] = byte('!' + cluster.Random.IntN(90))
		}
		tile := owner.Local.Tiles[0]
		write := node.Write{Key: node.Key{Strip: tile.StripsByName[strip], Field: owner.Local.FieldsByName["note"], Name: key}, Value: cell.NewText(string(text))}
		owner.Submit(func(n *node.Node) { n.Write(&node.WriteRequest{Tile: tile, Writes: []node.Write{write}, Done: done}) })
	}
	cluster.Network.Block([]*sim.Node{c}, []*sim.Node{cluster.GetNode("b1"), cluster.GetNode("b2")})
	cluster.RunFor(2 * time.Second)
	for index := range cellCount {
		writeText(third, "line", fmt.Sprint(index), func(node.WriteResults, error) {})
		cluster.RunFor(time.Millisecond)
	}
	cluster.RunFor(time.Second)
	if actual := c.StateMachine().Summarize().CellCount; actual != cellCount {
		t.Fatalf("c holds %d cells, expected %d", actual, cellCount)
	}
	cluster.Network.Heal()
	cluster.Network.BytesPerSecond, cluster.Network.MaxQueueDelay = bytesPerSecond, 200*time.Millisecond
	cluster.RunFor(time.Second)
	failedCount := 0
	for range 300 {
		writeText(c, "c", "k", func(_ node.WriteResults, err error) {
			if err != nil {
				failedCount++
			}
		})
		cluster.RunFor(100 * time.Millisecond)
	}
	var result node.OverlapResult
	c.Submit(func(n *node.Node) {
		n.ReadOverlap(&node.ReadOverlapRequest{Overlap: c.Local.Tiles[0].Overlaps[0], Timeout: time.Second, Done: func(read node.OverlapResult, _ error) { result = read }})
	})
	if cluster.RunFor(2 * time.Second); failedCount > 0 || result.Status != node.StatusAgreed || cluster.Err() != nil {
		t.Errorf("%d writes failed and the read has status %v, expected none and agreement; simulator error: %v", failedCount, result.Status, cluster.Err())
	}
}
