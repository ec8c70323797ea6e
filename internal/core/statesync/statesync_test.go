package statesync_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/statesync"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func countAllocatedBytes(action func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func TestRequestsThatFindNoFreeTransferDoNotEncodeTheState(t *testing.T) {
	file := must(generate.Generate(generate.Options{TileCount: 200, Deployment: generate.Deployment{NodeCount: 40}}))
	compiled := must(topology.Compile(file))
	state, local := must(clusterstate.Create(compiled, clusterstate.CreationOptions{Origin: 1})), must(compiled.Localize("n0"))
	clock := new(timer.Clock)
	peers := link.New(local.Self.ID, clock, nil, 1)
	syncer := statesync.New(peers, clock, nil, 1)
	syncer.SetState(state, local, local)
	requestState := func() {
		for _, node := range local.Nodes[1:] {
			request := link.Message{Peer: peers.GetPeer(node.ID), Body: (&wire.StateRequest{Round: 1}).Append(nil)[1:]}
			if err := syncer.HandleRequest(request); err != nil {
				t.Fatal(err)
			}
		}
	}
	stateBytes := uint64(len(state.AppendDelta(nil, 0)))
	if firstBytes := countAllocatedBytes(requestState); firstBytes < stateBytes {
		t.Fatalf("the first requests allocated %d bytes, expected transfers of the state's %d", firstBytes, stateBytes)
	}
	if repeatedBytes := countAllocatedBytes(requestState); repeatedBytes >= stateBytes {
		t.Errorf("the repeated requests allocated %d bytes, expected less than the state's %d", repeatedBytes, stateBytes)
	}
}

// taskQueue is a handler that only collects tasks.
type taskQueue struct {
	statesync.Handler
	tasks []func() func()
}

func (q *taskQueue) RunTask(task func() func()) { q.tasks = append(q.tasks, task) }

func TestLargeStateIsNeitherEncodedNorCopiedInTheEventLoop(t *testing.T) {
	file := must(generate.Generate(generate.Options{TileCount: 1000, OverlapCount: 20_000, Deployment: generate.Deployment{NodeCount: 40}}))
	compiled := must(topology.Compile(file))
	state, local := must(clusterstate.Create(compiled, clusterstate.CreationOptions{Origin: 1})), must(compiled.Localize("n0"))
	clock, queue := new(timer.Clock), new(taskQueue)
	peers := link.New(local.Self.ID, clock, nil, 1)
	syncer := statesync.New(peers, clock, queue, 1)
	syncer.SetState(state, local, local)
	loopBytes := countAllocatedBytes(func() {
		for _, node := range slices.Repeat(local.Nodes[1:], 2) {
			request := link.Message{Peer: peers.GetPeer(node.ID), Body: (&wire.StateRequest{Round: 1}).Append(nil)[1:]}
			must(0, syncer.HandleRequest(request))
		}
	})
	for _, task := range queue.tasks {
		loopBytes += countAllocatedBytes(task())
	}
	stateBytes := uint64(len(state.AppendDelta(nil, 0)))
	if len(queue.tasks) != 5 || loopBytes > stateBytes/10 {
		t.Errorf("%d tasks ran and the loop allocated %d bytes, expected 5 and a tenth of the state's %d", len(queue.tasks), loopBytes, stateBytes)
	}
	peers.SendFragments()
	if sentBytes := peers.Budgets[wire.ClassGossip].SentBytes; sentBytes < wire.WindowSize*wire.FragmentSize {
		t.Errorf("the transfers have sent %d bytes, expected at least one window", sentBytes)
	}
}
