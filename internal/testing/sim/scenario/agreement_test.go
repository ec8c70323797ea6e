package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

var (
	lineKey   = promise.Key{Strip: "line", Field: "note", Name: "k"}
	borderKey = promise.Key{Strip: "border", Field: "note", Name: "k"}
)

// line is the tiles c, f and third, which share a strip through the overlaps c-f and f-third.
// c coordinates c-f. Two further nodes are their backups.
type line struct {
	*scenario
	c, f, third, b1, b2 *sim.Node
}

func makeLineFile(machineOfF string) *topology.File {
	strips := []topology.StripSpec{{Name: "line"}}
	return makeFile([]topology.NodeSpec{
		makeNode("c", "m-c", "b1", "b2"), makeNode("f", machineOfF, "b1", "b2"), makeNode("third", "m-third", "b1", "b2"),
		makeNode("b1", "m-b1", "b2", "third"), makeNode("b2", "m-b2", "b1", "third"),
	}, topology.OverlapSpec{Name: "c-f", Tiles: []string{"c", "f"}, Strips: append(strips, topology.StripSpec{Name: "border"})},
		topology.OverlapSpec{Name: "f-third", Tiles: []string{"f", "third"}, Strips: strips})
}

// startLine disables the broadcast, so that a write of the third tile reaches c only through f.
func startLine(t *testing.T, machineOfF string, minRewriteBytes int) line {
	t.Helper()
	return startLineFile(t, makeLineFile(machineOfF), minRewriteBytes)
}

func startLineFile(t *testing.T, file *topology.File, minRewriteBytes int) line {
	t.Helper()
	s := newScenario(t, file, 1, func(config *node.Config) {
		config.DisableShortcuts, config.MinRewriteBytes = true, minRewriteBytes
	})
	// Without hints, a cell has one path to each tile.
	intercept[wire.Broadcast](s, nil, nil)
	s.startAll()
	return newLine(s)
}

func newLine(s *scenario) line {
	return line{s, s.GetNode("c"), s.GetNode("f"), s.GetNode("third"), s.GetNode("b1"), s.GetNode("b2")}
}

// awaitOwners makes b1 the owner of one tile, and b2 that of another.
func (s line) awaitOwners(tileOfB1, tileOfB2 string) {
	s.t.Helper()
	rivals := s.reserveElection(tileOfB2, s.b2)
	s.electFor(tileOfB1, s.b1)
	s.awaitOwner(s.b2, tileOfB2)
	s.remove(rivals)
}

const noLogRewrites = 1 << 30

func (s line) beginRead(n *sim.Node, timeout time.Duration) *promise.Read {
	return s.checker.ReadOverlap(promise.OverlapQuery{Tile: n.Name, Overlap: "c-f", Timeout: timeout}, nil)
}

// requireAgreed requires that read is agreed, and lists exactly write.
func (s line) requireAgreed(read *promise.Read, write *promise.Write) {
	s.t.Helper()
	s.require(s.awaitRead(read).Status == node.StatusAgreed, "the read to be agreed")
	live := listLiveVersions(read.Cells[write.Key])
	s.require(len(live) == 1 && live[0] == write.Version, "the agreed version to hold "+write.String())
}

func (s line) awaitWrite(n *sim.Node, write *promise.Write) {
	s.t.Helper()
	s.waitUntil(n.Name+" to learn "+write.String(), func() bool {
		cells, _ := s.checker.Inspect(n.Name, write.Strip)
		return slices.Contains(listLiveVersions(cells[write.Key]), write.Version)
	})
}

// agreeOnLearnedWrite agrees c-f on a write of the third tile, which then stops gossiping.
func (s line) agreeOnLearnedWrite() *promise.Write {
	s.t.Helper()
	learned := s.commit(s.third, lineKey)
	s.awaitWrite(s.c, learned)
	s.requireAgreed(s.beginRead(s.c, time.Second), learned)
	intercept[wire.Exchange](s.scenario, s.third, nil)
	return learned
}

func hasCells(m *wire.Exchange) bool { return len(m.Cells) > 0 }

func TestSameMachineOverlapKeepsLearnedCellsThroughWipe(t *testing.T) {
	s := startLine(t, "m-c", noLogRewrites)
	learned := s.agreeOnLearnedWrite()
	s.c.Machine.Wipe()
	s.f.Start()
	s.start(s.c)
	s.requireAgreed(s.beginRead(s.c, time.Second), learned)
	s.requireConvergence()
}

