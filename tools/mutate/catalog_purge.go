package main

// purgeMutations break the rules by which deleted keys are forgotten.
var purgeMutations = []mutation{
	{
		"unverified-bound", "A bound counts although the digests differ", agreementDirectory + "watermark.go",
		"isVerified && bound.Timestamp", "bound.Timestamp",
		"purge/TestBoundDoesNotOvertakeTheBacklogOfItsSender",
	},
	{
		"watermark-ignores-neighbours", "A watermark is the tile's own cutoff", agreementDirectory + "watermark.go",
		"bound = min(bound, link.received)", "continue",
		"purge/TestNothingIsPurgedWhileATileOfTheStripIsCutOff",
	},
	{
		"purge-at-own-watermark", "A delete is purged although another tile may lack it", agreementDirectory + "common_watermark.go",
		"watermark = min(watermark, link.receivedCommon)", "continue",
		"purge/TestDeleteIsNotPurgedBeforeEveryTileHoldsIt",
	},
	{
		"common-watermark-not-polled", "A lost common watermark is not requested again", agreementDirectory + "watermark.go",
		" || l.receivedCommon < l.tree.getCommonTarget()", "",
		"purge/TestLostCommonWatermarkIsRequestedAgain",
	},
	{
		"watermark-before-cells", "A watermark enters the log before the learned cells that it covers", purgeDirectory + "watermark.go",
		"p.owner.MayShowUnloggedCells(strip) &&", "false &&",
		"purge/TestWatermarkEntersTheLogAfterTheLearnedCellsThatItCovers",
	},
	{
		"write-below-cutoff", "A write's timestamp ignores the cutoff", tileDirectory + "write.go",
		" t.purger.GetMinTimestamp(c.Strip),", "",
		"purge/TestWritesOfASlowClockSurviveTheWatermark",
	},
	{
		"join-without-cutoff", "A tile that joins a strip writes before it inherits a cutoff", purgeDirectory + "watermark.go",
		"cutoff == 0 && !strip.IsFounder()", "cutoff == 0 && false",
		"purge/TestWritesOfASlowClockSurviveTheWatermark",
	},
	{
		"log-rewrite-omits-cutoff", "A log rewrite omits the cutoff and the watermark", tileDirectory + "log_rewrite.go",
		"; exists {", "; exists && false {",
		"purge/TestRewriteKeepsTheCutoff",
	},
	{
		"accept-below-watermark", "A tile accepts an unknown write below its watermark", sectionDirectory + "garbage.go",
		"oldest == 0 || oldest > o.watermark", "oldest == 0 || oldest > 0",
		"purge/TestLateBroadcastOfAForgottenWriteIsIgnored",
	},
	{
		"purge-conflict", "A delete is purged together with a concurrent value", sectionDirectory + "garbage.go",
		"summary.DeleteCount == summary.LiveCount", "summary.DeleteCount > 0",
		"purge/TestDeleteWithAConcurrentValueIsNotPurged",
	},
	{
		"unchecked-clock", "A cutoff follows the owner's clock alone", replicationDirectory + "confirmation.go",
		"return min(wallClock, o.host.Clock.Wall)", "return o.host.Clock.Wall",
		"purge/TestFarFutureClockAffectsOnlyTheKeysThatItWrote",
	},
	{
		"write-drops-floor", "The record of a write omits the floor of its key", purgeDirectory + "purger.go",
		"floor := previous.GetFloor()", "var floor uint64",
		"purge/TestRecordOfAWriteKeepsALearnedFloor",
	},
	{
		"watch-misses-removal", "A watch lists changes although a purged cell has been removed since", sectionDirectory + "view.go",
		"strip.removedSequence > earlier.Sequence", "false",
		"purge/TestLaggingWatchLearnsOfARemovedKey",
	},
}
