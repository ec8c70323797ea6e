package main

const orderDirectory = "internal/core/order/"

// orderMutations break the rules of P3(d), which package order numbers.
var orderMutations = []mutation{
	{
		"join-without-proof", "A tile joins a neighbour's cells before their proof", agreementDirectory + "receive.go",
		"m.stageCells(e, &message)", "",
		"TestNewOwnerThatIsCutOffLeavesTheOtherOverlapAgreed",
	},
	{
		"trust-stage-without-proof", "Staged cells complete their prefixes although nothing proves them", agreementDirectory + "staging.go",
		"stage.Marks, !isProved", "stage.Marks, false",
		"TestPartOfARequestUnsettlesTheOverlapUntilTheRestArrives",
	},
	{
		"digest-without-stage", "Two tiles that both stage cells never see equal digests", agreementDirectory + "send.go",
		"e.addStagedCells(&message, &view)", "",
		"TestNewOwnerThatIsCutOffLeavesTheOtherOverlapAgreed",
	},
	{
		"finalize-without-proofs", "The cluster version precedes the proofs of the earlier writes", orderDirectory + "earlier_writes.go",
		"< min(o.shown.seen, unmarkedSequence)", "< 0",
		"TestFinalizationWaitsForTheProofsOfEarlierWrites",
	},
	{
		"agree-without-marks", "Writes to a wide strip are agreed before the finalization", orderDirectory + "earlier_writes.go",
		"return o.shown.seen != 0", "return false",
		"TestPartOfARequestIsNotAgreedBeforeTheFinalization",
	},
	{
		"restore-without-marks", "A restored log has no proof of its writes", restorerDirectory + "translator.go",
		"len(t.memberships.ListMembers(nameID)) > 2", "false",
		"scenario/TestRestoredStripIsAgreedWithoutHearingFromItsWriter",
	},
	{
		"number-view-with-gap", "A view gets a version although it has a gap", agreementDirectory + "send.go",
		"e.isRejoining() || message.HasGap;", "e.isRejoining();",
		"TestPartOfARequestUnsettlesTheOverlapUntilTheRestArrives",
	},
	{
		"renew-version-with-gap", "A watch renews a version from before the finalization that has a gap", agreementDirectory + "renewal.go",
		" || e.hasGap() {", " {",
		"TestWatchRenewsNoVersionWithAGapAfterTheLatch",
	},
	{
		"ignore-senders-seen", "A gained write does not raise seen to its sender's", orderDirectory + "strip.go",
		"return cmp.Or(marks.Find(id).Seen, unmarkedSequence)", "return unmarkedSequence",
		"TestGapSurvivesFailoverAndLogRewrite",
	},
	{
		"trust-unmarked-log", "Writes that the log holds without marks count as a prefix", orderDirectory + "log.go",
		"s.getOrigin(id).load(progress{seen: heldSequence})", "s.getOrigin(id)",
		"TestBorderThatBecomesWideIsUnsettledOnlyWithAPartOfARequest",
	},
	{
		"partial-exchange-completes", "A partial exchange completes its sender's prefixes", agreementDirectory + "marks.go",
		"hasAllWideCells := !message.IsPartial || e.backlog.AreAllWideCellsIn(cells[:backlogCellCount])", "hasAllWideCells := true",
		"TestPartOfARequestUnsettlesTheOverlapUntilTheRestArrives",
	},
	{
		"unmatched-exchange-completes", "A new owner's exchange completes its prefixes before the digests have matched", agreementDirectory + "marks.go",
		"completesView := isBacklogComplete && (", "completesView := (isBacklogComplete || true) && (",
		"TestNewOwnersGuessIsNoWholeView",
	},
	{
		"complete-without-equal-digest", "A receiver takes a conditional complete without comparing digests", agreementDirectory + "marks.go",
		"group.Digest == group.Strip.GetDigest()", "true",
		"TestNewOwnersGuessIsNoWholeView",
	},
	{
		"log-conditional-complete", "A record gets a complete that holds only for equal digests", orderDirectory + "tracker.go",
		"!group.NeedsEqualDigest && mark.Complete != 0", "mark.Complete != 0",
		"TestPartOfARequestUnsettlesTheOverlapUntilTheRestArrives",
	},
	{
		"wide-cells-wait-for-border", "The cells of a wide strip share a partial exchange like any others", agreementDirectory + "send.go",
		"(isCovered || e.needsAllWideCells())", "isCovered",
		"TestBacklogOfABorderDelaysNoAgreementOnTheJunction",
	},
	{
		"show-overtaking-broadcast", "A broadcast is shown before its origin's earlier one", orderDirectory + "withheld.go",
		"own.After > complete || ", "",
		"TestOvertakingBroadcastIsWithheldUntilTheEarlierOneArrives",
	},
	{
		"show-overtaking-hint", "A hint is shown before its origin's earlier one", tileDirectory + "learn.go",
		"!t.sequences.AdmitHint(hint)", "false",
		"TestHintOpensNoGap",
	},
	{
		"last-broadcast-without-marks", "A broadcast that leaves after its owner epoch has no marks", "internal/core/gossip/broadcast.go",
		"\townMark := sequences.TakeOwnMark()",
		"\tif b.relay.GetStrip(strip.LocalStrip) != strip {\n\t\tsequences = nil\n\t}\n\townMark := sequences.TakeOwnMark()",
		"TestLastBroadcastOfAnOwnerEpochHasItsMarks",
	},
	{
		"broadcast-without-start", "A broadcast claims all earlier requests of its origin", orderDirectory + "strip.go",
		"mark.After = s.broadcastAfter", "",
		"TestOvertakingBroadcastIsWithheldUntilTheEarlierOneArrives",
	},
	{
		"part-completes-broadcast", "One part of a large broadcast completes its requests", orderDirectory + "withheld.go",
		"return len(w.partIndexes) >= w.PartCount", "return true",
		"TestBusyJunctionIsAgreedAndShowsEveryTrain",
	},
	{
		"contended-cell-keeps-interval", "A broadcast completes its requests although a relay has taken a contended cell from it",
		"internal/core/gossip/contention.go", "marks, hasDroppedIntervals = marks.DropIntervals(), true", "hasDroppedIntervals = true",
		"TestRequestWithAContendedKeyIsAgreedOnlyAsAWhole",
	},
	{
		"abort-keeps-accepted-prefix", "An aborted record still completes a prefix", orderDirectory + "log.go",
		"\t\tt.handleAbort(r.entries)\n", "",
		"TestAbortedRecordCompletesNoPrefix",
	},
	{
		"rewrite-omits-marks", "A log rewrite does not restate the marks", tileDirectory + "log_rewrite.go",
		"t.sequences.RestateMarks(strip)", "",
		"TestWholeRequestsOfAnUnreachableTileStayAgreedThroughFailoverAndLogRewrite",
	},
	{
		"load-omits-seen", "A new owner loads complete in place of seen", orderDirectory + "log.go",
		"load(progress{mark.Seen, mark.Complete})", "load(progress{mark.Complete, mark.Complete})",
		"TestGapSurvivesFailoverAndLogRewrite",
	},
	{
		"earlier-writes-not-covered", "A tile never completes its writes from before the finalization", orderDirectory + "log.go",
		"s.own.raiseAccepted(progress{complete: s.own.accepted.seen})", "",
		"TestFinalizationEndsTheAgreementOnAPartOfARequest",
	},
	{
		"rejoin-forgets-earlier-writes", "A tile's first broadcast after a rejoin does not follow its earlier membership", tileDirectory + "sequences.go",
		"strip.HasFormerCells() || ", "",
		"TestWriteAfterARejoinFollowsThoseOfTheEarlierMembership",
	},
	{
		"lost-writes-not-covered", "A tile that has lost requests leaves their gap open", tileDirectory + "sequences.go",
		"t.sequences.CoverLostWrites()", "",
		"TestAcceptedDataLossEndsTheGap",
	},
	{
		"sequence-without-owner-epoch", "A recreated tile uses its sequences again", orderDirectory + "tracker.go",
		"t.owner.OwnerEpoch()<<countBits", "0",
		"TestRecreatedTileEndsItsGapAndReusesNoSequence",
	},
	{
		"former-gap-stays", "The gap of a former member never ends", orderDirectory + "tracker.go",
		"owner.CollectAllViews(s.cells)", "",
		"TestGapOfAnAbandonedTileEnds",
	},
	{
		"former-gap-ends-early", "The gap of a former member ends without a view of every member", orderDirectory + "tracker.go",
		" || !s.tracker.owner.HasAllViews(s.cells)", "",
		"TestPartOfAFormerMembersRequestWaitsForTheTileThatHoldsTheRest",
	},
	{
		"border-trusted-when-widened", "A strip that becomes wide counts a part of a request as a prefix", agreementDirectory + "receive.go",
		"e.holdsWholeView = e.holdsWholeView && !isChanged", "",
		"TestBorderThatBecomesWideIsUnsettledOnlyWithAPartOfARequest",
	},
	{
		"widened-border-waits", "A strip that becomes wide waits for an unreachable tile whose requests it holds whole", tileDirectory + "tile.go",
		"t.prepareWideStrips()", "",
		"TestBorderThatBecomesWideIsUnsettledOnlyWithAPartOfARequest",
	},
	{
		"logged-view-outlives-a-part", "The logged proof of a whole view covers a part of a later request", tileDirectory + "content.go",
		"c.checkWholeView(update)", "",
		"TestLoggedViewDoesNotProveAPartOfALaterRequest",
	},
}