// The third tile no longer gossips, and neither new owner has held the cell in memory.
func TestFailoverOfBothSidesKeepsCellOfThirdTile(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	learned := s.agreeOnLearnedWrite()
	s.c.Crash()
	s.f.Crash()
	s.awaitOwners("c", "f")
	s.requireAgreed(s.beginRead(s.c, time.Second), learned)
	s.requireConvergence()
}

// The reply commits at the reader only after the neighbour has restarted on an empty disk.
func TestRoundIsDiscardedIfNeighbourRestartsDuringCommit(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	replies := intercept[wire.Exchange](s.scenario, s.f, s.c)
	s.awaitWrite(s.f, s.commit(s.third, lineKey))
	intercept[wire.Exchange](s.scenario, s.third, nil)
	read := s.beginRead(s.c, 2*time.Second)
	s.RunFor(50 * time.Millisecond)
	s.remove(replies)
	reply := observe(s.scenario, s.f, s.c, hasCells)
	s.c.StallDisk(500 * time.Millisecond)
	s.waitUntil("f to reply with the learned cell", reply.hasMatched)
	s.RunFor(5 * time.Millisecond)

	s.f.Machine.Wipe()
	intercept[wire.Exchange](s.scenario, s.f, s.c)
	s.restart(s.f)
	s.require(s.readCell(s.c, lineKey) == "" && !read.IsDone, "c to be still committing the reply")
	s.require(s.awaitRead(read).Status == node.StatusUnsettled, "the round with the old owner epoch of f not to count")
	s.require(read.Cells[lineKey] != "", "c to have joined the reply's cell")
	s.requireConvergence()
}

// An echo of the old owner epoch's message would acknowledge whichever new message has the same ID.
func TestMessageIsNotEchoedIfNeighbourRestartsDuringCommit(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	// A longer stall would make c unhealthy, and end its owner epoch before the commit.
	s.c.StallDisk(300 * time.Millisecond)
	push := observe(s.scenario, s.f, s.c, hasCells)
	s.commit(s.f, lineKey)
	s.waitUntil("f to push its write", push.hasMatched)
	s.RunFor(5 * time.Millisecond)

	s.f.Crash()
	intercept[wire.Exchange](s.scenario, s.f, s.c)
	s.restart(s.f)
	s.RunFor(50 * time.Millisecond)
	s.require(s.readCell(s.c, lineKey) == "", "c to be still committing the push")
	probes, echoes := observe[wire.Exchange](s.scenario, s.c, s.f), observe(s.scenario, s.c, s.f, func(m *wire.Exchange) bool { return m.Echo != 0 })
	s.RunFor(settleTime)
	s.require(s.readCell(s.c, lineKey) != "" && probes.hasMatched(), "c to have joined the push and to probe f")
	s.require(!echoes.hasMatched(), "no echo before the new owner epoch of f has been heard")
	s.requireConvergence()
}

// The delayed reply matches the ID of a new round, but was composed for the reader's previous owner epoch.
func TestReplyForEarlierOwnerEpochIsIgnored(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.f.Crash()
	oldReplies := observe[wire.Exchange](s.scenario, s.c, s.f)
	s.restart(s.f)
	for range 5 {
		s.require(s.awaitRead(s.beginRead(s.f, time.Second)).Status == node.StatusAgreed, "agreement on the empty overlap")
	}
	s.remove(oldReplies)
	intercept[wire.Exchange](s.scenario, s.c, s.f)
	s.commit(s.c, lineKey)
	s.f.Machine.Wipe()
	s.restart(s.f)

	read, round := s.beginRead(s.f, time.Second), observe(s.scenario, s.f, s.c, func(m *wire.Exchange) bool { return m.IsRound })
	s.waitUntil("a round", round.hasMatched)
	s.deliver(oldReplies)
	s.require(s.awaitRead(read).Status == node.StatusUnsettled, "the old replies not to complete the round")
	s.requireConvergence()
}

