package scenario

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// futureProducer has an issue time in the year 2255.
	futureProducer  = "@9000000000000:gateway"
	eastPrivatePath = "east/east/note/k"
)

// makeWestFile has the strip line on west and north, and tiles beside them.
func makeWestFile(generation uint64, tiles ...string) *topology.File {
	return addOverlaps(makeGroupFile(generation, "abc def xyz", append(tiles, "west@a", "north@b")...), "line", "north-west")
}

// makeEastFile has that strip on east too.
func makeEastFile(generation uint64) *topology.File {
	return addOverlaps(makeWestFile(generation, "east@d"), "line", "west-east")
}

func (s uncheckedScenario) requireFirstSequenceCommit(producer, path string) {
	s.t.Helper()
	_, err := s.writeFirstSequence(producer, path, "first")
	s.require(err == nil, fmt.Sprintf("producer %q to commit, but: %v", producer, err))
}

func (s uncheckedScenario) requireExpiredProducer(producer, path string) {
	s.t.Helper()
	_, err := s.writeFirstSequence(producer, path, "first")
	s.requireRefusalCode(err, node.CodeOutOfRange)
}

func TestRetryFromClockThatIsAheadDoesNotCommitOnSuccessor(t *testing.T) {
	for path, first := range map[string]*topology.File{"east/line/note/k": makeEastFile(1), eastPrivatePath: makeWestFile(1, "east@d")} {
		t.Run(path, func(t *testing.T) {
			s := startUnchecked(t, first, 1)
			s.requireFirstSequenceCommit(futureProducer, path)
			for generation := uint64(2); generation < 6; generation += 2 {
				s.applyFile(makeWestFile(generation))
				s.cutAllPower()
				s.startAndSettle("abcdefxyz")
				s.applyFile(makeEastFile(generation + 1))
				s.writeValue(path, cell.NewText("later"))
				s.requireExpiredProducer(futureProducer, path)
				s.requireShownValue(path, "later")
			}
			s.requireFirstSequenceCommit(s.getAdvisedProducer(path), path)
		})
	}
}

// The controller fails during the removal, which therefore lasts.
func TestTileAdmitsNewProducersWhileItIsRemovedAndItsSuccessorRefusesThem(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.isolate(s.listNodes("abc")...)
	removal := s.beginApply(makeWestFile(2))
	s.RunFor(settleTime)
	s.Network.Isolate(s.listNodes("xyz")...)
	s.RunFor(time.Minute)
	s.requireRefusedWrite("east/line/note/k")
	s.requireFirstSequenceCommit(futureProducer, eastPrivatePath)
	s.Network.Heal()
	s.awaitOperation(removal)
	s.RunFor(settleTime)
	s.applyFile(makeEastFile(3))
	s.requireExpiredProducer(futureProducer, eastPrivatePath)
}

// The strip keeps the writes of east, which has left it in an earlier generation.
func TestSuccessorOfFormerMemberRefusesProducersThatNoControllerHasSeen(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.applyFile(makeWestFile(2, "east@d"))
	s.isolate(s.listNodes("def")...)
	s.requireFirstSequenceCommit(futureProducer, eastPrivatePath)
	s.applyFile(makeWestFile(3))
	s.Network.Heal()
	s.applyFile(makeEastFile(4))
	s.requireExpiredProducer(futureProducer, eastPrivatePath)
}

// A controller of cluster version 5 takes the successor's floor from this report.
func TestDepartureReportCoversEveryProducerThatTheTileCanAdmit(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	reports := observe(s.scenario, s.GetNode("d"), nil, func(report *wire.Report) bool {
		return len(report.Tiles) == 1 && report.Tiles[0].DepartureRevision != 0
	})
	s.isolate(s.listNodes("abc")...)
	s.beginApply(makeWestFile(2))
	s.waitUntil("the report of the departure", reports.hasMatched)
	actual := reports.packets[0].DecodeMessage().(*wire.Report).Tiles[0].MaxIssueTime
	s.require(actual == topology.ComputeIssueTimeLimit(0), fmt.Sprint("the limit of the tile's range, but the report has ", actual))
}

func TestSuccessorOfAbandonedTileRefusesItsReportedProducers(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.requireFirstSequenceCommit(futureProducer, eastPrivatePath)
	s.RunFor(2 * time.Second)
	s.isolate(s.listNodes("def")...)
	s.applyAbandoning(makeGroupFile(2, "abc xyz", "west@a"))
	s.applyFile(makeGroupFile(3, "abc xyz", "west@a", "east@b"))
	s.requireExpiredProducer(futureProducer, eastPrivatePath)
}

// getAdvisedProducer returns the ID that a client makes after the tile of path has refused its first one.
func (s uncheckedScenario) getAdvisedProducer(path string) string {
	s.t.Helper()
	_, err := s.writeFirstSequence("@1:gateway", path, "first")
	s.requireRefusalCode(err, node.CodeOutOfRange)
	refusal, _ := errors.AsType[*node.Error](err)
	issueTime := refusal.Expiry.MinIssueTime
	s.require(issueTime < 1<<53, "an issue time that a JavaScript number can represent")
	s.require(strings.HasSuffix(err.Error(), fmt.Sprint("a stamp above ", issueTime-1)), "the message to agree, but it is: "+err.Error())
	return fmt.Sprintf("@%d:gateway", issueTime)
}

// From the second removal on, the producer has the stamp that the removed tile had advised.
func TestSuccessorOfAbandonedTileRefusesItsUnreportedProducers(t *testing.T) {
	groups := []string{"def", "ghi", "abc", "xyz"}
	s, producer := startUnchecked(t, makeGroupFile(1, strings.Join(groups, " "), "west@a", "east@d"), 1), futureProducer
	for index := range uint64(2) {
		s.isolate(s.listNodes(groups[index])...)
		s.requireFirstSequenceCommit(producer, eastPrivatePath)
		remaining := strings.Join(groups[index+1:], " ")
		s.applyAbandoning(makeGroupFile(2*index+2, remaining, "west@a"))
		for _, n := range s.listNodes(groups[index]) {
			n.Crash()
		}
		s.applyFile(makeGroupFile(2*index+3, remaining, "west@a", "east@"+remaining[:1]))
		s.writeValue(eastPrivatePath, cell.NewText("later"))
		s.requireExpiredProducer(producer, eastPrivatePath)
		s.requireShownValue(eastPrivatePath, "later")
		producer = s.getAdvisedProducer(eastPrivatePath)
	}
	s.requireFirstSequenceCommit(producer, eastPrivatePath)
}

func TestRetryWindowOfSuccessorFollowsNoWallClock(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			s := startUnchecked(t, makeEastFile(1), 1)
			s.requireFirstSequenceCommit("undated", eastPrivatePath)
			for _, n := range s.listNodes("def") {
				n.Machine.SetWallClock(offset, false)
			}
			s.applyFile(makeWestFile(2))
			s.applyFile(makeEastFile(3))
			s.RunFor(9 * time.Minute)
			s.GetNode("d").Crash()
			s.RunFor(settleTime)
			s.requireExpiredProducer("undated", eastPrivatePath)
			s.RunFor(2 * time.Minute)
			s.requireFirstSequenceCommit("after the window", eastPrivatePath)
			s.cutAllPower()
			s.startAndSettle("abcdefxyz")
			s.requireFirstSequenceCommit("after a restart", eastPrivatePath)
		})
	}
}
