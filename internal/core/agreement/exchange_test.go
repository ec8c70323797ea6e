package agreement

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/reconcile"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// testNode runs one engine with one tile. It is the engine's link.Sender and the tile's Owner.
type testNode struct {
	*sectiontest.Side
	t        *testing.T
	engine   *Engine
	endpoint *Endpoint
	other    *testNode
	outbox   [][]byte
	// confirmations and commits hold the callbacks that wait for the tile's backups.
	confirmations, commits []func(bool)
	hasUncommittedCells    bool
	outcomes               []Outcome
}

func newTestNode(t *testing.T, name string) *testNode {
	n := &testNode{Side: sectiontest.NewSide(t, name), t: t}
	n.Clock.Now, n.Store.ScanCellCount = time.Second, 1000
	network := link.New(n.Tile.Local.Self.ID, &n.Clock, nil, 1)
	n.engine = NewEngine(Options{
		Store: n.Store, Link: network, Sender: n, Clock: &n.Clock, Directory: directory.New(n.Tile.Local, network, &n.Clock, n),
		Scheduler: gossip.NewScheduler(gossip.PolicyResidual, &network.Budgets[wire.ClassGossip], &n.Clock),
		Random:    rand.New(rand.NewPCG(1, 2)), ProbeInterval: time.Hour, FailureTimeout: time.Second,
	})
	n.endpoint = n.engine.AddTile(n.Tile, order.NewTracker(n.Tile), n).Endpoints[0]
	return n
}

// runOnBothSides gives test a node of a synchronized pair, once the coordinator's and once the other.
func runOnBothSides(t *testing.T, test func(t *testing.T, n, other *testNode)) {
	for name, otherName := range map[string]string{"west": "central", "central": "west"} {
		t.Run(name, func(t *testing.T) {
			n, other := newTestNode(t, name), newTestNode(t, otherName)
			n.other, other.other = other, n
			n.observeOwnerEpoch(1)
			other.observeOwnerEpoch(1)
			n.exchangeUntilIdle()
			test(t, n, other)
		})
	}
}

func (n *testNode) Send(_ *link.Peer, _ wire.Class, message []byte) *link.Transfer {
	n.outbox = append(n.outbox, bytes.Clone(message))
	return nil
}

func (n *testNode) Defer(peer *link.Peer, class wire.Class, message []byte, _ time.Duration) {
	n.Send(peer, class, message)
}

func (n *testNode) HandleOwnerChange(entry *directory.Entry)   { n.engine.HandleOwnerChange(entry) }
func (n *testNode) HandleSuspicion(cell.TileID)                {}
func (n *testNode) OwnerEpoch() uint64                         { return 1 }
func (n *testNode) Confirm(done func(bool))                    { n.confirmations = append(n.confirmations, done) }
func (n *testNode) IsConfirmedSince(uint64) bool               { return true }
func (n *testNode) IsConfirmationOverdue() bool                { return false }
func (n *testNode) IsLeasedAt(time.Duration) bool              { return true }
func (*testNode) HasPendingWrites(*topology.LocalOverlap) bool { return false }

func (n *testNode) HasUncommittedCells(*topology.LocalOverlap) bool { return n.hasUncommittedCells }
func (n *testNode) CommitShownCells(done func(bool))                { n.commits = append(n.commits, done) }
func (n *testNode) HandleSynchronized(*topology.LocalOverlap)       {}
func (n *testNode) GetTree(*section.Strip) *StripTree               { return nil }
func (n *testNode) HandleTree(*section.Strip)                       {}
func (n *testNode) HandleExhaustion()                               {}
func (n *testNode) IsFull(*Endpoint) bool                           { return false }

func (n *testNode) Learn(_ *Endpoint, _ []section.Update, _ order.Groups, done func()) { done() }

func (n *testNode) Notify(_ *Endpoint, outcome *Outcome, _ *section.View) bool {
	n.outcomes = append(n.outcomes, *outcome)
	return true
}

