package logcopy

import (
	"fmt"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// followInterval is the time between two reads of a copied log while other tiles have no prefix. Two may fail within the hold.
	followInterval = replication.TrimHoldDuration / 3
	// maxListedTileCount bounds the names in an error.
	maxListedTileCount = 20
)

// attempt copies the logs of one generation.
type attempt struct {
	*Options
	copier    *Copier
	state     *clusterstate.State
	compiled  *topology.Topology
	tiles     []*tileCopy
	tilesByID map[cell.TileID]*tileCopy
	pacers    map[topology.NodeID]*pacer
	// prefixCount counts the tiles whose prefix has an end. While that is not all of them, round is 0.
	prefixCount, round, roundCount int
	// completeCount counts the tiles that are copied up to a tail end of round.
	completeCount int
	isStopped     bool
}

// tileCopy has a call in its pacer's queue or in flight exactly while isCalling is set.
type tileCopy struct {
	name  string
	pacer *pacer
	// pages holds the log from start to cursor.Offset. The cursor is zero until the prefix has an end.
	pages                     []spill.Extent
	cursor                    replication.Cursor
	start, prefixEnd, tailEnd uint64
	ownerEpoch                uint64
	// tailRound is the round of tailEnd.
	tailRound, prefixAttemptCount int
	isCalling                     bool
	retry                         retry
	timer                         timer.Timer
}

func newAttempt(copier *Copier, state *clusterstate.State, compiled *topology.Topology) *attempt {
	a := &attempt{
		Options: &copier.options, copier: copier, state: state, compiled: compiled,
		tilesByID: map[cell.TileID]*tileCopy{}, pacers: map[topology.NodeID]*pacer{},
	}
	for _, route := range compiled.Routes {
		node := state.Find(route.ID).Replicas[0]
		if a.pacers[node] == nil {
			a.pacers[node] = newPacer(a.Clock, a.NodeBytesPerSecond)
		}
		t := &tileCopy{name: route.Tile, pacer: a.pacers[node]}
		a.Clock.Init(&t.timer, func() { a.enqueueCall(t) })
		a.tiles, a.tilesByID[route.ID] = append(a.tiles, t), t
		a.enqueueCall(t)
	}
	return a
}

func (a *attempt) stop() {
	a.isStopped = true
	for _, t := range a.tiles {
		t.timer.Stop()
		t.pacer.timer.Stop()
	}
}

func (a *attempt) enqueueCall(t *tileCopy) {
	t.timer.Stop()
	if !t.isCalling {
		t.isCalling = true
		t.pacer.enqueue(func() { a.startCall(t) }, t.retry.failure != nil)
	}
}

func (a *attempt) startCall(t *tileCopy) {
	request := tile.LogRequest{
		Tile: t.name, Origin: a.state.Origin, DocumentRevision: a.state.Document.Revision,
		Reader: a.Reader, Cursor: t.cursor, MaxBytes: a.PageBytes,
	}
	sentRound := a.round
	a.Cluster.ReadLog(request, func(page replication.Page, err error) {
		if a.isStopped {
			return
		}
		t.isCalling = false
		t.pacer.finishCall(len(page.Data))
		if err == nil {
			err = a.storePage(t, page)
		}
		if err != nil {
			a.handleFailure(t, err)
			return
		}
		// The owner may have answered an earlier request before the last prefix ended.
		if sentRound == a.round && t.tailRound != a.round {
			t.tailRound, t.tailEnd = a.round, page.Next.CommitEnd
		}
		a.scheduleCall(t)
		a.beginRoundIfDue()
	})
}

func (t *tileCopy) hasPrefix() bool { return t.cursor != replication.Cursor{} }

