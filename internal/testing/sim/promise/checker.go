// Package promise is a client of a simulated cluster that checks every response, as it arrives,
// against the product's promises. Each promise has a file:
//
//	P1 durable.go           an acknowledged write is on two machines and is never lost
//	P1 redundancy.go        a report of redundancy is true
//	P1 fence.go             a fenced replica takes nothing from an earlier epoch
//	P2 convergent.go        the tiles converge to a function of the writes, each applied at most once
//	P3 agreed.go            agreed versions are held by both tiles, complete, and form a chain
//	P3 ordered.go           an agreed version holds each tile's requests whole, and in commit order
//	P4 read_your_writes.go  a tile lists its writes, and they supersede all that it had returned
//	P5 refusal.go           a write fails in time, and a failed write has no effect
//	P6 budget.go            traffic stays within its budgets
//	P9 ownership.go         an owner epoch has one owner, inherits the log, and ends the answers of earlier ones
//	P11 purge.go            a deleted key is purged, and its writes stay dead
//	P11 identity.go         a strip or a field that is added under a used name begins empty
//	P11 memory.go           a node stays within its memory limit
//	P14 restore.go          a restore loses no write, and its tiles show all of the snapshot or nothing
//	P14 snapshot.go         a snapshot holds whole requests, all earlier acknowledged ones among them, and revives nothing
//	P15 changes.go          a stream has each request of its tile once and in order, or reports a gap
//	   readings.go          a reading ends only by a write of its own tile, or one whose precondition names it
//	   pairs.go             two readings form one pair at both tiles, with their exact difference
//	   expiry.go            a value expires no earlier than its TTL, and no write supersedes one that was observed later
//	   cluster_state.go     a revision has one content, places tiles safely, and redefines only what changed
//
// A violation ends the simulation through Cluster.Failf. The checks compare the entries of registers
// themselves, and do not rely on the production join.
package promise

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/compatibility"
)

// Cells holds registers by key. An absent key is the empty register.
type Cells map[Key]cell.Register

func (c *Checker) addCells(cells Cells, list []node.Cell) Cells {
	for _, listed := range list {
		cells[c.makeKey(listed.Key)] = listed.Register
	}
	return cells
}

// keyHistory holds what is known about one key.
type keyHistory struct {
	Key
	// writes is in order of submission, and acknowledged in order of acknowledgement.
	writes, acknowledged []*Write
	// writesByVersion indexes the writes whose version is known. Several with one version violate P1.
	writesByVersion map[cell.Version][]*Write
	// verified holds the registers that checkProvenance has accepted.
	verified map[cell.Register]bool
	// returned holds, for the origin of each member, the latest live version of each origin that a client has received from it.
	returned     map[cell.TileID][]cell.Version
	firstReturns []firstReturn
	// purgedTimestamp is the highest floor of a purge that any replica has synced.
	purgedTimestamp uint64
	// isFieldRemoved reports that a generation has removed its field, after which each tile may drop it at any time.
	isFieldRemoved bool
	hasReadings    bool
}

// Statistics counts outcomes, which shows that a run exercised the checks.
type Statistics struct {
	AcknowledgedCount, RefusedCount, AbortedCount, UnknownCount, DuplicateCount int
	AgreedCount, UnsettledCount, HistoricalCount, SettledCellCount              int
	// SnapshotCount counts the checked snapshots. sim.Saver documents the other two.
	SnapshotCount, SaveRecopyCount, SaveRestartCount int
	// TakeoverCount counts the owner epochs at another node than the previous one. DeposedCallCount counts the
	// requests to a node that still served a tile after that.
	TakeoverCount, DeposedCallCount, ReplicaReadCount, ResumedWatchCount int
	// CoverageProofCount counts the checked proofs that a copy of a wide strip includes different cells.
	CoverageProofCount int
	// PairCount counts the pairs of readings that both tiles have measured exactly.
	PairCount int
	// TwoSiteWriteCount counts the acknowledged writes that were checked against P12.
	TwoSiteWriteCount                            int
	RevisionCount, RestoreCount, SavedRetryCount int
	// ExpiredCount counts the expired values that replicas have synced.
	ExpiredCount int
	// ClaimCount counts the acknowledged writes of exclusive fields.
	ClaimCount int
	// ChangeCount counts the changes that consumers have received, and the other two those that were expiries, and their gaps.
	ChangeCount, StreamedExpiryCount, TrimmedCursorCount int
}