func (n *testNode) observeOwnerEpoch(ownerEpoch uint64) {
	n.engine.Directory.Observe(n.other.Tile.ID, n.other.Tile.Local.Self.ID, ownerEpoch)
}

func (n *testNode) writeKey(name string, delivery Delivery) section.Update {
	c := n.GetCell(name)
	delta, _ := c.Register().Write(n.Tile.ID, 1, cell.NewInteger(1))
	update := section.Update{Cell: c, Register: delta}
	n.endpoint.tile.Join(update, delivery)
	return update
}

func (n *testNode) beginRead() {
	n.endpoint.Read(time.Second, new(Extension), func(outcome *Outcome) { n.Notify(n.endpoint, outcome, nil) })
}

func finishCallbacks(callbacks *[]func(bool), isSuccessful bool) {
	for _, done := range *callbacks {
		done(isSuccessful)
	}
	*callbacks = nil
}

func (n *testNode) advanceClocks(duration time.Duration) {
	for _, each := range []*testNode{n, n.other} {
		each.Clock.Now += duration
		each.Clock.RunDueTimers()
	}
}

func (n *testNode) takeMessages() (messages [][]byte) {
	n.engine.Flush()
	messages, n.outbox = n.outbox, nil
	return messages
}

// deliverMessages passes what n has to send to the other node, and returns the number of messages.
func (n *testNode) deliverMessages() int {
	messages, receiver := n.takeMessages(), n.other.engine
	for _, message := range messages {
		received := link.Message{Peer: receiver.Link.GetPeer(n.Tile.Local.Self.ID), Body: message[1:], Header: wire.Header{Nonce: 1}}
		if err := receiver.HandleExchange(received); err != nil {
			n.t.Fatal(err)
		}
	}
	return len(messages)
}

func (n *testNode) exchangeUntilIdle() (messageCount int) {
	n.t.Helper()
	for range 20 {
		count := n.deliverMessages() + n.other.deliverMessages()
		if messageCount += count; count == 0 {
			return messageCount
		}
	}
	n.t.Fatalf("the nodes are not idle after %d messages", messageCount)
	return messageCount
}

// requireAgreedCount requires that many outcomes since the previous call, each agreed with the node's current cells.
func (n *testNode) requireAgreedCount(expected int) {
	n.t.Helper()
	if len(n.outcomes) != expected {
		n.t.Fatalf("the outcomes are %+v, expected %d", n.outcomes, expected)
	}
	for _, outcome := range n.outcomes {
		if outcome.Version == 0 || outcome.View.Digest != n.TakeView().Digest {
			n.t.Fatalf("the outcome is %+v, expected an agreed one with digest %v", outcome, n.TakeView().Digest)
		}
	}
	n.outcomes = nil
}

func (n *testNode) requireEqualCells(expected bool) {
	n.t.Helper()
	if actual := n.TakeView().Digest == n.other.TakeView().Digest; actual != expected {
		n.t.Fatalf("equality of the tiles' digests is %t, expected %t", actual, expected)
	}
}

func TestReadWaitsForTheNeighboursConfirmation(t *testing.T) {
	runOnBothSides(t, func(_ *testing.T, n, other *testNode) {
		other.writeKey("other", DeliveryByOverlap)
		n.beginRead()
		n.exchangeUntilIdle()
		n.requireAgreedCount(0)
		finishCallbacks(&other.confirmations, true)
		n.exchangeUntilIdle()
		n.requireAgreedCount(1)
		n.requireEqualCells(true)
	})
}

func TestWriteDoesNotWaitForTheConfirmationOfARead(t *testing.T) {
	runOnBothSides(t, func(_ *testing.T, n, _ *testNode) {
		n.beginRead()
		n.exchangeUntilIdle()
		n.writeKey("key", DeliveryByOverlap)
		n.deliverMessages()
		n.requireEqualCells(true)
	})
}

