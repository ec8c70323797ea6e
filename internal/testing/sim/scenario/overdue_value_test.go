package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// The checker fails any of these tests in which an agreed read or event shows a value as fresh long after its TTL.

func (s *scenario) isOverlapAgreed(tile, overlap string) bool {
	query := promise.OverlapQuery{Tile: tile, Overlap: overlap, Timeout: time.Second}
	return s.awaitRead(s.checker.ReadOverlap(query, nil)).Status == node.StatusAgreed
}

func (s *scenario) isKeySettled(tile string, key promise.Key) bool {
	previousCount := s.checker.SettledCellCount
	s.awaitRead(s.checker.ReadTile(promise.TileQuery{Tile: tile, Keys: []promise.Key{key}, Timeout: time.Second}, nil))
	return s.checker.SettledCellCount > previousCount
}

// cutPower stops every machine for duration, and waits until the tiles are back at their nodes.
func (s *scenario) cutPower(duration time.Duration) {
	for _, machine := range s.Machines {
		machine.LosePower()
	}
	s.RunFor(duration)
	s.StartAll()
	s.RunFor(5 * time.Second)
}

// watchEverything returns a function that counts the agreed events and reads from then on.
func (s *scenario) watchEverything(tile string) (countAgreed func() int) {
	s.require(s.checker.StartWatch(tile) != nil, "a watch")
	district := s.checker.StartPart(new(promise.District), nil, tile, func(*topology.LocalStrip) bool { return true })
	s.require(district != nil, "a watch of the district")
	return func() int { return s.checker.AgreedCount }
}

func TestValueThatOutlastsAPowerCutIsNotAgreedUntilItExpires(t *testing.T) {
	for _, outage := range []time.Duration{sensorTTL / 2, 3 * sensorTTL} {
		s, a, b, c := startFieldLine(t, sensorField, nil)
		shared, private, overdueAt := s.commit(a, sensorKey), s.commit(a, privateSensorKey), s.getExpiryDeadline()
		s.RunFor(time.Second)
		s.cutPower(outage)
		countAgreed := s.watchEverything("a")
		s.require(s.isOverlapAgreed("c", "b-c") == (s.Now() < overdueAt), "agreement exactly within the TTL")
		s.RunFor(max(overdueAt-s.Now(), 0) + 2*time.Second)
		s.require(!s.isOverlapAgreed("a", "a-b") && !s.isOverlapAgreed("c", "b-c"), "unsettled overlaps")
		s.require(!s.isKeySettled("a", sensorKey) && !s.isKeySettled("a", privateSensorKey), "unsettled cells")

		s.requireExpiredBy(overdueAt+outage+3*time.Second, shared, a, b, c)
		s.require(s.isExpiredAt(a, private), "the private value to expire")
		previousCount := countAgreed()
		s.RunFor(time.Second)
		s.require(countAgreed() > previousCount, "agreed events")
		s.require(s.isOverlapAgreed("c", "b-c") && s.isKeySettled("a", privateSensorKey), "agreement on the expired values")
	}
}

func TestRefreshOfAnOverdueValueRestoresAgreement(t *testing.T) {
	s, a, _, _ := startFieldLine(t, sensorField, nil)
	s.commit(a, sensorKey)
	s.cutPower(2 * sensorTTL)
	s.require(!s.isOverlapAgreed("c", "b-c"), "an unsettled overlap")
	s.commit(s.GetOwner("a"), sensorKey)
	s.RunFor(100 * time.Millisecond)
	s.require(s.isOverlapAgreed("c", "b-c"), "agreement on the new value")
}

func TestValueThatArrivesAfterACutIsNotAgreedBeyondItsTTL(t *testing.T) {
	s, a, b, _ := startFieldLine(t, sensorField, nil)
	s.checkArrivalAfterCut(a, b)
}

// The lead that c has measured would explain the value's old timestamp, so only b's list of late values makes it unproved there.
func TestOutdatedClockLeadHidesNoValueThatArrivesAfterACut(t *testing.T) {
	s, a, b, _ := startFieldLine(t, sensorField, nil)
	s.requireConvergence()
	a.Machine.SetWallClock(-sensorTTL, false)
	s.commit(a, sensorKey)
	s.RunFor(2 * time.Second)
	a.Machine.SetWallClock(0, false)
	s.checkArrivalAfterCut(a, b)
}

// checkArrivalAfterCut delays a value of a by half of the TTL, and isolates a before its expiry.
func (s *scenario) checkArrivalAfterCut(a, b *sim.Node) {
	s.watchEverything("b")
	cut := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
		return packet.From == a && (packet.To == b || packet.To == s.Nodes[2]) || packet.To == a && packet.From == b
	}}
	s.rules = append(s.rules, cut)
	write, overdueAt := s.commit(a, sensorKey), s.getExpiryDeadline()
	s.RunFor(sensorTTL / 2)
	s.remove(cut)
	s.RunFor(2 * time.Second)
	s.requireLive(b, sensorKey, write)
	s.reserveElection("a", a)
	s.isolate(a)
	s.RunFor(overdueAt + 2*time.Second - s.Now())
	s.require(!s.isOverlapAgreed("b", "b-c"), "an unsettled overlap")
	s.require(!s.isOverlapAgreed("c", "b-c"), "an unsettled overlap at the tile that got the value from b")
}