// Checker submits requests to a cluster and checks what comes back.
type Checker struct {
	// fieldsByDefinition holds the qualified names of the fields of each topology.LocalOverlap.Definition.
	fieldsByDefinition map[uint64][]string
	Statistics
	cluster *sim.Cluster
	// writes is indexed by the serial number that each value carries.
	writes      []*Write
	keys        map[Key]*keyHistory
	keysByStrip map[string][]*keyHistory
	chains      map[string]*chain
	nodes       map[*sim.Node]*nodeRecord
	tiles       map[cell.TileID]*tileHistory
	wipes       map[*sim.Node]wipe
	// uncheckedSnapshots waits for CheckConvergedState.
	uncheckedSnapshots []*savedSnapshot
	// unhandledCount is the number of calls that have ended and are not yet recorded.
	unhandledCount int
	// logTails holds the last few bytes that each replica has written.
	logTails   map[replicaID][]byte
	storedLogs map[replicaID]*storedLog
	// stagingAreas holds the data of each replica's stored.EntryStage entries.
	stagingAreas map[replicaID][]byte
	stateHistory
	siteHistory
	commitOrder
	// checkedDocument is the latest argument of compatibility.CheckDocument.
	checkedDocument, checkedVersion6Document *clusterstate.Document
	restoreHistory
	// originsByTile lists the origins of all memberships that tiles with a name have had.
	originsByTile map[string][]cell.TileID
	// fieldsByKeyName holds the fields of all generations by their qualified names.
	fieldsByKeyName map[string]*topology.Field
	// namesTokens is set once there is a Consumer.
	namesTokens bool
}

// nodeRecord holds what the checks know about the running process of a node.
type nodeRecord struct {
	// openCalls is in order of submission.
	openCalls []*call
	replicas  map[cell.TileID]*replicaState
	// replayedHeaders holds the header on the disk of each tile for which the process has stored none.
	replayedHeaders map[cell.TileID]stored.Header
	// silentSince holds, for each node that is out of reach, the later of the start of that and its last reply.
	silentSince map[*sim.Node]time.Duration
	budgets
	messages compatibility.MessageChecker
}

// call is a request that the state machine has yet to complete.
type call struct {
	description string
	// abandon runs if the process ends first.
	abandon func()
}

// NewChecker installs the checker as the hooks of cluster, whose nodes must not have started.
func NewChecker(cluster *sim.Cluster) *Checker {
	c := &Checker{
		cluster:      cluster,
		keys:         map[Key]*keyHistory{},
		keysByStrip:  map[string][]*keyHistory{},
		chains:       map[string]*chain{},
		tiles:        map[cell.TileID]*tileHistory{},
		wipes:        map[*sim.Node]wipe{},
		storedLogs:   map[replicaID]*storedLog{},
		stagingAreas: map[replicaID][]byte{},
		logTails:     map[replicaID][]byte{},
		nodes:        map[*sim.Node]*nodeRecord{},
	}
	c.stateHistory = stateHistory{contents: map[uint64][]byte{}, stripsByStoredID: map[topology.StripID]*topology.Strip{}, watermarks: map[topology.StripID]uint64{}}
	c.originsByTile, c.fieldsByKeyName = map[string][]cell.TileID{}, map[string]*topology.Field{}
	c.recordGeneration(false)
	cluster.Hooks = sim.Hooks{
		OnSend:               c.checkDatagram,
		OnReceive:            c.recordReceipt,
		OnDurable:            c.recordDurableValues,
		OnReplay:             c.followReplay,
		OnOwnerEpochBegin:    c.checkNewOwnerEpoch,
		OnInstall:            c.checkRevision,
		OnProcessEnd:         c.handleProcessEnd,
		OnWipe:               c.forgetDisk,
		OnReachabilityChange: c.updateIsolation,
	}
	return c
}

func (c *Checker) getRecord(n *sim.Node) *nodeRecord {
	if c.nodes[n] == nil {
		c.nodes[n] = &nodeRecord{
			replicas: map[cell.TileID]*replicaState{}, replayedHeaders: map[cell.TileID]stored.Header{}, silentSince: map[*sim.Node]time.Duration{},
		}
	}
	return c.nodes[n]
}

func (c *Checker) getKey(key Key) *keyHistory {
	if c.keys[key] == nil {
		c.keys[key] = &keyHistory{
			Key: key, writesByVersion: map[cell.Version][]*Write{}, verified: map[cell.Register]bool{},
			returned: map[cell.TileID][]cell.Version{}, isFieldRemoved: !c.hasField(key.Field), hasReadings: c.getField(key).SupersedesOwn,
		}
		c.keysByStrip[key.Strip] = append(c.keysByStrip[key.Strip], c.keys[key])
	}
	return c.keys[key]
}

// getTile returns n, or the tile's owner if n is nil, and a nil tile unless that runs and has a replica.
func (c *Checker) getTile(n *sim.Node, name string) (*sim.Node, *topology.LocalTile) {
	if n == nil {
		n = c.cluster.GetOwner(name)
	}
	if !n.IsRunning() {
		return n, nil
	}
	return n, n.Local.TilesByName[name]
}

// openCall returns the function that a request's Done calls with the handling of its result. The
// handling runs as the next event, because Done may not call the node.
func (c *Checker) openCall(n *sim.Node, description string, abandon func()) (complete func(handle func())) {
	record, opened := c.getRecord(n), &call{description, abandon}
	record.openCalls = append(record.openCalls, opened)
	return func(handle func()) {
		index := slices.Index(record.openCalls, opened)
		if index < 0 {
			c.cluster.Failf("%s completed %s twice", n, description)
			return
		}
		record.openCalls = slices.Delete(record.openCalls, index, index+1)
		c.scheduleHandling(handle)
	}
}

