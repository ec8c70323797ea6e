package main

const expiryDirectory = "internal/core/expiry/"

// readingMutations break the rules of readings, their expiry and their observation times.
var readingMutations = []mutation{
	{
		"reading-supersedes-all", "A reading supersedes those of other tiles", tileDirectory + "write.go",
		"c.Field.SupersedesOwn && !write.HasPrecondition", "false",
		"TestWriteOfAReadingKeepsThoseOfOtherTiles",
	},
	{
		"withdrawal-purges-readings", "The purge of a withdrawn reading ends the older readings", "internal/core/section/garbage.go",
		"c.register.PurgeDeletes(timestamp)", "cell.NewPurged(timestamp)",
		"TestWithdrawnReadingIsPurgedBesideOneThatIsRefreshed",
	},
	{
		"expiry-trusts-monotonic-clock", "A fast monotonic clock expires a value early", expiryDirectory + "clock.go",
		"monotonic/maxRatePercent*100", "monotonic",
		"TestSilentReadingExpiresBesideARefreshedOneUnderWrongClocks",
	},
	{
		"expiry-only-at-writer", "Only the tile that wrote a value expires it", expiryDirectory + "tracker.go",
		"{ t.replaceValue(c, version) }", "{\nif version.Origin == c.Strip.Origin {\nt.replaceValue(c, version)\n}\n}",
		"TestReadingOfACutOffTileExpiresAtTheOthers",
	},
	{
		"floor-ends-expired-value", "A floor removes a value that has expired on one side only", "internal/model/cell/join.go",
		" || isSameLiveWrite(first, second)", "",
		"TestValueBelowTheWatermarkExpiresAndStays",
	},
	{
		"failover-restarts-ttl", "A new owner ignores the ages in its log", tileDirectory + "freshness.go",
		"c.expiry.LoadAges(&record.Ages)", "_ = record",
		"TestRepeatedFailoversDelayAnExpiryOnlyByTheirOutages",
	},
	{
		"rewrite-drops-ages", "A log rewrite does not restate the ages", tileDirectory + "log_rewrite.go",
		"t.expiry.RestateAges(c)", "",
		"TestHandoverAfterLogRewritesKeepsTheAge",
	},
	{
		"handover-without-checkpoint", "A handover loses the tile time since the last checkpoint", tileDirectory + "tile.go",
		"t.expiry.PrepareHandover()", "",
		"TestHandoverAfterLogRewritesKeepsTheAge",
	},
	{
		"queued-write-supersedes", "A write supersedes one that was observed later", tileDirectory + "freshness.go",
		"observedAtMs = max(observedAtMs, entry.ObservedAtMs)", "_ = entry",
		"TestWriteThatWasObservedEarlierIsRefused",
	},
}
