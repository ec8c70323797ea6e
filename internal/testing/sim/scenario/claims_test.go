package scenario

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/restorer"
)

var claimField = topology.FieldSpec{Name: "holder", Type: "text", Exclusive: new(true)}

func addClaimField(file *topology.File) *topology.File {
	file.Fields = append(file.Fields, claimField)
	return file
}

// claim is a conditional write of the field "holder" at tile.
type claim struct {
	tile, strip, key, producer string
	precondition               []cell.Version
}

// tryClaim forwards c as the API server does, and returns the version of the grant.
func (s uncheckedScenario) tryClaim(c claim) (granted cell.Version, err error) {
	s.t.Helper()
	return s.tryClaimAt(c, c.tile, "")
}

// tryClaimAt takes the source of a claim that has been forwarded to tile, or "".
func (s uncheckedScenario) tryClaimAt(c claim, tile, source string) (granted cell.Version, err error) {
	s.t.Helper()
	for {
		owner, isDone := s.GetOwner(tile), false
		key := resolveKey(owner, strings.Join([]string{tile, c.strip, claimField.Name, c.key}, "/"))
		write := node.Write{Key: key, Value: cell.NewText(c.tile), HasPrecondition: true, Precondition: c.precondition}
		request := &node.WriteRequest{Tile: key.Strip.Tile, Writes: []node.Write{write}, Source: source}
		if c.producer != "" {
			request.Producer, request.Sequence = c.producer, 2
		}
		request.Done = func(results node.WriteResults, failure error) {
			isDone, err = true, failure
			for result := range results.All() {
				granted = cell.Version{Origin: topology.NewTileID(tile), Timestamp: result.Timestamp}
			}
		}
		owner.Submit(func(machine *node.Node) { machine.Write(request) })
		s.waitUntil("the claim to end", func() bool { return isDone })
		refusal, _ := errors.AsType[*node.Error](err)
		if refusal == nil || refusal.Decider == 0 {
			return granted, err
		}
		tile, source = owner.Local.GetRoute(refusal.Decider).Tile, tile
	}
}

func (s uncheckedScenario) requireGrant(c claim) cell.Version {
	s.t.Helper()
	granted, err := s.tryClaim(c)
	s.require(err == nil, fmt.Sprintf("a grant of %+v, but the error is: %v", c, err))
	return granted
}

func (s uncheckedScenario) requireRefusedClaim(c claim, code node.Code, text string) {
	s.t.Helper()
	_, err := s.tryClaim(c)
	s.requireRefusalCode(err, code)
	s.require(strings.Contains(err.Error(), text), fmt.Sprintf("a refusal with %q, but it is: %v", text, err))
}

// requireExpiryAfterTakeover requires that the called tile expires c by its route, and that the successor does so without one.
// It returns the advice of each.
func (s uncheckedScenario) requireExpiryAfterTakeover(c claim) (calledAdvice, successorAdvice uint64) {
	s.t.Helper()
	requireExpiry := func(tile, source, text string) uint64 {
		_, err := s.tryClaimAt(c, tile, source)
		s.requireRefusalCode(err, node.CodeOutOfRange)
		refusal, _ := errors.AsType[*node.Error](err)
		s.require(strings.Contains(err.Error(), text), fmt.Sprintf("a refusal with %q, but it is: %v", text, err))
		s.require(refusal.IsForwardedClaim && refusal.Expiry.MinIssueTime != 0, "an expiry that concerns only the producer of claims")
		return refusal.Expiry.MinIssueTime
	}
	calledAdvice = requireExpiry(c.tile, "", "another tile may have counted it")
	successor := s.GetOwner(c.tile).Local.TilesByName[c.tile].StripsByName[c.strip].FindDecider()
	return calledAdvice, requireExpiry(successor.Name, c.tile, "new deciding tile")
}

func (s uncheckedScenario) resetClaims() {
	s.t.Helper()
	s.awaitOperation(s.Control(controller.Command{ResetClaimsAfter: s.State.Revision}))
	s.RunFor(settleTime)
}

