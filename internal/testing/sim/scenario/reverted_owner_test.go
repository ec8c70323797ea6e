package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// b, which is cut off, has the write that a has forgotten. c lacks it, and would store a's next one in its place.
func TestRevertedOwnerReplacesNoWriteOfAnAbsentBackup(t *testing.T) {
	for _, test := range []struct{ snapshotAge, cutDuration time.Duration }{
		{3 * time.Second, 0}, {time.Minute, 0}, {time.Minute, 5 * time.Second}, {time.Minute, 5 * time.Minute},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			s, twin := runToSnapshot(t), runToSnapshot(t)
			s.RunFor(test.snapshotAge)
			records := intercept(s.scenario, s.a, s.c, hasData)
			committed := s.commit(s.a, privateKey)
			s.b.Pause()
			s.Network.Isolate(s.a)
			s.a.RevertTo(twin.a)
			s.remove(records)
			startCount := s.a.StartCount
			for range 3 {
				s.checker.SubmitWrite(makeRequest(s.a, privateKey), nil)
			}
			s.RunFor(test.cutDuration)
			s.Network.Heal()
			s.RunFor(10 * time.Second)
			s.require(s.a.StartCount == startCount+1, "a to restart")
			s.b.Resume()
			s.requireKept(committed)
		})
	}
}

// No clock shows the revert.
func TestRevertedOwnerStopsAtABackupThatHasItsLaterWrite(t *testing.T) {
	for _, writeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(writeCount), func(t *testing.T) {
			s, twin := runToSnapshot(t), runToSnapshot(t)
			copies := observe(s.scenario, s.a, s.c, hasData)
			committed := s.commit(s.a, privateKey)
			s.waitUntil("the record to leave for c", copies.hasMatched)
			s.RunFor(10 * time.Millisecond)
			// The hypervisor advances the clock.
			twin.a.Pause()
			twin.RunFor(s.Now() - twin.Now())
			s.a.RevertTo(twin.a)
			s.a.Resume()
			startCount := s.a.StartCount
			for range writeCount {
				s.checker.SubmitWrite(makeRequest(s.a, privateKey), nil)
			}
			s.RunFor(10 * time.Second)
			s.require(s.a.StartCount == startCount+1, "a to restart")
			s.requireKept(committed)
		})
	}
}

func TestRevertedProcessDoesNotVoteAfterALongCut(t *testing.T) {
	for _, cutDuration := range []time.Duration{5 * time.Minute, 25 * time.Minute} {
		s, twin := runToSnapshot(t), runToSnapshot(t)
		s.RunFor(time.Minute)
		committed := s.revertBesideFailedOwner(twin)
		s.Network.Isolate(s.b)
		s.RunFor(cutDuration)
		s.Network.Heal()
		s.RunFor(10 * time.Second)
		s.requireNoOwner(s.b, s.c)
		s.requireKept(committed)
	}
}

func TestBackupStoresAnAppendThatLaterRequestsHaveOvertaken(t *testing.T) {
	s := runToSnapshot(t)
	startCount := s.a.StartCount
	records := intercept(s.scenario, s.a, s.c, hasData)
	committed := s.commit(s.a, privateKey)
	s.waitUntil("the record to leave for c", records.hasMatched)
	first := &rule{packets: records.packets[:1]}
	request := first.packets[0].DecodeMessage().(*wire.Append)
	s.RunFor(1500 * time.Millisecond)
	acknowledgements := observe(s.scenario, s.c, s.a, func(ack *wire.AppendAck) bool { return ack.RequestTime == request.RequestTime })
	s.deliver(first)
	s.RunFor(50 * time.Millisecond)
	s.require(acknowledgements.hasMatched(), "c to acknowledge the late append")
	s.remove(records)
	s.require(s.a.StartCount == startCount, "a to keep its process")
	s.requireKept(committed)
}
