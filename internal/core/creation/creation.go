// Package creation makes the first revision of the cluster state from a topology file, and draws the cluster's ID.
//
// The creator is the last node of the file. It asks all nodes in rounds whether they are empty, that is, have no
// cluster state and fetch none. With creator C:
//
//	C -> A, B  CreationQuery(round 1)
//	A, B -> C  CreationAnswer(round 1, digest of the file)    C compiles the file
//	C -> A, B  CreationQuery(round 2)
//	A, B -> C  CreationAnswer(round 2, digest of the file)    C installs revision 1, which A and B fetch
//
// A node that has a state answers with its revision instead, and C fetches that state like any empty node. This is
// also how a creator resumes that has crashed or lost its disk.
//
// The same processes must answer two consecutive rounds. All nodes were then empty at one instant, between the rounds.
// One round would miss a state that moves from a node which answers late to one that has answered. An answer also
// voids the deltas that are in flight to its sender (see Host.ConfirmEmpty), so no earlier state can reappear.
//
// Empty directories do not prove that no cluster exists, so the creation also needs a permission: see permission.go.
package creation

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// batchCount nodes are asked each batchInterval. One that needs a handshake, of up to 0.5 ms, counts as handshakeWeight.
	batchCount      = 200
	handshakeWeight = 10
	batchInterval   = 10 * time.Millisecond
	// retryInterval is the time after which the nodes that have not answered are asked again.
	retryInterval = 100 * time.Millisecond
	// idleInterval is the time between two rounds while no node permits the creation.
	idleInterval = 500 * time.Millisecond
	// maxInitAttemptCount is the number of queries after which Init counts a node as absent.
	maxInitAttemptCount = 10
	// maxNameCount bounds the nodes that a message lists.
	maxNameCount = 8
)

// ErrExists refuses Init.
var ErrExists = errors.New("the cluster exists already")

// Host is the node as its Creator sees it.
type Host interface {
	// ConfirmEmpty reports whether the node has no state and fetches none. If so, it ignores the replies to its earlier requests.
	ConfirmEmpty() bool
	// RecordFounding stores that the data directory is older than the cluster with origin. It calls done once that
	// is durable, or at once if the disk is stalled.
	RecordFounding(origin uint64, done func())
	// HandleWithdrawal reports that MayExistElsewhere has become false for an origin.
	HandleWithdrawal()
	// RunTask runs task outside the event loop, and then its result inside.
	RunTask(task func() (finish func()))
	InstallFirstState(*clusterstate.State)
	Fail(error)
}

// Options holds what a Creator works with; node.Config documents the settings.
type Options struct {
	Host         Host
	Link         *link.Link
	Clock        *timer.Clock
	Random       *rand.Rand
	Nonce        uint64
	Topology     *topology.Local
	LoadTopology func() (*topology.Topology, error)
	// Answer is this node's, without a round.
	Answer wire.CreationAnswer
}

// vote is the answer of one process, without its round.
type vote struct {
	wire.CreationAnswer
	nonce uint64
}

// Creator is the part of a node without a cluster state.
type Creator struct {
	Options
	round                uint64
	votes, previousVotes map[topology.NodeID]vote
	// hasOtherFile holds the nodes whose latest answer had another digest.
	hasOtherFile map[topology.NodeID]bool
	// nextIndex is that of the next node to ask, and attemptCount the number of passes over all nodes in this round.
	nextIndex, attemptCount int
	timer                   timer.Timer
	// prepared, unless nil, is the state that previousVotes permit.
	prepared *clusterstate.State
	// foundedOrigins holds that of each state which was prepared while this process ran. The query of an abandoned one may arrive last.
	foundedOrigins []uint64
	// unusedOrigins holds those that have no cluster elsewhere: this process has prepared them, or their creator has withdrawn them.
	unusedOrigins []uint64
	// reportedWaitReason is that of the creator's latest query.
	reportedWaitReason string
	// finishInit is nil unless Init is in progress.
	finishInit func(error)
	// abandonedOrigins is the argument of that Init.
	abandonedOrigins []uint64
}

