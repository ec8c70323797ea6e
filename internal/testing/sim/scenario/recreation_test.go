package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// beginRecreation wipes a, b and c, and starts every stopped node with RecreateLostLogs and frequent log rewrites.
func (s uncheckedScenario) beginRecreation() {
	s.t.Helper()
	for _, n := range s.listNodes("abc") {
		n.Machine.Wipe()
	}
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.RecreateLostLogs, config.MinRewriteBytes = true, 512 })
	s.StartAll()
	s.RunFor(settleTime)
}

// recreateLogs recreates the logs of the nodes a, b and c.
func (s uncheckedScenario) recreateLogs() {
	s.t.Helper()
	s.beginRecreation()
	s.requireRedundancy()
}

// No process survives to remember the owner epoch of the coordinator west. Each restart skips 256 epochs.
func TestVersionsRiseAfterRecreationInAStoppedCluster(t *testing.T) {
	// The last group has the cluster state.
	for _, groups := range []string{"abc def", "def abc"} {
		for _, restartCount := range []int{0, 1, 20} {
			t.Run(fmt.Sprintf("%s, %d restarts", groups, restartCount), func(t *testing.T) {
				s := startUnchecked(t, addOverlaps(makeGroupFile(1, groups, "west@a", "east@d"), "border", "west-east"), 1)
				for range restartCount {
					s.cutAllPower()
					s.startAndSettle("abcdef")
				}
				for _, value := range []string{"first loss", "second loss"} {
					s.writeValue("east/border/note/key", cell.NewText(value))
					s.RunFor(settleTime)
					lostVersion := s.readOverlap("east", "west-east").Version
					s.require(lostVersion != 0, "agreement before the "+value)
					s.cutAllPower()
					s.recreateLogs()
					version := s.readOverlap("east", "west-east").Version
					s.require(version > lostVersion, fmt.Sprintf("a version above %d after the %s, but it is %d", lostVersion, value, version))
					s.requireShownValue("west/border/note/key", value)
				}
			})
		}
	}
}

// startWithAdjacentTiles returns the line t1 - t2 - t3 - t4, whose strip has a value and a watermark. t1 to t3 are on a.
func startWithAdjacentTiles(t *testing.T, lastTile string) uncheckedScenario {
	t.Helper()
	s := startUnchecked(t, addOverlaps(makeGroupFile(1, "abc def", "t1@a", "t2@a", "t3@a", lastTile), "line", "t1-t2", "t2-t3", "t3-t4"), 1)
	s.writeValue("t1/line/note/k", cell.NewText("old"))
	s.writeValue("t1/line/note/raises_the_watermark", cell.Deleted)
	s.RunFor(time.Minute)
	return s
}

func TestRecreatedNeighboursAgreeOnlyWithTheSurvivingCells(t *testing.T) {
	for name, interruptJoin := range map[string]func(uncheckedScenario){
		"first owner": func(uncheckedScenario) {},
		"restart":     func(s uncheckedScenario) { s.restartInTurn("abc") },
		"log rewrite and restart": func(s uncheckedScenario) {
			for range 50 {
				for _, path := range []string{"t1/t1/note/k", "t2/t2/note/k", "t3/t3/note/k"} {
					s.writeValue(path, cell.NewText(strings.Repeat("x", 100)))
				}
			}
			s.RunFor(settleTime)
			s.restartInTurn("abc")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithAdjacentTiles(t, "t4@d")
			partition := s.cutGossip("d")
			s.recreateLogs()
			interruptJoin(s)
			s.require(s.countAnsweredReads(s.GetOwner("t1"), "t1/line/note/k", node.Consistency{}) == 0, "t1 to refuse reads without the cells of t4")
			s.requireRefusedWrite("t1/line/note/k")
			s.remove(partition)
			s.RunFor(5 * settleTime)
			s.require(s.readOverlap("t1", "t1-t2").Status == node.StatusAgreed, "agreement with the cells of t4")
			s.requireShownValue("t1/line/note/k", "old")
			s.writeValue("t1/line/note/k", cell.NewText("new"))
			s.RunFor(settleTime)
			s.requireShownValue("t4/line/note/k", "new")
			s.cutGossip("d")
			s.restartInTurn("abc")
			s.requireLacksCells(false, "t1", "t2", "t3")
		})
	}
}

func TestStripRecoversIfEveryMemberIsRecreated(t *testing.T) {
	s := startWithAdjacentTiles(t, "t4@b")
	s.recreateLogs()
	s.requireShownValue("t4/line/note/k", "absent")
	s.writeValue("t1/line/note/k", cell.NewText("new"))
	s.RunFor(settleTime)
	s.require(s.readOverlap("t4", "t3-t4").Status == node.StatusAgreed, "agreement")
	s.requireShownValue("t4/line/note/k", "new")
}

