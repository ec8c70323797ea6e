package gossip

import (
	"bytes"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// MinWideStripSize is the number of tiles from which a strip's writes are broadcast.
	MinWideStripSize = 3
	// maxAttemptCount is the number of unacknowledged sends after which a relay is bypassed.
	maxAttemptCount = 3
	// maxBroadcastBytes is the size at which a batch continues in another broadcast. A larger cell goes alone.
	maxBroadcastBytes = 24 * wire.FragmentSize
	// maxBroadcastCellBytes is the largest cell that is broadcast. It holds two of the largest values in conflict.
	maxBroadcastCellBytes = 132 << 10
	// maxFlushBytes bounds the broadcasts of one strip in one Flush, which all of its tiles commit at once. It holds a
	// request of 10,000 short keys. The overlaps carry the rest, at the pace of their acknowledgements.
	maxFlushBytes = 512 << 10
	// maxNodeFlushBytes bounds the broadcasts of all strips over all tiles of one node, which replicates them outside every budget.
	// Two backups get that much in 0.5 s at 100 Mbit/s.
	maxNodeFlushBytes = 3 << 20
	// maxSharedBytes is the largest message that shares a datagram with a round, which repeats its cells.
	maxSharedBytes = wire.MaxMessageSize / 3
	// A delivery whose acknowledgement waits for the receiver's commit gets a second timeout, of
	// at least minAckDelayAllowance. Most samples of the round trip are heartbeats, which do not.
	minAckDelayAllowance = 10 * time.Millisecond
	// maxDeliveries bounds the unacknowledged sends, and the identifiers remembered against duplicates.
	maxDeliveries = 4096
	// tileDeliveryCount more sends are allowed for each replica, which lets all of a node's tiles broadcast at once.
	tileDeliveryCount = 32
	// locateInterval limits the searches for the new owner of a bypassed tile.
	locateInterval = time.Second
)

// Relay is the node as the broadcaster sees it.
type Relay interface {
	// GetStrip returns the cells of a strip, or nil unless the node owns its tile.
	GetStrip(*topology.LocalStrip) *section.Strip
	// LearnBroadcast joins the updates once they have committed and then calls done. It reports whether it accepted them.
	// If it postpones their commit, it calls done at once.
	LearnBroadcast(broadcast order.Broadcast, done func()) bool
	// LearnHint joins the updates once they have committed.
	LearnHint(order.Broadcast)
	// FindReaders reports whether an overlap of strip with a tile of peer is read or watched on this
	// node's side, and whether on either side. A change of the strip then starts a round on it.
	FindReaders(strip *section.Strip, peer topology.NodeID) (onThisSide, onEitherSide bool)
	// FallBack hands the delivery of cells to the tile's overlaps.
	FallBack(updates []section.Update)
	// CompareDigests makes the overlaps of strip deliver the recent broadcasts that a neighbour has missed.
	CompareDigests(strip *topology.LocalStrip)
}

// Broadcaster sends the committed writes of wide strips down the tree of sheaf.AppendBroadcastChildren.
// It is only an accelerator: the cells are in the backlogs of the overlaps too, so whatever it drops
// still arrives hop by hop.
//
// For a write at member 0 of a strip with 16 tiles:
//
//	0 -> 12, 8, 4, 3, 2, 1   Broadcast      sent once the write has committed
//	4 -> 7, 6, 5             Broadcast      sent before member 4's own commit
//	4 -> 0                   BroadcastAck
//	0 -> 11, 10, 9           Broadcast      member 8 has acknowledged none of maxAttemptCount attempts, and is bypassed
type Broadcaster struct {
	// MaxHopCount is the most hops that a received broadcast had travelled.
	MaxHopCount uint8
	// UsesHints makes Flush send hints in place of broadcasts.
	UsesHints bool

	directory *directory.Directory
	link      *link.Link
	sender    link.Sender
	clock     *timer.Clock
	relay     Relay
	strips    map[stripAddress]*topology.LocalStrip
	// tiles is the argument of the last SetTiles.
	tiles  []*topology.LocalTile
	serial uint64

	// unsent collects this step's writes for each strip, in the order of unsentStrips.
	unsent           map[*section.Strip]unsentWrites
	unsentStrips     []*section.Strip
	deliveries       map[wire.BroadcastID]*delivery
	maxDeliveryCount int
	// timedOutAt holds the first timeout of a delivery since each node was last heard. The link's own
	// verdict of silence would start pings, which a tile that is cut off would send to its whole strip.
	timedOutAt map[topology.NodeID]time.Duration
	notices    map[noticeKey]*notice
	// retryBudgets lacks the nodes whose budget is full.
	retryBudgets map[topology.NodeID]*retryBudget
	// seen and seenBefore are two generations of received broadcasts.
	seen, seenBefore map[wire.BroadcastID]bool
	contention
	largeBroadcasts
	scratch []byte
}