// requireGrantOnlyAfterReset also requires that the refusal outlasts the owner's process.
func (s uncheckedScenario) requireGrantOnlyAfterReset(c claim) {
	s.t.Helper()
	s.requireRefusedClaim(c, node.CodeFailedPrecondition, "sheaf cluster reset-claims")
	s.restartInTurn(s.GetOwner(c.tile).Name)
	s.requireRefusedClaim(c, node.CodeFailedPrecondition, "sheaf cluster reset-claims")
	s.resetClaims()
	s.requireGrant(c)
}

func TestOneClaimWinsWhileTheTilesCannotGossip(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	s.cutGossip("d")
	first := s.requireGrant(claim{tile: "north", strip: "line", key: "k"})
	for _, tile := range []string{"west", "east", "north"} {
		s.requireRefusedClaim(claim{tile: tile, strip: "line", key: "k"}, node.CodeFailedPrecondition, "precondition")
	}
	second := s.requireGrant(claim{tile: "west", strip: "line", key: "k", precondition: []cell.Version{first}})
	s.require(second.Timestamp > first.Timestamp, "a rising token")
}

func TestForwardedClaimIsInTheCoordinatesOfTheCalledTile(t *testing.T) {
	file := makeWestFile(1)
	file.Fields = append(file.Fields, topology.FieldSpec{Name: "limit", Type: "integer", Exclusive: new(true)})
	file.Overlaps[0].Strips[0].Maps = map[string][]topology.MapSpec{"limit": {{}, {Offset: 500}}}
	s := startUnchecked(t, file, 1)
	decider := s.GetOwner("north")
	key := resolveKey(decider, "north/line/limit/k")
	request := &node.WriteRequest{Tile: key.Strip.Tile, Source: "west", Writes: []node.Write{{Key: key, Value: cell.NewInteger(7)}}}
	request.Done = func(node.WriteResults, error) {}
	decider.Submit(func(machine *node.Node) { machine.Write(request) })
	s.RunFor(settleTime)
	s.requireShownValue("west/line/limit/k", "7")
	s.requireShownValue("north/line/limit/k", "507")
}

func TestRefusalOfAForwardedClaimIsFinalForItsSequence(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	s.requireGrant(claim{tile: "east", strip: "line", key: "k"})
	loser := claim{tile: "west", strip: "line", key: "k", producer: "loser"}
	s.requireRefusedClaim(loser, node.CodeFailedPrecondition, "precondition")
	s.writeValue("east/line/holder/k", cell.Deleted)
	s.RunFor(2 * time.Minute)
	s.requireShownValue("east/line/holder/k", "absent")
	s.requireRefusedClaim(loser, node.CodeFailedPrecondition, "precondition of sequence 2")
}

func TestAddedTileDoesNotDisplaceTheDecidingTile(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeWestFile(1)), 1)
	s.applyFile(addClaimField(makeEastFile(2)))
	granted := s.requireGrant(claim{tile: "east", strip: "line", key: "k"})
	s.require(granted.Origin == topology.NewTileID("north"), "north to decide the claim")
}

// east passes its cells to west, but north succeeds it.
func TestSuccessorDecidesOnlyWithTheClaimsOfTheDepartedTile(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	partition := s.cutGossip("b")
	winner := claim{tile: "west", strip: "line", key: "k", producer: "@1:winner"}
	first := s.requireGrant(winner)
	s.applyFile(addClaimField(makeWestFile(2)))
	rival := claim{tile: "west", strip: "line", key: "k"}
	s.requireRefusedClaim(rival, node.CodeUnavailable, "has become the deciding tile")
	s.remove(partition)
	s.RunFor(5 * settleTime)
	s.requireRefusedClaim(rival, node.CodeFailedPrecondition, "precondition")
	// The retry must not be told that its precondition has failed.
	s.requireExpiryAfterTakeover(winner)

	s.restartInTurn("b")
	rival.precondition = []cell.Version{first}
	s.require(s.requireGrant(rival).Timestamp > first.Timestamp, "a rising token")
}

