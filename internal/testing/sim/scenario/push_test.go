package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// startLineWithReaderAtF returns a line in which c has just heard that f has a reader.
func startLineWithReaderAtF(t *testing.T) line {
	t.Helper()
	s := startLine(t, "m-f", noLogRewrites)
	s.openBorder()
	s.require(s.awaitRead(s.beginRead(s.f, time.Second)).Status == node.StatusAgreed, "an agreed read")
	return s
}

func TestQuietWatchedOverlapNeedsNoRound(t *testing.T) {
	for writer, watcher := range map[string]string{"c": "f", "f": "c"} {
		s := startLineWithReaderAtF(t)
		s.checker.StartWatch(watcher)
		s.RunFor(time.Second)
		rounds, renewals := observe(s.scenario, nil, nil, func(m *wire.Exchange) bool { return m.IsRound }), observe[wire.Renewal](s.scenario, nil, nil)
		s.waitUntil("a renewal", renewals.hasMatched)
		s.RunFor(30 * time.Millisecond)
		agreedCount := s.checker.AgreedCount
		s.commit(s.GetNode(writer), borderKey)
		s.RunFor(5 * time.Millisecond)
		s.require(s.checker.AgreedCount == agreedCount+1, "the push to cause an agreed event")
		s.RunFor(time.Second)
		s.require(!rounds.hasMatched(), fmt.Sprintf("no round, but there are %d", len(rounds.packets)))
		s.requireConvergence()
	}
}

// The push of c matches the view that it echoes, but that lacks a write which f acknowledged before the watch began.
func TestPushDoesNotHideTheWatchersOwnWrite(t *testing.T) {
	s := startLineWithReaderAtF(t)
	toC := intercept[wire.Exchange](s.scenario, s.f, s.c)
	s.commit(s.f, borderKey)
	s.RunFor(time.Millisecond)
	s.checker.StartWatch("f")
	s.RunFor(5 * time.Millisecond)
	s.awaitWrite(s.f, s.commit(s.c, borderKey))
	s.RunFor(10 * time.Millisecond)
	s.remove(toC)
	s.requireConvergence()
}

// The first push lacks a write that c acknowledged before the watch began. The clock of c gains 22% on that of f.
func TestPushFromBeforeAWatchDoesNotServeIt(t *testing.T) {
	s := startLineWithReaderAtF(t)
	s.c.Machine.SetClockRate(1.1)
	s.f.Machine.SetClockRate(0.9)
	s.RunFor(60 * time.Millisecond)
	toF := intercept[wire.Exchange](s.scenario, s.c, s.f)
	s.commit(s.c, borderKey)
	s.commit(s.c, borderKey)
	s.RunFor(time.Millisecond)
	s.checker.StartWatch("f")
	s.RunFor(15 * time.Millisecond)
	s.Network.Deliver(toF.packets[0])
	s.RunFor(10 * time.Millisecond)
	s.remove(toF)
	s.requireConvergence()
}

// The participant's latest version stays the same until the coordinator has seen its write.
func TestRenewalDoesNotHideALostPush(t *testing.T) {
	s := startLineWithReaderAtF(t)
	s.checker.StartWatch("c")
	s.RunFor(time.Second)
	toC, replies := intercept[wire.Exchange](s.scenario, s.f, s.c), observe[wire.RenewalReply](s.scenario, s.f, s.c)
	s.commit(s.f, borderKey)
	s.RunFor(time.Second)
	s.require(replies.hasMatched(), "f to answer a renewal")
	s.remove(toC)
	s.requireConvergence()
}

// The second watch joins the renewal that the first has in flight, which began before the second watch's last event.
func TestRenewalFromBeforeAnEventDoesNotServeTheWatch(t *testing.T) {
	s := startLineWithReaderAtF(t)
	s.watchAt(s.c, "c")
	replies := intercept[wire.RenewalReply](s.scenario, s.f, s.c)
	s.waitUntil("a reply to a renewal", replies.hasMatched)
	second := s.watchAt(s.c, "c")
	firstReadAt := second.lastAgreedAt
	s.RunFor(15 * time.Millisecond)
	s.deliver(replies)
	s.require(!s.RunUntil(50*time.Millisecond, func() bool { return second.lastAgreedAt < firstReadAt }), "no agreed event from an earlier read")
	s.remove(replies)
	s.requireConvergence()
}

func TestReadsOnBothSidesWaitForTheirConfirmationsWithoutMessages(t *testing.T) {
	s := startLineWithReaderAtF(t)
	replies, exchanges := intercept[wire.ProbeReply](s.scenario, nil, nil), observe[wire.Exchange](s.scenario, nil, nil)
	atC, atF := s.beginRead(s.c, time.Second), s.beginRead(s.f, time.Second)
	s.RunFor(8 * time.Millisecond)
	s.require(len(exchanges.packets) == 2, fmt.Sprintf("one message of each side, but there are %d", len(exchanges.packets)))
	s.remove(replies)
	s.require(s.awaitRead(atC).Status == node.StatusAgreed && s.awaitRead(atF).Status == node.StatusAgreed, "two agreed reads")
}
