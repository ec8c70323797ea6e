package statesync_test

import (
	"runtime"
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
