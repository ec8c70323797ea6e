package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

func makeThreeTileFile(generation uint64) *topology.File {
	return makeOverlapsFile(generation, "t1-t2", "t2-t3")
}

// overtakeBroadcast lets only the second of two broadcasts of t1 arrive, and none of its exchanges. It returns the rule with the first.
func (s junction) overtakeBroadcast() *rule {
	s.requireAgreedCount(0)
	intercept[wire.Exchange](s.scenario, s.GetNode("a"), nil)
	first := intercept(s.scenario, s.GetNode("a"), nil, isBroadcastOfWrites)
	s.commitKeys("t1", "line", "first", 1)
	s.waitUntil("the first broadcast", first.hasMatched)
	s.remove(first)
	firstID := first.packets[0].DecodeMessage().(*wire.Broadcast).Serial
	intercept(s.scenario, s.GetNode("a"), nil, func(m *wire.Broadcast) bool { return m.Serial == firstID })
	s.commitKeys("t1", "line", "second", 1)
	s.RunFor(100 * time.Millisecond)
	return first
}

func TestOvertakingBroadcastIsWithheldUntilTheEarlierOneArrives(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, nil)
	first := s.overtakeBroadcast()
	s.requireAgreedCount(0)
	s.deliver(first)
	s.RunFor(20 * time.Millisecond)
	s.requireAgreedCount(2)
}

// A paused owner reads its backups' acknowledgement and its successor's epoch in one batch, before its broadcast leaves.
func TestLastBroadcastOfAnOwnerEpochHasItsMarks(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, nil)
	owner := s.GetNode("a")
	acks := intercept[wire.AppendAck](s.scenario, nil, owner)
	s.checker.SubmitWrite(&promise.Request{Tile: "t1", Writes: []*promise.Write{{Key: lineKey}}}, nil)
	s.RunFor(10 * time.Millisecond)
	owner.Pause()
	s.remove(acks)
	s.deliver(acks)
	announcements := observe(s.scenario, s.GetNode("b"), nil, func(m *wire.Owner) bool { return m.OwnerEpoch > 1 })
	s.electFor("t1", s.GetNode("b"))
	s.waitUntil("the successor's announcement", announcements.hasMatched)
	announcement := *announcements.packets[0]
	announcement.To = owner
	s.Network.Deliver(&announcement)
	broadcasts := observe(s.scenario, owner, nil, isBroadcastOfWrites)
	owner.Resume()
	s.waitUntil("the deposed owner's broadcast", broadcasts.hasMatched)
	s.require(!isOwner(owner, "t1"), "the owner epoch to have ended")
	s.require(len(broadcasts.packets[0].DecodeMessage().(*wire.Broadcast).Marks) > 0, "the broadcast to have marks")
}

func TestWithheldBroadcastIsNeverShownIfItsWriterIsAbandoned(t *testing.T) {
	s := startJunction(t, makeOverlapsFile(1, "t1-t2", "t2-t3", "t3-t4"), version.Highest, nil)
	s.overtakeBroadcast()
	s.isolate(s.listNodes("abc")...)
	s.RunFor(2 * settleTime)
	s.requireAgreedCount(0)
	s.applyAbandoning(makeOverlapsFile(2, "t2-t3", "t3-t4"))
	s.requireAgreedCount(0)
}

func TestHintOpensNoGap(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, func(config *node.Config) { config.DisableShortcuts = true })
	s.requireAgreedCount(0)
	intercept[wire.Exchange](s.scenario, s.GetNode("a"), nil)
	s.commitKeys("t1", "line", "first", 2)
	s.RunFor(100 * time.Millisecond)
	s.requireAgreedCount(2)
	lost := intercept(s.scenario, s.GetNode("a"), nil, isBroadcastOfWrites)
	s.commitKeys("t1", "line", "lost", 1)
	s.waitUntil("the second hint", lost.hasMatched)
	s.remove(lost)
	s.commitKeys("t1", "line", "third", 1)
	s.RunFor(100 * time.Millisecond)
	s.requireAgreedCount(2)
	s.healAndRequireAgreedCount(4)
}