// The simulated wall clocks begin in 2030.
const presentClaimant, futureClaimant = "@1893456000000:gateway", "@1993456000000:gateway"

// commitSequence commits an ordinary write with the producer of c.
func (s uncheckedScenario) commitSequence(c claim, sequence uint64) {
	s.t.Helper()
	owner, isCommitted := s.GetOwner(c.tile), false
	key := resolveKey(owner, c.tile+"/"+c.tile+"/note/k")
	request := &node.WriteRequest{Tile: key.Strip.Tile, Writes: []node.Write{{Key: key, Value: cell.Deleted}}, Producer: c.producer, Sequence: sequence}
	request.Done = func(_ node.WriteResults, err error) { isCommitted = err == nil }
	owner.Submit(func(machine *node.Node) { machine.Write(request) })
	s.waitUntil("the write to commit", func() bool { return isCommitted })
}

func TestSuccessorRecognizesEveryRetry(t *testing.T) {
	for _, producer := range []string{presentClaimant, futureClaimant} {
		for _, otherSequence := range []uint64{1, 3} {
			s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
			c := claim{tile: "north", strip: "line", key: "k", producer: producer}
			s.commitSequence(c, otherSequence)
			s.requireGrant(c)
			s.applyFile(addClaimField(makeWestFile(2)))
			calledAdvice, successorAdvice := s.requireExpiryAfterTakeover(c)
			// A client sees only the called tile's answers. Its advice must pass that tile, and can fail only the successor's bound.
			renewed := claim{tile: "north", strip: "line", key: "other", producer: fmt.Sprintf("@%d:gateway", calledAdvice)}
			if calledAdvice < successorAdvice {
				_, err := s.tryClaim(renewed)
				s.requireRefusalCode(err, node.CodeOutOfRange)
				refusal, _ := errors.AsType[*node.Error](err)
				s.require(strings.Contains(err.Error(), "new deciding tile"), fmt.Sprintf("the successor's refusal, but it is: %v", err))
				s.require(refusal.IsForwardedClaim && refusal.Expiry.MinIssueTime == successorAdvice, "the successor's advice for the producer of claims")
				renewed.producer = fmt.Sprintf("@%d:gateway", refusal.Expiry.MinIssueTime)
			}
			s.requireGrant(renewed)
		}
	}
}

// K481. The refused claim has no cell, so the successor's bound does not cover its stamp.
func TestRefusalOfAForwardedClaimOutlastsATakeover(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	s.requireGrant(claim{tile: "east", strip: "line", key: "k"})
	loser := claim{tile: "west", strip: "line", key: "k", producer: futureClaimant}
	s.requireRefusedClaim(loser, node.CodeFailedPrecondition, "precondition")
	s.writeValue("east/line/holder/k", cell.Deleted)
	s.applyFile(addClaimField(makeWestFile(2)))
	s.RunFor(2 * time.Minute)
	s.requireRefusedClaim(loser, node.CodeOutOfRange, "no longer known")
}

func TestFutureProducerDelaysNoOtherPurgeAfterATakeover(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	s.requireGrant(claim{tile: "west", strip: "line", key: "future", producer: futureClaimant})
	s.applyFile(addClaimField(makeWestFile(2)))
	c := claim{tile: "west", strip: "line", key: "k", producer: presentClaimant}
	_, err := s.tryClaim(c)
	s.requireRefusalCode(err, node.CodeOutOfRange)
	refusal, _ := errors.AsType[*node.Error](err)
	c.producer = fmt.Sprintf("@%d:gateway", refusal.Expiry.MinIssueTime)
	s.requireGrant(c)
	s.writeValue("north/line/holder/k", cell.Deleted)
	s.RunFor(2 * time.Minute)
	s.requireShownValue("west/line/holder/k", "absent")

	// north leaves the strip, and the rejoined east is younger than west.
	s.applyFile(addClaimField(makeEastFile(3)))
	file := addClaimField(makeEastFile(4))
	for index := range file.Overlaps {
		if overlap := &file.Overlaps[index]; slices.Contains(overlap.Tiles, "north") {
			overlap.Strips = []topology.StripSpec{{Name: "spur"}}
		}
	}
	s.applyFile(file)
	s.requireExpiryAfterTakeover(c)
}