func (c *Checker) scheduleHandling(handle func()) {
	c.unhandledCount++
	c.cluster.Schedule(0, func() {
		c.unhandledCount--
		handle()
	})
}

func (c *Checker) handleProcessEnd(n *sim.Node) {
	c.recordHeldCells(n)
	c.recordUnfinalizedEnd(n)
	for _, open := range c.getRecord(n).openCalls {
		c.scheduleHandling(open.abandon)
	}
	delete(c.nodes, n)
}

// ListOpenCalls describes the requests whose outcome is not yet recorded.
func (c *Checker) ListOpenCalls() (descriptions []string) {
	if c.unhandledCount > 0 {
		descriptions = append(descriptions, "a response is on its way")
	}
	for _, n := range c.cluster.Nodes {
		for _, open := range c.getRecord(n).openCalls {
			descriptions = append(descriptions, n.Name+": "+open.description)
		}
	}
	return descriptions
}

// Inspect returns the cells that a tile's owner holds in strips, or false if no node serves them.
func (c *Checker) Inspect(tileName string, strips ...string) (Cells, bool) {
	if owner, tile := c.getTile(nil, tileName); tile != nil && tile.ID == c.cluster.GetTileID(tileName) {
		return c.inspectAt(owner, tileName, strips...)
	}
	return nil, false
}

func (c *Checker) inspectAt(n *sim.Node, tileName string, strips ...string) (Cells, bool) {
	owner, tile := c.getTile(n, tileName)
	if tile == nil || owner.GetOwnerEpoch(tileName) == 0 || !owner.StateMachine().IsServing(tile) {
		return nil, false
	}
	cells := Cells{}
	for _, name := range strips {
		strip := tile.StripsByName[name]
		if strip == nil {
			return nil, false
		}
		c.addCells(cells, owner.StateMachine().InspectTiles().InspectStrip(strip))
	}
	return cells, true
}

func findEntry(register cell.Register, origin cell.TileID) cell.Entry {
	for entry := range register.Entries() {
		if entry.Origin == origin {
			return entry
		}
	}
	return cell.Entry{}
}

// includes reports whether upper holds or supersedes every write of lower, and revives none.
func (k *keyHistory) includes(upper, lower cell.Register) bool {
	if upper == lower {
		return true
	}
	for entry := range lower.Entries() {
		other := findEntry(upper, entry.Origin)
		if !entry.IsFloor() && (!k.covers(upper, entry.Version) || other.Timestamp == entry.Timestamp && other.IsLive() && !isSameOrExpired(other, entry)) {
			return false
		}
	}
	for entry := range upper.Entries() {
		if entry.IsLive() && entry.Timestamp <= lower.GetFloor() && !isLiveIn(lower, entry.Version) {
			return false
		}
	}
	return true
}

// findLastAcknowledged is findLastWrite, but returns nil once the field is removed.
func (k *keyHistory) findLastAcknowledged(origin cell.TileID, before time.Duration) *Write {
	if k.isFieldRemoved {
		return nil
	}
	return k.findLastWrite(origin, before)
}

// findLastWrite returns the origin's write with the highest timestamp among those acknowledged
// before a time, or nil.
func (k *keyHistory) findLastWrite(origin cell.TileID, before time.Duration) (last *Write) {
	for _, write := range k.acknowledged {
		if write.Version.Origin == origin && write.request.acknowledgedAt < before &&
			(last == nil || write.Version.Timestamp > last.Version.Timestamp) {
			last = write
		}
	}
	return last
}

// isIncludedIn reports whether register lists the write, or has superseded it and lists another unless that is purged.
func (w *Write) isIncludedIn(register cell.Register) bool {
	return w.history.covers(register, w.Version) && !w.hasLiveAncestor(register) && (register.Summarize().LiveCount > 0 || w.history.mayBePurged(w.Version))
}

func (c *Checker) formatVersion(version cell.Version) string {
	for _, route := range c.cluster.Topology.Routes {
		if route.ID == version.Origin {
			return fmt.Sprintf("%s@%d", route.Tile, version.Timestamp)
		}
	}
	return fmt.Sprint(version)
}

func (c *Checker) formatRegister(register cell.Register) string {
	var entries []string
	for entry := range register.Entries() {
		content := "superseded"
		if write := c.findWriteByValue(entry.Value); write != nil {
			content = fmt.Sprint("w", write.serial)
		} else if entry.Value.Kind == cell.KindDeleted {
			content = "deleted"
		} else if entry.IsLive() {
			content = "unknown value"
		}
		if entry.IsExpired {
			content += " expired"
		}
		entries = append(entries, c.formatVersion(entry.Version)+"="+content)
	}
	return "{" + strings.Join(entries, ", ") + "}"
}

// ForgetLostLog drops the epochs of a tile whose replicas have all been wiped, since a recreated log may use their numbers again.
func (c *Checker) ForgetLostLog(tileName string) { delete(c.tiles, topology.NewTileID(tileName)) }
