package clusterstate

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// RestorePhase is the step that a restore of a snapshot has reached. Package restore shows the sequence.
type RestorePhase uint8

// The phases. The numbers are part of the stored format.
const (
	// RestoreNone follows the creation of the cluster, or a restore that has found a write.
	RestoreNone RestorePhase = iota
	// RestoreClosing has the cluster's first tiles, and RestoreLoading those that take the snapshot. Neither serves clients.
	RestoreClosing
	RestoreLoading
	RestoreComplete
)

// Restore describes the latest restore of a snapshot into the cluster. It is the zero value if none has begun.
type Restore struct {
	Phase RestorePhase
	// Attempt is the random ID of one run of the command.
	Attempt uint64
	// SourceOrigin is that of the cluster which was saved, and FileDigest identifies the snapshot.
	SourceOrigin, FileDigest uint64
	// TileRevision is the topology.Route.IdentityRevision of the tiles that take the snapshot, or 0 before RestoreLoading.
	TileRevision uint64
	// Replaced is set only with RestoreComplete, so that a restore which fails stops no other cluster.
	Replaced ReplacedCluster
	// EarlierReplaced holds those that the saved cluster has replaced, the latest first. It needs Replaced, and version.ReplacementChains.
	EarlierReplaced []ReplacedCluster
}

// IsRestoring reports that no tile may serve clients. s may be nil.
func (s *State) IsRestoring() bool {
	return s != nil && (s.Restore.Phase == RestoreClosing || s.Restore.Phase == RestoreLoading)
}

// IsRestoredTile reports that the log of tile begins with the parts of a snapshot.
func (s *State) IsRestoredTile(tile *topology.LocalTile) bool {
	return s.Restore.TileRevision != 0 && tile.IdentityRevision == s.Restore.TileRevision
}

// Describe says what an incomplete restore means for the operator.
func (r *Restore) Describe() string {
	return fmt.Sprintf("a snapshot of cluster %016x is being restored, and nothing is served until that is complete; "+
		"if 'sheaf snapshot restore' was interrupted, repeat it", r.SourceOrigin)
}

// The section of a delta:
//
//	| Phase: 1 | Attempt: 8 | SourceOrigin: 8 | FileDigest: 8 | TileRevision: v |
const restoreTag SectionTag = 5

func init() { stateSections.register(restoreTag, appendRestore, readRestore) }

func appendRestore(buffer []byte, s *State) []byte {
	r := &s.Restore
	if r.Attempt == 0 {
		return buffer
	}
	buffer = codec.AppendFixed(append(buffer, byte(r.Phase)), r.Attempt)
	buffer = codec.AppendFixed(codec.AppendFixed(buffer, r.SourceOrigin), r.FileDigest)
	return codec.AppendVarints(buffer, r.TileRevision)
}

func readRestore(d *codec.Decoder, s *State) {
	s.Restore = Restore{
		Phase: RestorePhase(d.ReadUint8()), Attempt: d.ReadFixed(), SourceOrigin: d.ReadFixed(), FileDigest: d.ReadFixed(),
		TileRevision: d.ReadVarint(), Replaced: s.Restore.Replaced, EarlierReplaced: s.Restore.EarlierReplaced,
	}
	if s.Restore.Phase > RestoreComplete {
		d.Fail()
	}
}

const (
	// A restore skips minRestoreSkip revisions and owner epochs beyond those of the source, which may have run on after the snapshot.
	minRestoreSkip = 1 << 16
	// It skips a random number below restoreSkipRange more, so that two clusters from one snapshot share no ID and no version.
	restoreSkipRange = 1 << 20
	// maxOwnerEpochOffset leaves half of the owner epochs to the tiles.
	maxOwnerEpochOffset = stored.MaxEpochNumber / 2
)

// DeriveRestoredLineage returns the argument of PrepareRestore. target and source are the outlines of s and of sourceState.
func (s *State) DeriveRestoredLineage(target *topology.Topology, sourceState *State, source *topology.Topology,
	memberships topology.RestoreMemberships, random uint64, now time.Time) topology.Lineage {
	skip := minRestoreSkip + random%restoreSkipRange
	// The skip applies only to the source, so that repeated attempts use up few owner epochs.
	ownOffset := s.Document.OwnerEpochOffset + s.GetOwnerEpochLimit()
	sourceOffset := sourceState.Document.OwnerEpochOffset + sourceState.GetOwnerEpochLimit()
	succession := topology.Succession{
		Revision: s.Document.Revision + 1, OwnerEpochOffset: max(ownOffset, sourceOffset+skip), Time: uint64(max(now.UnixMilli(), 1)),
		KeepsTTLStarts: s.ClusterVersion.Supports(version.TTLStarts), MaxRecreationFloor: sourceState.findMaxRecreationFloor(),
	}
	revisionOffset := max(target.Lineage.RevisionOffset, source.Lineage.RevisionOffset+sourceState.Document.Revision) + skip
	lineage := target.DeriveRestoredLineage(source, memberships, succession, revisionOffset)
	for _, route := range source.Routes {
		// The new tile has a placement of its own, and continues the range of issue times that the source's last log had.
		if placement := sourceState.Find(route.ID); placement != nil && placement.Recreation.IssueTimeFloor != 0 {
			id := topology.NewTileID(route.Tile)
			lineage.ReuseTimes[id] = max(lineage.ReuseTimes[id], placement.Recreation.IssueTimeFloor)
		}
	}
	return lineage
}

// PrepareRestore returns the change that replaces every tile of state with the one that lineage gives its name, on the same nodes.
// The file and its generation stay. tileRevision is the new Restore.TileRevision.
func PrepareRestore(state *State, lineage topology.Lineage) (change *Change, tileRevision uint64, err error) {
	current := state.Document
	previous, err := current.CompileOutline()
	if err != nil {
		return nil, 0, err
	}
	if offset := lineage.MinOwnerEpochOffset; offset <= current.OwnerEpochOffset || offset > maxOwnerEpochOffset {
		return nil, 0, fmt.Errorf("the versions would begin at owner epoch %d, expected %d to %d",
			offset, current.OwnerEpochOffset+1, maxOwnerEpochOffset)
	}
	memberships, err := current.ListMemberships(previous)
	if err != nil {
		return nil, 0, err
	}
	if err := previous.CheckRestoredLineage(lineage, current.Revision+1, memberships); err != nil {
		return nil, 0, err
	}
	next, err := previous.WithLineage(lineage)
	if err != nil {
		return nil, 0, err
	}
	document, err := current.withLineage(lineage)
	if err != nil {
		return nil, 0, err
	}
	definitions, err := document.computeDefinitions(listTileNames(next.File))
	if err != nil {
		return nil, 0, err
	}
	change = newChange(document, next, definitions)
	change.BaseRevision = current.Revision
	change.Document.FieldsRevision = current.FieldsRevision
	change.Document.OwnerEpochOffset = lineage.MinOwnerEpochOffset
	for index := range change.Placements {
		// The controller may have moved the replaced tile away from a node that the file names.
		if route := next.RoutesByID[change.Placements[index].Tile]; route != nil {
			change.Placements[index].Replicas = state.Find(previous.RoutesByTile[route.Tile].ID).Replicas
		}
	}
	return change, current.Revision + 1 + lineage.RevisionOffset, nil
}