func TestRecreatedTileWaitsUntilAnotherLostMemberIsRemoved(t *testing.T) {
	const groups = "abc def xyz"
	s := startUnchecked(t, addOverlaps(makeGroupFile(1, groups, "t1@a", "t2@x", "t3@d"), "line", "t1-t2", "t2-t3"), 1)
	s.writeValue("t1/line/note/k", cell.NewText("old"))
	s.RunFor(settleTime)
	s.isolate(s.listNodes("def")...)
	s.beginRecreation()
	s.RunFor(2 * settleTime)
	s.requireLacksCells(true, "t1")
	s.applyAbandoning(addOverlaps(makeGroupFile(2, groups, "t1@a", "t2@x"), "line", "t1-t2"))
	s.RunFor(2 * settleTime)
	s.requireShownValue("t1/line/note/k", "old")
}

func TestRecreationWaitsForAConfirmedClusterState(t *testing.T) {
	s := startWithAdjacentTiles(t, "t4@d")
	reports := intercept[wire.Report](s.scenario, s.GetNode("a"), nil)
	s.beginRecreation()
	s.RunFor(2 * settleTime)
	s.requireDetail(s.GetNode("a"), "the controller must confirm the cluster state")
	s.remove(reports)
	s.awaitOwner(s.GetNode("a"), "t1")
}

func TestRetryDoesNotCommitAgainOnRecreatedTile(t *testing.T) {
	const path = "west/border/note/key"
	s := startUnchecked(t, addOverlaps(makeGroupFile(1, "abc def", "west@a", "east@d"), "border", "west-east"), 1)
	producers := []string{"@2:gateway", futureProducer, "undated"}
	for index := range 2 {
		requireRefusedRetries := func() {
			for _, producer := range producers {
				s.requireExpiredProducer(producer, path)
			}
			s.requireShownValue(path, "later")
		}
		for _, producer := range producers {
			s.requireFirstSequenceCommit(producer, path)
		}
		s.RunFor(settleTime)
		s.writeValue("east/border/note/key", cell.NewText("later"))
		s.RunFor(settleTime)
		s.recreateLogs()
		requireRefusedRetries()
		advisedProducer := s.getAdvisedProducer(path)
		s.requireFirstSequenceCommit(advisedProducer+"-private", "west/west/note/key")
		// These writes cause a log rewrite.
		for range 50 {
			s.writeValue("west/west/note/key", cell.NewText(strings.Repeat("x", 100)))
		}
		s.RunFor(settleTime)
		s.restartInTurn("abc")
		requireRefusedRetries()
		s.RunFor(11 * time.Minute)
		s.restartInTurn("abc")
		s.requireFirstSequenceCommit(fmt.Sprint("after window ", index), path)
		producers = []string{s.getAdvisedProducer(path), fmt.Sprint("undated ", index)}
	}
}

// Each log gets a producer at the top of what a wrong clock can give, and the nodes' clocks then go back.
func TestEachLogOfANameRefusesTheProducersOfAllEarlierOnes(t *testing.T) {
	const path = "west/west/note/key"
	makeFileWith := func(generation uint64, tiles ...string) *topology.File {
		return makeGroupFile(generation, "abc def", append(tiles, "east@d")...)
	}
	s := startUnchecked(t, makeFileWith(1, "west@a"), 1)
	producers := []string{futureProducer}
	replaceTile := func() {
		s.applyFile(makeFileWith(s.State.Document.Generation + 1))
		s.applyFile(makeFileWith(s.State.Document.Generation+1, "west@a"))
	}
	setWallClocks := func(offset time.Duration) {
		for _, machine := range s.Machines {
			machine.SetWallClock(offset, false)
		}
	}
	for _, replaceLog := range []func(){s.recreateLogs, s.recreateLogs, replaceTile, s.recreateLogs, replaceTile, replaceTile} {
		s.requireFirstSequenceCommit(producers[len(producers)-1], path)
		replaceLog()
		for _, producer := range producers {
			s.requireExpiredProducer(producer, path)
		}
		setWallClocks(100 * 365 * 24 * time.Hour)
		producers = append(producers, s.getAdvisedProducer(path))
		setWallClocks(0)
	}
}

func TestRecreationWaitsForTheFinalization(t *testing.T) {
	s := uncheckedScenario{newScenario(t, makeGroupFile(1, "abc def", "west@a"), 1, nil)}
	s.Hooks, s.Options.Trace, s.Options.ClusterVersion = sim.Hooks{}, nil, version.Lowest
	s.startAndSettle("abcdef")
	s.beginRecreation()
	s.RunFor(2 * settleTime)
	s.requireDetail(s.GetNode("a"), "sheaf cluster finalize-upgrade")
	s.finalizeUpgrade()
	s.awaitOwner(s.GetNode("a"), "west")
}

func TestRetryDoesNotCommitAgainIfTheLogIsLostBeforeTheControllerKnowsOfIt(t *testing.T) {
	const path = "west/west/note/key"
	s := uncheckedScenario{newScenario(t, makeGroupFile(1, "abc def", "west@a"), 1, nil)}
	s.Hooks, s.Options.Trace = sim.Hooks{}, nil
	reports := intercept[wire.Report](s.scenario, s.GetNode("a"), nil)
	s.startAndSettle("abcdef")
	s.requireFirstSequenceCommit(futureProducer, path)
	s.require(s.State.Find(s.GetTileID("west")).IsNew, "the tile to count as new")
	s.remove(reports)
	s.recreateLogs()
	s.requireExpiredProducer(futureProducer, path)
}