// unsentWrites keeps the sequences with the writes, because their owner epoch may end before the Flush.
type unsentWrites struct {
	updates   []section.Update
	sequences *order.Strip
	// addedAt is the time of the first update. The process may be paused before the Flush.
	addedAt time.Duration
}

type stripAddress struct {
	definition uint64
	member     uint32
}

// delivery is one broadcast on its way to one child.
type delivery struct {
	strip        *section.Strip
	message      wire.Broadcast
	updates      []section.Update
	attemptCount int
	beganAt      time.Duration
	firstSentAt  time.Duration
	retryTimer   timer.Timer
	// heldSince is when this node got the cells. A bypass does not change it.
	heldSince time.Duration
	// peer is the receiver of the last attempt, or nil.
	peer *link.Peer
	// inFlightBytes is its share of largeBroadcasts.inFlightBytes.
	inFlightBytes int
}

// NewBroadcaster returns the broadcaster of a node. firstSerial must be random.
func NewBroadcaster(owners *directory.Directory, l *link.Link, clock *timer.Clock, relay Relay, firstSerial uint64) *Broadcaster {
	return &Broadcaster{
		directory: owners, link: l, sender: l, clock: clock, relay: relay, serial: firstSerial,
		unsent:     map[*section.Strip]unsentWrites{},
		deliveries: map[wire.BroadcastID]*delivery{}, seen: map[wire.BroadcastID]bool{},
		timedOutAt: map[topology.NodeID]time.Duration{}, notices: map[noticeKey]*notice{},
		retryBudgets: map[topology.NodeID]*retryBudget{},
		contention:   contention{merges: map[mergeKey]*merge{}},
	}
}

// SetTiles replaces the definitions of the tiles of which the node has a replica.
func (b *Broadcaster) SetTiles(tiles []*topology.LocalTile) {
	removed, added := topology.CompareTiles(b.tiles, tiles)
	b.tiles, b.maxDeliveryCount = tiles, maxDeliveries+tileDeliveryCount*len(tiles)
	if b.strips == nil {
		b.strips = map[stripAddress]*topology.LocalStrip{}
	}
	for _, tile := range removed {
		for _, strip := range tile.Strips {
			delete(b.strips, stripAddress{strip.Definition, uint32(strip.MemberIndex)})
		}
	}
	for _, tile := range added {
		for _, strip := range tile.Strips {
			if len(strip.Members) >= MinWideStripSize {
				b.strips[stripAddress{strip.Definition, uint32(strip.MemberIndex)}] = strip
			}
		}
	}
}

// Add queues a committed write of a wide strip for the next Flush. sequences are those of its strip.
func (b *Broadcaster) Add(update section.Update, sequences *order.Strip) {
	strip := update.Cell.Strip
	unsent := b.unsent[strip]
	if unsent.updates == nil {
		b.unsentStrips, unsent.addedAt = append(b.unsentStrips, strip), b.clock.Now
	}
	b.unsent[strip] = unsentWrites{append(unsent.updates, update), sequences, unsent.addedAt}
}

// RecordCommitDelay counts the queued writes of strip as held for at least delay. It must follow an Add.
func (b *Broadcaster) RecordCommitDelay(strip *section.Strip, delay time.Duration) {
	if delay > 0 {
		unsent := b.unsent[strip]
		unsent.addedAt = min(unsent.addedAt, b.clock.Now-delay)
		b.unsent[strip] = unsent
	}
}

// Flush starts the broadcasts of the queued writes.
func (b *Broadcaster) Flush() {
	flushBytes := 0
	for _, strip := range b.unsentStrips {
		if b.UsesHints {
			b.beginHint(strip, b.unsent[strip])
		} else {
			flushBytes += b.broadcastUpdates(strip, b.unsent[strip], flushBytes)
		}
		delete(b.unsent, strip)
	}
	clear(b.unsentStrips)
	b.unsentStrips = b.unsentStrips[:0]
	if b.clock.Now-b.windowStart >= contentionWindow {
		b.roots = nil
	}
}

// broadcastPart holds the cells of one broadcast of a Flush.
type broadcastPart struct {
	cells   []byte
	updates []section.Update
}

// encodeMarks returns wire.Broadcast.Marks.
func encodeMarks(strip *section.Strip, marks order.Marks) []byte {
	if len(marks) == 0 {
		return nil
	}
	return marks.Append(nil, strip)
}

