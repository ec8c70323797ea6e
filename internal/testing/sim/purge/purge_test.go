package purge

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	purgeDelay = 2 * time.Second
	// forgetDuration covers the two delays of a purge, and the history of the purged cells.
	forgetDuration = 2*purgeDelay + 8*time.Second
)

// line is a row of tiles, on the machines in turn. All share the strip "line", neighbours share "pair<index>",
// and the first has the private strip "own".
type line struct {
	*sim.Cluster
	t *testing.T
}

func compileLine(t *testing.T, generation uint64, tileCount, nodeCount int) *topology.Topology {
	t.Helper()
	return compileFile(t, makeLineFile(generation, tileCount, nodeCount))
}

func makeLineFile(generation uint64, tileCount, nodeCount int) *topology.File {
	file := &topology.File{FormatVersion: topology.FormatVersion, ClusterID: "line", Generation: generation, Fields: []topology.FieldSpec{{Name: "speed", Type: "integer"}}}
	for index := range nodeCount {
		name := fmt.Sprintf("n%03d", index)
		file.Nodes = append(file.Nodes, topology.NodeSpec{Name: name, Machine: name, PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 9000+index)})
	}
	for index := range tileCount {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: getTileName(index), Node: file.Nodes[index%nodeCount].Name})
		if pair := fmt.Sprint("pair", index-1); index > 0 {
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{
				Name: pair, Tiles: []string{getTileName(index - 1), getTileName(index)}, Strips: []topology.StripSpec{{Name: "line"}, {Name: pair}},
			})
		}
	}
	file.Tiles[0].PrivateStrips = []string{"own"}
	return file
}

func compileFile(t *testing.T, file *topology.File) *topology.Topology {
	t.Helper()
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func getTileName(index int) string { return fmt.Sprint("t", index) }

func startLine(t *testing.T, tileCount, nodeCount int, adjustments ...func(*node.Config)) line {
	t.Helper()
	return startTopology(t, compileLine(t, 1, tileCount, nodeCount), adjustments...)
}

func startTopology(t *testing.T, compiled *topology.Topology, adjustments ...func(*node.Config)) line {
	t.Helper()
	options := sim.NewOptions(1)
	options.Configure = func(config *node.Config) {
		config.PurgeDelay, config.DisableBalancing = purgeDelay, true
		for _, adjust := range adjustments {
			adjust(config)
		}
	}
	l := line{sim.NewCluster(compiled, options), t}
	t.Cleanup(func() {
		if l.Err() != nil {
			t.Error(l.Err())
		}
	})
	l.StartAll()
	l.require(l.WaitUntilReady(10*time.Second), "the nodes to be ready")
	l.RunFor(time.Second)
	return l
}

func (l line) require(condition bool, expectation string, arguments ...any) {
	l.t.Helper()
	if !condition {
		l.t.Fatalf("at %v: expected %s", l.Now(), fmt.Sprintf(expectation, arguments...))
	}
}

func (l line) getKey(tile int, strip, name string) (*sim.Node, node.Key) {
	n := l.GetOwner(getTileName(tile))
	return n, node.Key{Strip: n.Local.TilesByName[getTileName(tile)].StripsByName[strip], Field: n.Local.FieldsByName["speed"], Name: name}
}

// tryWrite writes value to each key in one request, and returns the first timestamp.
func (l line) tryWrite(tile int, strip string, value cell.Value, names ...string) (timestamp uint64, err error) {
	l.t.Helper()
	n, key := l.getKey(tile, strip, "")
	isDone := false
	request := &node.WriteRequest{Tile: key.Strip.Tile, Done: func(results node.WriteResults, failure error) {
		for version := range results.All() {
			timestamp = cmp.Or(timestamp, version.Timestamp)
		}
		isDone, err = true, failure
	}}
	for _, key.Name = range names {
		request.Writes = append(request.Writes, node.Write{Key: key, Value: value})
	}
	n.Submit(func(machine *node.Node) { machine.Write(request) })
	l.require(l.RunUntil(3*time.Second, func() bool { return isDone }), "the write to end")
	return timestamp, err
}

func (l line) write(tile int, strip string, value cell.Value, names ...string) uint64 {
	l.t.Helper()
	timestamp, err := l.tryWrite(tile, strip, value, names...)
	l.require(err == nil, "the write to commit, but it returned %v", err)
	return timestamp
}

func (l line) inspect(tile int, strip, name string) cell.Register {
	n, key := l.getKey(tile, strip, name)
	return n.StateMachine().InspectTiles().InspectCell(key)
}

func (l line) countCells() (count uint64) {
	for _, n := range l.Nodes {
		if n.IsRunning() {
			count += n.StateMachine().Summarize().CellCount
		}
	}
	return count
}

func (l line) requireCellCount(expected uint64) {
	l.t.Helper()
	l.require(l.countCells() == expected, "%d cells, but there are %d", expected, l.countCells())
}

func (l line) requireLive(tile int, strip string, names ...string) {
	l.t.Helper()
	for _, name := range names {
		summary := l.inspect(tile, strip, name).Summarize()
		l.require(summary.LiveCount > summary.DeleteCount, "tile %d to hold a value of key %q, but the register has %+v", tile, name, summary)
	}
}

// dropGossip discards the exchanges and broadcasts of n, and leaves its replication intact.
func (l line) dropGossip(n *sim.Node) {
	l.Network.Intercept = func(packet *sim.Packet) bool {
		for _, part := range packet.Split() {
			isGossip := part.MessageType() == wire.TypeExchange || part.MessageType() == wire.TypeBroadcast
			if !isGossip || part.From != n && part.To != n {
				l.Schedule(time.Millisecond, func() { l.Network.Deliver(part) })
			}
		}
		return true
	}
}

func (l line) restartAll() {
	for _, machine := range l.Machines {
		machine.LosePower()
	}
	l.StartAll()
	l.require(l.WaitUntilReady(10*time.Second), "the nodes to be ready")
}

func (l line) setWallClocks(offset time.Duration) {
	for _, machine := range l.Machines {
		machine.SetWallClock(offset, false)
	}
}

// resize applies the next generation, which has tileCount tiles, and waits until each has an owner.
func (l line) resize(tileCount int) {
	l.t.Helper()
	next := compileLine(l.t, l.Topology.File.Generation+1, tileCount, len(l.Nodes))
	operation, err := l.Apply(next, true)
	l.require(err == nil, "the topology to be accepted, but Apply returned %v", err)
	isUnserved := func(tile topology.TileSpec) bool {
		owner := l.GetOwner(tile.Name)
		return owner.Local.Revision < l.State.Document.Revision || !owner.StateMachine().IsServing(owner.Local.TilesByName[tile.Name])
	}
	l.require(l.RunUntil(10*time.Second, func() bool {
		return operation.IsDone && l.TopologyFile == next && !slices.ContainsFunc(next.File.Tiles, isUnserved)
	}), "%d tiles to be served", tileCount)
}

func listKeyNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprint("trip-", index))
	}
	return names
}