func TestPartOfARequestUnsettlesTheOverlapUntilTheRestArrives(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, useScarceBudgets)
	s.checker.StartWatch("t3")
	s.cutOffFirstTile()
	s.requireGap()
	s.healAndRequireAgreedCount(partedKeyCount)
}

func TestGapSurvivesFailoverAndLogRewrite(t *testing.T) {
	for name, minRewriteBytes := range map[string]int{"no rewrite": noLogRewrites, "rewrites": 1} {
		t.Run(name, func(t *testing.T) {
			s := startJunction(t, makeThreeTileFile(1), version.Highest, func(config *node.Config) {
				useScarceBudgets(config)
				config.MinRewriteBytes = minRewriteBytes
			})
			// Without this request, the tiles would suspect every write of t1 even if they lost their marks.
			s.commitKeys("t1", "line", "whole", 1)
			s.RunFor(time.Second)
			s.cutOffFirstTile()
			s.extendLogs()
			s.failOver()
			s.requireGap()
			s.healAndRequireAgreedCount(partedKeyCount + 1)
		})
	}
}

// extendLogs writes enough to t2 and t3 for a log rewrite, if their settings permit one.
func (s junction) extendLogs() {
	for range 200 {
		s.commitKeys("t2", "t2", "filler", 1)
		s.commitKeys("t3", "t3", "filler", 1)
	}
	s.RunFor(settleTime)
}

func TestWholeRequestsOfAnUnreachableTileStayAgreedThroughFailoverAndLogRewrite(t *testing.T) {
	for name, minRewriteBytes := range map[string]int{"no rewrite": noLogRewrites, "rewrites": 1} {
		t.Run(name, func(t *testing.T) {
			s := startJunction(t, makeThreeTileFile(1), version.Highest, func(config *node.Config) { config.MinRewriteBytes = minRewriteBytes })
			s.commitKeys("t1", "line", "whole", 3)
			s.RunFor(time.Second)
			s.isolate(s.listNodes("abc")...)
			s.extendLogs()
			s.failOver()
			s.requireAgreedCount(3)
		})
	}
}

// cutOffNewOwner isolates a new owner of t1 as soon as t2 has one of its two last writes, of which only the second is recent.
// All tiles hold commonCount earlier keys, and t2 has no room to stage the write.
func cutOffNewOwner(t *testing.T, commonCount int) junction {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, func(config *node.Config) { config.MaxStagedBytes = 0 })
	s.commitKeys("t2", "line", "common", commonCount)
	s.RunFor(settleTime)
	gossip := s.cutGossip("a")
	s.commitKeys("t1", "line", "old", 1)
	s.RunFor(settleTime)
	s.commitKeys("t1", "line", "recent", 1)
	s.GetNode("a").Crash()
	s.remove(gossip)
	s.waitUntil("t2 to learn the recent write", func() bool { return s.countCells("t2") > commonCount })
	s.isolate(s.listNodes("abc")...)
	s.RunFor(settleTime)
	return s
}

// A new owner has no backlog. It guesses that its neighbour lacks the latest writes, and its message is not partial.
func TestNewOwnersGuessIsNoWholeView(t *testing.T) {
	const commonCount = 100
	s := cutOffNewOwner(t, commonCount)
	s.require(s.countCells("t2") == commonCount+1, "t2 to lack the old write")
	s.requireGap()
	s.healAndRequireAgreedCount(commonCount + 2)
}

func TestNewOwnerSendsASmallStripWhole(t *testing.T) {
	cutOffNewOwner(t, 1).requireAgreedCount(3)
}