// broadcastUpdates splits the cells of writes into broadcasts, and leaves those beyond its limits to the overlaps.
// flushBytes is what this Flush has broadcast on other strips. It returns the bytes that it adds.
func (b *Broadcaster) broadcastUpdates(strip *section.Strip, writes unsentWrites, flushBytes int) int {
	updates, sequences := writes.updates, writes.sequences
	var parts []broadcastPart
	var omitted []section.Update
	isListed, totalBytes, limitBytes := map[*section.Cell]bool{}, 0, 0
	for _, update := range updates {
		if isListed[update.Cell] {
			continue
		}
		isListed[update.Cell] = true
		size := section.EstimateCellSize(update.Cell)
		// The purger waits for the backlogs, which only exchanges shorten, so a large purge is left to the overlaps.
		isLargePurge := update.Cell.Register().IsEmpty() && totalBytes+size > maxBroadcastBytes
		// Each strip keeps one datagram, so that a small write does not travel hop by hop because of another strip's.
		isLimited := flushBytes+totalBytes+size > maxBroadcastBytes && totalBytes+size > wire.FragmentSize
		if isLimited && limitBytes == 0 {
			limitBytes = b.computeFlushLimit(strip)
		}
		// A cell cannot be split, so the first of a Flush may exceed the limit by half.
		isLimited = isLimited && (flushBytes+totalBytes > 0 || size > limitBytes*3/2)
		if size > maxBroadcastCellBytes || totalBytes+size > maxFlushBytes || isLimited && flushBytes+totalBytes+size > limitBytes || isLargePurge {
			omitted = append(omitted, update)
			continue
		}
		if len(parts) == 0 || len(parts[len(parts)-1].cells)+size > maxBroadcastBytes {
			parts = append(parts, broadcastPart{})
		}
		part := &parts[len(parts)-1]
		// A write's delta names only its direct predecessors, so a tile that had missed one would show an older value.
		part.cells, part.updates = section.AppendCell(part.cells, update.Cell, update.Cell.Register()), append(part.updates, update)
		totalBytes += size
	}
	ownMark := sequences.TakeOwnMark()
	if ownMark != nil && slices.ContainsFunc(omitted, func(update section.Update) bool { return !update.Cell.Register().IsEmpty() }) {
		// A part of the requests would leave every tile with a gap until the overlaps have brought the rest.
		b.relay.FallBack(updates)
		return 0
	}
	for index, part := range parts {
		message := wire.Broadcast{Cells: part.cells, Marks: encodeMarks(strip, order.Merge(ownMark, sequences.ListSeenMarks(part.updates)))}
		if len(parts) > 1 && ownMark != nil {
			message.PartIndex, message.PartCount = uint32(index), uint32(len(parts))
		}
		b.beginBroadcast(strip, message, part.updates, writes.addedAt)
	}
	if len(omitted) > 0 {
		b.relay.FallBack(omitted)
	}
	return totalBytes
}

// computeFlushLimit returns the bytes that one Flush may broadcast on all strips, given the node that owns most tiles of strip.
func (b *Broadcaster) computeFlushLimit(strip *section.Strip) int {
	tileCounts, maxTileCount := map[topology.NodeID]int{}, 1
	for _, member := range strip.Members {
		if entry := b.directory.Get(member.Tile); entry != nil {
			tileCounts[entry.Node.ID]++
			maxTileCount = max(maxTileCount, tileCounts[entry.Node.ID])
		}
	}
	return maxNodeFlushBytes / maxTileCount
}

func (b *Broadcaster) beginBroadcast(strip *section.Strip, message wire.Broadcast, updates []section.Update, heldSince time.Duration) {
	b.serial++
	root := uint32(strip.MemberIndex)
	message.BroadcastID = wire.BroadcastID{Strip: strip.Definition, Serial: b.serial, Root: root, Member: root}
	b.forward(strip, message, updates, heldSince)
}

// forward sends a broadcast to the children of message.Member.
func (b *Broadcaster) forward(strip *section.Strip, message wire.Broadcast, updates []section.Update, heldSince time.Duration) {
	for _, child := range sheaf.AppendBroadcastChildren(nil, len(strip.Members), int(message.Root), int(message.Member)) {
		next := message
		next.Member, next.HopCount = uint32(child), message.HopCount+1
		b.beginDelivery(strip, next, updates, heldSince)
	}
}

