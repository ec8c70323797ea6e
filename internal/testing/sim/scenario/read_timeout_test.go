package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

const shortReadTimeout = 10 * time.Millisecond

func TestRoundContinuesWhileTheReadWaitsForItsOwnConfirmation(t *testing.T) {
	s := startLineOnOneNode(t)
	s.awaitRead(s.beginRead(s.c, time.Second))
	replies := intercept[wire.ProbeReply](s.scenario, nil, s.c)
	read := s.checker.ReadOverlap(promise.OverlapQuery{Tile: "c", Overlap: "c-f", Timeout: shortReadTimeout}, nil)
	s.RunFor(3 * shortReadTimeout)
	s.require(!read.IsDone, "the read to wait for its confirmation")
	s.remove(replies)
	s.deliver(replies)
	s.RunFor(time.Millisecond)
	s.require(read.IsDone && read.Status == node.StatusAgreed, fmt.Sprintf("an agreed read, but its status is %v", read.Status))
	s.requireConvergence()
}

func TestOverdueReadEndsWithItsOwnConfirmation(t *testing.T) {
	s := startLineWithReaderAtF(t)
	replies, exchanges := intercept[wire.ProbeReply](s.scenario, nil, s.c), intercept[wire.Exchange](s.scenario, s.f, s.c)
	read := s.beginRead(s.c, shortReadTimeout)
	s.RunFor(3 * shortReadTimeout)
	s.remove(replies)
	s.deliver(replies)
	s.RunFor(time.Millisecond)
	s.require(read.IsDone && read.Status == node.StatusUnsettled, "an unsettled read without further waiting")
	s.remove(exchanges)
	s.requireConvergence()
}

func TestStalledNodeUsesTheConfirmationThatArrivedBeforeItTimesOutARead(t *testing.T) {
	s := startLineOnOneNode(t)
	s.awaitRead(s.beginRead(s.c, time.Second))
	probes := observe[wire.Probe](s.scenario, s.c, nil)
	read := s.checker.ReadOverlap(promise.OverlapQuery{Tile: "c", Overlap: "c-f", Timeout: shortReadTimeout}, nil)
	s.waitUntil("a probe", probes.hasMatched)
	s.c.Pause()
	s.RunFor(3 * shortReadTimeout)
	s.c.Resume()
	s.require(s.awaitRead(read).Status == node.StatusAgreed, "an agreed read")
	s.requireConvergence()
}
