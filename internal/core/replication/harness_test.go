package replication

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/health"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	testTopology = `{"format_version": 1, "cluster_id": "test", "generation": 1,
	  "nodes": [
	    {"name": "a", "machine": "a", "peer_address": "127.0.0.1:1", "client_address": "127.0.0.1:2", "backups": ["b", "c"]},
	    {"name": "b", "machine": "b", "peer_address": "127.0.0.1:3", "client_address": "127.0.0.1:4", "backups": ["c", "a"]},
	    {"name": "c", "machine": "c", "peer_address": "127.0.0.1:5", "client_address": "127.0.0.1:6", "backups": ["a", "b"]}],
	  "fields": [{"name": "note", "type": "text"}], "tiles": [{"name": "tile", "node": "a", "private_strips": ["depot"]}], "overlaps": []}`
	failureTimeout  = 150 * time.Millisecond
	stepDuration    = time.Millisecond
	minStandbyBytes = 4 << 20
)

// testCluster runs three hosts in steps. A datagram and an fsync each take one step.
type testCluster struct {
	t       *testing.T
	now     time.Duration
	random  *rand.Rand
	a, b, c *testNode
}

// testNode is the application of one host: its state is the list of records.
type testNode struct {
	cluster *testCluster
	local   *topology.Local
	// host is nil while the node is down.
	host   *Host
	blocks [][]byte
	// isCut drops the node's datagrams in both directions.
	isCut bool
	// owner is nil unless the node serves the tile.
	owner   *Owner
	records []string
}

func newTestCluster(t *testing.T) *testCluster {
	c := &testCluster{t: t, random: rand.New(rand.NewPCG(1, 2))}
	file, err := topology.Parse([]byte(testTopology))
	c.check(err)
	compiled, err := topology.Compile(file)
	c.check(err)
	for index, n := range []**testNode{&c.a, &c.b, &c.c} {
		*n = &testNode{cluster: c}
		(*n).local, err = compiled.Localize(compiled.Nodes[index].Name)
		c.check(err)
		(*n).start(true)
	}
	c.waitUntil("the preferred node owns the tile with redundancy", func() bool { return c.a.owner != nil && c.isRedundant() })
	return c
}

func (c *testCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *testCluster) listRunning() []*testNode {
	return slices.DeleteFunc([]*testNode{c.a, c.b, c.c}, func(n *testNode) bool { return n.host == nil })
}

func (n *testNode) start(createsLogs bool) {
	c, clock := n.cluster, &timer.Clock{Now: n.cluster.now}
	nonce := c.random.Uint64()
	n.owner, n.host = nil, NewHost(Options{
		Topology: n.local, Logger: slog.New(slog.DiscardHandler), Application: n, Clock: clock, Link: link.New(n.local.Self.ID, clock, n, nonce),
		Disk: groupcommit.NewWriter(clock), Random: c.random, Nonce: nonce, FailureTimeout: failureTimeout, HeartbeatInterval: 400 * time.Millisecond, RecreateLostLogs: createsLogs,
		MinPreloadBytes: 64 << 10, MinStandbyBytes: minStandbyBytes,
	})
	n.host.Health = health.New(health.Options{Clock: clock, Link: n.host.Link, ListPartners: func(int) []topology.NodeID { return nil }})
	for _, block := range n.blocks {
		c.check(codec.VisitFrames(block, func(frame []byte) error {
			var entry stored.Entry
			c.check(entry.Decode(frame))
			return n.host.Replay(&entry)
		}))
	}
	n.host.Start(false)
}

func (n *testNode) crash() { n.host, n.owner = nil, nil }

func (c *testCluster) step() {
	c.now += stepDuration
	var deliveries []func()
	for _, n := range c.listRunning() {
		h := n.host
		h.Clock.Now = c.now
		h.Clock.RunDueTimers()
		h.Flush()
		h.Link.SendFragments()
		if block := h.Disk.TakeBlock(); block != nil {
			n.blocks, deliveries = append(n.blocks, bytes.Clone(block)), append(deliveries, h.Disk.CompleteBlock)
		}
		for _, datagram := range h.Link.TakeDatagrams() {
			for _, to := range c.listRunning() {
				if payload := bytes.Clone(datagram.Payload); to.local.Self.ID == datagram.Peer && !to.isCut && !n.isCut {
					deliveries = append(deliveries, func() { c.check(to.host.Link.Receive(n.local.Self.ID, payload)) })
				}
			}
		}
	}
	for _, deliver := range deliveries {
		deliver()
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for range duration / stepDuration {
		c.step()
	}
}

// waitUntil returns the simulated time that it took.
func (c *testCluster) waitUntil(expectation string, condition func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	for ; !condition(); c.step() {
		if c.now-start > time.Minute {
			c.t.Fatalf("expected that %s within a minute", expectation)
		}
	}
	return c.now - start
}

func (c *testCluster) isRedundant() bool {
	return !slices.ContainsFunc(c.listRunning(), func(n *testNode) bool {
		return !n.host.ListStatuses(n.host.BeginCheck(time.Second))[0].IsRedundant
	})
}

// waitForOwner returns the first of nodes that can commit.
func (c *testCluster) waitForOwner(nodes ...*testNode) (owner *testNode, duration time.Duration) {
	c.t.Helper()
	canCommit := func(n *testNode) bool { return n.owner != nil && n.owner.CheckWritable() == nil }
	duration = c.waitUntil("a node owns the tile", func() bool { return slices.ContainsFunc(nodes, canCommit) })
	return nodes[slices.IndexFunc(nodes, canCommit)], duration
}

type finishFunc func(error)

func (f finishFunc) Finish(err error) { f(err) }

func (n *testNode) write(record string) (err error) {
	n.cluster.t.Helper()
	if err := n.owner.CheckWritable(); err != nil {
		return err
	}
	isDone := false
	n.owner.Append([]byte(record), finishFunc(func(outcome error) {
		if isDone, err = true, outcome; err == nil {
			n.records = append(n.records, record)
		}
	}))
	n.cluster.waitUntil("the write ends", func() bool { return isDone })
	return err
}

func (n *testNode) confirm() (isConfirmed bool) {
	isDone := false
	n.owner.Confirm(func(outcome bool) { isDone, isConfirmed = true, outcome })
	n.cluster.waitUntil("the confirmation ends", func() bool { return isDone })
	return isConfirmed
}

func (n *testNode) expectRecords(expected ...string) {
	n.cluster.t.Helper()
	if !slices.Equal(n.records, expected) {
		n.cluster.t.Fatalf("node %s has the records %.20q, expected %.20q", n.local.Self.Name, n.records, expected)
	}
}

func (n *testNode) getLog() *Log { return n.host.GetLog(n.local.Tiles[0].ID) }

func (n *testNode) HandleMessage(message link.Message) error { return n.host.HandleMessage(message) }
func (n *testNode) HandleRestart(peer *link.Peer)            { n.host.HandleRestart(peer.ID) }
func (n *testNode) HandleReturn(*link.Peer)                  {}

func (n *testNode) GetSeed(cell.TileID) (Seed, string)                { return Seed{}, "" }
func (n *testNode) CanLoad(tile cell.TileID) bool                     { return tile != topology.StateTile }
func (n *testNode) HandleRevision(*link.Peer)                         {}
func (n *testNode) ReadMinEpoch(_ cell.TileID, done func(uint64))     { done(0) }
func (n *testNode) ReportDelayedElection(cell.TileID)                 {}
func (n *testNode) ReportSuspicion(cell.TileID)                       {}
func (n *testNode) ObserveOwner(cell.TileID, topology.NodeID, uint64) {}
func (n *testNode) Fail(err error)                                    { n.cluster.t.Fatal(err) }

func (n *testNode) NewStateMachine(cell.TileID) StateMachine {
	n.records = nil
	return n
}

func (n *testNode) Load(records []byte) error {
	return codec.VisitFrames(records, func(frame []byte) error {
		n.records = append(n.records, string(frame))
		return nil
	})
}

func (n *testNode) Activate(owner *Owner) { n.owner = owner }
func (n *testNode) Deactivate()           { n.owner = nil }
func (n *testNode) PrepareSend(bool)      {}
func (n *testNode) PrepareHeartbeat()     {}
func (n *testNode) PrepareHandover()      {}

func (n *testNode) HandleFork(peer *topology.Peer, _ bool) {
	panic("unexpected fork with node " + peer.Name)
}

func (n *testNode) IsNewNode(topology.NodeID) bool { return false }