func (b *Broadcaster) beginDelivery(strip *section.Strip, message wire.Broadcast, updates []section.Update, heldSince time.Duration) {
	if b.deliveries[message.BroadcastID] == nil {
		d := &delivery{strip: strip, message: message, updates: updates, beganAt: b.clock.Now, heldSince: heldSince}
		b.clock.Init(&d.retryTimer, func() { b.retry(d) })
		b.send(d)
	}
}

// send makes the next attempt of a delivery, or bypasses its receiver.
func (b *Broadcaster) send(d *delivery) {
	entry := b.directory.Get(d.strip.Members[d.message.Member].Tile)
	if entry == nil {
		// The tile has been removed, and the strip is about to get its new definition.
		b.fallBack(d.strip, d.updates)
		return
	}
	peer := b.link.GetPeer(entry.Node.ID)
	switch {
	case b.clock.Now-d.heldSince > maxDeliveryWait && slices.ContainsFunc(d.updates, hasTTL):
		// The receiver would count the TTL from now. Only an exchange can tell it that a value is late; see package expiry.
		b.fallBack(d.strip, d.updates)
	case b.waitsForBudget(d) && len(b.deliveries) < b.maxDeliveryCount && !b.link.Budgets[wire.ClassGossip].IsAvailable():
		b.deliveries[d.message.BroadcastID] = d
		d.retryTimer.SetAfter(reportDelay)
	case len(b.deliveries) >= b.maxDeliveryCount || !b.link.Budgets[wire.ClassGossip].IsAvailable():
		// The scheduler decides how a scarce budget is spent.
		b.fallBack(d.strip, d.updates)
	case d.attemptCount == maxAttemptCount || d.attemptCount > 0 && b.isSuspected(peer, d):
		b.directory.Locate(entry, wire.ClassGossip, directory.PriorityRoutine, locateInterval)
		if d.message.Kind == wire.BroadcastReport {
			b.bypassCollector(d)
			return
		}
		b.fallBack(d.strip, d.updates)
		bypassed := d.message
		bypassed.HopCount -= min(bypassed.HopCount, 1)
		b.forward(d.strip, bypassed, d.updates, d.heldSince)
	default:
		b.scratch = d.message.Append(b.scratch[:0], wire.TypeBroadcast)
		var startsRound, delaysAck bool
		if d.attemptCount == 0 {
			d.firstSentAt = b.clock.Now
			startsRound, delaysAck = b.relay.FindReaders(d.strip, peer.ID)
		}
		if peer != d.peer || b.acquireRetry(peer) {
			// Only the origin has joined the cells already, so only its round leaves now.
			b.sendMessage(peer, b.scratch, startsRound && d.message.HopCount == 1)
		}
		timeout := max(peer.RoundTrip.GetTimeout(d.attemptCount), b.link.GossipRoundTrip.GetTimeout(d.attemptCount))
		if delaysAck {
			timeout += max(timeout, minAckDelayAllowance)
		}
		b.deliveries[d.message.BroadcastID] = d
		d.retryTimer.SetAfter(timeout + b.beginAttempt(d))
		d.peer, d.attemptCount = peer, d.attemptCount+1
	}
}

func hasTTL(update section.Update) bool { return update.Cell.Field.TTL != 0 }

// fallBack leaves updates to the overlaps: those of this tile, and those of the tiles that the broadcast has reached.
func (b *Broadcaster) fallBack(strip *section.Strip, updates []section.Update) {
	b.relay.FallBack(updates)
	b.SuspectLoss(strip.LocalStrip)
}

// sendMessage sends a message in the gossip class or, with sharesRound, in the datagram of a round.
func (b *Broadcaster) sendMessage(peer *link.Peer, message []byte, sharesRound bool) {
	if sharesRound && len(message) <= maxSharedBytes && b.link.Budgets[wire.ClassAgreement].IsAvailable() {
		b.sender.Send(peer, wire.ClassAgreement, message)
	} else if b.link.Budgets[wire.ClassGossip].IsAvailable() {
		b.sender.Send(peer, wire.ClassGossip, message)
	}
}

func (b *Broadcaster) acknowledge(peer *link.Peer, id wire.BroadcastID, sharesRound bool) {
	b.scratch = (&wire.Broadcast{BroadcastID: id}).Append(b.scratch[:0], wire.TypeBroadcastAck)
	b.sendMessage(peer, b.scratch, sharesRound)
}

// isSuspected reports that peer was failing before d began, and so gets one attempt. With none, the first write after a heal would go
// from its origin straight to every member, which exceeds the origin's budget.
func (b *Broadcaster) isSuspected(peer *link.Peer, d *delivery) bool {
	timedOutAt := b.timedOutAt[peer.ID]
	return peer.IsSilent() || peer.LastHeardAt < timedOutAt && timedOutAt < d.beganAt
}

