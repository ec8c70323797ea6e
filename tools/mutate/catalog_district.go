package main

// districtMutations break the comparison of readings and the watch of several tiles.
var districtMutations = []mutation{
	{
		"reading-paired-twice", "A reading is compared with each later one of the neighbour", "internal/core/pairing/sampler.go",
		"case !state.isPaired[0] && !state.isPaired[1]:", "case true:",
		"scenario/TestPairsOfAMovingTrainShowTheBiasUnderWrongClocks",
	},
	{
		"source-claims-later-cells", "The source of a wide strip reports the sequences of cells that its event lacks", tileDirectory + "watch_coverage.go",
		"digest, isCurrent := view.Digest.Low^c.strip.Definition, view.Digest == c.strip.GetDigest()",
		"digest, isCurrent := view.Digest.Low^c.strip.Definition, true",
		"scenario/TestSourceClaimsOnlyTheCellsOfItsEvent",
	},
	{
		"source-hides-fresh-value", "A strip's expiry bounds omit the values since their last scan", "internal/core/section/store.go",
		"if strip.expiryBounds != nil {", "if false {",
		"scenario/TestBoundsProveNoExpiryThatTheSourceLacks",
	},
	{
		"private-strip-of-deposed-owner", "A private strip is agreed without a confirmed owner", tileDirectory + "watch_private.go",
		"case s.isConfirmed || w.tile.IsLeasedAt(s.beganAt):", "case true:",
		"scenario/TestPrivateStripOfADeposedOwnerIsUnsettled",
	},
}
