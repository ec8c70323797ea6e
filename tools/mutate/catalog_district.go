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
		"isCurrent := c.isSource && view.Digest == c.strip.GetDigest()", "isCurrent := c.isSource",
		"scenario/TestSourceClaimsOnlyTheCellsOfItsEvent",
	},
	{
		"overlap-omits-joined-writes", "An overlap requires of the source only the writes that it had sent", tileDirectory + "watch_coverage.go",
		"c.agreed.marks = c.sequences.RaiseSeen(c.agreed.marks, groups.Find(c.strip))", "",
		"scenario/TestReportsOfAgreedViewsHoldWhileValuesExpire",
	},
	{
		"overlap-omits-joined-flags", "An overlap requires of the source only the flags that it had sent", tileDirectory + "watch_coverage.go",
		"c.agreed.expiries.AddJoinedCells(c.strip, view)", "",
		"scenario/TestReportsOfAgreedViewsHoldWhileValuesExpire",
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