// Start returns a creator, which begins to ask if its node is the last of the file.
func Start(options Options) *Creator {
	c := &Creator{Options: options, hasOtherFile: map[topology.NodeID]bool{}}
	c.Clock.Init(&c.timer, c.sendQueries)
	if c.isLast() {
		c.beginRound(0)
	}
	return c
}

// Stop reports that the node has installed a state.
func (c *Creator) Stop(installed *clusterstate.State) {
	if c.timer.Stop(); c.prepared != nil && c.prepared.Origin == installed.Origin {
		c.endInit(nil)
	}
	c.endInit(ErrExists)
	c.round = 0
	if c.prepared != nil && c.prepared.Origin != installed.Origin {
		c.withdrawPrepared()
	}
}

// withdrawPrepared lets the founders of the prepared state join another without a delay. If the message is lost, they time out.
func (c *Creator) withdrawPrepared() {
	withdrawal := (&wire.CreationQuery{Origin: c.prepared.Origin}).Append(nil)
	for _, node := range c.Topology.Nodes {
		if node != c.Topology.Self {
			c.Link.Send(c.Link.GetPeer(node.ID), wire.ClassCommit, withdrawal)
		}
	}
}

// MayExistElsewhere reports that another node may have installed the state with origin, of which this one is a founder.
func (c *Creator) MayExistElsewhere(origin uint64) bool {
	return !slices.Contains(c.unusedOrigins, origin)
}

// IsFounder reports that the process is older than the cluster of state.
func (c *Creator) IsFounder(state *clusterstate.State) bool {
	return slices.Contains(c.foundedOrigins, state.Origin)
}

func (c *Creator) recordFounding(origin uint64, done func()) {
	if !slices.Contains(c.foundedOrigins, origin) {
		c.foundedOrigins = append(c.foundedOrigins, origin)
	}
	c.Host.RecordFounding(origin, done)
}

// Init creates the cluster on the nodes that answer. It fails if one of them comes later in the file, so that
// nodes which reach each other never have two creators, or if one has a record of a cluster that abandonedOrigins lacks.
func (c *Creator) Init(abandonedOrigins []uint64, done func(error)) {
	c.endInit(errors.New("the command was repeated"))
	c.finishInit, c.abandonedOrigins, c.previousVotes = done, abandonedOrigins, nil
	clear(c.hasOtherFile)
	c.beginRound(0)
}

func (c *Creator) endInit(err error) {
	if done := c.finishInit; done != nil {
		c.finishInit, c.abandonedOrigins = nil, nil
		if !c.isLast() {
			c.round = 0
			c.timer.Stop()
		}
		done(err)
	}
}

func (c *Creator) isLast() bool { return c.Topology.StateRoute.Node == c.Topology.Self }

func (c *Creator) beginRound(delay time.Duration) {
	c.round, c.nextIndex, c.attemptCount = c.Random.Uint64()|1, 0, 0
	c.votes = map[topology.NodeID]vote{c.Topology.Self.ID: {CreationAnswer: c.Answer}}
	c.timer.SetAfter(delay)
}

// sendQueries now and then includes the nodes that have answered, which tells them the present wait reason.
func (c *Creator) sendQueries() {
	if c.finishInit != nil && c.attemptCount >= maxInitAttemptCount {
		c.endRound()
		return
	}
	nodes, query := c.Topology.Nodes, wire.CreationQuery{Round: c.round, WaitReason: c.describeWaitReason()}
	if c.prepared != nil {
		query.Origin = c.prepared.Origin
	}
	for count := 0; count < batchCount && c.nextIndex < len(nodes); c.nextIndex++ {
		if node := nodes[c.nextIndex]; !c.hasVoted(node) || c.attemptCount%maxInitAttemptCount == 2 && node != c.Topology.Self {
			query.ReceiverNonce = c.previousVotes[node.ID].nonce
			c.Link.Send(c.Link.GetPeer(node.ID), wire.ClassCommit, query.Append(nil))
			if count++; c.Link.GetPeer(node.ID).LastHeardAt == 0 {
				count += handshakeWeight - 1
			}
		}
	}
	if c.nextIndex < len(nodes) {
		c.timer.SetAfter(batchInterval)
		return
	}
	c.nextIndex, c.attemptCount = 0, c.attemptCount+1
	c.timer.SetAfter(retryInterval)
}

