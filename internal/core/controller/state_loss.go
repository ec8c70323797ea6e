package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The AuditEntry.Action of a revision from MakeLossRecords.
const (
	directoryRestoreAction = "restore of directories"
	stateLossAction        = "loss of the cluster state"
)

// MakeLossRecords implements replication.LossRecorder. The lost revisions may have revoked any named token, or recorded a lost log,
// so the next one revokes all and records that. It follows a gap, since nodes may hold the lost ones.
func (c *Controller) MakeLossRecords(loss replication.Loss) ([]byte, error) {
	base, local := c.state, c.Host.Topology()
	if installed := c.Host.ClusterState(); installed.Revision > base.Revision {
		base = installed
	}
	tokenCount, hasClaims, action := len(base.Tokens.List()), topology.HasExclusiveField(local.Fields), stateLossAction
	if loss == replication.LossRestore {
		action = directoryRestoreAction
	}
	if !base.ClusterVersion.Supports(version.AuditTrail) || action == stateLossAction && tokenCount == 0 && !hasClaims {
		return nil, nil
	}
	if err := c.checkRestore(); err != nil {
		return nil, err
	}
	next := base.BeginRevisionAfterGap(c.Random.Uint64(), local.Nodes)
	if tokenCount > 0 {
		next.Tokens = &access.Set{Revision: next.Revision}
	}
	next.ClaimsReset.HasLostLog = next.ClaimsReset.HasLostLog || hasClaims
	next.AuditTrail = next.AuditTrail.Append(clusterstate.AuditEntry{
		Revision: next.Revision, Generation: next.Document.Generation, Time: c.getWallTime(),
		Action: action, Detail: fmt.Sprintf("revoked named tokens: %d", tokenCount),
	})
	c.Logger.Warn("the cluster state may lack its latest revisions; create the named tokens again, and run 'sheaf cluster reset-claims' "+
		"if a field is exclusive", "cause", action, "revoked_token_count", tokenCount)
	return codec.AppendBytes(nil, next.AppendDelta(nil, c.state.Revision)), nil
}

// IsRestoredAfter reports that state records a restore of directories after revision, or has no audit trail that could.
func IsRestoredAfter(state *clusterstate.State, revision uint64) bool {
	return !state.ClusterVersion.Supports(version.AuditTrail) || RecordsRestoreAfter(state, revision)
}

// RecordsRestoreAfter reports that the audit trail of state has a restore of directories after revision.
func RecordsRestoreAfter(state *clusterstate.State, revision uint64) bool {
	return hasActionAfter(state, revision, directoryRestoreAction)
}

// CompareRestores orders two states of different histories. It is positive if only first has a restore of directories since the fork,
// and negative if only second has. Two such restores have no order, since only wall clocks could give one.
func CompareRestores(first, second *clusterstate.State) int {
	switch isFirstRestored := hasOwnRestore(first, second); {
	case isFirstRestored == hasOwnRestore(second, first):
		return 0
	case isFirstRestored:
		return 1
	}
	return -1
}

// hasOwnRestore reports that state has a restore that other lacks. The revision of a restore ends a gap.
func hasOwnRestore(state, other *clusterstate.State) bool {
	return slices.ContainsFunc(state.AuditTrail, func(entry *clusterstate.AuditEntry) bool {
		endsAtEntry := func(gap clusterstate.Gap) bool { return gap.To == entry.Revision }
		return entry.Action == directoryRestoreAction && !slices.ContainsFunc(other.Gaps, endsAtEntry)
	})
}

// RecordsLossAfter reports that the audit trail of state has an entry of MakeLossRecords after revision.
func RecordsLossAfter(state *clusterstate.State, revision uint64) bool {
	return RecordsRestoreAfter(state, revision) || hasActionAfter(state, revision, stateLossAction)
}

func hasActionAfter(state *clusterstate.State, revision uint64, action string) bool {
	return slices.ContainsFunc(state.AuditTrail.ListAfter(revision), func(entry *clusterstate.AuditEntry) bool { return entry.Action == action })
}
