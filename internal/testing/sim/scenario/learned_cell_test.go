package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// The reads outlast a commit timeout, so the record is aborted and must be appended again.
func TestCellOfWideStripIsNotShownBeforeItsCommit(t *testing.T) {
	for name, disablesBroadcast := range map[string]bool{"broadcast": false, "gossip": true} {
		t.Run(name, func(t *testing.T) {
			s := newLine(newScenario(t, makeLineFile("m-c"), 1, func(config *node.Config) { config.DisableShortcuts = disablesBroadcast }))
			s.startAll()
			appends := intercept(s.scenario, s.c, nil, hasData)
			learned := s.commit(s.third, lineKey)
			s.awaitWrite(s.f, learned)
			intercept[wire.Exchange](s.scenario, s.third, nil)
			s.require(s.awaitRead(s.beginRead(s.f, settleTime)).Status == node.StatusUnsettled, "an unsettled read while no backup of c holds the cell")
			cells, _ := s.checker.Inspect("c", "line")
			s.require(appends.hasMatched() && cells[lineKey] == "", "c to have appended the cell, and not to show it")

			s.remove(appends)
			s.requireAgreed(s.beginRead(s.f, settleTime), learned)
			s.c.Machine.Wipe()
			s.f.Start()
			s.start(s.c)
			s.requireAgreed(s.beginRead(s.c, time.Second), learned)
			s.requireConvergence()
		})
	}
}

// showUnloggedWrite makes c return a write of f that is in no log of c, and cuts the overlap.
func (s line) showUnloggedWrite() (shown *promise.Write, cut *rule) {
	s.t.Helper()
	// The first learned cell of a strip commits together with the record that opens the strip.
	s.awaitWrite(s.c, s.commit(s.f, borderKey))
	s.RunFor(10 * time.Millisecond)
	appends := observe(s.scenario, s.c, nil, hasData, func(m *wire.Append) bool { return m.Offset >= m.CommitEnd })
	shown = s.commit(s.f, borderKey)
	s.awaitWrite(s.c, shown)
	s.requireLive(s.c, borderKey, shown)
	s.require(!appends.hasMatched(), "c to return the write without logging it")
	return shown, intercept[wire.Exchange](s.scenario, nil, nil)
}

func (s line) requireSupersedes(shown *promise.Write) {
	s.t.Helper()
	written := s.commit(s.c, borderKey)
	s.require(slices.Contains(written.Supersedes, shown.Version), fmt.Sprintf("%v to supersede %v, which its tile had returned", written, shown))
}

// This is the stronger P4.
func TestWriteSupersedesWhatEarlierOwnerReturned(t *testing.T) {
	for name, fail := range map[string]func(line, sim.DiskImage){
		"power loss": func(s line, _ sim.DiskImage) { s.c.Machine.LosePower(); s.restart(s.c) },
		"wipe":       func(s line, _ sim.DiskImage) { s.c.Machine.Wipe(); s.restart(s.c) },
		"old disk":   func(s line, image sim.DiskImage) { s.c.Machine.RollBack(image); s.restart(s.c) },
		"failover":   func(s line, _ sim.DiskImage) { s.c.Crash(); s.electFor("c", s.b1) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startLine(t, "m-f", noLogRewrites)
			image := s.c.Machine.TakeImage()
			shown, cut := s.showUnloggedWrite()
			fail(s, image)
			s.commit(s.c, promise.Key{Strip: "c", Field: "note", Name: "k"})
			s.requireOutcome(s.checker.SubmitWrite(makeRequest(s.c, borderKey), nil), promise.OutcomeRefused)

			s.remove(cut)
			s.awaitWrite(s.c, shown)
			s.requireSupersedes(shown)
			s.requireConvergence()
		})
	}
}

func TestWriteWaitsForFirstRoundAfterFailover(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	shown, cut := s.showUnloggedWrite()
	s.c.Crash()
	s.electFor("c", s.b1)
	s.Schedule(20*time.Millisecond, func() { s.remove(cut) })
	s.requireSupersedes(shown)
	s.requireConvergence()
}

// The neighbour stays unreachable, so only the seal lets the next owner accept writes.
func TestSealedStripNeedsNoNeighbourAfterChangeOfOwner(t *testing.T) {
	for name, changeOwner := range map[string]func(line){
		"silent neighbour": func(s line) {
			s.awaitRead(s.beginRead(s.c, settleTime))
			s.c.Crash()
			s.electFor("c", s.b1)
		},
		"handover": func(s line) {
			s.c.Submit((*node.Node).BeginLeave)
			s.waitUntil("c to leave", s.c.StateMachine().HasLeft)
			s.c.Crash()
			s.waitUntil("a successor", func() bool { return isOwner(s.b1, "c") || isOwner(s.b2, "c") })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startLine(t, "m-f", noLogRewrites)
			shown, _ := s.showUnloggedWrite()
			changeOwner(s)
			s.requireSupersedes(shown)
			s.requireConvergence()
		})
	}
}

