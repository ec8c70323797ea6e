package scenario

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// futureIssueTime is in the year 2255.
	futureIssueTime = 9_000_000_000_000
	eastPrivatePath = "east/east/note/k"
)

func makeFutureProducer(offset uint64) string {
	return fmt.Sprintf("@%d:gateway", futureIssueTime+offset)
}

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
			// The commit precedes the departure by less than the interval of the reports.
			s.requireFirstSequenceCommit(makeFutureProducer(0), path)
			for generation := uint64(2); generation < 6; generation += 2 {
				s.applyFile(makeWestFile(generation))
				s.cutAllPower()
				s.startAndSettle("abcdefxyz")
				s.applyFile(makeEastFile(generation + 1))
				s.writeValue(path, cell.NewText("later"))
				s.requireExpiredProducer(makeFutureProducer(0), path)
				s.requireShownValue(path, "later")
			}
			s.requireFirstSequenceCommit(makeFutureProducer(1), path)
		})
	}
}

func TestTileAdmitsNoHigherIssueTimeWhileItIsRemoved(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.requireFirstSequenceCommit(makeFutureProducer(1), eastPrivatePath)
	s.isolate(s.listNodes("abc")...)
	removal := s.beginApply(makeWestFile(2))
	s.RunFor(settleTime)
	s.requireFirstSequenceCommit(makeFutureProducer(0), eastPrivatePath)
	_, err := s.writeFirstSequence(makeFutureProducer(2), eastPrivatePath, "first")
	s.requireRefusalCode(err, node.CodeUnavailable)
	removal.Cancel()
	s.RunFor(10 * time.Second)
	s.requireFirstSequenceCommit(makeFutureProducer(2), eastPrivatePath)
}

// The strip keeps the writes of east, which has left it in an earlier generation.
func TestRemovalOfFormerMemberWaitsForItsProducers(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.applyFile(makeWestFile(2, "east@d"))
	s.isolate(s.listNodes("def")...)
	removal := s.beginApply(makeWestFile(3))
	s.RunFor(time.Minute)
	s.requireWait(removal, "--abandon-writes")
	s.Network.Heal()
	s.awaitOperation(removal)
}

func TestSuccessorOfAbandonedTileRefusesItsReportedProducers(t *testing.T) {
	s := startUnchecked(t, makeEastFile(1), 1)
	s.requireFirstSequenceCommit(makeFutureProducer(0), eastPrivatePath)
	s.RunFor(2 * time.Second)
	s.isolate(s.listNodes("def")...)
	s.applyAbandoning(makeGroupFile(2, "abc xyz", "west@a"))
	s.applyFile(makeGroupFile(3, "abc xyz", "west@a", "east@b"))
	s.requireExpiredProducer(makeFutureProducer(0), eastPrivatePath)
}

// getAdvisedProducer returns the ID that a client makes after the tile of path has refused its first one.
func (s uncheckedScenario) getAdvisedProducer(path string) string {
	s.t.Helper()
	_, err := s.writeFirstSequence("@1:gateway", path, "first")
	s.requireRefusalCode(err, node.CodeOutOfRange)
	_, text, _ := strings.Cut(err.Error(), "a stamp above ")
	watermark, err := strconv.ParseUint(text, 10, 53)
	s.require(err == nil, "a watermark that JavaScript can represent")
	return fmt.Sprintf("@%d:gateway", watermark+1)
}

// From the second removal on, the producer has the stamp that the removed tile had advised.
func TestSuccessorOfAbandonedTileRefusesItsUnreportedProducers(t *testing.T) {
	groups := []string{"def", "ghi", "abc", "xyz"}
	s, producer := startUnchecked(t, makeGroupFile(1, strings.Join(groups, " "), "west@a", "east@d"), 1), makeFutureProducer(0)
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
