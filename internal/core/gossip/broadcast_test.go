package gossip

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// testLine is one strip whose tiles have a node each. Its members are in the strip's order.
type testLine struct {
	t       *testing.T
	clock   timer.Clock
	members []*testMember
	// queue holds the deliveries of the messages in flight.
	queue        []func()
	messageCount int
	copyCount    int
}

// testMember is the link.Sender and the Relay of one broadcaster.
type testMember struct {
	*Broadcaster
	line                              *testLine
	nodeID                            topology.NodeID
	strip                             *section.Strip
	isDead                            bool
	learnedCount, fallBackCount       int
	comparisonCount, learnedCellCount int
}

func newTestLine(t *testing.T, tileCount int) *testLine {
	file, getName := generate.NewFile("line"), func(index int) string { return fmt.Sprint("t", index%tileCount) }
	for index := range tileCount {
		name := getName(index)
		file.Nodes = append(file.Nodes, topology.NodeSpec{
			Name: name, Machine: name, Backups: []string{getName(index + 1), getName(index + 2)},
			PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 8000+index),
		})
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: name})
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: []string{name, getName(index + 1)}, Strips: []topology.StripSpec{{Name: "line"}}})
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	l := &testLine{t: t, members: make([]*testMember, tileCount), copyCount: 1}
	for index := range tileCount {
		local, err := compiled.Localize(getName(index))
		if err != nil {
			t.Fatal(err)
		}
		m := &testMember{line: l, nodeID: local.Self.ID, strip: section.NewStore(local, &l.clock).NewTile(local.TilesByName[getName(index)]).Strips[0]}
		network := link.New(m.nodeID, &l.clock, nil, 1)
		m.Broadcaster = NewBroadcaster(directory.New(local, network, &l.clock, nil), network, &l.clock, m, 0)
		m.sender, l.members[m.strip.MemberIndex] = m, m
		m.SetTiles(local.Tiles)
	}
	return l
}

func (m *testMember) Send(peer *link.Peer, _ wire.Class, message []byte) *link.Transfer {
	l := m.line
	receiver := l.members[slices.IndexFunc(l.members, func(other *testMember) bool { return other.nodeID == peer.ID })]
	handle, received := receiver.HandleAck, link.Message{Peer: receiver.link.GetPeer(m.nodeID), Body: bytes.Clone(message[1:])}
	if wire.MessageType(message[0]) == wire.TypeBroadcast {
		handle = receiver.HandleBroadcast
	}
	l.messageCount++
	for copyIndex := 0; copyIndex < l.copyCount && !receiver.isDead; copyIndex++ {
		l.queue = append(l.queue, func() {
			if err := handle(received); err != nil {
				l.t.Fatal(err)
			}
		})
	}
	return nil
}

func (m *testMember) Defer(peer *link.Peer, class wire.Class, message []byte, _ time.Duration) {
	m.Send(peer, class, message)
}

func (m *testMember) GetStrip(*topology.LocalStrip) *section.Strip             { return m.strip }
func (m *testMember) FindReaders(*section.Strip, topology.NodeID) (bool, bool) { return false, false }
func (m *testMember) FallBack([]section.Update)                                { m.fallBackCount++ }
func (m *testMember) CompareDigests(*topology.LocalStrip)                      { m.comparisonCount++ }

func (m *testMember) LearnHint(order.Broadcast) { m.learnedCount++ }

func (m *testMember) LearnBroadcast(broadcast order.Broadcast, done func()) bool {
	m.learnedCount++
	m.learnedCellCount += len(broadcast.Updates)
	done()
	return true
}

func (m *testMember) makeUpdate() section.Update {
	field := m.strip.Section.Local.FieldsByName[generate.FieldPosition]
	register, _ := cell.Register("").Write(m.strip.Origin, 1, cell.NewInteger(1))
	return section.Update{Cell: m.strip.CreateCell(field, section.AppendKey(nil, field, "key")), Register: register}
}

