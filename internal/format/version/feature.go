package version

// Feature is an encoding or a behaviour that an earlier release cannot read, would drop or would misinterpret.
type Feature struct {
	// Name completes "cluster version N is required for ...".
	Name string
	// Since is the first version that supports it.
	Since Cluster
}

// The gated features.
var (
	// Finalization is the version itself in the cluster state, with the delta's sections, peer protocol 5 and stored format 6.
	Finalization = Feature{"finalization", 6}

	// OrderedAgreement makes an agreed version include a tile's writes to a strip only in their commit order. Its
	// encodings begin with the Latch, so that the proofs for earlier writes precede the version.
	OrderedAgreement = Feature{"ordered agreement", 6}

	// Snapshots is 'sheaf snapshot save'.
	Snapshots = Feature{"snapshots", 6}

	// SnapshotRestore is 'sheaf snapshot restore'.
	SnapshotRestore = Feature{"the restore of a snapshot", 6}
	// ClusterReplacement is its --replace, which fences the nodes of another cluster.
	ClusterReplacement = Feature{"the replacement of a cluster", 6}

	// UnboundedForkHistory lists more than 32 gaps or epochs, which the previous release truncates.
	UnboundedForkHistory = Feature{"an unbounded fork history", 6}

	// AcceptedLoss records that the operator has given up acknowledged writes.
	AcceptedLoss = Feature{"accepting a loss", 6}
	// LostMachineFences keeps the replicas of a machine that was declared lost from serving when it returns.
	LostMachineFences = Feature{"fences of lost machines", 6}
	// IssuedProducerIDs lets a tile issue the range of its producers' IDs.
	IssuedProducerIDs = Feature{"issued producer IDs", 6}

	// NamedTokens is 'sheaf token'. From then on only a token with the role admin changes the cluster.
	NamedTokens = Feature{"named tokens", 6}
	// CredentialRotation is 'sheaf credentials rotate', whose files the previous release cannot parse.
	CredentialRotation = Feature{"a rotation of the credentials", 6}
	// AuditTrail is 'sheaf topology history'.
	AuditTrail = Feature{"the history of changes", 6}

	// ClockComparison puts monotonic times in elections and probes, by which a node notices that it was reverted with its memory.
	ClockComparison = Feature{"the comparison of clocks", 6}
	// IndexedTopology stores the topology as blocks, and sends only those that a generation changes.
	IndexedTopology = Feature{"an indexed topology", 6}

	// DistrictWatches is WatchRequest.tiles and strips, which the owners must know.
	DistrictWatches = Feature{"a watch of tiles or strips", 6}
	// Changes is StreamChanges, with the records and the retained logs that it needs.
	Changes = Feature{"a stream of changes", 6}
	// RouteIDs is the strip property "route_id".
	RouteIDs = Feature{`the strip property "route_id"`, 6}
	// Sites is the node property "site".
	Sites = Feature{"sites", 6}
	// Relays carry the datagrams between two sites through a third.
	Relays = Feature{"relays", 6}
	// UnconfirmedReads is the field owner_unconfirmed of a ReadTileResponse.
	UnconfirmedReads = Feature{"the mark of unconfirmed reads", 6}
	// WriteNotices let a tile open a strip while its neighbour commits the first write.
	WriteNotices = Feature{"write notices", 6}
	// SeparateConfirmations let a read ask for the neighbour's confirmation beside its round.
	SeparateConfirmations = Feature{"separate confirmations", 6}
	// LagNotices let a node that is late in answering probes postpone its failover.
	LagNotices = Feature{"lag notices", 6}
	// TemporaryReplicas gives a tile a second voter in each of two sites while the third is down.
	TemporaryReplicas = Feature{"temporary replicas", 6}
	// IntendedPlacements lets replicas return to the machines from which a repair has moved them.
	IntendedPlacements = Feature{"intended placements", 6}

	// Readings is the field properties "supersedes" and "tolerance".
	Readings = Feature{`the field property "supersedes"`, 6}
	// Expiry is the flag of an expired value, with stored.RecordAges.
	Expiry = Feature{`the field property "ttl_ms"`, 6}
	// ObservationTimes stores Write.observed_at_ms with the write.
	ObservationTimes = Feature{"observedAtMs", 6}
	// Claims is exclusive fields, with their records, lineage and reset.
	Claims = Feature{`the field property "exclusive"`, 6}
	// Checks is Write.check_only, whose result has no timestamp.
	Checks = Feature{"checkOnly", 6}

	// NeighbourRuns orders a failed node's tiles by their overlaps before its backups divide them. Both must use one order.
	NeighbourRuns = Feature{"the division of tiles by their overlaps", 7}
	// FormerStoredIDs is topology.FormerMember.StoredID.
	FormerStoredIDs = Feature{"the stored IDs of former members", 7}
	// WholeViews is stored.RecordWholeView.
	WholeViews = Feature{"the proofs of whole views", 7}
	// ClaimRoutes is the receipts of producer.RoutePrefix, by which a called tile refuses a retry that another tile would count.
	ClaimRoutes = Feature{"the routes of claims", 7}
	// ClaimHolders is topology.StripLineage.ClaimHolders, with the flags of wire.Bound that ask for their cells.
	ClaimHolders = Feature{"the holders of claims", 7}
	// RestoredLogs is stored.RecordLossAccepted with a Time of 1 or 2, which makes each owner of a restored tile wait for its views.
	RestoredLogs = Feature{"the marks of restored logs", 7}
	// LossWindows is stored.RecordLossWindowStart and RecordLossWindowEnd.
	LossWindows = Feature{"the retry windows of accepted losses", 7}
	// BusyShares is wire.TypeBusyShare, by which two backups divide the tiles of a failed node.
	BusyShares = Feature{"the busy shares of backups", 7}
	// OverloadNotices is wire.TypeOverloadNotice and its reply, by which a slow owner learns that its backups are idle.
	OverloadNotices = Feature{"overload notices", 7}
	// LateValues is wire.Exchange.LateValues.
	LateValues = Feature{"the list of late values", 7}
	// CursorRevisions is the revision in the cursors that package changefeed sends to clients.
	CursorRevisions = Feature{"the revisions of cursors", 7}
	// RestoreOrder is the flags of wire.StateConflict by which a node that has run on through a restore of directories stops.
	RestoreOrder = Feature{"the order of restores", 7}
	// ExpiredOffsets is the Offset of a stored.EntryRetainOnly.
	ExpiredOffsets = Feature{"the offsets of expired changes", 7}
	// ProcessHistory is storage.ProcessHistory, which an earlier release would not keep current.
	ProcessHistory = Feature{"the history of processes", 7}
	// DeleteBacklogs is wire.Exchange.OmitsMostlyDeletes.
	DeleteBacklogs = Feature{"the flag of a backlog of deletes", 7}
	// ReplacementChains is clusterstate.Restore.EarlierReplaced.
	ReplacementChains = Feature{"the replacement of earlier clusters", 7}
	// TTLStarts is topology.Lineage.TTLStarts.
	TTLStarts = Feature{"the starts of TTLs", 7}
)
