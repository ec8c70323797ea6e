package main

// answerMutations break the rules of reads, watches and agreement.
var answerMutations = []mutation{
	{
		"unverified-voter-confirms", "An unverified voter confirms a read", replicationDirectory + "confirmation.go",
		"b.ack.RequestTime == 0 || !b.isVerified()", "b.ack.RequestTime == 0",
		"TestUnverifiedVoterDoesNotConfirmRead",
	},
	{
		"confirm-uncommitted-abort", "A read is confirmed before an abort has committed", replicationDirectory + "confirmation.go",
		"o.epoch != epochCommitted || o.phase == ownerStopped", "o.phase == ownerStarting || o.phase == ownerStopped",
		"TestReadWaitsUntilAbortHasCommitted",
	},
	{
		"change-count-restarts", "The change count of a node that is added again begins at 0", replicationDirectory + "contact.go",
		"c.ownChangeCount = h.firstChangeCount", "",
		"TestDeposedOwnerThatWasAddedAgainIsNotConfirmed",
	},
	{
		"ignore-change-count", "Any reply of a backup confirms, even if it follows another owner", replicationDirectory + "confirmation.go",
		" && b.grant.ChangeCount == b.ack.ChangeCount", "",
		"TestDeposedOwnerGivesNoDefinitiveAnswer",
	},
	{
		"unconfirmed-read", "A read does not confirm its own tile's owner", tileDirectory + "pending_read.go",
		"t.Confirm(r.decide)", "r.decide(true)",
		"TestDeposedOwnerGivesNoDefinitiveAnswer",
	},
	{
		"unconfirmed-refusal", "A deposed owner fails a precondition", tileDirectory + "write.go",
		"t.refuseWriteIfConfirmed(request, err)", "request.Done(\"\", err)",
		"TestDeposedOwnerGivesNoDefinitiveAnswer",
	},
	{
		"ignore-session", "A read accepts a state that lacks the writes of its session", tileDirectory + "pending_read.go",
		" && c.MinPosition <= position", "",
		"TestDeposedOwnerGivesNoDefinitiveAnswer",
	},
	{
		"ignore-neighbours-confirmation", "A read does not wait for the neighbour's confirmation", agreementDirectory + "read.go",
		"r.minID <= confirmedID", "true",
		"TestReadIsNotAgreedWithDeposedNeighbour",
	},
	{
		"neighbour-skips-confirmation", "A neighbour reports a confirmation that it has only begun", agreementDirectory + "confirmation.go",
		"e.requestedID = id\n", "e.requestedID, e.confirmedID = id, id\n",
		"TestReadIsNotAgreedWithDeposedNeighbour",
	},
	{
		"unconfirmed-separate-reply", "A neighbour answers a confirmation request before its backup has", agreementDirectory + "separate_confirmation.go",
		"e.tile.owner.Confirm(func(isConfirmed bool) {", "func(done func(bool)) { done(true) }(func(isConfirmed bool) {",
		"TestDeposedNeighbourGivesNoSeparateConfirmation",
	},
	{
		"reused-separate-reply", "A confirmation serves a read that began after its request", agreementDirectory + "separate_confirmation.go",
		"r.startTime > reply.RequestTime", "false",
		"TestSeparateConfirmationServesNoLaterRead",
	},
	{
		"ignore-own-lease", "A watch reports agreement without its tile's lease", agreementDirectory + "read.go",
		"case e.tile.owner.IsLeasedAt(e.lastAgreed.BeganAt):", "case true:",
		"TestWatchNeedsTheLeaseOfEachSide",
	},
	{
		"ignore-neighbours-lease", "A watch reports agreement without the neighbour's lease", agreementDirectory + "read.go",
		"if isLeased || confirmedID >= sentID {", "if true {",
		"TestWatchNeedsTheLeaseOfEachSide",
	},
	{
		"renew-without-lease", "A renewal does not wait for a tile's lease", agreementDirectory + "renewal.go",
		"e.tile.owner.IsLeasedAt(moment)", "true",
		"TestWatchWithinOneNodeNeedsBothLeases",
	},
	{
		"renewal-awaits-overdue-tile", "A renewal waits for a confirmation that has become overdue", agreementDirectory + "renewal_leases.go",
		"t.isRemoved || t.owner.IsConfirmationOverdue()", "t.isRemoved",
		"TestTileWithoutBackupsUnsettlesNoOtherWatchOfItsNode",
	},
	{
		"renewal-precedes-event", "A renewal serves a watch although it preceded the last event", agreementDirectory + "renewal.go",
		" && beganAt > s.reportedAt", "",
		"TestRenewalFromBeforeAnEventDoesNotServeTheWatch",
	},
	{
		"lease-never-ends", "A lease does not expire", replicationDirectory + "confirmation.go",
		"return moment < o.leaseEnd", "return o.leaseEnd > 0",
		"TestTwoDeposedOwnersDoNotAgreeWithEachOther",
	},
	{
		"skip-lease-wait", "A successor serves during its predecessor's lease", replicationDirectory + "membership.go",
		"now < l.leaseEnd:", "false:",
		"TestSuccessorWaitsUntilLeaseHasEnded",
	},
	{
		"ignore-voters-lease", "A successor waits only for the lease that it granted itself", quorumDirectory + "lease.go",
		"if v.LeaseWait > 0 {", "if false {",
		"TestSuccessorWaitsUntilLeaseHasEnded",
	},
	{
		"ignore-lease-extension", "A successor does not wait for the extension of a lease", replicationDirectory + "grant.go",
		"h.Clock.Now, h.FailureTimeout)", "h.Clock.Now, h.FailureTimeout); c.grantedAt = h.Clock.Now",
		"TestSuccessorWaitsUntilExtendedLeaseHasEnded",
	},
	{
		"push-ignores-own-writes", "A push completes a watch's round although the tile has changed", agreementDirectory + "read.go",
		" && message.Digest == e.TakeView().Digest", "",
		"TestPushDoesNotHideTheWatchersOwnWrite",
	},
	{
		"push-precedes-event", "A push completes a watch's round although it preceded the last event", agreementDirectory + "subscription.go",
		"outcome.BeganAt > s.reportedAt", "true",
		"TestPushFromBeforeAWatchDoesNotServeIt",
	},
	{
		"push-trusts-clock-rate", "A push counts all the time that has elapsed at its sender", agreementDirectory + "peer_clock.go",
		"elapsedPercent = 80", "elapsedPercent = 100",
		"TestPushFromBeforeAWatchDoesNotServeIt",
	},
	{
		"unpaired-owners", "A deposed owner answers the neighbour's successor", agreementDirectory + "confirmation.go",
		"owner.IsConfirmedSince(e.neighbour.entry.LearnedTime)", "true",
		"TestDeposedOwnerDoesNotPairWithNeighboursSuccessor",
	},
	{
		"cells-before-pairing", "An owner sends cells to a neighbour that it has not heard", agreementDirectory + "send.go",
		"if e.received.ID != 0 {", "if true {",
		"TestDeposedOwnerDoesNotPairWithNeighboursSuccessor",
	},
	{
		"ignore-owner-epochs", "An exchange counts across a change of either owner", agreementDirectory + "engine.go",
		"if e != nil && e.getEnvelope() == envelope.Reverse() && e.neighbour.peer == from {", "if e != nil && envelope.SenderEpoch == e.neighbour.entry.Epoch {",
		"TestReplyForEarlierOwnerEpochIsIgnored",
	},
	{
		"ignore-change-during-commit", "A message applies although its sender's owner epoch ended during the commit", agreementDirectory + "receive.go",
		"resetCount != e.resetCount", "resetCount != e.resetCount && false",
		"TestMessageIsNotEchoedIfNeighbourRestartsDuringCommit",
	},
	{
		"reuse-participants-version", "Two owners of the participant propose the same version", agreementDirectory + "versions.go",
		"v.latest.version += 2", "",
		"TestCoordinatorSkipsVersionWhenParticipantChanges",
	},
	{
		"reuse-owner-epoch", "A log that was created again keeps an owner epoch that its neighbour has seen", agreementDirectory + "receive.go",
		" || !e.neighbour.checkProcess(received.Nonce)", "",
		"TestRecreationAfterLosingEveryCopyRejoinsTheNeighbours",
	},
	{
		"trust-stale-digest", "A read reuses the last agreement if the local digest is unchanged", agreementDirectory + "read.go",
		"r := e.engine.takeRead()",
		"if e.lastAgreed.Version != 0 && e.lastAgreed.View.Digest == e.TakeView().Digest { done(&e.lastAgreed); return }\nr := e.engine.takeRead()",
		"TestReadDoesNotShareEarlierRound",
	},
	{
		"skip-digest-check", "An echo counts as agreement whatever its digest", agreementDirectory + "receive.go",
		"return view, view.Digest == message.Digest", "return view, true",
		"./TestSearchFindsACellThatNoBacklogHas",
	},
	{
		"share-earlier-round", "A read joins a round that began before it", agreementDirectory + "read.go",
		"readUnconfirmed, e.nextID,", "readUnconfirmed, e.nextID-1,",
		"TestReadDoesNotShareEarlierRound",
	},
	{
		"renew-changed-overlap", "A renewal confirms a version that is no longer the tile's state", agreementDirectory + "renewal.go",
		" || view.Digest != e.versions.latest.digest", "",
		"TestRenewalDoesNotHideALostPush",
	},
	{
		"accept-stale-proposal", "The coordinator accepts a version below its latest", agreementDirectory + "versions.go",
		"version == sentVersion+1 && v.latest.version == sentVersion", "version == sentVersion+1",
		"./TestProposalBelowTheLatestVersionIsRejected",
	},
}