func (c *Creator) hasVoted(node *topology.Peer) bool {
	_, hasVoted := c.votes[node.ID]
	return hasVoted
}

// HandleQuery answers if the node is empty.
func (c *Creator) HandleQuery(message link.Message) error {
	var query wire.CreationQuery
	if err := query.Decode(message.Body); err != nil {
		return err
	}
	if query.Round == 0 && c.MayExistElsewhere(query.Origin) {
		c.unusedOrigins = append(c.unusedOrigins, query.Origin)
		c.Host.HandleWithdrawal()
	}
	if query.Round == 0 || !c.Host.ConfirmEmpty() {
		return nil
	}
	c.deferTo(message.Peer.ID)
	if message.Peer.ID == c.Topology.StateRoute.Node.ID {
		c.reportedWaitReason = query.WaitReason
	}
	answer := c.Answer
	answer.Round = query.Round
	sendAnswer := func() { c.Link.Send(message.Peer, wire.ClassCommit, answer.Append(nil)) }
	if query.ReceiverNonce == c.Nonce && query.Origin != 0 {
		c.recordFounding(query.Origin, sendAnswer)
	} else {
		sendAnswer()
	}
	return nil
}

// deferTo ends Init if sender has the better claim to be the creator.
func (c *Creator) deferTo(sender topology.NodeID) {
	if node := c.Topology.NodesByID[sender]; node != nil && node.Name > c.Topology.Self.Name {
		c.endInit(fmt.Errorf("node %q runs and comes after node %q, so it must create the cluster; repeat the command", node.Name, c.Topology.Self.Name))
	}
}

// HandleAnswer counts an answer of the present round.
func (c *Creator) HandleAnswer(message link.Message) error {
	var answer wire.CreationAnswer
	sender := message.Peer.ID
	if err := answer.Decode(message.Body); err != nil || c.Topology.NodesByID[sender] == nil {
		return err
	}
	if c.deferTo(sender); c.round == 0 || answer.Round != c.round {
		return nil
	}
	if c.hasOtherFile[sender] = answer.FileDigest != c.Answer.FileDigest; c.hasOtherFile[sender] {
		c.endInit(errors.New(c.describeWaitReason()))
		return nil
	}
	answer.Round = 0
	if c.votes[sender] = (vote{answer, message.Nonce}); len(c.votes) == len(c.Topology.Nodes) {
		c.endRound()
	}
	return nil
}

func mergeVotes(votes map[topology.NodeID]vote) (merged wire.CreationAnswer) {
	for _, v := range votes {
		merged.Bootstraps, merged.HasOldData = merged.Bootstraps || v.Bootstraps, merged.HasOldData || v.HasOldData
	}
	return merged
}

// chooseVersion returns the highest cluster version that every founder supports. A cluster with data is being upgraded.
func chooseVersion(votes map[topology.NodeID]vote) version.Cluster {
	chosen := version.Highest
	for _, v := range votes {
		if v.HasOldData {
			return version.Lowest
		}
		chosen = min(chosen, v.MaxVersion)
	}
	return chosen
}

func (c *Creator) endRound() {
	isConfirmed := c.prepared != nil && maps.Equal(c.votes, c.previousVotes)
	c.round, c.previousVotes = 0, c.votes
	c.timer.Stop()
	refusal := c.checkPermission()
	switch {
	case refusal != nil || !c.Host.ConfirmEmpty():
		c.prepared = nil
		c.beginRound(idleInterval)
		if refusal != nil {
			c.endInit(refusal)
		}
	case isConfirmed:
		c.Host.InstallFirstState(c.prepared)
	default:
		c.prepare()
	}
}