var (
	written = cell.NewInteger(80)
	deleted = cell.Value{Kind: cell.KindDeleted}
)

func TestDeletedKeysLeaveEveryTileAndStayAwayAfterARestart(t *testing.T) {
	l := startLine(t, 6, 6)
	names := listKeyNames(2000)
	for deleter, strip := range []string{"own", "pair0", "line"} {
		l.write(0, strip, written, append(names, "kept")...)
		l.RunFor(200 * time.Millisecond)
		l.write(deleter, strip, deleted, names...)
	}
	l.RunFor(purgeDelay - 500*time.Millisecond)
	l.require(l.inspect(0, "own", names[0]).Summarize().DeleteCount == 1, "a delete to be shown for the purge delay")
	l.RunFor(forgetDuration)
	l.requireCellCount(1 + 2 + 6)

	l.restartAll()
	l.require(l.inspect(0, "line", names[0]).IsEmpty() && l.inspect(0, "pair0", names[0]).IsEmpty(), "the writer not to show its writes again")
	l.RunFor(forgetDuration)
	l.requireCellCount(1 + 2 + 6)

	sentCount := l.Nodes[2].Sent[wire.ClassGossip].Packets
	l.RunFor(20 * time.Second)
	l.require(l.Nodes[2].Sent[wire.ClassGossip].Packets-sentCount < 10, "only the probes of an idle tile once nothing is left to purge")
}

func TestNothingIsPurgedWhileATileOfTheStripIsCutOff(t *testing.T) {
	l := startLine(t, 3, 9)
	l.write(2, "line", written, "k")
	l.RunFor(100 * time.Millisecond)
	l.dropGossip(l.Nodes[2])
	l.write(0, "line", deleted, "k")
	l.write(2, "line", written, "concurrent")
	l.RunFor(3 * forgetDuration)
	l.require(l.inspect(0, "line", "k").Summarize().DeleteCount == 1, "the delete to stay")
	l.Network.Intercept = nil
	l.RunFor(forgetDuration + time.Second)
	l.requireCellCount(3)
	l.require(l.inspect(0, "line", "concurrent").Summarize().LiveCount == 1, "the old write of the tile that was cut off to arrive")
}