func TestBacklogOfABorderDelaysNoAgreementOnTheJunction(t *testing.T) {
	file := makeThreeTileFile(1)
	file.Overlaps[0].Strips = append(file.Overlaps[0].Strips, topology.StripSpec{Name: "border"})
	s := startJunction(t, file, version.Highest, useScarceBudgets)
	s.commitKeys("t1", "border", "bulk", 3000)
	for index := range 5 {
		s.commitKeys("t1", "line", fmt.Sprint(index, "-"), 4)
		s.RunFor(400 * time.Millisecond)
		s.requireAgreedCount(4 * (index + 1))
	}
	cells, _ := s.checker.Inspect("t2", "border")
	s.require(len(cells) < 3000, "the border to have a backlog still")
}

func TestAbortedRecordCompletesNoPrefix(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, nil)
	s.requireAgreedCount(0)
	intercept[wire.Exchange](s.scenario, s.GetNode("a"), nil)
	intercept(s.scenario, s.GetNode("a"), s.GetNode("g"), isBroadcastOfWrites)
	appends := intercept(s.scenario, s.GetNode("d"), nil, hasData)
	s.commitKeys("t1", "line", "aborted", 1)
	s.waitUntil("t2 to abort the cell", func() bool { return s.GetNode("d").StateMachine().Summarize().AbortCount > 0 })
	s.remove(appends)
	s.RunFor(time.Second)
	s.commitKeys("t1", "line", "second", 1)
	s.RunFor(time.Second)
	s.requireAgreedCount(0)
	s.healAndRequireAgreedCount(2)
}

func TestFinalizationEndsTheAgreementOnAPartOfARequest(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Lowest, useScarceBudgets)
	s.commitKeys("t1", "line", "earlier", 1)
	reports := intercept(s.scenario, nil, nil, func(m *wire.Report) bool { return m.HasProvedWrites })
	operation := s.FinalizeUpgrade()
	s.RunFor(settleTime)
	s.cutOffFirstTile()
	s.requireGap()
	s.checker.StartWatch("t2")
	s.checker.StartWatch("t3")
	gossip := s.cutGossip("a")
	s.Network.Heal()
	s.RunFor(settleTime)
	// Only renewals can now serve the watches.
	exchanges := s.cutGossip("dg")
	s.remove(reports)
	s.awaitOperation(operation)
	s.awaitVersion(version.Highest)
	s.RunFor(time.Second)
	s.remove(exchanges)
	s.RunFor(settleTime)
	s.require(gossip.hasMatched() && s.countCells("t2") < partedKeyCount, "t2 to lack a part of the request")
	s.requireGap()
	s.healAndRequireAgreedCount(partedKeyCount + 1)
}

// The rounds before the latch have numbered a view with a part of the request.
func TestWatchRenewsNoVersionWithAGapAfterTheLatch(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Lowest, useScarceBudgets)
	s.cutOffFirstTile()
	s.checker.StartWatch("t2")
	s.checker.StartWatch("t3")
	gossip := s.cutGossip("a")
	s.Network.Heal()
	s.RunFor(settleTime)
	// Only renewals can now serve the watches.
	exchanges := s.cutGossip("dg")
	operation := s.FinalizeUpgrade()
	s.RunFor(settleTime)
	s.require(s.GetNode("d").IsLatched() && s.GetNode("g").IsLatched(), "the finalization to have begun")
	s.require(gossip.hasMatched() && s.countCells("t2") < partedKeyCount, "t2 to lack a part of the request")
	s.remove(exchanges)
	s.remove(gossip)
	s.awaitOperation(operation)
	s.healAndRequireAgreedCount(partedKeyCount)
}

func TestCellsOfAMemberThatLeftBeforeTheFinalizationAreAgreed(t *testing.T) {
	s := startJunction(t, makeOverlapsFile(1, "t1-t2", "t2-t3", "t3-t4"), version.Lowest, nil)
	s.commitKeys("t4", "line", "left", 2)
	s.applyFile(makeThreeTileFile(2))
	s.finalizeUpgrade()
	s.RunFor(100 * time.Millisecond)
	s.requireAgreedCount(2)
}