func (b *Broadcaster) retry(d *delivery) {
	b.endAttempt(d)
	if d.peer != nil && b.timedOutAt[d.peer.ID] <= d.peer.LastHeardAt {
		b.timedOutAt[d.peer.ID] = b.clock.Now
	}
	b.send(d)
}

// HandleBroadcast forwards a broadcast before its own commit, since the writes are already committed.
// It acknowledges at once too, unless that commit will end with a round's message to the sender.
func (b *Broadcaster) HandleBroadcast(received link.Message) error {
	var message wire.Broadcast
	if err := message.Decode(received.Body); err != nil {
		return err
	}
	hosted := b.strips[stripAddress{message.Strip, message.Member}]
	if hosted == nil {
		return nil
	}
	strip := b.relay.GetStrip(hosted)
	if strip == nil {
		b.directory.Correct(received.Peer, hosted.Tile.ID, 0)
		return nil
	}
	if int(message.Root) >= len(strip.Members) {
		return codec.ErrMalformed
	}
	id, sender := message.BroadcastID, received.Peer
	if message.Kind == wire.BroadcastNotice {
		b.spreadNotice(hosted, message.Root)
		b.scratch = message.Append(b.scratch[:0], wire.TypeBroadcastAck)
		b.sendMessage(sender, b.scratch, false)
		return nil
	}
	if b.seen[id] || b.seenBefore[id] {
		b.acknowledge(sender, id, false)
		return nil
	}
	marks, err := order.DecodeMarks(message.Marks, strip)
	if err != nil {
		return err
	}
	updates, err := section.DecodeCells(nil, strip.Section, message.Cells)
	_, delaysAck := b.relay.FindReaders(strip, sender.ID)
	if err != nil {
		return err
	}
	if message.Kind == wire.BroadcastHint {
		b.handleHint(message, order.Broadcast{Strip: strip, Updates: updates, Marks: marks})
		return nil
	}
	updates, marks = b.withholdContended(&message, updates, marks)
	if len(updates) == 0 {
		b.acknowledge(sender, id, false)
		return nil
	}
	broadcast := order.Broadcast{Strip: strip, Updates: updates, Marks: marks}
	if message.Kind == wire.BroadcastWrites {
		broadcast.Origin = strip.Members[message.Root].Origin
		broadcast.PartIndex, broadcast.PartCount = int(message.PartIndex), int(message.PartCount)
	}
	if !b.relay.LearnBroadcast(broadcast, func() {
		if delaysAck {
			b.acknowledge(sender, id, true)
		}
	}) {
		return nil
	}
	if !delaysAck {
		b.acknowledge(sender, id, false)
	}
	b.recordSeen(id)
	b.MaxHopCount = max(b.MaxHopCount, message.HopCount)
	message.Cells, message.Marks = bytes.Clone(message.Cells), bytes.Clone(message.Marks)
	b.forward(strip, message, updates, b.clock.Now)
	return nil
}

func (b *Broadcaster) recordSeen(id wire.BroadcastID) {
	if len(b.seen) >= maxDeliveries {
		b.seen, b.seenBefore = map[wire.BroadcastID]bool{}, b.seen
	}
	b.seen[id] = true
}

// HandleAck ends a delivery.
func (b *Broadcaster) HandleAck(received link.Message) error {
	var ack wire.Broadcast
	if err := ack.Decode(received.Body); err != nil {
		return err
	}
	if ack.Kind == wire.BroadcastNotice {
		b.endNotice(received.Peer, ack.BroadcastID)
	} else if d := b.deliveries[ack.BroadcastID]; d != nil {
		if !received.Peer.IsSelf() && d.attemptCount > 0 {
			b.link.GossipRoundTrip.AddSample(b.clock.Now - d.firstSentAt)
		}
		if d.attemptCount == 1 {
			b.refillRetryBudget(received.Peer)
		}
		d.retryTimer.Stop()
		b.endAttempt(d)
	}
	return nil
}

// ListShortcuts returns the tiles that can be a parent or a child of a strip's tile in a broadcast.
func ListShortcuts(strip *topology.LocalStrip) (tiles []cell.TileID) {
	memberCount := len(strip.Members)
	if memberCount < MinWideStripSize {
		return nil
	}
	for _, span := range sheaf.AppendBroadcastChildren(nil, memberCount, 0, 0) {
		child, parent := (strip.MemberIndex+span)%memberCount, (strip.MemberIndex-span+memberCount)%memberCount
		tiles = append(tiles, strip.Members[child].Tile, strip.Members[parent].Tile)
	}
	return tiles
}
