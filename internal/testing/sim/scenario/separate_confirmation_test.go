package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const remoteRoundTrip = 20 * time.Millisecond

// startRemoteLine puts remoteRoundTrip between any two nodes.
func startRemoteLine(t *testing.T) line {
	t.Helper()
	s := newScenario(t, makeLineFile("m-f"), 1, func(config *node.Config) { config.DisableShortcuts = true })
	s.hopDelay = remoteRoundTrip / 2
	s.startAll()
	remote := newLine(s)
	remote.openBorder()
	return remote
}

// measureReadsOfBusyBorder returns the longest of some agreed reads at c, which begin at different points of the exchanges.
func (s line) measureReadsOfBusyBorder() (longest time.Duration) {
	s.t.Helper()
	isWriting := true
	var write func()
	write = func() {
		if isWriting {
			s.checker.SubmitWrite(makeRequest(s.f, borderKey), nil)
			s.Schedule(7*time.Millisecond, write)
		}
	}
	write()
	s.RunFor(5 * remoteRoundTrip)
	for range 20 {
		beganAt := s.Now()
		s.require(s.awaitRead(s.beginRead(s.c, time.Second)).Status == node.StatusAgreed, "an agreed read")
		longest = max(longest, s.Now()-beganAt)
		s.RunFor(3 * time.Millisecond)
	}
	isWriting = false
	return longest
}

func TestReadOfABusyRemoteOverlapTakesTwoRoundTrips(t *testing.T) {
	s := startRemoteLine(t)
	longest := s.measureReadsOfBusyBorder()
	s.require(longest < remoteRoundTrip*5/2, fmt.Sprintf("reads within 2.5 round trips of %v, but one took %v", remoteRoundTrip, longest))
	s.requireConvergence()
}

func TestReadSurvivesTheLossOfItsSeparateConfirmation(t *testing.T) {
	s := startRemoteLine(t)
	replies := intercept[wire.Confirmation](s.scenario, s.f, s.c)
	longest := s.measureReadsOfBusyBorder()
	s.require(replies.hasMatched() && longest < 8*remoteRoundTrip, fmt.Sprintf("lost replies and reads within 8 round trips, but one took %v", longest))
	s.requireConvergence()
}

// beginReadOfBusyBorder reads at c while an exchange is under way.
func (s line) beginReadOfBusyBorder() *promise.Read {
	s.t.Helper()
	s.commit(s.c, borderKey)
	return s.beginRead(s.c, 500*time.Millisecond)
}

func TestDeposedNeighbourGivesNoSeparateConfirmation(t *testing.T) {
	s := startRemoteLine(t)
	s.deposeF()
	intercept[wire.Exchange](s.scenario, s.third, nil)
	requests := observe[wire.Confirmation](s.scenario, s.c, s.f)
	read := s.beginReadOfBusyBorder()
	s.require(s.awaitRead(read).Status == node.StatusUnsettled && requests.hasMatched(), "an unsettled read that has asked the deposed f")
	s.requireConvergence()
}

func TestSeparateConfirmationServesNoLaterRead(t *testing.T) {
	s := startRemoteLine(t)
	replies := intercept[wire.Confirmation](s.scenario, s.f, s.c)
	s.awaitRead(s.beginReadOfBusyBorder())
	s.require(replies.hasMatched(), "a delayed confirmation")
	s.deposeF()
	intercept[wire.Exchange](s.scenario, s.third, nil)
	read := s.beginReadOfBusyBorder()
	s.RunFor(2 * remoteRoundTrip)
	s.deliver(replies)
	s.require(s.awaitRead(read).Status == node.StatusUnsettled, "an unsettled read despite the confirmation for an earlier one")
	s.requireConvergence()
}