func TestWrongWallClocksAloneUnsettleNothing(t *testing.T) {
	s, a, b, _ := startFieldLine(t, sensorField, nil)
	s.requireConvergence()
	a.Machine.SetWallClock(-time.Hour, false)
	b.Machine.SetWallClock(time.Hour, false)
	for range 5 {
		s.commit(a, sensorKey)
		s.RunFor(sensorTTL / 2)
		s.require(s.isOverlapAgreed("b", "a-b") && s.isOverlapAgreed("c", "b-c"), "agreed overlaps")
	}
}

func TestWrongWallClockUnsettlesNoRefreshedValueAfterARestart(t *testing.T) {
	file := makeFieldLineFile(sensorField)
	file.Overlaps = file.Overlaps[:1]
	s := newScenario(t, file, 1, nil)
	s.startAll()
	s.Nodes[0].Machine.SetWallClock(-time.Hour, false)
	for step := range 100 {
		if step == 10 {
			s.cutPower(0)
		}
		request := makeTileRequest("a/line/sensor/block")
		request.Writes = append(request.Writes, makeTileRequest("a/line/sensor/other").Writes...)
		s.commitRequests(makeTileRequest("b/line/sensor/block"))
		s.commitRequests(request)
		s.require(step < 30 || s.isOverlapAgreed("b", "a-b"), "an agreed overlap")
	}
}

func TestAddedTTLCountsFromItsApply(t *testing.T) {
	field := sensorField
	field.TTLMs = nil
	s := startUnchecked(t, makeFieldLineFile(field), 1)
	s.writeValue("a/line/sensor/block", cell.NewInteger(1))
	s.RunFor(2 * sensorTTL)
	next := makeFieldLineFile(sensorField)
	next.Generation++
	s.applyFile(next)
	s.require(s.readKey("b/line/sensor/block").Cells[0].IsSettled, "a settled value after the apply")
	s.GetOwner("b").Crash()
	s.RunFor(settleTime)
	s.require(s.readKey("b/line/sensor/block").Cells[0].IsSettled, "a settled value after a failover")
	s.cutPower(0)
	s.require(s.readKey("b/line/sensor/block").Cells[0].IsSettled, "a settled value after a restart")
}

func TestHandoverKeepsTheAgesOfManyRecentValues(t *testing.T) {
	const valueCount, requestSize, ttl = 30_000, 1000, 10 * time.Minute
	field := sensorField
	field.TTLMs = new(ttl.Milliseconds())
	s := startUnchecked(t, makeFieldLineFile(field), 1)
	s.writeValue("a/a/sensor/first", cell.NewInteger(1))
	// The next periodic checkpoint is then over 10 s away.
	s.RunFor(45 * time.Second)
	owner := s.GetOwner("a")
	strip := owner.Local.TilesByName["a"].StripsByName["a"]
	for first := 0; first < valueCount; first += requestSize {
		request, isDone := &node.WriteRequest{Tile: strip.Tile}, false
		for index := range requestSize {
			key := node.Key{Strip: strip, Field: owner.Local.FieldsByName["sensor"], Name: fmt.Sprint(first + index)}
			request.Writes = append(request.Writes, node.Write{Key: key, Value: cell.NewInteger(1)})
		}
		request.Done = func(_ node.WriteResults, err error) { isDone = err == nil }
		owner.Submit(func(machine *node.Node) { machine.Write(request) })
		s.waitUntil("an acknowledgement", func() bool { return isDone })
	}
	deadline := s.Now() + ttl + promise.MaxExpiryDelay
	s.RunFor(3 * time.Second)
	owner.Leave(nil)
	s.RunFor(deadline - s.Now())
	owner = s.GetOwner("a")
	cells := owner.StateMachine().InspectTiles().InspectStrip(owner.Local.TilesByName["a"].StripsByName["a"])
	s.require(len(cells) == valueCount+1, "every value at the successor")
	for _, c := range cells {
		for entry := range c.Register.Entries() {
			s.require(entry.IsExpired, "key "+c.Name+" to be expired")
		}
	}
}

// K563: the apply's time, a day ahead, excused every value until then.
func TestFastClockAtTheApplyOfATTLExcusesNoLaterValue(t *testing.T) {
	field := sensorField
	field.TTLMs = nil
	s := startUnchecked(t, makeFieldLineFile(field), 1)
	// A simulated apply has the true time.
	for _, machine := range s.Machines {
		machine.SetWallClock(-24*time.Hour, false)
	}
	next := makeFieldLineFile(sensorField)
	next.Generation++
	s.applyFile(next)
	s.writeValue("a/line/sensor/block", cell.NewInteger(1))
	s.RunFor(time.Second)
	s.cutPower(3 * sensorTTL)
	s.require(!s.readKey("b/line/sensor/block").Cells[0].IsSettled, "an unsettled value after an outage beyond its TTL")
}

// K613: the apply's time was ahead of the owner's clock and did not count, so the older value was overdue for the whole TTL.
func TestSlowClockAtTheApplyOfATTLUnsettlesNoEarlierValue(t *testing.T) {
	field := sensorField
	field.TTLMs = nil
	s := startUnchecked(t, makeFieldLineFile(field), 1)
	for _, machine := range s.Machines {
		machine.SetWallClock(-time.Minute, false)
	}
	s.writeValue("a/line/sensor/block", cell.NewInteger(1))
	s.RunFor(2 * sensorTTL)
	next := makeFieldLineFile(sensorField)
	next.Generation++
	s.applyFile(next)
	read := s.readKey("b/line/sensor/block").Cells[0]
	s.require(read.IsSettled, "a settled value within the TTL after the apply")
}
