package server

// Two operators who edit generation 1 both submit a generation 2. The second file lacks the first one's changes:
//
//	A: apply 2, with change a  ->  applied
//	B: apply 2, with change b  ->  refused as outdated; the controller records the conflict
//	B: apply 3, with change b  ->  refused, because it would revert a
//	B: apply 3, with a and b   ->  applied
//
// The record matters only if the file gives its own value to everything that a has changed.

import (
	"fmt"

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

// checkReversals adds to difference a warning for each change of current that a file of the given generation would revert.
// It adds a refusal if the file may be an edit of an earlier generation, unless isConfirmed.
func (s *Server) checkReversals(current *clusterstate.Document, generation uint64, isConfirmed bool, difference *topology.Difference) {
	found := current.FindReversal(difference)
	if len(found.Changes) == 0 {
		return
	}
	for _, reversal := range found.Changes[:min(len(found.Changes), maxListedReversalCount)] {
		difference.Warnings = append(difference.Warnings, fmt.Sprintf("this reverts or replaces a change of generation %d: %s", current.Generation, reversal))
	}
	var refusal string
	switch {
	case generation <= current.Generation:
		s.conflictGeneration.Store(current.Generation)
		refusal = fmt.Sprintf("another file has been applied as generation %d, and this one lacks its changes; do not only raise the number: %s", current.Generation, rebaseAdvice)
	case isConfirmed:
		return
	case found.IsOutdated || found.HasOtherChanges && s.conflictGeneration.Load() == current.Generation:
		refusal = fmt.Sprintf("the file lacks changes of generation %d: %s; to revert them on purpose, pass --revert", current.Generation, rebaseAdvice)
	default:
		return
	}
	difference.Refusals = append([]string{refusal}, difference.Refusals...)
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
