package main

const (
	expiryDirectory = "internal/core/expiry/"
	claimFile       = "internal/core/claim/claim.go"
)

// readingMutations break the rules of readings, their expiry, their observation times, and claims.
var readingMutations = []mutation{
	{
		"every-tile-decides", "Each tile commits its own claims", claimFile,
		"return strip.FindDecider() == strip.GetMember()", "return strip != nil",
		"TestOneClaimWinsWhileTheTilesCannotGossip",
	},
	{
		"added-tile-decides", "A tile with an earlier name displaces the deciding tile", "internal/model/topology/decider.go",
		"cmp.Compare(a.JoinRevision, b.JoinRevision)", "0",
		"TestAddedTileDoesNotDisplaceTheDecidingTile",
	},
	{
		"takeover-without-cells", "A successor decides before it has the departed tile's claims", tileDirectory + "claim_takeover.go",
		"mayAppend && t.holdsAllClaims(strip)", "mayAppend",
		"TestSuccessorDecidesOnlyWithTheClaimsOfTheDepartedTile",
	},
	{
		"takeover-forgets-holders", "A second successor decides without the claims that the first had not received", "internal/model/topology/claim_holders.go",
		"holders := slices.Clone(strip.ClaimHolders)", "var holders []string",
		"TestSuccessorWaitsForEveryClaimHolder",
	},
	{
		"successor-admits-retry", "A successor takes a retry for a new claim", tileDirectory + "claims.go",
		"if issueTime == 0 || ", "if true || ",
		"TestSuccessorDecidesOnlyWithTheClaimsOfTheDepartedTile",
	},
	{
		"successor-shares-producers", "A successor counts a claim with its producer's other requests", tileDirectory + "claims.go",
		" && strip.TakeoverCount == 0", "",
		"TestSuccessorRecognizesEveryRetry",
	},
	{
		"successor-trusts-its-clock", "A claim's timestamp does not cover its producer's issue time", tileDirectory + "claims.go",
		"producer.GetClockTime(request.Producer) * 1000", "producer.GetClockTime(request.Producer) * 0",
		"TestSuccessorRecognizesEveryRetry",
	},
	{
		"advised-stamp-raises-timestamps", "After a takeover, one client's wrong clock delays the purges of all claims", tileDirectory + "claim_takeover.go",
		"c.Strip.TakeoverCount+1", "c.Strip.TakeoverCount",
		"TestFutureProducerDelaysNoOtherPurgeAfterATakeover",
	},
	{
		"takeovers-share-margin", "A second successor admits the retries of the first", tileDirectory + "claim_takeover.go",
		"nil), strip.TakeoverCount)", "nil), 1)",
		"TestFutureProducerDelaysNoOtherPurgeAfterATakeover",
	},
	{
		"restore-changes-decider", "A restore gives a strip another deciding tile", "internal/model/topology/restore.go",
		"restoreDeciders(source, memberships, &lineage)", "",
		"TestRestoredClusterRecognizesTheRetryOfAClaim",
	},
	{
		"claim-refusal-is-not-final", "A copy of a refused claim commits later", tileDirectory + "write.go",
		`if request.Source != "" && request.Producer != "" {`, "if false {",
		"TestRefusalOfAForwardedClaimIsFinalForItsSequence",
	},
	{
		"abandonment-keeps-granting", "A strip grants claims after the abandonment of its deciding tile", claimFile,
		"strip.AbandonmentGeneration > reset.Generation", "strip == nil",
		"TestAbandonedDecidingTileBlocksClaims",
	},
	{
		"successor-forgets-lost-log", "A successor grants claims that a recreated neighbour has lost", claimFile,
		", strip.TakeoverCount > 0 && reset.HasLostLog", "",
		"TestRecreatedRelayBlocksClaims",
	},
	{
		"abandoned-relay-keeps-granting", "A successor grants claims that an abandoned neighbour held", "internal/model/topology/decider.go",
		"mayLoseClaims && succession.TakeoverCount > 0", "mayLoseClaims && succession != strip.DeciderSuccession",
		"TestAbandonedRelayBlocksClaims",
	},
	{
		"restore-keeps-granting", "A restored cluster grants claims", claimFile,
		"max(field.Revision, reset.RestoredTileRevision)", "max(field.Revision, restoredTileRevision)",
		"TestRestoredClusterBlocksClaims",
	},
	{
		"accepted-loss-keeps-granting", "A tile grants claims after a loss of its data", "internal/core/replication/data_loss.go",
		"case !isAccepted && !isRecreatedState:", "case !isRecreatedState:",
		"TestAcceptedDataLossBlocksClaims",
	},
	{
		"rewrite-drops-lost-claims", "A log rewrite forgets that claims were lost", claimFile,
		"if a.lossRevision != 0 {", "if false {",
		"TestRecreatedDecidingTileBlocksClaims",
	},
	{
		"check-always-passes", "A check of another key is ignored", tileDirectory + "write_checks.go",
		"&request.Writes[index]; write.HasPrecondition {", "&request.Writes[index]; write.HasPrecondition && !write.IsCheck {",
		"TestCheckGuardsAWriteOfAnotherKey",
	},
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
		"expiry-halves-ttl", "A value expires after half of its TTL", expiryDirectory + "alignment.go",
		"addMargins(v.cell.Field.TTL)", "v.cell.Field.TTL / 2",
		"TestSilentReadingExpiresBesideARefreshedOneUnderWrongClocks",
	},
	{
		"expiry-ignores-slew", "A value expires early while both clocks of its machine are slewed", expiryDirectory + "clock.go",
		"monotonic-(c.slew-previous.slew)", "monotonic",
		"TestSlewOfBothClocksMakesAnExpiryNeitherEarlyNorLate",
	},
	{
		"expiry-ignores-backups", "A fast oscillator expires a value early", expiryDirectory + "tracker.go",
		"t.owner.TakeClockGain())", "0)",
		"TestWrongOscillatorOfOneReplicaMakesAnExpiryNeitherEarlyNorLate",
	},
	{
		"expiry-trusts-wall-jump", "A jump of the wall clock confirms a fast monotonic clock", expiryDirectory + "clock.go",
		"wallMicroseconds = 0", "wallMicroseconds = uint64(monotonic.Microseconds())",
		"TestWallClockThatKeepsJumpingDoesNotHideAFastMonotonicClock",
	},
	{
		"expiry-doubles-ttl", "A value expires seconds late", expiryDirectory + "alignment.go",
		"addMargins(v.cell.Field.TTL)", "2*v.cell.Field.TTL + 2e9",
		"TestSilentReadingExpiresBesideARefreshedOneUnderWrongClocks",
	},
	{
		"forwarded-claim-keeps-coordinates", "The deciding tile stores a forwarded value without its map", tileDirectory + "write.go",
		`request.Source; source != "" {`, "request.Source; false {",
		"TestForwardedClaimIsInTheCoordinatesOfTheCalledTile",
	},
	{
		"expiry-only-at-writer", "Only the tile that wrote a value expires it", expiryDirectory + "alignment.go",
		"addMargins(v.cell.Field.TTL)", "addMargins(v.cell.Field.TTL)\nif v.origin != v.cell.Strip.Origin {\nfreshDuration += 1e12\n}",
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
		"outage-keeps-value-agreed", "A value that has outlasted a power cut stays fresh and agreed", expiryDirectory + "overdue.go",
		"t.clock.Wall < s.values[0].overdueAt", "true",
		"TestValueThatOutlastsAPowerCutIsNotAgreedUntilItExpires",
	},
	{
		"late-value-travels-as-new", "A value that a tile got late counts as new at the next", "internal/core/agreement/send.go",
		"e.listLateValues(cells)", "nil",
		"TestOutdatedClockLeadHidesNoValueThatArrivesAfterACut",
	},
	{
		"queued-write-supersedes", "A write supersedes one that was observed later", tileDirectory + "freshness.go",
		"observedAtMs = max(observedAtMs, entry.ObservedAtMs)", "_ = entry",
		"TestWriteThatWasObservedEarlierIsRefused",
	},
}
