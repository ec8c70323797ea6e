package calm

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// oracle judges results that claim agreement against the simulator's ground truth: the acknowledged
// writes, and the cells inside both nodes at the instant of the result. It uses no digest or estimate of a
// node. A claim is false unless it is:
//
//   - fresh: it includes every write that either tile acknowledged before the read began;
//   - held: the owners of both tiles hold every cell of it;
//   - identical: its cells equal those of every other result with its version, on either side;
//   - ordered: no higher version was reported before the read began.
type oracle struct {
	cluster  *sim.Cluster
	ledger   ledger
	overlaps map[topology.OverlapID]*overlapTruth
}

// overlapTruth is what the oracle knows about one overlap.
type overlapTruth struct {
	// replicas holds the two tiles' copies of each strip, the coordinator's first.
	replicas map[topology.StripID]*[2]replica
	// versions is in ascending order.
	versions []agreedVersion
}

// replica is one tile's copy of a strip.
type replica struct {
	gateway *citysim.Gateway
	strip   *topology.LocalStrip
	log     *writeLog
}

type agreedVersion struct {
	number     uint64
	reportedAt time.Duration
	// contentHash is the sum of hashCell over the version's cells.
	contentHash uint64
}

func newOracle(city *citysim.City) *oracle {
	o := &oracle{cluster: city.Cluster, ledger: ledger{}, overlaps: map[topology.OverlapID]*overlapTruth{}}
	for _, gateway := range city.Gateways {
		for _, overlap := range gateway.Tile.Overlaps {
			o.addSide(gateway, overlap)
		}
	}
	return o
}

func (o *oracle) addSide(gateway *citysim.Gateway, overlap *topology.LocalOverlap) {
	if o.overlaps[overlap.ID] == nil {
		o.overlaps[overlap.ID] = &overlapTruth{replicas: map[topology.StripID]*[2]replica{}}
	}
	replicas, sideIndex := o.overlaps[overlap.ID].replicas, 1
	if overlap.IsCoordinator {
		sideIndex = 0
	}
	for _, strip := range overlap.Strips {
		if replicas[strip.ID] == nil {
			replicas[strip.ID] = new([2]replica)
		}
		replicas[strip.ID][sideIndex] = replica{gateway, strip, o.ledger.getLog(strip)}
	}
}

// recordWrite notes that the tile of key has just acknowledged a write.
func (o *oracle) recordWrite(key node.Key, version cell.Version, sentAt time.Duration) {
	o.ledger.getLog(key.Strip).append(&acknowledgement{key: identifyKey(key), version: version, sentAt: sentAt, acknowledgedAt: o.cluster.Now()})
}

func hashCell(key keyID, register cell.Register) uint64 {
	return xxh3.HashStringSeed(string(register), uint64(key))
}

// checkHeld accepts any cell while the tile has no owner. One that has taken over since beganAt may lack the
// neighbour's writes on a strip that its log marks as open.
func (r *replica) checkHeld(shown *node.Cell, beganAt time.Duration) error {
	owner, tile := r.gateway.GetOwner()
	if !owner.StateMachine().IsServing(tile) {
		return nil
	}
	strip := tile.Strips[r.strip.Index]
	held := owner.StateMachine().InspectTiles().InspectCell(node.Key{Strip: strip, Field: shown.Field, Name: shown.Name})
	isHeld := held == shown.Register || cell.Join(held, shown.Register) == held
	if !isHeld && r.gateway.OwnerChangedAt >= beganAt && owner.StateMachine().InspectTiles().InspectIsStale(strip) {
		isHeld = findLatestTimestamp(held, tile.ID) >= findLatestTimestamp(shown.Register, tile.ID)
	}
	if !isHeld {
		return fmt.Errorf("not held: tile %q lacks the reported cell of strip %q, field %q, key %q", r.strip.Tile.Name, r.strip.Name, shown.Field.Name, shown.Name)
	}
	return nil
}

