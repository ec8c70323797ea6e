package sim

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/logcopy"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// saveCallTimeout is the time after which a Saver gives up a call that a node has received.
const saveCallTimeout = 1500 * time.Millisecond

// Saver is one run of 'sheaf snapshot save'. It implements logcopy.Cluster. Change its settings before the simulation continues.
type Saver struct {
	// Operation reports the end. File is then the snapshot, unless Err is set.
	Operation
	File []byte
	// BeganAt is the time of StartSave. RecopyCount counts the tiles that were trimmed past their cursors, and RestartCount
	// the replies that made the copy begin again.
	BeganAt                   time.Duration
	RecopyCount, RestartCount int
	// Latency delays each request and each reply.
	Latency Latency
	// HoldRequest and HoldReply, unless nil, delay a call of ReadLog for as long as they return true.
	HoldRequest, HoldReply func(node.LogRequest) bool
	// PickServer, unless it is nil or returns nil, chooses the node that gets a call of ReadLog.
	PickServer func(node.LogRequest) *Node

	cluster *Cluster
	random  *rand.Rand
	copier  *logcopy.Copier
	clock   timer.Clock
}

// StartSave starts a command that reads pages of pageBytes, and waits for timeout for an unavailable tile.
func (c *Cluster) StartSave(pageBytes uint64, timeout time.Duration) *Saver {
	s := &Saver{cluster: c, BeganAt: c.Now(), random: rand.New(rand.NewPCG(c.Random.Uint64(), 0)), Latency: c.Options.Network.Latency}
	c.Tracef("operator", "begins a save")
	s.clock.Now = c.Now()
	s.copier = logcopy.Start(logcopy.Options{
		Cluster: s, Clock: &s.clock, Store: spill.NewStore(new(spill.MemoryFile)), Reader: s.random.Uint64(),
		Timeout: timeout, PageBytes: min(pageBytes, tile.MaxLogPageBytes), NodeBytesPerSecond: 8 << 20,
	})
	s.scheduleInput(0, func() {})
	return s
}

// scheduleInput runs input in the copier's event loop after delay.
func (s *Saver) scheduleInput(delay time.Duration, input func()) {
	s.cluster.Schedule(delay, func() {
		if s.IsDone {
			return
		}
		deadline := s.clock.NextDeadline()
		s.clock.Now = s.cluster.Now()
		input()
		s.clock.RunDueTimers()
		if s.copier.IsDone {
			s.finish()
		} else if next := s.clock.NextDeadline(); next != deadline && next != timer.Never {
			s.scheduleInput(next-s.clock.Now, func() {})
		}
	})
}

func (s *Saver) finish() {
	s.IsDone, s.Err = true, s.copier.Err
	if s.Err == nil {
		s.File, s.Err = s.mergeLogs()
		if s.Err != nil {
			s.cluster.Failf("P14: the copied logs cannot be merged: %w", s.Err)
		}
	}
	s.cluster.Tracef("operator", "ends the save of %v: error %v", s.BeganAt, s.Err)
	if s.OnDone != nil {
		s.OnDone()
	}
}

func (s *Saver) mergeLogs() ([]byte, error) {
	merger, err := s.copier.NewMerger()
	if err != nil {
		return nil, err
	}
	err = merger.VisitTiles(func(definition *topology.LocalTile) error {
		log, err := s.copier.ReadLog(definition.ID)
		if err != nil {
			return err
		}
		return merger.AddLog(definition, log)
	})
	if err != nil {
		return nil, err
	}
	var file bytes.Buffer
	err = merger.Write(&file, wallClockOrigin.Add(s.BeganAt), nil)
	return file.Bytes(), err
}

// ReadState implements logcopy.Cluster.
func (s *Saver) ReadState(done func([]byte, error)) {
	pickServer := func() *Node {
		return s.pickServer(func(n *Node) bool { return n.StateMachine().GetOwner(n.Local.StateRoute).Node == n.Local.Self })
	}
	s.cluster.Schedule(s.Latency.Draw(s.random), func() {
		callNode(s, pickServer(), (*node.Node).ReadSnapshotState, func(state *clusterstate.State, err error) {
			var delta []byte
			if err == nil {
				delta = state.AppendDelta(nil, 0)
			}
			s.scheduleInput(s.Latency.Draw(s.random), func() { done(delta, err) })
		})
	})
}

// ReadLog implements logcopy.Cluster.
func (s *Saver) ReadLog(request node.LogRequest, done func(node.LogPage, error)) {
	s.deliverUnlessHeld(request, &s.HoldRequest, func() {
		server := s.pickServer(func(n *Node) bool { return n.GetOwnerEpoch(request.Tile) != 0 })
		if s.PickServer != nil && s.PickServer(request) != nil {
			server = s.PickServer(request)
		}
		submit := func(machine *node.Node, done func(node.LogPage, error)) { machine.ReadLog(request, done) }
		callNode(s, server, submit, func(page node.LogPage, err error) {
			s.cluster.Tracef("operator", "save: %s reads %s up to %+v: error %v", server, request.Tile, page.Next, err)
			s.countFailure(err)
			s.deliverUnlessHeld(request, &s.HoldReply, func() { s.scheduleInput(0, func() { done(page, err) }) })
		})
	})
}

func (s *Saver) countFailure(err error) {
	switch failure, _ := errors.AsType[*node.Error](err); {
	case failure == nil:
	case failure.Code == node.CodeOutOfRange:
		s.RecopyCount++
	case failure.Code == node.CodeAborted:
		s.RestartCount++
	}
}

func (s *Saver) deliverUnlessHeld(request node.LogRequest, hold *func(node.LogRequest) bool, deliver func()) {
	s.cluster.Schedule(s.Latency.Draw(s.random), func() {
		switch {
		case s.IsDone:
		case *hold != nil && (*hold)(request):
			s.deliverUnlessHeld(request, hold, deliver)
		default:
			deliver()
		}
	})
}

// pickServer returns a node that believes that it is the owner, rightly or not, or else any node. A client refuses another cluster's.
func (s *Saver) pickServer(isOwner func(*Node) bool) *Node {
	servers := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(n *Node) bool { return !n.IsRunning() || n.IsForeign() })
	if owners := slices.DeleteFunc(slices.Clone(servers), func(n *Node) bool { return !isOwner(n) }); len(owners) > 0 {
		servers = owners
	}
	if len(servers) == 0 {
		return nil
	}
	return servers[s.random.IntN(len(servers))]
}

// callNode calls done once, as an event of its own. server may be nil.
func callNode[Result any](s *Saver, server *Node, submit func(*node.Node, func(Result, error)), done func(Result, error)) {
	isAnswered := false
	answerAfter := func(delay time.Duration, result Result, err error) {
		s.cluster.Schedule(delay, func() {
			if !isAnswered && !s.IsDone {
				isAnswered = true
				done(result, err)
			}
		})
	}
	input := func(machine *node.Node) {
		submit(machine, func(result Result, err error) { answerAfter(0, result, err) })
	}
	timeout := time.Duration(0)
	if server != nil && server.Submit(input) {
		timeout = saveCallTimeout
	}
	answerAfter(timeout, *new(Result), &node.Error{Code: node.CodeUnavailable, Message: "no node answers"})
}