func (a *attempt) storePage(t *tileCopy, page replication.Page) error {
	next, length := page.Next, uint64(len(page.Data))
	isValid := length <= next.Offset && next.Offset <= next.CommitEnd && next.Epoch.Number != 0
	if !isValid || t.hasPrefix() && next.Offset-length != t.cursor.Offset {
		return fmt.Errorf("tile %q: a page of %d bytes with the cursor %+v does not follow the cursor %+v", t.name, length, next, t.cursor)
	}
	if !t.hasPrefix() {
		t.start, t.prefixEnd = next.Offset-length, next.CommitEnd
		a.prefixCount++
	}
	t.cursor, t.ownerEpoch, t.retry = next, page.OwnerEpoch, retry{}
	if length == 0 {
		return nil
	}
	extent, err := a.Store.Append(page.Data)
	t.pages = append(t.pages, extent)
	return err
}

// scheduleCall follows a page.
func (a *attempt) scheduleCall(t *tileCopy) {
	switch {
	case a.round != 0 && t.tailRound == a.round && t.cursor.Offset >= t.tailEnd:
		a.completeCount++
	case a.round != 0 || t.cursor.Offset < t.cursor.CommitEnd:
		a.enqueueCall(t)
	default:
		t.timer.SetAfter(followInterval)
	}
}

// beginRoundIfDue also ends the copy.
func (a *attempt) beginRoundIfDue() {
	if a.round == 0 && a.prefixCount == len(a.tiles) {
		a.roundCount++
		a.round = a.roundCount
		for _, t := range a.tiles {
			a.enqueueCall(t)
		}
	}
	if a.completeCount == len(a.tiles) {
		a.copier.finish(nil)
	}
}

func (a *attempt) handleFailure(t *tileCopy, err error) {
	switch code := getCode(err); {
	case code == tile.CodeOutOfRange && t.hasPrefix():
		a.dropPrefix(t, err)
	// The route to a tile that a later generation has removed may end before a node reports that generation.
	case code == tile.CodeAborted || code == tile.CodeNotFound:
		a.copier.restart(err)
	case !isTransient(err):
		a.copier.finish(err)
	default:
		t.timer.SetAfter(t.retry.recordFailure(err, a.Clock.Now))
		if t.retry.hasLasted(a.Timeout, a.Clock.Now) {
			a.copier.finish(a.describeUnavailableTiles(t))
		}
	}
}

// dropPrefix ends the round, since the tile's next prefix may hold cells from beyond the other tiles' tails.
func (a *attempt) dropPrefix(t *tileCopy, cause error) {
	t.prefixAttemptCount++
	if t.prefixAttemptCount == maxAttemptCount {
		a.copier.finish(fmt.Errorf("%w, %d times; it is written faster than it is copied, or keeps changing its owner", cause,
			maxAttemptCount))
		return
	}
	t.cursor, t.pages, t.retry = replication.Cursor{}, nil, retry{}
	a.prefixCount--
	a.round, a.completeCount = 0, 0
	a.enqueueCall(t)
}

func (a *attempt) describeUnavailableTiles(first *tileCopy) error {
	var names []string
	untriedCount := 0
	for _, t := range a.tiles {
		if t.retry.failure != nil {
			names = append(names, fmt.Sprintf("%q", t.name))
		} else if !t.hasPrefix() {
			untriedCount++
		}
	}
	list := strings.Join(names[:min(len(names), maxListedTileCount)], ", ")
	if len(names) > maxListedTileCount {
		list += fmt.Sprintf(" and %d more", len(names)-maxListedTileCount)
	}
	if untriedCount > 0 {
		list += fmt.Sprintf(" (%d other tiles were not tried)", untriedCount)
	}
	return fmt.Errorf("a snapshot needs every tile, but no owner serves %s; tile %q has failed for %v: %w",
		list, first.name, a.Timeout, first.retry.failure)
}

func (a *attempt) getProgress() Progress {
	progress := Progress{TileCount: len(a.tiles)}
	for _, t := range a.tiles {
		if t.hasPrefix() {
			progress.CopiedBytes += t.cursor.Offset - t.start
		}
		if t.hasPrefix() && t.cursor.Offset >= t.prefixEnd {
			progress.CopiedTileCount++
		}
		if progress.Failure == nil && t.retry.failure != nil {
			progress.Failure = fmt.Errorf("tile %q: %w", t.name, t.retry.failure)
		}
	}
	return progress
}