func TestDecidingTileAdvisesAnIssueTimeOfItsOwnRange(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	c := claim{tile: "west", strip: "line", key: "k", producer: fmt.Sprintf("@%d:gateway", topology.ComputeIssueTimeLimit(0)+1)}
	s.requireRefusedClaim(c, node.CodeOutOfRange, "use another ID")
}

func TestRestoredClusterRecognizesTheRetryOfAClaim(t *testing.T) {
	for _, hasLeft := range []bool{false, true} {
		// east is the first by name. It joins later, or leaves after the claim.
		first, second := makeWestFile(1), makeEastFile(2)
		if hasLeft {
			first, second = makeEastFile(1), makeWestFile(2)
		}
		source := startUnchecked(t, addClaimField(first), 1)
		c := claim{tile: "west", strip: "line", key: "k", producer: futureClaimant}
		granted := source.requireGrant(c)
		source.applyFile(addClaimField(second))
		snapshot, err := source.SaveSnapshot()
		source.require(err == nil, fmt.Sprint("a snapshot, but: ", err))
		saved := savedCluster{scenario: source.scenario, source: snapshot}
		s := startUnchecked(t, saved.makeTargetFile(), 1)
		s.require(s.restoreWithHook(saved, nil) == nil, "the restore to succeed")
		s.resetClaims()
		if hasLeft {
			s.requireExpiryAfterTakeover(c)
		} else {
			s.require(s.requireGrant(c) == granted, "the first result")
		}
		s.requireGrant(claim{tile: "west", strip: "line", key: "other"})
	}
}

func TestRefusedClaimLeavesARestoreRepeatable(t *testing.T) {
	source := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	snapshot, err := source.SaveSnapshot()
	source.require(err == nil, fmt.Sprint("a snapshot, but: ", err))
	saved := savedCluster{scenario: source.scenario, source: snapshot}
	s := startUnchecked(t, saved.makeTargetFile(), 1)
	s.require(s.restoreWithHook(saved, nil) == nil, "the restore to succeed")
	s.resetClaims()
	loser := claim{tile: "west", strip: "line", key: "k", producer: presentClaimant, precondition: []cell.Version{{Origin: 1, Timestamp: 1}}}
	s.requireRefusedClaim(loser, node.CodeFailedPrecondition, "precondition")
	s.require(s.restoreWithHook(saved, nil) == nil, "the repetition to succeed")
	s.restartInTurn(s.GetOwner("east").Name)
	s.require(s.restoreWithHook(saved, nil) == nil, "the repetition to succeed with the loaded log")
	s.requireGrant(claim{tile: "west", strip: "line", key: "k"})
	s.require(errors.Is(s.restoreWithHook(saved, nil), restorer.ErrHasWrites), "a refusal after a granted claim")
}

func TestAbandonedDecidingTileBlocksClaims(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	s.resetClaims()
	s.cutGossip("d")
	s.requireGrant(claim{tile: "west", strip: "line", key: "k"})
	for _, n := range s.listNodes("def") {
		n.Crash()
	}
	s.RunFor(settleTime)
	s.applyAbandoning(addClaimField(makeWestFile(2)))
	s.RunFor(5 * settleTime)
	s.requireGrant(claim{tile: "west", strip: "west", key: "k"})
	s.requireGrantOnlyAfterReset(claim{tile: "north", strip: "line", key: "k"})
}

