package main

// districtMutations break the comparison of readings and the watch of several tiles.
var districtMutations = []mutation{
	{
		"reading-paired-twice", "A reading is compared with each later one of the neighbour", "internal/core/pairing/sampler.go",
		"case !state.isPaired[0] && !state.isPaired[1]:", "case true:",
		"scenario/TestPairsOfAMovingTrainShowTheBiasUnderWrongClocks",
	},
}