// Until the record that opens the strip has committed, a successor would take the strip for sealed.
func TestCellIsNotShownBeforeItsStripIsOpen(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	appends := intercept(s.scenario, s.c, nil, hasData)
	s.commit(s.f, borderKey)
	s.waitUntil("c to open the strip", appends.hasMatched)
	s.commit(s.f, borderKey)
	// The second period follows the abort of that record.
	for _, duration := range []time.Duration{500 * time.Millisecond, settleTime} {
		s.RunFor(duration)
		cells, _ := s.checker.Inspect("c", "border")
		s.require(cells[borderKey] == "", "c to show no cell of the strip")
	}
	s.requireConvergence()
}

func TestRewriteKeepsStripOpen(t *testing.T) {
	s := startLine(t, "m-f", 1)
	s.awaitWrite(s.c, s.commit(s.f, borderKey))
	s.failAfterRewrite(s.c, (*sim.Machine).LosePower)
	s.requireOutcome(s.checker.SubmitWrite(makeRequest(s.c, borderKey), nil), promise.OutcomeRefused)
	s.requireConvergence()
}

// permitUnloggedMegabyte lets the queue of learned cells take the link several commit timeouts. They cannot be compressed.
func permitUnloggedMegabyte(config *node.Config) {
	config.MinRewriteBytes, config.MaxUnloggedBytes = noLogRewrites, 4<<20
}

func TestLoggingLearnedCellsAbortsNoWriteOnASlowLink(t *testing.T) {
	startConfiguredLine(t, permitUnloggedMegabyte).requireNoFailedWriteOnSlowLink(true)
}

func TestSlowLinkAbortsNoWriteWithDefaultUnloggedLimit(t *testing.T) {
	startConfiguredLine(t, func(config *node.Config) {
		config.MinRewriteBytes, config.DisableBalancing = noLogRewrites, false
	}).requireNoFailedWriteOnSlowLink(false)
}

func TestBalancingAbortsNoWriteOnASlowLink(t *testing.T) {
	s := startConfiguredLine(t, func(config *node.Config) {
		permitUnloggedMegabyte(config)
		config.DisableBalancing = false
	})
	replicas := s.ListReplicas("c")
	s.requireNoFailedWriteOnSlowLink(true)
	s.require(!slices.Equal(s.ListReplicas("c"), replicas), "the balancer to move a replica of c")
}

func (s line) requireNoFailedWriteOnSlowLink(expectsUnloggedCells bool) {
	const cellCount, textBytes, bytesPerSecond = 900, 1000, 200_000
	failedCount := 0
	writeText := func(owner *sim.Node, strip, key string) {
		text := make([]byte, textBytes)
		for index := range text {
			text[index] = byte('!' + s.Random.IntN(90))
		}
		tile := owner.Local.TilesByName[owner.Name]
		write := node.Write{Key: node.Key{Strip: tile.StripsByName[strip], Field: owner.Local.FieldsByName["note"], Name: key}, Value: cell.NewText(string(text))}
		owner.Submit(func(n *node.Node) {
			n.Write(&node.WriteRequest{Tile: tile, Writes: []node.Write{write}, Done: func(_ node.WriteResults, err error) {
				if err != nil {
					failedCount++
				}
			}})
		})
	}
	for index := range cellCount {
		writeText(s.f, "border", fmt.Sprint(index))
		s.RunFor(300 * time.Microsecond)
	}
	s.waitUntil("c to learn every cell", func() bool { return s.c.StateMachine().Summarize().CellCount == cellCount })
	s.RunFor(50 * time.Millisecond)
	getLogBytes := func() uint64 { return s.c.StateMachine().Summarize().LogBytes }
	s.require(!expectsUnloggedCells || getLogBytes() < cellCount*textBytes/4, "most cells to be unlogged")
	s.Network.BytesPerSecond, s.Network.MaxQueueDelay = bytesPerSecond, 200*time.Millisecond
	const writeCount = 300
	for range writeCount {
		writeText(s.c, "c", "k")
		s.RunFor(100 * time.Millisecond)
	}
	s.RunFor(2 * time.Second)
	s.require(failedCount == 0 && s.Err() == nil, fmt.Sprintf("no failed write, but %d failed; simulator error: %v", failedCount, s.Err()))
	s.require(getLogBytes() > (cellCount+writeCount)*textBytes, "the log to hold the learned cells")
	result := uncheckedScenario{s.scenario}.readOverlap("c", "c-f")
	s.require(result.Status == node.StatusAgreed && len(result.Cells) == cellCount, fmt.Sprintf("an agreed read of %d cells, but it has status %v and %d", cellCount, result.Status, len(result.Cells)))
}
