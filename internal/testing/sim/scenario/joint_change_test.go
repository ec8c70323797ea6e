package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func isChanging(m *wire.Append) bool { return m.Header.IsChanging() }

// beginReplacementOfB returns once a has sent the header that replaces b with d, which does not reach the deprived nodes.
func (s replicaSet) beginReplacementOfB(deprived ...*sim.Node) (headers []*rule) {
	s.t.Helper()
	for _, n := range deprived {
		headers = append(headers, intercept(s.scenario, s.a, n, isChanging))
	}
	s.beginMove(s.GetNode("d"))
	s.waitUntil("a to send the replacement of b", headers[0].hasMatched)
	s.RunFor(10 * time.Millisecond)
	return headers
}

// A message takes 1 ms, and the copy, the change of voters and the handover take 25 together. The controller fails too.
func TestOneFailureAtAnyStepOfAMoveLeavesTheTileWritable(t *testing.T) {
	for _, name := range []string{"a", "b", "c", "d"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			hasMoved := false
			for delay := time.Duration(0); !hasMoved; delay += time.Millisecond {
				s, d, _ := startMovableSet(t)
				s.commit(s.a, privateKey)
				firstAppend, exclusion := observe[wire.Append](s.scenario, s.a, d), observe(s.scenario, nil, nil, hasTwoVoters)
				s.beginMove(d)
				s.waitUntil("a to begin the copy", firstAppend.hasMatched)
				s.RunFor(delay)
				s.require(!exclusion.hasMatched(), "no epoch with two voters")
				hasMoved = isOwner(d, soleTile)
				for _, failed := range []string{name, "x", "y", "z"} {
					s.GetNode(failed).Machine.LosePower()
				}
				s.requireWrite(maxOutage, s.GetNode(name))
			}
		})
	}
}

func TestReplacementCommitsOnlyOnceTwoVotersOfEachSetHoldIt(t *testing.T) {
	for _, name := range []string{"b", "d"} {
		t.Run("without c and "+name, func(t *testing.T) {
			s, _, _ := startMovableSet(t)
			s.commit(s.a, privateKey)
			headers := s.beginReplacementOfB(s.c, s.GetNode(name))
			s.requireFailure(s.submitAt(s.a))
			s.remove(headers[1])
			s.requireWrite(time.Second, nil)
			s.requireConvergence()
		})
	}
}

func TestIncompleteReplacementNeedsAQuorumOfBothSets(t *testing.T) {
	for _, name := range []string{"b", "d"} {
		t.Run("without a and "+name, func(t *testing.T) {
			s, d, _ := startMovableSet(t)
			committed := s.commit(s.a, privateKey)
			s.beginReplacementOfB(s.c, s.GetNode(name))
			s.a.Crash()
			s.isolate(s.GetNode(name))
			fences := observe(s.scenario, nil, nil, isFence)
			s.requireNoOwner(s.b, s.c, d)
			s.require(!fences.hasMatched(), "no candidate to find a quorum")
			s.requireKept(committed)
		})
	}
}

// a holds one epoch of the change, and c the next. Between them b may have won an epoch of the old set, which a
// and b would then adopt, without the writes on c and d.
func TestHoldersOfDifferentEpochsDoNotCompleteAChange(t *testing.T) {
	s, d, _ := startMovableSet(t)
	committed := s.commit(s.a, privateKey)
	s.beginReplacementOfB(s.b, s.c, d)
	s.a.Crash()
	s.a.Start()
	s.reserveElection(soleTile, s.c)
	intercept[wire.Append](s.scenario, s.c, s.a)
	intercept[wire.Append](s.scenario, s.c, s.b)
	s.requireNoOwner(s.c)
	s.require(s.disks[d].Epoch.Number > s.disks[s.a].Epoch.Number, "d to hold the epoch of c")
	s.requireKept(committed)
}

// b may still run, and c lacks the change, so those two could elect without the writes on a and d.
func TestDeclaredVoterIsNoHolderOfAReplacement(t *testing.T) {
	s, d, _ := startMovableSet(t)
	committed := s.commit(s.a, privateKey)
	s.beginReplacementOfB(s.b, s.c)
	s.isolate(s.b)
	declareLost(s.b, s.a, s.c, d)
	s.RunFor(settleTime)
	s.require(s.disks[s.a].IsChanging() && s.disks[d].IsChanging(), "the change to stay incomplete")
	s.requireFailure(s.submitAt(s.a))
	s.requireKept(committed)
}

// Only a knows that the change is complete, so its successor needs b for a quorum of the previous voters.
func TestReplacedVoterIsReleasedOnlyOnceTwoVotersKnowTheCompletion(t *testing.T) {
	s, _, _ := startMovableSet(t)
	s.commit(s.a, privateKey)
	intercept(s.scenario, s.a, s.c, isChanging)
	completion := intercept(s.scenario, s.a, nil, func(m *wire.Append) bool { return m.HasHeader && m.Header.GetMember(s.b.ID).Node == 0 })
	removal := s.beginApply(makePlacementFile(2, "adcexyz"))
	s.waitUntil("a to send the completed header", completion.hasMatched)
	s.RunFor(settleTime)
	s.require(!removal.IsDone && s.disks[s.b].Epoch.Number != 0, "b to keep its replica")
	s.a.Machine.LosePower()
	s.requireWrite(maxOutage, s.a)
	s.a.Start()
	s.rules = nil
	s.awaitOperation(removal)
}

func TestOperatorsCommandSkipsTheReturnDelay(t *testing.T) {
	for name, begin := range map[string]func(replicaSet) *sim.Operation{
		"move":    func(s replicaSet) *sim.Operation { return s.beginMove(s.a) },
		"removal": func(s replicaSet) *sim.Operation { return s.beginApply(makePlacementFile(2, "adcexyz")) },
	} {
		t.Run(name, func(t *testing.T) {
			s, _, _ := startMovableSet(t)
			// Each failure doubles the return delay of a, up to 64 s.
			for range 7 {
				s.a.Crash()
				s.elect(s.b)
				s.RunFor(1500 * time.Millisecond)
				s.a.Start()
				s.RunFor(time.Second)
			}
			s.RunFor(stepTimeout)
			s.require(isOwner(s.b, soleTile) && slices.Index(s.ListReplicas(soleTile), s.a) == 0, "the preferred node to wait for its tile")
			start := s.Now()
			s.awaitOperation(begin(s))
			s.require(s.Now()-start < settleTime, "the command to complete within 3 s")
		})
	}
}