// startWithRelayedClaim returns a cluster in which only the tile "relay", on a, holds a claim of the departed "first".
func startWithRelayedClaim(t *testing.T) (s uncheckedScenario, partition *rule) {
	s = startUnchecked(t, addOverlaps(makeRelayFile(1, "first@x", "relay@a"), "line", "first-relay", "relay-heir"), 1)
	partition = s.cutGossip("d")
	s.requireGrant(claim{tile: "first", strip: "line", key: "k"})
	s.applyFile(addOverlaps(makeRelayFile(2, "relay@a"), "line", "relay-heir"))
	return s, partition
}

func makeRelayFile(generation uint64, tiles ...string) *topology.File {
	return addClaimField(addOverlaps(makeGroupFile(generation, "abc def xyz", append(tiles, "heir@d", "last@d")...), "line", "heir-last"))
}

func TestAbandonedRelayBlocksClaims(t *testing.T) {
	s, partition := startWithRelayedClaim(t)
	for _, n := range s.listNodes("abc") {
		n.Crash()
	}
	s.remove(partition)
	s.RunFor(settleTime)
	s.applyAbandoning(makeRelayFile(3))
	s.RunFor(5 * settleTime)
	s.requireGrantOnlyAfterReset(claim{tile: "heir", strip: "line", key: "k"})
}

func TestRecreatedRelayBlocksClaims(t *testing.T) {
	s, partition := startWithRelayedClaim(t)
	s.beginRecreation()
	s.remove(partition)
	s.RunFor(5 * settleTime)
	s.requireGrantOnlyAfterReset(claim{tile: "heir", strip: "line", key: "k"})
}

func TestRecreatedDecidingTileBlocksClaims(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeGroupFile(1, "abc def", "first@a")), 1)
	c := claim{tile: "first", strip: "first", key: "k"}
	s.requireGrant(c)
	for range 2 {
		s.recreateLogs()
		for range 50 {
			s.writeValue("first/first/note/k", cell.NewText(strings.Repeat("rewrite the log", 10)))
		}
		s.RunFor(settleTime)
		s.requireGrantOnlyAfterReset(c)
	}
}

func TestRecreatedDecidingTileBlocksItsSuccessor(t *testing.T) {
	makeFile := func(generation uint64, tiles ...string) *topology.File {
		return addClaimField(addOverlaps(makeGroupFile(generation, "abc def", append(tiles, "second@d", "third@e")...), "line", "second-third"))
	}
	s := startUnchecked(t, addOverlaps(makeFile(1, "first@a"), "line", "first-second"), 1)
	partition, c := s.cutGossip("a"), claim{tile: "second", strip: "line", key: "k"}
	s.requireGrant(c)
	s.beginRecreation()
	s.remove(partition)
	s.RunFor(5 * settleTime)
	s.applyFile(makeFile(2))
	s.requireGrantOnlyAfterReset(c)
}

func TestAcceptedDataLossBlocksClaims(t *testing.T) {
	s := startWithLaggingReplica(t)
	s.startAndSettle("ab")
	s.applyFile(addClaimField(makeGroupFile(2, "abc xyz", "first@a")))
	s.wipeAndStart("ab")
	s.require(len(s.acceptDataLoss("first")) == 1, "the acceptance to concern the tile")
	s.requireRedundancy()
	s.requireGrantOnlyAfterReset(claim{tile: "first", strip: "first", key: "k"})
}

func TestRestoredClusterBlocksClaims(t *testing.T) {
	source, _, _, _ := startFieldLine(t, claimField, nil)
	saved := source.saveCluster()
	s := uncheckedScenario{startTarget(t, 1, nil, saved)}
	s.resetClaims()
	s.requireRestore(saved)
	s.Hooks = sim.Hooks{}
	s.requireGrantOnlyAfterReset(claim{tile: "b", strip: "line", key: "k"})
}