func TestBorderThatBecomesWideIsUnsettledOnlyWithAPartOfARequest(t *testing.T) {
	// At cluster version 6, only the owner has the proof.
	for _, clusterVersion := range []version.Cluster{6, version.Highest} {
		t.Run(fmt.Sprint("whole at version ", clusterVersion), func(t *testing.T) {
			s := startJunction(t, makeOverlapsFile(1, "t1-t2"), clusterVersion, nil)
			s.commitKeys("t1", "line", "whole", 2)
			s.RunFor(time.Second)
			s.isolate(s.listNodes("abc")...)
			s.RunFor(settleTime)
			s.beginApply(makeThreeTileFile(2))
			s.RunFor(3 * settleTime)
			s.requireAgreedCount(2)
		})
	}
	// An earlier write opens the strip, so that t2 joins the part at once instead of after a commit.
	for name, test := range map[string]struct {
		clusterVersion version.Cluster
		earlierCount   int
	}{"part": {version.Highest, 0}, "part at version 6": {6, 0}, "part on an open strip": {version.Highest, 1}} {
		t.Run(name, func(t *testing.T) {
			s, earlierCount := startJunction(t, makeOverlapsFile(1, "t1-t2"), test.clusterVersion, useScarceBudgets), test.earlierCount
			if earlierCount > 0 {
				s.commitKeys("t1", "line", "earlier", earlierCount)
				s.RunFor(time.Second)
			}
			s.cutOffFirstTile()
			s.beginApply(makeThreeTileFile(2))
			s.RunFor(3 * settleTime)
			s.requireGap()
			s.healAndRequireAgreedCount(earlierCount + partedKeyCount)
		})
	}
}

// t1 leaves its write to t4, and joins again between t4 and t3. It gets the view of t3 before it has that write back.
func TestWriteAfterARejoinFollowsThoseOfTheEarlierMembership(t *testing.T) {
	s := startJunction(t, makeOverlapsFile(1, "t2-t3", "t3-t4", "t1-t4"), version.Highest, nil)
	broadcasts := intercept(s.scenario, nil, nil, isBroadcastOfWrites)
	intercept(s.scenario, s.GetNode("j"), s.GetNode("g"), hasCells)
	s.commitKeys("t1", "line", "earlier", 1)
	s.applyFile(makeOverlapsFile(2, "t2-t3", "t3-t4"))
	s.remove(broadcasts)
	earlierCells := intercept(s.scenario, s.GetNode("j"), s.GetNode("a"), hasCells)
	s.applyFile(makeOverlapsFile(3, "t2-t3", "t1-t3", "t1-t4"))
	intercept(s.scenario, s.GetNode("a"), s.GetNode("g"), hasCells)
	s.remove(earlierCells)
	s.RunFor(settleTime)
	s.commitKeys("t1", "line", "later", 1)
	s.RunFor(time.Second)
	s.requireAgreedCount(0)
	s.healAndRequireAgreedCount(2)
}

func TestGapOfAnAbandonedTileEnds(t *testing.T) {
	s := startJunction(t, makeOverlapsFile(1, "t1-t2", "t2-t3", "t3-t4"), version.Highest, useScarceBudgets)
	s.cutOffFirstTile()
	s.requireGap()
	s.applyAbandoning(makeOverlapsFile(2, "t2-t3", "t3-t4"))
	// The checker would miss the abandoned writes.
	result := s.readOverlap("t2", "t2-t3")
	s.require(result.Status == node.StatusAgreed && len(result.Cells) == s.countCells("t4"), "agreement on all cells that remain")
}