func TestLostPushIsRepeatedAfterItsTimeout(t *testing.T) {
	runOnBothSides(t, func(_ *testing.T, n, _ *testNode) {
		n.writeKey("key", DeliveryByOverlap)
		n.takeMessages()
		n.exchangeUntilIdle()
		n.requireEqualCells(false)
		n.advanceClocks(100 * time.Millisecond)
		n.exchangeUntilIdle()
		n.requireEqualCells(true)
	})
}

func TestSearchFindsACellThatNoBacklogHas(t *testing.T) {
	runOnBothSides(t, func(_ *testing.T, n, other *testNode) {
		other.Write("forgotten", 1)
		n.endpoint.probe()
		n.exchangeUntilIdle()
		n.requireEqualCells(true)
	})
}

func TestMessageOfAnEarlierOwnerEpochIsIgnored(t *testing.T) {
	runOnBothSides(t, func(_ *testing.T, n, other *testNode) {
		other.observeOwnerEpoch(2)
		n.writeKey("key", DeliveryByOverlap)
		n.deliverMessages()
		n.requireEqualCells(false)
	})
}

func TestBroadcastCellCausesOnePushOnlyOnAWatchedOverlap(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, n, other *testNode) {
		broadcastKey := func(name string) {
			n.advanceClocks(50 * time.Millisecond)
			n.endpoint.tile.Join(n.Import(other.writeKey(name, DeliveryByOwnBroadcast)), DeliveryByRelayedBroadcast)
		}
		broadcastKey("unwatched")
		if actual := n.exchangeUntilIdle(); actual != 0 {
			t.Fatalf("an unwatched overlap sent %d messages, expected 0", actual)
		}
		n.endpoint.Subscribe(n, nil, time.Second, time.Minute)
		n.exchangeUntilIdle()
		n.requireAgreedCount(1)
		broadcastKey("watched")
		if roundCount, pushCount := n.deliverMessages(), other.deliverMessages(); roundCount != 0 || pushCount != 1 {
			t.Fatalf("the watcher sent %d messages and its neighbour %d, expected 0 and 1", roundCount, pushCount)
		}
		n.requireAgreedCount(1)
	})
}

func TestViewLeavesOnlyAfterItsCellsHaveCommitted(t *testing.T) {
	runOnBothSides(t, func(_ *testing.T, n, _ *testNode) {
		n.hasUncommittedCells = true
		n.writeKey("key", DeliveryByOverlap)
		for _, isCommitted := range []bool{false, true} {
			n.advanceClocks(100 * time.Millisecond)
			n.exchangeUntilIdle()
			n.requireEqualCells(false)
			finishCallbacks(&n.commits, isCommitted)
			n.deliverMessages()
			n.requireEqualCells(isCommitted)
		}
	})
}

func TestSuspendedOverlapExchangesCellsAndAgreesOnNeitherSide(t *testing.T) {
	runOnBothSides(t, func(_ *testing.T, n, other *testNode) {
		n.endpoint.SetSuspended(true)
		for _, each := range []*testNode{n, other} {
			each.writeKey(each.Tile.Name, DeliveryByOverlap)
			each.endpoint.Subscribe(each, nil, time.Second, time.Minute)
		}
		for agreedCount := range 2 {
			n.exchangeUntilIdle()
			n.requireEqualCells(true)
			n.requireAgreedCount(agreedCount)
			other.requireAgreedCount(agreedCount)
			n.endpoint.SetSuspended(false)
		}
	})
}

func TestResidualIsUnknownWhileItDependsOnABroadcast(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, n, _ *testNode) {
		n.writeKey("train", DeliveryByOwnBroadcast)
		n.endpoint.tile.Promote(n.writeKey("train", DeliveryByOwnBroadcast).Cell)
		if estimate := n.endpoint.EstimateResidual(); estimate.IsKnown {
			t.Errorf("the estimate is %+v, expected an unknown residual", estimate)
		}
		n.exchangeUntilIdle()
		if estimate := n.endpoint.EstimateResidual(); !estimate.IsKnown || estimate.Residual != 0 {
			t.Errorf("the estimate is %+v after the exchange, expected a residual of 0", estimate)
		}
	})
}