// broadcastWrite writes at member 0.
func (l *testLine) broadcastWrite() {
	root := l.members[0]
	update := root.makeUpdate()
	section.NewStore(root.strip.Section.Local, &l.clock).Join(update)
	root.Add(update, nil)
	root.Flush()
	l.runUntilIdle()
}

// runUntilIdle delivers the messages and runs the timers of ten seconds.
func (l *testLine) runUntilIdle() {
	for range 1000 {
		for ; len(l.queue) > 0; l.queue = l.queue[1:] {
			l.queue[0]()
		}
		l.clock.Now += 10 * time.Millisecond
		l.clock.RunDueTimers()
	}
}

func (l *testLine) requireOneDeliveryToEachLiveMember() {
	l.t.Helper()
	for _, m := range l.members[1:] {
		if !m.isDead && m.learnedCount != 1 {
			l.t.Errorf("member %d learned the write %d times, expected once", m.strip.MemberIndex, m.learnedCount)
		}
	}
}

func TestBroadcastTakesTwoMessagesForEachMember(t *testing.T) {
	for tileCount, expectedHopCount := range map[int]uint8{4: 1, 16: 2, 64: 3} {
		l, hopCount := newTestLine(t, tileCount), uint8(0)
		l.broadcastWrite()
		l.requireOneDeliveryToEachLiveMember()
		for _, m := range l.members {
			hopCount = max(hopCount, m.MaxHopCount)
		}
		if expected := 2 * (tileCount - 1); l.messageCount != expected || hopCount != expectedHopCount {
			t.Errorf("%d tiles took %d messages and %d hops, expected %d and %d", tileCount, l.messageCount, hopCount, expected, expectedHopCount)
		}
	}
}

func TestDuplicatedBroadcastIsLearnedOnce(t *testing.T) {
	l := newTestLine(t, 16)
	l.copyCount = 2
	l.broadcastWrite()
	l.requireOneDeliveryToEachLiveMember()
}

func TestDeadRelayIsBypassedAndLeftToTheOverlaps(t *testing.T) {
	l := newTestLine(t, 16)
	l.members[4].isDead = true
	l.broadcastWrite()
	l.requireOneDeliveryToEachLiveMember()
	if root := l.members[0]; root.fallBackCount != 1 || len(root.deliveries) != 0 {
		t.Errorf("the root fell back %d times and has %d deliveries, expected 1 and 0", root.fallBackCount, len(root.deliveries))
	}
}

func TestNoticeOfBypassReachesEveryMemberOnce(t *testing.T) {
	l := newTestLine(t, 16)
	bypassed := l.members[4]
	bypassed.isDead = true
	var returnTimer timer.Timer
	l.clock.Init(&returnTimer, func() { bypassed.isDead = false })
	returnTimer.SetAfter(3 * time.Second)
	l.broadcastWrite()
	for _, m := range l.members {
		if m.comparisonCount != 1 || len(m.notices) != 0 {
			t.Errorf("member %d made %d comparisons and has %d notices, expected 1 and 0", m.strip.MemberIndex, m.comparisonCount, len(m.notices))
		}
	}
}

// On a ring, the hint leaves its writer in both directions, and every other member passes it on once.
func TestHintReachesOnlyTheOtherNeighbourAndIsNotAcknowledged(t *testing.T) {
	const tileCount = 5
	l := newTestLine(t, tileCount)
	l.members[0].UsesHints = true
	l.broadcastWrite()
	lacksHint := func(m *testMember) bool { return m.learnedCount == 0 }
	if slices.ContainsFunc(l.members[1:], lacksHint) || l.messageCount != tileCount+1 || !lacksHint(l.members[0]) {
		t.Errorf("%d messages were sent, expected %d that reach every member but the writer", l.messageCount, tileCount+1)
	}
}

