package topology

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func newPlacedFile(t rapid.TB, nodeCounts []int) *File {
	file := newFileOfNodes(nodeCounts)
	if err := Place(file); err != nil {
		t.Fatal(err)
	}
	return file
}

func computePeakLoad(file *File, loads map[string]float64) float64 {
	machineLoads := map[string]float64{}
	for _, node := range file.Nodes {
		machineLoads[node.Machine] += loads[node.Name]
	}
	return slices.Max(slices.Collect(maps.Values(machineLoads)))
}

func TestEachBalanceStepIsASafeGenerationThatRaisesNoPeak(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		file, loads := newPlacedFile(t, rapid.SliceOfN(rapid.IntRange(1, 5), 2, 24).Draw(t, "nodeCounts")), map[string]float64{}
		for _, node := range file.Nodes {
			loads[node.Name] = float64(rapid.IntRange(0, 100).Draw(t, "load"))
		}
		for {
			next := *file
			next.Nodes = slices.Clone(file.Nodes)
			moves, err := Balance(&next, loads, 1)
			if err != nil {
				t.Fatal(err)
			}
			if len(moves) == 0 {
				if next.Generation != file.Generation {
					t.Fatalf("generation is %d without a move, expected %d", next.Generation, file.Generation)
				}
				return
			}
			previousTopology, _ := Compile(file)
			nextTopology, _ := Compile(&next)
			if refusals := Diff(previousTopology, nextTopology).Refusals; len(refusals) > 0 {
				t.Fatalf("moves %v are refused: %v", moves, refusals)
			}
			if before, after := computePeakLoad(file, loads), computePeakLoad(&next, loads); after > before {
				t.Fatalf("moves %v raise the peak load from %v to %v", moves, before, after)
			}
			for _, node := range next.Nodes {
				if expected := "host" + node.Machine[1:] + ":"; !strings.HasPrefix(node.PeerAddress, expected) || !strings.HasPrefix(node.ClientAddress, expected) {
					t.Fatalf("node is %+v, expected addresses on %s", node, expected)
				}
			}
			file = &next
		}
	})
}

func TestBalanceGivesEachBusyNodeAMachineOfItsOwn(t *testing.T) {
	file, loads := newPlacedFile(t, slices.Repeat([]int{4}, 20)), map[string]float64{}
	for _, node := range file.Nodes {
		loads[node.Name] = 1
	}
	loads["n0"], loads["n1"] = 10, 10
	if _, err := Balance(file, loads, 100); err != nil || computePeakLoad(file, loads) != 10 {
		t.Fatalf("error is %v and the peak load is %v, expected 10", err, computePeakLoad(file, loads))
	}
	delete(loads, "n7")
	if _, err := Balance(file, loads, 1); err == nil || !strings.Contains(err.Error(), `"n7"`) {
		t.Fatalf("error is %v, expected one that names the node without a load", err)
	}
}