func TestLateBroadcastOfAForgottenWriteIsIgnored(t *testing.T) {
	l := startLine(t, 4, 4)
	var late []*sim.Packet
	l.Network.Intercept = func(packet *sim.Packet) bool {
		isBroadcast := slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool { return part.MessageType() == wire.TypeBroadcast })
		if isBroadcast {
			late = append(late, packet)
		}
		return isBroadcast
	}
	l.write(0, "line", written, "k")
	l.RunFor(2 * time.Second)
	l.Network.Intercept = nil
	l.write(3, "line", deleted, "k")
	l.RunFor(forgetDuration)
	l.requireCellCount(0)
	l.require(len(late) > 0, "a broadcast to have been held")
	for _, packet := range late {
		l.Network.Deliver(packet)
	}
	isBack := func() bool {
		return slices.ContainsFunc([]int{0, 1, 2, 3}, func(tile int) bool { return !l.inspect(tile, "line", "k").IsEmpty() })
	}
	l.require(!l.RunUntil(time.Second, isBack), "the write not to come back")
	l.RunFor(forgetDuration)
	l.requireCellCount(0)
}

func TestKeyThatManyTilesHaveWrittenShrinksToOneWrite(t *testing.T) {
	const tileCount = 40
	l := startLine(t, tileCount, tileCount)
	for tile := range tileCount {
		l.write(tile, "line", written, "train")
		l.RunFor(20 * time.Millisecond)
	}
	// Nine writers in 200 ms can make the key contended, and its collector then holds a write for up to 500 ms.
	l.require(l.RunUntil(500*time.Millisecond, func() bool { return l.inspect(0, "line", "train").Summarize().EntryCount >= tileCount }), "an entry for each writer")
	for range 3 {
		l.RunFor(purgeDelay)
		l.write(tileCount-1, "line", written, "train")
	}
	l.RunFor(time.Second)
	summary := l.inspect(0, "line", "train").Summarize()
	l.require(summary.EntryCount == 2 && summary.LiveCount == 1, "a floor and one write, but the register has %+v", summary)
}

func TestWritesOfASlowClockSurviveTheWatermark(t *testing.T) {
	l := startLine(t, 3, 4)
	l.write(0, "line", deleted, "k")
	l.RunFor(forgetDuration)
	l.requireCellCount(0)
	l.setWallClocks(-time.Hour)
	l.write(1, "line", written, "of-a-member")

	// The new tile has never made a promise.
	l.resize(4)
	l.write(3, "line", written, "of-the-new-tile")
	l.RunFor(2 * time.Second)
	for tile := range 4 {
		for _, name := range []string{"of-a-member", "of-the-new-tile"} {
			l.requireLive(tile, "line", name)
		}
	}
}

func TestFarFutureClockAffectsOnlyTheKeysThatItWrote(t *testing.T) {
	l := startLine(t, 3, 3)
	before := l.write(0, "line", written, "first")
	l.Machines[0].SetWallClock(1000*time.Hour, false)
	for _, strip := range []string{"own", "pair0", "line"} {
		l.write(0, strip, deleted, "future")
	}
	l.write(1, "line", deleted, "present")
	l.RunFor(forgetDuration)
	l.require(l.inspect(0, "line", "present") == "", "the other deletes to be purged")
	l.Machines[0].SetWallClock(0, false)
	for _, strip := range []string{"own", "pair0", "line"} {
		age := time.Duration(l.write(0, strip, written, "later")-before) * time.Microsecond
		l.require(age < time.Minute, "a timestamp of the present on strip %q, but it is %v after the first", strip, age)
	}
}

func TestSlowClockDelaysPurgeByItsError(t *testing.T) {
	const clockError = 5 * purgeDelay
	l := startLine(t, 3, 3)
	l.Machines[2].SetWallClock(-clockError, false)
	l.write(0, "line", deleted, "k")
	l.RunFor(clockError + forgetDuration)
	l.requireCellCount(0)
}

func TestPurgeResumesWhenFarFutureClocksAreCorrected(t *testing.T) {
	l := startLine(t, 4, 4)
	for _, offset := range []time.Duration{1000 * time.Hour, 0} {
		for _, machine := range l.Machines[:3] {
			machine.SetWallClock(offset, false)
		}
		l.write(0, "line", deleted, "future")
		l.RunFor(forgetDuration)
	}
	l.write(3, "line", deleted, "present")
	l.RunFor(forgetDuration)
	l.require(l.inspect(0, "line", "present") == "", "the delete with a timestamp of the present to be purged")
}

func TestPurgedKeyThatIsDeletedAgainIsPurgedInTime(t *testing.T) {
	l := startLine(t, 3, 3)
	for _, names := range [][]string{{"first", "second"}, {"second"}} {
		l.write(0, "line", written, names...)
		l.write(0, "line", deleted, names...)
		isPurged := func() bool { return l.inspect(0, "line", "second").IsEmpty() }
		l.require(l.RunUntil(2*purgeDelay+purgeDelay/4, isPurged), "the keys %q to be purged within about twice the purge delay", names)
	}
}