func TestRepeatedWritesOfLargeCellAllocateAboutOneBroadcast(t *testing.T) {
	const writeCount, textBytes = 1000, 64 << 10
	l := newTestLine(t, 3)
	root := l.members[0]
	update := root.makeUpdate()
	update.Register, _ = update.Register.Write(root.strip.Origin, 2, cell.NewText(strings.Repeat("v", textBytes)))
	section.NewStore(root.strip.Section.Local, &l.clock).Join(update)
	for range writeCount {
		root.Add(update, nil)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	root.Flush()
	runtime.ReadMemStats(&after)
	if allocated, limit := after.TotalAlloc-before.TotalAlloc, uint64(16*(maxBroadcastBytes+textBytes)); allocated > limit || l.messageCount != 2 {
		t.Errorf("Flush allocated %d bytes and sent %d messages, expected at most %d bytes and 2 messages", allocated, l.messageCount, limit)
	}
}

func TestLargeBatchIsSplitIntoBroadcasts(t *testing.T) {
	for _, test := range []struct{ cellCount, textBytes, expectedCellCount, expectedFallBackCount int }{
		{2000, 20, 2000, 0}, {2, 64 << 10, 2, 0}, {20, 64 << 10, 7, 1},
	} {
		l := newTestLine(t, 16)
		root := l.members[0]
		store, field := section.NewStore(root.strip.Section.Local, &l.clock), root.strip.Section.Local.FieldsByName[generate.FieldNote]
		for index := range test.cellCount {
			register, _ := cell.Register("").Write(root.strip.Origin, 1, cell.NewText(strings.Repeat("v", test.textBytes)))
			update := section.Update{Cell: root.strip.CreateCell(field, section.AppendKey(nil, field, fmt.Sprint(index))), Register: register}
			store.Join(update)
			root.Add(update, nil)
		}
		root.Flush()
		l.runUntilIdle()
		for _, m := range l.members[1:] {
			if m.learnedCellCount != test.expectedCellCount || root.fallBackCount != test.expectedFallBackCount {
				t.Fatalf("%+v: member %d learned %d cells, and the root fell back %d times", test, m.strip.MemberIndex, m.learnedCellCount, root.fallBackCount)
			}
		}
	}
}

// checkNodeLimit writes large cells of the strips that selectStrip returns, whose tiles share one node.
func checkNodeLimit(t *testing.T, expectedFallBackCount int, selectStrip func(*section.Store, *testMember) *section.Strip) {
	const tileCount, cellCount, textBytes = 32, 7, 65000
	l := newTestLine(t, tileCount)
	root := l.members[0]
	for _, member := range root.strip.Members {
		root.directory.Get(member.Tile).Node = root.directory.Get(root.strip.Tile.ID).Node
	}
	store, field := section.NewStore(root.strip.Section.Local, &l.clock), root.strip.Section.Local.FieldsByName[generate.FieldNote]
	for index := range cellCount {
		register, _ := cell.Register("").Write(root.strip.Origin, 1, cell.NewText(strings.Repeat("v", textBytes)))
		update := section.Update{Cell: selectStrip(store, root).CreateCell(field, section.AppendKey(nil, field, fmt.Sprint(index))), Register: register}
		store.Join(update)
		root.Add(update, nil)
	}
	root.Flush()
	if root.serial != 1 || root.fallBackCount != expectedFallBackCount {
		t.Errorf("the root began %d broadcasts and fell back %d times, expected 1 and %d", root.serial, root.fallBackCount, expectedFallBackCount)
	}
}

func TestBroadcastBytesAreBoundedForEachNode(t *testing.T) {
	checkNodeLimit(t, 1, func(_ *section.Store, root *testMember) *section.Strip { return root.strip })
}

func TestBroadcastBytesAreBoundedOverAllStrips(t *testing.T) {
	checkNodeLimit(t, 6, func(store *section.Store, root *testMember) *section.Strip {
		return store.NewTile(root.strip.Tile).Strips[0]
	})
}