func TestReadDoesNotShareEarlierRound(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.RunFor(time.Second)
	reply := intercept[wire.Exchange](s.scenario, s.c, s.f)
	first := s.beginRead(s.f, time.Second)
	s.waitUntil("the reply to the first round", reply.hasMatched)
	s.remove(reply)
	later := intercept[wire.Exchange](s.scenario, nil, nil)
	written := s.commit(s.c, lineKey)
	second := s.beginRead(s.f, time.Second)

	s.deliver(reply)
	s.require(s.awaitRead(first).Status == node.StatusAgreed && first.Cells[lineKey] == "", "the first read to agree without the write")
	s.require(!second.IsDone, "the second read to wait for a round of its own")
	s.remove(later)
	s.requireAgreed(second, written)
}

// After a restart neither side knows what the other lacks, so only the digests show the difference.
func TestDigestsRevealCellsThatRoundOmitted(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	gossip := intercept[wire.Exchange](s.scenario, s.f, s.c)
	written := s.commit(s.f, lineKey)
	s.f.Crash()
	s.remove(gossip)
	search := observe(s.scenario, nil, nil, func(m *wire.Exchange) bool { return m.Ranges != nil })
	// The write is no longer recent, so f does not guess that c lacks it.
	s.f.Machine.SetWallClock(10*time.Second, false)
	s.restart(s.f)
	s.requireAgreed(s.beginRead(s.c, time.Second), written)
	s.require(search.hasMatched(), "a search for the differing cell")
}

func TestNewOwnerSendsRecentWriteWithoutSearch(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	gossip := intercept[wire.Exchange](s.scenario, s.f, s.c)
	written := s.commit(s.f, lineKey)
	s.f.Crash()
	s.remove(gossip)
	search := observe(s.scenario, nil, nil, func(m *wire.Exchange) bool { return m.Ranges != nil })
	s.restart(s.f)
	s.requireAgreed(s.beginRead(s.c, time.Second), written)
	s.require(!search.hasMatched(), "no search")
}

func TestReadWaitsForCommitOfWideCell(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.f.StallDisk(500 * time.Millisecond)
	reply := observe(s.scenario, s.c, s.f, hasCells)
	written := s.commit(s.c, lineKey)
	read := s.beginRead(s.f, 2*time.Second)
	s.RunFor(400 * time.Millisecond)
	s.require(reply.hasMatched() && !read.IsDone, "f to have the cell in memory and not to report it")
	s.requireAgreed(read, written)
}

func TestTopologyMismatchIsReportedAndLosesNoLearnedCell(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	learned := s.agreeOnLearnedWrite()
	file := makeLineFile("m-f")
	file.Generation, file.Overlaps[0].Strips = 2, append(file.Overlaps[0].Strips, topology.StripSpec{Name: "added"})
	s.withholdState(s.f)
	s.awaitOperation(s.beginApply(file))
	s.RunFor(time.Second)
	s.c.Machine.Wipe()
	s.restart(s.c)
	s.require(s.awaitRead(s.beginRead(s.c, time.Second)).Reason == agreement.ReasonTopologyMismatch, "the read to name the mismatch")
	s.requireLive(s.c, lineKey, learned)
	s.requireConvergence()
}

// The old participant has recorded its proposal for atVersion, so its successor must not reuse the number.
func TestCoordinatorSkipsVersionWhenParticipantChanges(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.require(s.awaitRead(s.beginRead(s.f, time.Second)).Status == node.StatusAgreed, "agreement on the empty overlap")
	digests := map[uint64]cell.Digest{}
	proposals := observe(s.scenario, nil, s.c, func(m *wire.Exchange) bool {
		if digest, isUsed := digests[m.Version]; m.Version != 0 && isUsed && digest != m.Digest {
			t.Errorf("version %d is proposed with two digests", m.Version)
		}
		digests[m.Version] = m.Digest
		return m.Version%2 == 1
	})
	lost := intercept[wire.Exchange](s.scenario, nil, s.c)
	s.commit(s.f, borderKey)
	s.waitUntil("f to propose a version", proposals.hasMatched)
	s.f.Crash()
	unanswered := intercept[wire.Exchange](s.scenario, s.c, nil)
	s.electFor("f", s.b1)
	written := s.commit(s.f, borderKey)
	s.remove(lost, unanswered)
	successorProposals := observe(s.scenario, s.b1, s.c, func(m *wire.Exchange) bool { return m.Version%2 == 1 })
	s.requireAgreed(s.beginRead(s.c, settleTime), written)
	s.require(successorProposals.hasMatched(), "b1 to propose a version")
}