// findLatestTimestamp returns 0 unless register lists a write of origin.
func findLatestTimestamp(register cell.Register, origin cell.TileID) uint64 {
	for entry := range register.Entries() {
		if entry.Origin == origin {
			return entry.Timestamp
		}
	}
	return 0
}

func (r *replica) describeMissingWrite(write *acknowledgement, beganAt time.Duration) error {
	return fmt.Errorf("not fresh: the result lacks a write to strip %q that tile %q acknowledged at %v, before the read began at %v",
		r.strip.Name, r.strip.Tile.Name, write.acknowledgedAt, beganAt)
}

// checkCell requires one cell of a read that began at beganAt to be fresh and held.
func (t *overlapTruth) checkCell(shown *node.Cell, beganAt time.Duration) error {
	key := identifyKey(shown.Key)
	for _, r := range t.replicas[shown.Strip.ID] {
		if write := r.log.findLatest(key, beganAt); write != nil && !write.isIncludedIn(shown.Register) {
			return r.describeMissingWrite(write, beganAt)
		}
		if err := r.checkHeld(shown, beganAt); err != nil {
			return err
		}
	}
	return nil
}

// checkCells requires cells to be fresh and held. They must be all of the overlap's.
func (t *overlapTruth) checkCells(cells []node.Cell, beganAt time.Duration) (contentHash uint64, err error) {
	for index := range cells {
		shown := &cells[index]
		if err := t.checkCell(shown, beganAt); err != nil {
			return 0, err
		}
		contentHash += hashCell(identifyKey(shown.Key), shown.Register)
	}
	return contentHash, nil
}

// checkOrder requires a version to be ordered, and returns its position in t.versions.
func (t *overlapTruth) checkOrder(number uint64, beganAt time.Duration) (index int, isKnown bool, err error) {
	index, isKnown = slices.BinarySearchFunc(t.versions, number, func(v agreedVersion, number uint64) int { return cmp.Compare(v.number, number) })
	for _, other := range t.versions[index:] {
		if other.number > number && other.reportedAt < beganAt {
			return 0, false, fmt.Errorf("not ordered: version %d follows %d, which was reported at %v, before the read began at %v", number, other.number, other.reportedAt, beganAt)
		}
	}
	return index, isKnown, nil
}

// checkVersion requires a version to be ordered and identical, and remembers it.
func (t *overlapTruth) checkVersion(reported agreedVersion, beganAt time.Duration) error {
	index, isKnown, err := t.checkOrder(reported.number, beganAt)
	switch {
	case err != nil:
		return err
	case !isKnown:
		t.versions = slices.Insert(t.versions, index, reported)
	case t.versions[index].contentHash != reported.contentHash:
		return fmt.Errorf("not identical: version %d had other cells at %v", reported.number, t.versions[index].reportedAt)
	}
	return nil
}

// checkOverlapRead judges an agreed result of ReadOverlap.
func (o *oracle) checkOverlapRead(result *node.OverlapResult, beganAt time.Duration) error {
	truth := o.overlaps[result.Overlap.ID]
	contentHash, err := truth.checkCells(result.Cells, beganAt)
	if err != nil {
		return err
	}
	return truth.checkVersion(agreedVersion{result.Version, o.cluster.Now(), contentHash}, beganAt)
}

// checkTileRead judges the agreed overlaps of a tile read, and its settled cells on every overlap that
// carries them.
func (o *oracle) checkTileRead(result *node.TileResult, beganAt time.Duration) error {
	for _, state := range result.Overlaps {
		if state.Status != node.StatusAgreed {
			continue
		}
		if _, _, err := o.overlaps[state.Overlap.ID].checkOrder(state.Version, beganAt); err != nil {
			return err
		}
	}
	for index := range result.Cells {
		shown := &result.Cells[index]
		if !shown.IsSettled {
			continue
		}
		for _, overlap := range shown.Strip.Overlaps {
			if err := o.overlaps[overlap.ID].checkCell(shown, beganAt); err != nil {
				return err
			}
		}
	}
	return nil
}
