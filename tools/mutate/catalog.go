package main

// runAtOnce replaces a call of AfterDurable with one that does not wait.
const runAtOnce = "func(action func()) { action() }"

// catalog lists the planted bugs. Each breaks one rule that the code relies on.
var catalog = []mutation{
	{
		"owner-skips-fsync", "A write is acknowledged before the owner's fsync", "internal/core/replication/owner.go",
		"min(backedEnd, o.durableEnd)", "backedEnd",
	},
	{
		"backup-skips-fsync", "A backup acknowledges before its fsync", "internal/core/replication/backup.go",
		"b.replicas.disk.AfterDurable(func() {\n\t\tb.scratch = ack.", runAtOnce + "(func() {\n\t\tb.scratch = ack.",
	},
	{
		"storage-skips-fsync", "An append does not sync its file", "internal/platform/storage/store.go",
		"return s.current.file.Sync()", "return nil",
	},
	{
		"neighbour-skips-fsync", "Learned cells are confirmed before their fsync", "internal/core/node/intake.go",
		"n.disk.AfterDurable(func() {\n\t\t\ti.unsynced[0]", runAtOnce + "(func() {\n\t\t\ti.unsynced[0]",
	},
	{
		"skip-backup", "A write commits on the owner alone", "internal/core/replication/owner.go",
		"min(backedEnd, o.durableEnd)", "o.durableEnd",
	},
	{
		"never-refuse", "An owner without a backup accepts writes", "internal/core/replication/owner.go",
		"return ErrNoBackup", "return nil",
	},
	{
		"abort-not-durable", "A write fails before its abort is on disk", "internal/core/replication/abort.go",
		"o.replicas.disk.AfterDurable(func() { o.failAborted(ErrCommitTimeout) })", "o.failAborted(ErrCommitTimeout)",
	},
	{
		"serve-before-recovery", "A node that has a log serves it without catching up", "internal/core/replication/recovery.go",
		"r.source, r.adopted = w, w.reply.Log", "if o.replica.header.Epoch.Incarnation == 0 { r.source, r.adopted = w, w.reply.Log }",
	},
	{
		"recover-from-one-backup", "Recovery trusts the first backup that answers", "internal/core/replication/recovery.go",
		"return isSoleBackup(reported, w.node.ID) && (", "return reported.Epoch.Incarnation != 0 || isSoleBackup(reported, w.node.ID) && (",
	},
	{
		"adopt-longest-log", "Recovery prefers the longest log to the latest epoch", "internal/core/replication/recovery.go",
		"order > 0 || order == 0 && w.reply.Log.End > r.adopted.End", "w.reply.Log.End > r.adopted.End || w.reply.Log.End == r.adopted.End && order > 0",
	},
	{
		"no-fencing", "A backup accepts appends from an earlier incarnation", "internal/core/replication/backup.go",
		"return fence == r.fence", "return true",
	},
	{
		"reuse-recovery-nonce", "Every start uses the same recovery nonce", "internal/core/node/node.go",
		"Nonce: n.random.Uint64()", "Nonce: n.random.Uint64()*0 + 1",
	},
	{
		"count-excluded-backup", "A backup counts while the other may claim to be the only one", "internal/core/replication/follower.go",
		"other != f && other.mayClaimToBeSole", "other != f && false",
	},
	{
		"snapshot-live-writes-only", "A snapshot omits the tile's superseded writes", "internal/core/node/snapshot.go",
		"register.HasOrigin(tile.ID)",
		"func() bool { for e := range register.Entries() { if e.Origin == tile.ID && e.IsLive() { return true } }; return false }()",
	},
	{
		"forget-producers", "A snapshot omits the producers' receipts", "internal/core/node/snapshot.go",
		"cursor.producer < len(producers)", "cursor.producer < len(producers[:0])",
	},
	{
		"unreplicated-learned-cells", "Two tiles on one machine keep a third tile's cells there only", "internal/core/node/intake.go",
		"return overlap.IsCoordinator &&", "return false &&",
	},
	{
		"trust-stale-digest", "A read reuses the last agreement if the local digest is unchanged", "internal/core/agreement/read.go",
		"r := &read{", "if e.lastAgreed.Version != 0 && e.lastAgreed.View.Digest == e.TakeView().Digest { done(&e.lastAgreed); return }\nr := &read{",
	},
	{
		"skip-digest-check", "An echo counts as agreement whatever its digest", "internal/core/agreement/receive.go",
		"return view, view.Digest == message.Digest", "return view, true",
	},
	{
		"share-earlier-round", "A read joins a round that began before it", "internal/core/agreement/read.go",
		"&read{minID: e.nextID,", "&read{minID: e.nextID - 1,",
	},
	{
		"confirm-one-side", "A node that owns both tiles confirms an overlap without the other side's digest", "internal/core/agreement/local.go",
		" && latest.digest == e.opposite.TakeView().Digest", "",
	},
	{
		"accept-stale-proposal", "The coordinator accepts a version below its latest", "internal/core/agreement/versions.go",
		"version == sentVersion+1 && v.latest.version == sentVersion", "version == sentVersion+1",
	},
	{
		"ignore-incarnations", "An exchange counts across a restart of either node", "internal/core/node/peers.go",
		"needsBinding && !message.IsBound", "needsBinding && false",
	},
	{
		"ignore-restart-during-fsync", "A message applies although its sender restarted during the fsync", "internal/core/agreement/receive.go",
		"resetCount != e.resetCount", "resetCount != e.resetCount && false",
	},
	{
		"drop-sibling", "A join keeps one of two concurrent registers", "internal/model/cell/join.go",
		"buffer := make([]byte, 0, 128)", "if len(a) == len(b) { return max(a, b) }\nbuffer := make([]byte, 0, 128)",
	},
	{
		"wrong-restriction-map", "Restriction maps are composed in the wrong order", "internal/model/topology/resolve.go",
		"origin.ToRoot.Get(field).Then(fromRoot, field.Modulus)", "fromRoot.Then(origin.ToRoot.Get(field), field.Modulus)",
	},
	{
		"ignore-gossip-budget", "Gossip has no byte budget", "internal/core/node/node.go",
		"Bytes.Rate = config.GossipBytesPerSecond", "Bytes.Rate = 0",
	},
	{
		"reuse-cipher-nonce", "Every datagram is encrypted under the same nonce", "internal/platform/transport/session.go",
		"return aead\n}", `return fixedNonce{aead}
}
type fixedNonce struct{ cipher.AEAD }
var zeroNonce [12]byte
func (f fixedNonce) Seal(output, _, text, data []byte) []byte { return f.AEAD.Seal(output, zeroNonce[:], text, data) }
func (f fixedNonce) Open(output, _, text, data []byte) ([]byte, error) { return f.AEAD.Open(output, zeroNonce[:], text, data) }`,
	},
	{
		"accept-replays", "A datagram is accepted twice", "internal/platform/transport/replay.go",
		"return isNew", "return isNew || true",
	},
}
