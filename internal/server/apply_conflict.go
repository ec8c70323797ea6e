package server

// Two operators who edit generation 1 both submit a generation 2. The second file lacks the first one's changes:
//
//	A: apply 2, with change a  ->  applied
//	B: apply 2, with change b  ->  refused as outdated; the controller records the conflict
//	B: apply 3, with change b  ->  refused, because it would revert a
//	B: apply 3, with a and b   ->  applied
//
// A file from "topology get" names its base, and must keep everything that has changed since. For any other, the record
// matters only if it gives its own value to everything that a has changed, or keeps a and lacks an earlier change.

import (
	"fmt"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
)

const (
	maxListedReversalCount = 20
	rebaseAdvice           = "run 'sheaf topology get', make your edits again in its output, and apply that as the next generation"
)

// checkReversals adds to difference a warning for each change of current or a predecessor that file would revert. It adds
// a refusal if the file may be an edit of an earlier generation, unless isConfirmed.
func (s *Server) checkReversals(current *clusterstate.Document, file *topology.File, isConfirmed bool, difference *topology.Difference) error {
	found := current.FindReversal(difference)
	historical, err := current.FindHistoricalReversal(file, difference)
	if err != nil {
		return err
	}
	historical.ChangesByGeneration[current.Generation] = found.Changes
	warnings := listReversalWarnings(historical.ChangesByGeneration)
	baseConflict, err := describeBaseConflict(current, file)
	if err != nil {
		return err
	}
	if len(warnings) == 0 && !historical.IsOutdated && baseConflict == "" && (len(difference.Changes) == 0 || file.Generation >= current.Generation) {
		return nil
	}
	difference.Warnings = append(difference.Warnings, warnings...)
	var refusal string
	switch {
	case file.BaseGeneration == current.Generation && baseConflict == "":
		return nil
	case file.Generation <= current.Generation:
		s.conflictGeneration.Store(current.Generation)
		refusal = fmt.Sprintf("another file has been applied as generation %d, and this one lacks its changes; do not only raise the number: %s", current.Generation, rebaseAdvice)
	case isConfirmed:
		return nil
	case baseConflict != "":
		refusal = fmt.Sprintf("%s; %s; to replace the later changes on purpose, pass --revert", baseConflict, rebaseAdvice)
	case file.BaseGeneration != 0 || found.IsRollback || historical.HasPreviousContent:
		return nil
	case historical.IsOutdated || s.conflictGeneration.Load() == current.Generation && (historical.HasOtherChanges || len(found.Changes) > 0 && found.HasOtherChanges):
		s.conflictGeneration.Store(current.Generation)
		refusal = fmt.Sprintf("the file lacks changes of generation %d or earlier: %s; to revert them on purpose, pass --revert", current.Generation, rebaseAdvice)
	default:
		return nil
	}
	difference.Refusals = append([]string{refusal}, difference.Refusals...)
	return nil
}

// describeBaseConflict returns "" unless file has a base, and may revert or replace a change of a later generation.
// An old base alone is harmless, as when one operator edits and applies a file repeatedly.
func describeBaseConflict(current *clusterstate.Document, file *topology.File) (string, error) {
	if file.BaseGeneration == 0 || file.BaseGeneration == current.Generation && file.BaseDigest == "" {
		return "", nil
	}
	compiled, err := current.Compile()
	if err != nil {
		return "", err
	}
	conflicts, isExact := compiled.ListBaseConflicts(file)
	mismatch := fmt.Sprintf("base_generation is %d, expected %d", file.BaseGeneration, current.Generation)
	switch {
	case len(conflicts) == 0:
		return "", nil
	case compiled.HasUnknownBase(file):
		return fmt.Sprintf("base_digest %.40q belongs to no generation that the cluster remembers, as after a restore", file.BaseDigest), nil
	case !isExact:
		return mismatch + ": the cluster has no record of the changes since that generation", nil
	default:
		return fmt.Sprintf("%s: the file reverts or replaces %d of the later changes, including that of %s", mismatch, len(conflicts), conflicts[0]), nil
	}
}

// listReversalWarnings returns at most maxListedReversalCount warnings, those of the latest generation first.
func listReversalWarnings(changesByGeneration map[uint64][]string) (warnings []string) {
	for _, generation := range slices.Backward(slices.Sorted(maps.Keys(changesByGeneration))) {
		changes := changesByGeneration[generation]
		for _, change := range changes[:min(len(changes), maxListedReversalCount-len(warnings))] {
			warnings = append(warnings, fmt.Sprintf("this reverts or replaces a change of generation %d: %s", generation, change))
		}
	}
	return warnings
}

// annotateConflictError returns err, the failure of a change that was checked against checkedGeneration, with advice if
// another change has been applied first.
func (s *Server) annotateConflictError(checkedGeneration uint64, err error) error {
	generation := s.owners.Topology().Generation
	if code, _ := codec.ClassifyError(err); generation <= checkedGeneration || code != connect.CodeFailedPrecondition || forward.IsNotOwner(err) {
		return err
	}
	s.conflictGeneration.Store(generation)
	return fmt.Errorf("%w; do not only raise the number: %s", err, rebaseAdvice)
}