func TestCheckGuardsAWriteOfAnotherKey(t *testing.T) {
	s := newScenario(t, makeFieldLineFile(), 1, nil)
	s.Options.ClusterVersion = version.Lowest
	s.startAll()
	a, guard := s.Nodes[0], promise.Key{Strip: "line", Field: "note", Name: "guard"}
	submit := func(expected promise.Outcome, precondition ...cell.Version) *promise.Attempt {
		request := makeRequest(a, promise.Key{Strip: "a", Field: "note", Name: "guarded"})
		request.Checks = []*promise.Write{{Key: guard, Precondition: precondition}}
		attempt := s.checker.SubmitWrite(request, nil)
		s.requireOutcome(attempt, expected)
		return attempt
	}
	s.require(strings.Contains(submit(promise.OutcomeRefused).Err.Message, "finalize-upgrade"), "the message of the version gate")
	s.finalizeUpgrade()
	submit(promise.OutcomeAcknowledged)
	first := s.commit(a, guard)
	submit(promise.OutcomeRefused)
	submit(promise.OutcomeAcknowledged, first.Version)
	s.requireLive(a, guard, first)
	s.commit(a, guard)
	submit(promise.OutcomeRefused, first.Version)
}

// K333.
func TestRestoredClusterBlocksGuardedWrites(t *testing.T) {
	source := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	granted := source.requireGrant(claim{tile: "east", strip: "line", key: "k"})
	snapshot, err := source.SaveSnapshot()
	source.require(err == nil, fmt.Sprint("a snapshot, but: ", err))
	saved := savedCluster{scenario: source.scenario, source: snapshot}
	s := startUnchecked(t, saved.makeTargetFile(), 1)
	s.require(s.restoreWithHook(saved, nil) == nil, "the restore to succeed")
	s.RunFor(settleTime)
	tryGuardedWrite := func() (err error) {
		owner, isDone := s.GetOwner("east"), false
		check := node.Write{Key: resolveKey(owner, "east/line/holder/k"), IsCheck: true, HasPrecondition: true, Precondition: []cell.Version{granted}}
		request := &node.WriteRequest{Tile: check.Strip.Tile, Writes: []node.Write{check, {Key: resolveKey(owner, "east/line/note/k"), Value: cell.Deleted}}}
		request.Done = func(_ node.WriteResults, failure error) { isDone, err = true, failure }
		owner.Submit(func(machine *node.Node) { machine.Write(request) })
		s.waitUntil("the write to end", func() bool { return isDone })
		return err
	}
	s.require(strings.Contains(fmt.Sprint(tryGuardedWrite()), "sheaf cluster reset-claims"), "a refusal that names the reset")
	s.resetClaims()
	s.require(tryGuardedWrite() == nil, "the write to commit after the reset")
}

// K334.
func TestClockStepAfterATakeoverAdmitsNoRetry(t *testing.T) {
	for _, calledTile := range []string{"west", "north"} {
		s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
		c := claim{tile: calledTile, strip: "line", key: "k", producer: "without an issue time"}
		s.requireGrant(c)
		s.applyFile(addClaimField(makeWestFile(2)))
		s.requireGrant(claim{tile: calledTile, strip: "line", key: "after the takeover"})
		for _, n := range s.Nodes {
			n.Machine.SetWallClock(time.Hour, false)
		}
		s.RunFor(settleTime)
		s.requireRefusedClaim(c, node.CodeOutOfRange, "no longer known")
	}
}

// K421.
func TestTileWithoutABackupForwardsNoClaim(t *testing.T) {
	s := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	c, owner := claim{tile: "west", strip: "line", key: "k", producer: presentClaimant}, s.GetOwner("west")
	s.requireGrant(c)
	for _, n := range s.listNodes("bc") {
		n.Crash()
	}
	s.RunFor(settleTime)
	s.require(s.GetOwner("west") == owner, "the owner to remain")
	s.requireRefusedClaim(c, node.CodeUnavailable, "no backup")
	s.requireRefusedClaim(claim{tile: "west", strip: "line", key: "other"}, node.CodeUnavailable, "no backup")
}
