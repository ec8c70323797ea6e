package server

// Two operators who edit generation 1 both submit a generation 2. The second file lacks the first one's changes:
//
//	A: apply 2, with change a  ->  applied
//	B: apply 2, with change b  ->  refused as outdated
//	B: apply 3, with change b  ->  refused, because it would revert a
//	B: apply 3, with a and b   ->  applied
//
// A file must keep everything that has changed since its base. Only the operator knows that base, so a file that names none
// counts as an edit of generation 1 (journal/decisions/missing-base.md).

import (
	"cmp"
	"fmt"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
)

const (
	maxListedConflictCount = 20
	rebaseAdvice           = "run 'sheaf topology get', make your edits again in its output, and apply that as the next generation"
)

// checkBase adds to difference a warning for each change after the base of file that file would revert or replace. It then adds a
// refusal too, unless isConfirmed. An old base alone is harmless, as when one operator edits and applies a file repeatedly.
func checkBase(current *topology.Topology, file *topology.File, isConfirmed bool, difference *topology.Difference) {
	generation := current.File.Generation
	if cmp.Or(file.BaseGeneration, 1) == generation && file.BaseDigest == "" {
		return
	}
	conflicts, isExact := current.ListBaseConflicts(file)
	if len(conflicts) == 0 {
		return
	}
	for _, conflict := range conflicts[:min(len(conflicts), maxListedConflictCount)] {
		if conflict.Generation != 0 {
			warning := fmt.Sprintf("this reverts or replaces a change of generation %d: %s", conflict.Generation, conflict.Property)
			difference.Warnings = append(difference.Warnings, warning)
		}
	}
	var refusal string
	switch {
	case file.Generation <= generation && (isExact || file.BaseGeneration != 0):
		refusal = fmt.Sprintf("another file has been applied as generation %d, and this one lacks its changes; do not only raise the number: %s",
			generation, rebaseAdvice)
	case isConfirmed:
		return
	default:
		refusal = fmt.Sprintf("%s; %s, or pass the file that you edited as --base; to replace the later changes on purpose, pass --revert",
			describeBaseConflicts(current, file, conflicts, isExact), rebaseAdvice)
	}
	difference.Refusals = append([]string{refusal}, difference.Refusals...)
}

func describeBaseConflicts(current *topology.Topology, file *topology.File, conflicts []topology.BaseConflict, isExact bool) string {
	mismatch := fmt.Sprintf("base_generation is %d, expected %d", file.BaseGeneration, current.File.Generation)
	if file.BaseGeneration == 0 {
		mismatch = "the file has no base_generation, so it counts as an edit of generation 1"
	}
	switch {
	case current.HasUnknownBase(file):
		return fmt.Sprintf("base_digest %.40q belongs to no generation that the cluster remembers, as after a restore, or if the base was never applied",
			file.BaseDigest)
	case !isExact:
		return mismatch + ": the cluster has no record of the changes since that generation"
	default:
		return fmt.Sprintf("%s: the file reverts or replaces %d of the later changes, including that of %s", mismatch, len(conflicts), conflicts[0].Property)
	}
}

// annotateConflictError returns err, the failure of a change that was checked against checkedGeneration, with advice if
// another change has been applied first.
func (s *Server) annotateConflictError(checkedGeneration uint64, err error) error {
	generation := s.owners.Topology().Generation
	if code, _ := codec.ClassifyError(err); generation <= checkedGeneration || code != connect.CodeFailedPrecondition || forward.IsNotOwner(err) {
		return err
	}
	return fmt.Errorf("%w; do not only raise the number: %s", err, rebaseAdvice)
}
