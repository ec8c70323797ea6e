package check

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// scope is a kind of span within which a tile keeps what it has learned from other tiles.
type scope int

const (
	// scopeEpoch lasts until the tile has a new epoch. Within it, every confirmed read shows what the tile held.
	scopeEpoch scope = iota
	// scopeDisks lasts until a replica loses its disk. Within it, agreed reads and writes include what the tile held.
	scopeDisks
	scopeCount
)

// ownerEpoch is what the confirmed responses show of one epoch of a tile.
type ownerEpoch struct {
	epoch uint64
	owner string
	// The epoch had begun by firstEnd, and had not ended when last was sent.
	firstEnd time.Duration
	last     *history.Record
}

// tileFacts is what the history proves about the replicas and the owners of one tile.
type tileFacts struct {
	// replicas lists the nodes of all placements.
	replicas   []string
	placements []placement
	route      route
	// addedBy is the topology change that added the tile, if any did.
	addedBy interval
	// ownerEpochs is in ascending order of epoch.
	ownerEpochs []*ownerEpoch
	// scopeEnds holds, for each scope, the times at which one of its spans may have ended.
	scopeEnds [scopeCount]intervals
	// ownerChanges holds the times at which another node may have become the owner.
	ownerChanges intervals
	// slowWrites holds the times at which the owner may have found its network slow. fastWriteAt is the start of the last fast write.
	slowWrites  intervals
	fastWriteAt time.Duration
	// availability caches findAvailability.
	availability *availability
}

// newTileFacts takes the first placement from the file, unless a topology change added the tile: the controller
// then chooses it.
func newTileFacts(tile *model.Tile, addedBy interval) *tileFacts {
	if addedBy != (interval{}) {
		return &tileFacts{placements: []placement{{interval{0, forever}, []string{tile.Replicas[0]}, nil, true}}, addedBy: addedBy}
	}
	return &tileFacts{
		replicas: tile.Replicas, route: route{nodes: tile.Replicas}, placements: []placement{{interval{0, forever}, tile.Replicas, tile.Replicas, false}},
	}
}

// addConfirmation records a response that only a confirmed owner may give.
func (t *tileFacts) addConfirmation(record *history.Record) {
	index, found := slices.BinarySearchFunc(t.ownerEpochs, record.Epoch, func(t *ownerEpoch, epoch uint64) int { return cmp.Compare(t.epoch, epoch) })
	if !found {
		t.ownerEpochs = slices.Insert(t.ownerEpochs, index, &ownerEpoch{epoch: record.Epoch, owner: record.Owner, firstEnd: record.End, last: record})
	} else if record.Start > t.ownerEpochs[index].last.Start {
		t.ownerEpochs[index].last = record
	}
}

// computeScopeEnds ends the indexing. Any node may have won an epoch that lies between two owner epochs.
func (t *tileFacts) computeScopeEnds(e *environment) {
	var changes, losses intervals
	from := time.Duration(0)
	for index, ownerEpoch := range t.ownerEpochs {
		changes = append(changes, interval{from, ownerEpoch.firstEnd})
		if index == 0 || t.ownerEpochs[index-1].owner != ownerEpoch.owner || t.ownerEpochs[index-1].epoch+1 != ownerEpoch.epoch {
			t.ownerChanges = append(t.ownerChanges, interval{from, ownerEpoch.firstEnd})
		}
		from = ownerEpoch.last.Start
	}
	t.ownerChanges = append(t.ownerChanges, interval{from, forever}).merge()
	for _, name := range t.replicas {
		losses = append(losses, e.findNode(name).possibleDiskLoss...)
	}
	t.scopeEnds = [scopeCount]intervals{scopeEpoch: append(changes, interval{from, forever}).merge(), scopeDisks: losses.merge()}
}

// findSpan numbers the spans of a scope. It returns false if one may have ended from from to to.
func (t *tileFacts) findSpan(scope scope, from, to time.Duration) (int, bool) {
	return t.scopeEnds[scope].findFirstEndingAfter(from), !t.scopeEnds[scope].intersects(from, to)
}

// keptEpoch reports whether the tile certainly had one epoch from from to to.
func (t *tileFacts) keptEpoch(from, to time.Duration) bool {
	return !t.scopeEnds[scopeEpoch].intersects(from, to)
}

// keptOwner reports whether the tile certainly had one owner, and lost no disk, from from to to.
func (t *tileFacts) keptOwner(from, to time.Duration) bool {
	return t.keptEpoch(from, to) || !t.ownerChanges.intersects(from, to) && !t.scopeEnds[scopeDisks].intersects(from, to)
}

// listOwners returns the nodes that may have owned the tile from from to to.
func (t *tileFacts) listOwners(from, to time.Duration) []string {
	index := sort.Search(len(t.ownerEpochs), func(index int) bool { return t.ownerEpochs[index].firstEnd > from }) - 1
	if index < 0 || !t.keptEpoch(from, to) {
		return t.listReplicas(from, to)
	}
	return []string{t.ownerEpochs[index].owner}
}

// listServingNodes returns the nodes that may have served the tile to the call of record from from to to.
func (t *tileFacts) listServingNodes(record *history.Record, from, to time.Duration) []string {
	if record.NeverForward {
		return []string{record.Node}
	}
	return t.listOwners(from, to)
}