// prepare compiles the state that previousVotes permit, and then begins the round that confirms them.
func (c *Creator) prepare() {
	load, digest, votes := c.LoadTopology, c.Answer.FileDigest, c.previousVotes
	options := clusterstate.CreationOptions{Origin: c.Random.Uint64() | 1, HasOldData: mergeVotes(votes).HasOldData, IsAbsent: func(node topology.NodeID) bool {
		_, hasVoted := votes[node]
		return !hasVoted
	}}
	options.ClusterVersion = chooseVersion(votes)
	// No answer has an even round. It only shows whether Init or Stop has run meanwhile.
	round := options.Origin + 1
	c.prepared, c.round = nil, round
	// The others' answers wait for their own entries, which gives this one time to become durable.
	c.recordFounding(options.Origin, func() {})
	c.unusedOrigins = append(c.unusedOrigins, options.Origin)
	c.Host.RunTask(func() func() {
		var state *clusterstate.State
		compiled, err := load()
		if err == nil && compiled.File.ComputeDigest() != digest {
			err = errors.New("the topology file has changed since the node started")
		} else if err == nil {
			state, err = clusterstate.Create(compiled, options)
		}
		return func() {
			switch {
			case c.round != round:
			case err != nil && c.finishInit == nil:
				c.Host.Fail(fmt.Errorf("create the cluster: %w", err))
			default:
				c.prepared = state
				if c.beginRound(0); err != nil {
					c.endInit(err)
				}
			}
		}
	})
}

// DescribeWait says why the node has no cluster state, and what the operator can do.
func (c *Creator) DescribeWait() string {
	waitReason := c.reportedWaitReason
	switch {
	case c.isLast():
		waitReason = c.describeWaitReason()
	case waitReason == "":
		waitReason = describeAbsence(fmt.Sprintf("node %q", c.Topology.StateRoute.Node.Name))
	}
	silence := c.listNames(func(node *topology.Peer) bool {
		return slices.Contains(c.Topology.Self.Backups, node) && c.Link.GetPeer(node.ID).LastHeardAt == 0 && c.reportedWaitReason == ""
	})
	if silence != "" {
		silence = ", and no datagram from its backups: " + silence
	}
	return fmt.Sprintf("the node has no cluster state%s. To join a cluster, apply a topology that has this node. To create one: %s", silence, waitReason)
}

func describeAbsence(names string) string {
	return fmt.Sprintf("waiting for %s; start every node of the file, or run 'sheaf cluster init' to do without", names)
}

func (c *Creator) describeWaitReason() string {
	if names := c.listNames(func(node *topology.Peer) bool { return c.hasOtherFile[node.ID] }); names != "" {
		return fmt.Sprintf("the topology file of %s differs from that of node %q; restart all with the same file", names, c.Topology.Self.Name)
	}
	// A node has had no time to answer before the second pass.
	if names := c.listNames(func(node *topology.Peer) bool { return c.attemptCount > 1 && !c.hasVoted(node) }); names != "" {
		return describeAbsence(names)
	}
	if refusal := c.checkPermission(); refusal != nil && len(c.previousVotes) == len(c.Topology.Nodes) {
		return "every node of the file is empty; " + refusal.Error()
	}
	return "asking every node whether it is empty"
}

func (c *Creator) listNames(isListed func(*topology.Peer) bool) string {
	var names []string
	for _, node := range c.Topology.Nodes {
		if isListed(node) {
			names = append(names, fmt.Sprintf("node %q", node.Name))
		}
	}
	if len(names) > maxNameCount {
		names = append(names[:maxNameCount], fmt.Sprintf("%d more", len(names)-maxNameCount))
	}
	return strings.Join(names, ", ")
}
