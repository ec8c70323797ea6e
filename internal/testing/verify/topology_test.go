package verify

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestGeneratedTopologiesAreValid(t *testing.T) {
	var ports localcluster.PortAllocator
	defer ports.Release()
	directory := t.TempDir()
	for seed := range uint64(40) {
		random := newRandom(seed, streamTopology)
		options := &Options{MachineCount: 2 + random.IntN(4)}
		options.NodeCount = options.MachineCount + random.IntN(5)
		options.TileCount = max(3, options.NodeCount+random.IntN(5))
		builder, err := generateTopology(random, options, &ports)
		if err != nil {
			t.Fatal(err)
		}
		for generation := builder.file; generation.Generation <= 4; {
			path, err := writeTopology(directory, generation)
			if err == nil {
				_, err = topology.LoadTopology(path)
			}
			if err != nil {
				t.Fatalf("seed %d, generation %d: %v", seed, generation.Generation, err)
			}
			if generation, err = builder.createNextGeneration(); err != nil {
				t.Fatal(err)
			}
		}
	}
}
