package main

// contentMutations break the rules of cells, log rewrites, storage and transport.
var contentMutations = []mutation{
	{
		"resume-without-learned-cells", "A resumed watch misses the cells that a neighbour wrote meanwhile", "internal/core/section/resumption.go",
		"second[:index]), true", "second[:0]), true",
		"TestWatchResumesAfterAFailoverWithOnlyTheChangesOfBothSides",
	},
	{
		"show-uncommitted-wide-cell", "A third tile's cell is shown before its commit", tileDirectory + "learn.go",
		"needsCommit || !mayShow,", "needsCommit || !mayShow && (source == nil || !isWide(strip)),",
		"TestCellOfWideStripIsNotShownBeforeItsCommit",
	},
	{
		"show-before-open", "A learned cell is shown before the record that opens its strip commits", tileDirectory + "open_strips.go",
		"state != stripOpen ||", "state == stripSealed ||",
		"TestCellIsNotShownBeforeItsStripIsOpen",
	},
	{
		"no-stale-strips", "A new owner accepts writes to an open strip before its first round", tileDirectory + "stale_strips.go",
		"!t.hasSynchronized(strip.LocalStrip)", "false",
		"TestWriteSupersedesWhatEarlierOwnerReturned",
	},
	{
		"open-towards-all", "A strip that is open towards one neighbour shows the cells of any", tileDirectory + "open_strips.go",
		" && t.isMarkedOpen(strip.LocalStrip, source.Overlap)", "",
		"TestWideStripIsOpenTowardsOneNeighbour",
	},
	{
		"forward-uncommitted-cell", "A view leaves before its cells from other neighbours commit", tileDirectory + "shown_cells.go",
		"t.shown.barriers[overlap.Index] > t.shown.committedCount", "false",
		"TestCellIsForwardedOnlyAfterItsCommit",
	},
	{
		"forward-aborted-cell", "An aborted record of shown cells counts as committed", tileDirectory + "shown_cells.go",
		"if err == nil {", "if true {",
		"TestCellIsForwardedOnlyAfterItsCommit",
	},
	{
		"show-uncommitted-broadcast", "An open strip shows a broadcast before its commit", tileDirectory + "learn.go",
		"return t.learn(nil,", "if t.strips[updates[0].Cell.Strip.Index].state == stripOpen { t.endpoints.Join(updates[0], agreement.DeliveryByRelayedBroadcast) }\nreturn t.learn(nil,",
		"TestBroadcastWaitsForItsCommitOnAnOpenStrip",
	},
	{
		"synchronize-one-neighbour", "A new owner waits only for the first open neighbour", tileDirectory + "open_strips.go",
		"c.addOpenNeighbour(strip, marker.Neighbour)", "if len(c.openNeighbours) == 0 { c.addOpenNeighbour(strip, marker.Neighbour) }",
		"TestSuccessorSynchronizesWithEveryOpenNeighbour",
	},
	{
		"agree-while-suspended", "A new owner agrees without a cell that its predecessor has shown", agreementDirectory + "endpoint.go",
		" && !e.isSuspended", "",
		"TestSuccessorAgreesOnlyWithTheCellsThatItsPredecessorShowed",
	},
	{
		"number-while-suspended", "A neighbour agrees with a new owner that lacks a cell which its predecessor has shown", agreementDirectory + "send.go",
		"message.Version = 0", "",
		"TestSuccessorAgreesOnlyWithTheCellsThatItsPredecessorShowed",
	},
	{
		"read-before-deferred-cells", "The first read of a tile misses the broadcasts that it has deferred", tileDirectory + "pending_read.go",
		"t.deferred.pendingCount > 0", "false",
		"TestFirstReadWaitsForDeferredBroadcasts",
	},
	{
		"conflict-with-deferred-cells", "A write conflicts with a broadcast that its tile has deferred", tileDirectory + "write.go",
		"t.deferred.pendingCount > 0", "false",
		"TestWriteSupersedesDeferredBroadcast",
	},
	{
		"successor-sends-no-notice", "A broadcast that a failed owner had deferred waits for a probe", tileDirectory + "tile.go",
		"h.RecoverBroadcasts(tile)", "",
		"TestSuccessorRecoversDeferredBroadcast",
	},
	{
		"abort-sends-no-notice", "A broadcast whose record was aborted waits for a probe", tileDirectory + "pending_cells.go",
		"commit.tile.suspectLoss(commit.updates)", "",
		"TestAbortedBroadcastIsSentAgain",
	},
	{
		"agree-on-incomplete-view", "A round that began during a suspension or a join is agreed after it", agreementDirectory + "receive.go",
		" && sent.mayAgree", "",
		"TestRoundThatBeganDuringASuspensionIsNotAgreed",
	},
	{
		"seal-without-cells", "A seal omits the learned cells", tileDirectory + "learned_log.go",
		"c.IsUnlogged, t.unlogged = true, append(t.unlogged, c)", "c.IsUnlogged = true",
		"TestSealedStripNeedsNoNeighbourAfterChangeOfOwner",
	},
	{
		"never-seal", "A strip stays open when its neighbour is silent or its tile is handed over", tileDirectory + "learned_log.go",
		"logging.state == stripSealed || logging.isStale", "logging.state != stripUncertain || logging.isStale",
		"TestSealedStripNeedsNoNeighbourAfterChangeOfOwner",
	},
	{
		"log-rewrite-seals-strips", "A log rewrite omits which strips are open", tileDirectory + "log_rewrite.go",
		"t.strips[cursor.strip].state != stripSealed", "false",
		"TestRewriteKeepsStripOpen",
	},
	{
		"log-rewrite-live-writes-only", "A log rewrite omits superseded writes", tileDirectory + "log_rewrite.go",
		"h.record = section.AppendStoredCell(h.record, c, c.Register())", "for e := range c.Register().Entries() {\nif e.IsLive() { delta, _ := c.Pending[:0].Write(e.Origin, e.Timestamp, e.Value); h.record = section.AppendStoredCell(h.record, c, delta) }\n}",
		"TestRewriteKeepsContextOfEarlierDeltas",
	},
	{
		"compress-across-log-rewrite", "The first record of a trimmed log refers to earlier ones", tileDirectory + "log_rewrite.go",
		"t.resetCompression()", "",
		"TestRewriteKeepsSupersededWrite",
	},
	{
		"compress-across-abort", "A record refers to records that an abort has removed", tileDirectory + "log_writer.go",
		"end != t.compressedEnd", "false",
		"TestAbortedRecordCompletesNoPrefix",
	},
	{
		"forget-producers", "A log rewrite omits the producers' receipts", tileDirectory + "log_rewrite.go",
		"t.producers.ListProducers()", "nil",
		"TestRewriteOfLargeReceiptsAbortsNoWrite",
	},
	{
		"storage-skips-fsync", "An append does not sync its file", "internal/platform/storage/store.go",
		"return s.current.file.Sync()", "return nil",
		"./TestRandomFaultsLoseNoDurableBlock",
	},
	{
		"drop-sibling", "A join keeps one of two concurrent registers", "internal/model/cell/join.go",
		"buffer := make([]byte, 0, 128)", "if len(a) == len(b) { return max(a, b) }\nbuffer := make([]byte, 0, 128)",
		"./TestDeltasInAnyOrderLeaveExactlyTheUnsupersededWrites",
	},
	{
		"wrong-restriction-map", "Restriction maps are composed in the wrong order", "internal/model/topology/resolve.go",
		"m.ToRoot.Get(field).Then(target.ToRoot.Get(field).Invert(field.Modulus), field.Modulus)",
		"target.ToRoot.Get(field).Invert(field.Modulus).Then(m.ToRoot.Get(field), field.Modulus)",
		"./TestTransportComposesMapsInOrder",
	},
	{
		"ignore-gossip-budget", "Gossip has no byte budget", "internal/core/node/config.go",
		"Bytes.Rate = config.GossipBytesPerSecond", "Bytes.Rate = 0",
		"TestCatchUpUnderWritesKeepsWithinTheBudget",
	},
	{
		"reuse-cipher-nonce", "Every datagram is encrypted under the same nonce", "internal/platform/transport/session.go",
		"return aead\n}", `return fixedNonce{aead}
}
type fixedNonce struct{ cipher.AEAD }
var zeroNonce [12]byte
func (f fixedNonce) Seal(output, _, text, data []byte) []byte { return f.AEAD.Seal(output, zeroNonce[:], text, data) }
func (f fixedNonce) Open(output, _, text, data []byte) ([]byte, error) { return f.AEAD.Open(output, zeroNonce[:], text, data) }`,
		"./TestEqualPayloadsHaveDifferentCiphertexts",
	},
	{
		"accept-replays", "A datagram is accepted twice", "internal/platform/transport/replay.go",
		"return isNew", "return isNew || true",
		"./TestReplayDeliversNothingAndKeepsTheSession",
	},
}