// t2 supersedes every write of t1, so no cell tells the new log which sequences the lost one has used.
func TestRecreatedTileEndsItsGapAndReusesNoSequence(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, useScarceBudgets)
	for range 3 {
		s.commitKeys("t1", "line", "whole", 1)
	}
	s.RunFor(time.Second)
	s.cutOffFirstTile()
	s.commitKeys("t2", "line", "whole", 1)
	s.commitKeys("t2", "line", "part", partedKeyCount)
	s.RunFor(settleTime)
	s.Hooks = sim.Hooks{}
	s.beginRecreation()
	s.Network.Heal()
	s.RunFor(3 * settleTime)
	s.require(s.readOverlap("t2", "t2-t3").Status == node.StatusAgreed, "agreement on the cells that remain")
}

// t2 supersedes the part that it holds, so t1 never learns of its lost request.
func TestAcceptedDataLossEndsTheGap(t *testing.T) {
	s := startJunction(t, makeThreeTileFile(1), version.Highest, useScarceBudgets)
	s.commitKeys("t1", "line", "whole", 1)
	s.RunFor(time.Second)
	s.GetNode("c").Crash()
	s.cutOffFirstTile()
	s.commitKeys("t2", "line", "part", partedKeyCount)
	s.RunFor(settleTime)
	s.Hooks = sim.Hooks{}
	s.GetNode("a").Machine.Wipe()
	s.GetNode("b").Machine.Wipe()
	s.Network.Heal()
	s.startAndSettle("abc")
	s.RunFor(settleTime)
	s.require(len(s.acceptDataLoss("t1")) == 1, "t1 to wait for the acceptance")
	s.RunFor(2 * settleTime)
	s.require(s.readOverlap("t2", "t2-t3").Status == node.StatusAgreed, "agreement on the cells that remain")
}

// Before the finalization, t1 leaves its request to t4, which passes on a part and is then cut off.
func TestPartOfAFormerMembersRequestWaitsForTheTileThatHoldsTheRest(t *testing.T) {
	overlaps := []string{"t2-t3", "t3-t4", "t1-t4"}
	s := startJunction(t, makeOverlapsFile(1, overlaps...), version.Lowest, useScarceBudgets)
	gossip := s.cutGossip("gj")
	s.commitKeys("t1", "line", "part", partedKeyCount)
	s.applyFile(makeOverlapsFile(2, overlaps[:2]...))
	s.remove(gossip)
	s.waitUntil("t3 to learn a part of the request", func() bool { return s.countCells("t3") > 0 })
	gossip = s.cutGossip("gj")
	operation := s.FinalizeUpgrade()
	s.RunFor(5 * settleTime)
	s.require(s.countCells("t3") < partedKeyCount, "t3 to lack a part of the request")
	s.require(strings.Contains(operation.Progress.Detail, `node "g"`) && s.State.ClusterVersion == version.Lowest, "t3 to have no proof")
	s.remove(gossip)
	s.awaitOperation(operation)
	s.healAndRequireAgreedCount(partedKeyCount)
}

// All tiles write one key at once, so its collector spreads it. Half of them write a key of their own in the same request.
func TestRequestWithAContendedKeyIsAgreedOnlyAsAWhole(t *testing.T) {
	const tileCount = 24
	file := makeJunctionFile(tileCount)
	s := startJunction(t, file, version.Highest, nil)
	for index, tile := range file.Tiles {
		request := &promise.Request{Tile: tile.Name, Writes: []*promise.Write{{Key: promise.Key{Strip: "junction", Field: "peak", Name: "shared"}}}}
		if index%2 == 0 {
			request.Writes = append(request.Writes, &promise.Write{Key: promise.Key{Strip: "junction", Field: "peak", Name: tile.Name}})
		}
		s.checker.SubmitWrite(request, nil)
	}
	var last *promise.Read
	for range 100 {
		s.RunFor(10 * time.Millisecond)
		last = s.read("m", "m-n")
	}
	s.require(last.Status == node.StatusAgreed && len(last.Cells) == 1+tileCount/2, "agreement on all requests")
	s.requireConvergence()
}
