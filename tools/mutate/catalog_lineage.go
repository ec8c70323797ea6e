package main

const topologyDirectory = "internal/model/topology/"

// lineageMutations break the rules for reused names, and for tiles that leave a strip.
var lineageMutations = []mutation{
	{
		"revive-removed-tile", "A tile that is added again has the ID of the removed one", topologyDirectory + "succession.go",
		"t.RoutesByTile[name] != nil, succession.Revision", "true, 0",
		"TestTileThatIsAddedAgainBeginsEmpty",
	},
	{
		"revive-removed-strip", "A strip that is added again has the ID of the removed one", topologyDirectory + "succession.go",
		"StripLineage{Revision: succession.Revision}", "StripLineage{}",
		"TestNameThatIsAddedAgainHasNoOldCells",
	},
	{
		"revive-removed-field", "A field that is added again has the ID of the removed one", topologyDirectory + "succession.go",
		"t.FieldsByName[name] != nil, succession.Revision", "true, 0",
		"TestNameThatIsAddedAgainHasNoOldCells",
	},
	{
		"inherit-void-cutoff", "An earlier membership of a tile passes its cutoff to a tile that joins", topologyDirectory + "strip.go",
		"t.applyLineage(strip)\n\tstrip.Definition = hashStrip(strip)", "strip.Definition = hashStrip(strip)\nt.applyLineage(strip)",
		"TestJoiningTileDoesNotInheritVoidCutoff",
	},
	{
		"agree-before-join", "A tile that has joined a strip agrees before it has the strip's cells", "internal/core/agreement/join.go",
		"e.joinCount+delta", "0*delta",
		"TestJoinedNeighboursAreUnsettledUntilTheyHaveTheCells",
	},
	{
		"end-join-with-cutoff", "A new owner takes an inherited cutoff for the end of a join", purgeDirectory + "watermark.go",
		"record.Type = stored.RecordJoin", "record.Type = stored.RecordWatermark",
		"TestJoinedNeighboursAreUnsettledUntilTheyHaveTheCells",
	},
	{
		"reuse-name-of-serving-tile", "A tile is added under the name of a removed one that two replicas still serve", "internal/core/controller/removed_tile.go",
		"len(tile.Holders) >= 2", "false",
		"TestTileIsNotAddedAgainWhileItsPredecessorMayServe",
	},
	{
		"reuse-origin", "A tile that joins a strip again writes with its earlier origin", topologyDirectory + "lineage.go",
		"deriveID(member.Tile, revision)", "member.Tile",
		"TestWriteOfEarlierMembershipDoesNotEraseNewWrite",
	},
	{
		"load-earlier-membership", "A tile that joins a strip again loads its old cells", topologyDirectory + "lineage.go",
		"deriveID(strip.ID, revision)", "strip.ID",
		"TestTileThatJoinsAgainLoadsNoOldCell",
	},
	{
		"restart-versions", "An overlap that is added again numbers its versions from its coordinator's owner epoch", agreementDirectory + "tile.go",
		"t.ownerEpoch+overlap.OwnerEpochOffset", "t.ownerEpoch",
		"TestVersionsOfOverlapThatIsAddedAgainDoNotFall",
	},
	{
		"keep-removed-overlap", "A tile keeps its definition of an overlap that has been added again", topologyDirectory + "definition.go",
		"definition + ownerEpochOffset", "definition",
		"TestOverlapThatIsAddedAgainAgreesWithTileThatMissedItsRemoval",
	},
	{
		"forget-former-map", "A former member's values are read in the coordinates of its anchor", topologyDirectory + "succession.go",
		"former.ToAnchor[field.ID] = transport", "continue",
		"TestValuesOfFormerMemberMoveWithItsNearestMember",
	},
	{
		"revive-former-write", "A write's record omits what an unlogged predecessor has superseded", tileDirectory + "write.go",
		"c.IsUnlogged && c.Strip.CountOrigins() > 2", "false",
		"TestWriteOfFormerMemberStaysSupersededAfterFailover",
	},
	{
		"keep-former-delete", "No tile purges the delete of a former member", sectionDirectory + "garbage.go",
		"member != nil && member.IsFormer()", "member != nil && false",
		"TestDeleteOfFormerMemberIsPurged",
	},
	{
		"leave-before-final-cells", "A departure does not wait for the cells of the leaving tiles", tileDirectory + "departure.go",
		" || !t.purger.FindTree(strip.Index).HasFinalCells()", "",
		"TestRemovedTilesLeaveTheirWrites",
	},
	{
		"relay-final-cells-early", "A leaving tile does not wait for the leaving tiles behind it", agreementDirectory + "departure.go",
		"other != l && other.lacksFinalCells()", "false",
		"TestRemovedTilesLeaveTheirWrites",
	},
	{
		"unverified-final-cells", "A leaving tile's last bound counts although the digests differ", agreementDirectory + "departure.go",
		"isVerified && l.adoptWatermark", "l.adoptWatermark",
		"TestRemovalWaitsForTheWholeBacklog",
	},
	{
		"leave-before-watermark", "A tile leaves before a remaining one has its watermark", agreementDirectory + "departure.go",
		"adoptWatermark(bound.Watermark)", "adoptWatermark(0)",
		"TestRemainingTileRejectsValueThatDepartedTilesHavePurged",
	},
	{
		"adopt-with-old-echo", "A watermark counts as adopted although the digests matched only before its commit", agreementDirectory + "watermark.go",
		"l.endpoint.received.Echo < l.minEchoID", "false",
		"TestDepartureIgnoresFinalBoundThatEchoesViewFromBeforeAdoption",
	},
	{
		"join-before-watermark", "A join ends before the neighbour's watermark has committed", agreementDirectory + "join.go",
		"link.adoptWatermark(link.joinWatermark)", "(link.adoptWatermark(link.joinWatermark) || true)",
		"TestJoinEndsOnlyAfterAdoptedWatermarkHasCommitted",
	},
	{
		"skip-floors-for-new-owner", "A new owner does not get the floors that its predecessor has acknowledged", agreementDirectory + "endpoint.go",
		"link.nextFloorIndex = 0", "_ = link",
		"TestLeavingTileRepeatsAcknowledgedFloorsToNewOwner",
	},
	{
		"purge-while-leaving", "A leaving tile purges after its final bound", purgeDirectory + "sweep.go",
		"tree != nil && tree.IsLeaving()", "tree != nil && false",
		"TestLeavingTileDoesNotPurgeAfterItsFinalBound",
	},
	{
		"part-without-seal", "A tile loses its neighbour while their strip is open", tileDirectory + "departure.go",
		"logging.state != stripSealed || ", "",
		"TestWriteSupersedesShownValueAfterTileIsInserted",
	},
	{
		"write-while-leaving", "A leaving tile accepts writes", tileDirectory + "write_checks.go",
		"case t.strips[write.Strip.Index].isLeaving || t.host.Installed.HasEnded(write.Strip):", "case false:",
		"TestLeavingTileRefusesWritesUntilItHasTheNewDefinition",
	},
	{
		"new-fields-in-old-owner-epoch", "A tile uses a new merge rule with its old definition", tileDirectory + "content.go",
		"if c.hasCurrentDefinition() {", "if true {",
		"TestAgreedVersionHasOneValueWhileMergeRuleChanges",
	},
	{
		"wait-for-added-neighbour", "A new owner waits for a neighbour towards which its strip was never open", tileDirectory + "open_strips.go",
		"getJoinRevision(overlap) == getJoinRevision(first)", "first != nil",
		"TestAddedTileDoesNotBlockBorderAfterFailover",
	},
	{
		"removal-keeps-issue-times", "A successor has the range of issue times of the removed tile", topologyDirectory + "issue_time.go",
		"floors[id] = ComputeIssueTimeLimit(floors[id])", "floors[id] = ComputeIssueTimeLimit(0)",
		"TestSuccessorOfAbandonedTileRefusesItsUnreportedProducers",
	},
	{
		"recreation-repeats-issue-times", "Two recreations of a log get one range of issue times", controllerDirectory + "recreation.go",
		"max(placement.Recreation.IssueTimeFloor, request.ReuseTime)", "request.ReuseTime",
		"TestEachLogOfANameRefusesTheProducersOfAllEarlierOnes",
	},
	{
		"removal-forgets-recreation", "A successor has the range of issue times of a recreated log", controllerDirectory + "removed_tile.go",
		"next.RetireRecreation(name, placement)", "",
		"TestEachLogOfANameRefusesTheProducersOfAllEarlierOnes",
	},
	{
		"recreation-reuses-permission", "A lost log is created again without a new range of issue times", nodeDirectory + "recreation.go",
		"case placement.Recreation.Token != token:", "case placement.Recreation.Token == 0:",
		"TestEachLogOfANameRefusesTheProducersOfAllEarlierOnes",
	},
}