func TestNeighbourDoesNotReportAnAmbiguousResidual(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, n, other *testNode) {
		for _, key := range []string{"first", "second", "third"} {
			n.writeKey(key, DeliveryByOwnBroadcast)
			n.writeKey(key, DeliveryByOverlap)
		}
		n.endpoint.send(wire.ClassGossip, reconcile.Quota{Bytes: 1})
		message := link.Message{Peer: other.endpoint.neighbour.peer, Body: n.outbox[0][1:], Header: wire.Header{Nonce: 1}}
		if err := other.engine.HandleExchange(message); err != nil || !other.endpoint.received.IsPartial {
			t.Fatalf("expected a partial message, and the error is %v", err)
		}
		if estimate := other.endpoint.EstimateResidual(); estimate.IsKnown {
			t.Errorf("the estimate is %+v, expected an unknown residual", estimate)
		}
	})
}

func TestResidualIsUnknownAfterAnyBroadcastOfAnEagerCell(t *testing.T) {
	for name, makeChanges := range map[string]func(n *testNode){
		"the cell was eager": func(n *testNode) {
			n.writeKey("train", DeliveryByOverlap)
			n.writeKey("train", DeliveryByRelayedBroadcast)
		},
		"the cell changes again": func(n *testNode) {
			n.writeKey("train", DeliveryByOverlap)
			n.writeKey("train", DeliveryByRelayedBroadcast)
			n.writeKey("train", DeliveryByOverlap)
		},
		"the silent neighbour had readers": func(n *testNode) {
			n.endpoint.received.HasReaders, n.endpoint.missCount = true, 1
			n.writeKey("train", DeliveryByRelayedBroadcast)
		},
		"the relay to a silent neighbour falls back": func(n *testNode) {
			n.endpoint.missCount = 1
			n.endpoint.tile.Promote(n.writeKey("train", DeliveryByRelayedBroadcast).Cell)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothSides(t, func(t *testing.T, n, _ *testNode) {
				n.Strip.Members = append(n.Strip.Members, n.Strip.Members[0]) // The third member stands for the broadcast's origin.
				makeChanges(n)
				if estimate := n.endpoint.EstimateResidual(); estimate.IsKnown {
					t.Errorf("the estimate is %+v, expected an unknown residual", estimate)
				}
			})
		})
	}
}

func TestResidualIsUnknownUnlessTheBacklogIsExact(t *testing.T) {
	for name, makeChanges := range map[string]func(n *testNode){
		"a cell that a third tile can deliver": func(n *testNode) {
			n.Strip.Members = append(n.Strip.Members, n.Strip.Members[0])
			n.endpoint.tile.Promote(n.writeKey("train", DeliveryByRelayedBroadcast).Cell)
		},
		"a broadcast cell beside an eager one": func(n *testNode) {
			n.writeKey("train", DeliveryByRelayedBroadcast)
			n.writeKey("signal", DeliveryByOverlap)
		},
		"the backlog of a previous owner": func(n *testNode) {
			n.endpoint.digests = digestsNeverMatched
			n.writeKey("signal", DeliveryByOverlap)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnBothSides(t, func(t *testing.T, n, _ *testNode) {
				makeChanges(n)
				if estimate := n.endpoint.describeUnsettled(0).Estimate; estimate.IsKnown {
					t.Errorf("an unsettled read has the estimate %+v, expected an unknown residual", estimate)
				}
				n.endpoint.missCount = 1
				if estimate := n.endpoint.EstimateResidual(); estimate.IsKnown {
					t.Errorf("the estimate is %+v, expected an unknown residual", estimate)
				}
			})
		})
	}
}
