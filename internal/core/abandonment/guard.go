// Package abandonment keeps the writes that a forced removal has abandoned from vanishing. A node writes the logs that may hold
// such writes to a file before it drops them, and serves nothing from them meanwhile.
//
// A member whose state lacks the revision R of the latest forced removal:
//
//	peer -> node   StateDelta(R or later)    the peer refuses all else from a node that is declared lost
//	node           freezes each log whose tile the delta removes or takes a strip from
//	node           writes those logs to a file, and fsyncs it
//	node           stores and installs the state, which drops those logs or their cells, and thaws the rest
//
// A node that the topology has lost, or that has run on through a restore, installs no such state. If it is declared lost,
// its peers fence it instead: it freezes all logs and writes them to a file, until its state includes the fence's revision.
//
// Invariant: a record that a replica has acknowledged is in its log or in a file. A replica acknowledges nothing between the
// copy and the installation, and a crash in between leaves it with the earlier state, so that it begins again.
package abandonment

import (
	"io"
	"log/slog"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/definitions"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// retryInterval is the delay after a file could not be written.
	retryInterval = time.Second
	// contactLifetime is how long a removed node counts as running after it has tried to reach this one. It tries every few seconds.
	contactLifetime = time.Minute
)

// Options holds what a Guard works with.
type Options struct {
	Logs      *replication.Host
	Installed *definitions.Installer
	Clock     *timer.Clock
	Logger    *slog.Logger
	// RunTask is that of definitions.Node.
	RunTask func(task func() (finish func()))
	// WriteFile durably stores the output of write under name, in a task. If it is nil, nothing is stored.
	WriteFile func(name string, write func(io.Writer) error) error
}

// Guard is one node's part.
type Guard struct {
	Options
	// fenceRevision, unless 0, is the revision that the node's state must include before it serves again.
	fenceRevision uint64
	// pendingFileCount files are not durable yet. resume, unless nil, waits for them.
	pendingFileCount int
	resume           func()
	// contactTimes holds the node time at which each fenced node outside the topology last tried to reach this one.
	contactTimes map[topology.NodeID]time.Duration
}

// NewGuard returns a guard without a fence.
func NewGuard(options Options) *Guard {
	return &Guard{Options: options, contactTimes: map[topology.NodeID]time.Duration{}}
}

// HoldState reports that the node must not install next, which takes endedStrips from its tiles, before the guard has called resume.
func (g *Guard) HoldState(next *clusterstate.State, endedStrips map[*topology.LocalStrip]bool, resume func()) bool {
	state, revision := g.Installed.State, next.Losses.AbandonmentRevision
	if state != nil && !state.Includes(revision) {
		hasEnded := func(strip *topology.LocalStrip) bool { return endedStrips[strip] }
		g.setLogsAside(func(tile cell.TileID) bool {
			placement, definition := next.Find(tile), g.Installed.Local.TilesByID[tile]
			isRedefined := placement != nil && placement.Definition != state.Find(tile).Definition
			return placement == nil || isRedefined && (definition == nil || slices.ContainsFunc(definition.Strips, hasEnded))
		})
	}
	if g.pendingFileCount == 0 {
		return false
	}
	g.resume = resume
	return true
}

// HandleState follows the installation of a state.
func (g *Guard) HandleState() {
	if g.IsFenced() && g.Installed.State.Includes(g.fenceRevision) {
		g.fenceRevision = 0
	}
	if !g.IsFenced() && g.pendingFileCount == 0 {
		g.Logs.Thaw()
	}
}

// Fence reports that the node is fenced in the cluster state of revision; see clusterstate.Losses. It returns IsFenced, which
// stays false if the node has no log.
func (g *Guard) Fence(revision uint64) bool {
	state := g.Installed.State
	if state == nil || state.Includes(revision) || g.IsFenced() {
		return g.IsFenced()
	}
	if g.setLogsAside(func(cell.TileID) bool { return true }) {
		g.fenceRevision = revision
		// The fence ends with the process. After a restart, the replicas then elect no owner without the controller.
		g.Logs.RenewDiskID()
	}
	return g.IsFenced()
}

// IsFenced reports that the node must serve nothing.
func (g *Guard) IsFenced() bool { return g.fenceRevision != 0 }

// setLogsAside freezes the selected logs and begins to write them. It reports whether there are any.
func (g *Guard) setLogsAside(isSelected func(cell.TileID) bool) bool {
	logs := g.Logs.Freeze(isSelected)
	if len(logs) == 0 {
		return false
	}
	g.pendingFileCount++
	g.writeFile(&content{g.Installed.State, logs})
	return true
}

func (g *Guard) writeFile(file *content) {
	name, writeFile := file.makeName(), g.WriteFile
	g.RunTask(func() func() {
		var err error
		if writeFile != nil {
			err = writeFile(name, file.write)
		}
		return func() { g.finishFile(file, err) }
	})
}

func (g *Guard) finishFile(file *content, err error) {
	if err != nil {
		g.Logger.Error("cannot set the abandoned logs aside, so the node keeps its topology", "file", file.makeName(), "error", err)
		retryTimer := new(timer.Timer)
		g.Clock.Init(retryTimer, func() { g.writeFile(file) })
		retryTimer.SetAfter(retryInterval)
		return
	}
	g.Logger.Error("a forced removal has abandoned writes that this node may hold; 'sheaf abandoned FILE' prints them",
		"file", file.makeName(), "tile_count", len(file.logs))
	g.pendingFileCount--
	if resume := g.resume; resume != nil && g.pendingFileCount == 0 {
		g.resume = nil
		resume()
	}
}

// RefusesPeer reports that a peer at revision may still serve abandoned logs, and may only fetch the cluster state. Otherwise
// a replica that has written its file could go on acknowledging records for that peer.
func (g *Guard) RefusesPeer(node topology.NodeID, revision uint64) bool {
	state := g.Installed.State
	return state != nil && revision < state.Losses.AbandonmentRevision && state.Losses.IsFenced(node)
}

// NoteRemovedPeer records that a node outside the topology has tried to reach this one, and reports whether it is fenced.
func (g *Guard) NoteRemovedPeer(node topology.NodeID) (isFenced bool) {
	state := g.Installed.State
	isFenced = state != nil && g.Installed.Local.NodesByID[node] == nil && state.Losses.IsFenced(node)
	if isFenced {
		g.contactTimes[node] = g.Clock.Now
	}
	return isFenced
}

// ListReturnedNodes returns the names of the fenced nodes outside the topology that run. No survey reaches their files.
func (g *Guard) ListReturnedNodes() (names []string) {
	if len(g.contactTimes) == 0 {
		return nil
	}
	for _, lost := range g.Installed.State.Losses.Nodes {
		contactTime, hasReturned := g.contactTimes[lost.ID]
		if hasReturned && g.Clock.Now-contactTime < contactLifetime && g.Installed.Local.NodesByID[lost.ID] == nil {
			names = append(names, lost.Name)
		}
	}
	return names
}
