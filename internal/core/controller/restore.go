package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// kindRestore is the Activity.Kind of an incomplete restore.
const kindRestore = "restore"

// RestoreStep takes the restore of a snapshot to its next phase. Package restore shows the sequence, and says what the caller
// must have established before each step.
//
// Each step is a compare-and-swap on clusterstate.Restore.Attempt. Of two commands that run at once, the one that takes the
// restore over last therefore completes it, and no delayed request of the other has an effect.
type RestoreStep struct {
	// Next is the state that the step commits. Its phase RestoreNone ends a restore that has found a write.
	Next clusterstate.Restore
	// PreviousAttempt and BaseRevision are the Restore.Attempt and the Document.Revision that the command has found.
	PreviousAttempt, BaseRevision uint64
	// Change replaces the tiles. The step to RestoreLoading needs it unless that has committed.
	Change *clusterstate.Change
}

// ErrRestoreSuperseded refuses a step of a restore that another has taken over.
var ErrRestoreSuperseded = fmt.Errorf("%w: another 'sheaf snapshot restore' runs on this cluster, and has taken over", ErrImpossible)

// ErrRestoreDuringApply refuses a restore while a topology change is prepared. Waiting would not help: the change may be blocked or
// interrupted, and its completion replaces the topology that the restore has checked.
var ErrRestoreDuringApply = fmt.Errorf("%w: a 'sheaf topology apply' is incomplete; "+
	"let it end or interrupt it, and then repeat the restore", ErrImpossible)

// IsCommitted reports that state has completed the step.
func (s *RestoreStep) IsCommitted(state *clusterstate.State) bool {
	hasReplaced := s.Next.Replaced.Origin == 0 || s.Next.Replaced.Origin == state.GetReplacedOrigin()
	return state.Restore.Attempt == s.Next.Attempt && state.Restore.Phase == s.Next.Phase && hasReplaced
}

// PrepareChange sets Change for the step to RestoreLoading, outside the event loop. It leaves a step that cannot follow state
// to the controller, which then finds it committed or refuses it.
func (s *RestoreStep) PrepareChange(state *clusterstate.State, lineage topology.Lineage) (err error) {
	if s.BaseRevision == state.Document.Revision && s.mayFollow(&state.Restore) {
		s.Change, s.Next.TileRevision, err = clusterstate.PrepareRestore(state, lineage)
	}
	return err
}

// mayFollow reports whether the step may change current.
func (s *RestoreStep) mayFollow(current *clusterstate.Restore) bool {
	isOwn := current.Attempt == s.Next.Attempt
	takesOver := !isOwn && current.Attempt == s.PreviousAttempt
	switch s.Next.Phase {
	case clusterstate.RestoreClosing:
		return takesOver && current.Phase <= clusterstate.RestoreClosing
	case clusterstate.RestoreLoading:
		// The tiles of an incomplete restore have never served, so their successors need no check for writes.
		return isOwn && current.Phase == clusterstate.RestoreClosing || takesOver && current.Phase == clusterstate.RestoreLoading
	case clusterstate.RestoreComplete:
		// A complete restore can still name the cluster that it replaces.
		return isOwn && current.Phase >= clusterstate.RestoreLoading
	default:
		// endRefusedRestore may have come first.
		return (isOwn || takesOver) && current.Phase <= clusterstate.RestoreClosing
	}
}

func (c *Controller) examineRestore(step *RestoreStep) (next *clusterstate.State, detail string, err error) {
	state := c.state
	if err := state.ClusterVersion.Require(version.SnapshotRestore); err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrImpossible, err)
	}
	if err := checkReplacedCluster(state, &step.Next); err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrImpossible, err)
	}
	switch phase := step.Next.Phase; {
	case step.IsCommitted(state):
		return nil, "", nil
	case !step.mayFollow(&state.Restore):
		return nil, "", ErrRestoreSuperseded
	case phase == clusterstate.RestoreClosing && state.IsPreparingChange():
		return nil, "", ErrRestoreDuringApply
	case phase == clusterstate.RestoreLoading && step.Change == nil,
		(phase == clusterstate.RestoreClosing || phase == clusterstate.RestoreLoading) && step.BaseRevision != state.Document.Revision:
		return nil, "", fmt.Errorf("%w: the cluster's topology has changed since the restore began; repeat the command", ErrImpossible)
	}
	next = state.BeginRevision()
	next.Restore = step.Next
	switch step.Next.Phase {
	case clusterstate.RestoreClosing:
		fenceTiles(next)
	case clusterstate.RestoreLoading:
		next.ApplyChange(step.Change)
	case clusterstate.RestoreComplete:
		next.Restore.TileRevision = state.Restore.TileRevision
	}
	return next, "", nil
}

func checkReplacedCluster(state *clusterstate.State, next *clusterstate.Restore) error {
	for _, replaced := range next.ListReplacedClusters() {
		if replaced.Origin == state.Origin {
			return fmt.Errorf("the replaced cluster is %s, expected another than this one", topology.FormatIdentity(replaced.Origin))
		}
		if next.Phase != clusterstate.RestoreComplete || len(replaced.PeerAddresses) > clusterstate.MaxReplacedAddressCount {
			return fmt.Errorf("the replaced cluster has %d addresses in phase %d, expected at most %d in phase %d",
				len(replaced.PeerAddresses), next.Phase, clusterstate.MaxReplacedAddressCount, clusterstate.RestoreComplete)
		}
	}
	lacksOrigin := func(replaced clusterstate.ReplacedCluster) bool { return replaced.Origin == 0 }
	switch count := len(next.EarlierReplaced); {
	case count > clusterstate.MaxEarlierReplacedCount || count > 0 && lacksOrigin(next.Replaced) || slices.ContainsFunc(next.EarlierReplaced, lacksOrigin):
		return fmt.Errorf("%d earlier clusters are replaced, expected at most %d, each with an origin and beside the replaced cluster",
			count, clusterstate.MaxEarlierReplacedCount)
	case count > 0:
		return state.ClusterVersion.Require(version.ReplacementChains)
	case next.Replaced.Origin != 0:
		return state.ClusterVersion.Require(version.ClusterReplacement)
	}
	return nil
}

// fenceTiles keeps a node that lacks the revision next from owning a tile, once that tile has committed a record with it.
func fenceTiles(next *clusterstate.State) {
	for placement := range next.Placements.Values() {
		if placement.Tile != topology.StateTile {
			next.Edit(placement.Tile).DefinitionRevision = next.Revision
		}
	}
}

// endRefusedRestore opens the tiles if one of them has a write. No restore can then succeed, and no command may be left to end this
// one: the step that closed the tiles may be a delayed request, which has arrived after its repeat was refused.
func (p *plan) endRefusedRestore() {
	isClosing, hasWrites := p.state.Restore.Phase == clusterstate.RestoreClosing, false
	for _, record := range p.nodes {
		// A report of an earlier restore may describe a tile that has been removed since.
		record.HasClosedWrites = record.HasClosedWrites && isClosing
		hasWrites = hasWrites || record.HasClosedWrites
	}
	if hasWrites {
		p.editState().Restore.Phase = clusterstate.RestoreNone
	}
}

// listRestoreActivities returns the activity of an incomplete restore.
func (c *Controller) listRestoreActivities() []Activity {
	if !c.state.IsRestoring() {
		return nil
	}
	return []Activity{{Kind: kindRestore, Detail: c.state.Restore.Describe(), TileCount: c.state.Placements.Len() - 1}}
}
