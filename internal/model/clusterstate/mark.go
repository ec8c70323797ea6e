package clusterstate

import "slices"

// Mark is what a host remembers of the latest state that its node has stored. The zero value fits every state.
type Mark struct {
	Generation uint64
	// Gap is the state's latest. Each restart of the whole cluster adds one, and so does each restore.
	Gap Gap
}

// lacksGap is also true if s has dropped the gap from a full list.
func (m Mark) lacksGap(s *State) bool { return m.Gap != Gap{} && !slices.Contains(s.Gaps, m.Gap) }

// IsLaterThan reports that s, which has generation, is an old copy: it lacks a topology or a restart that the node has stored.
func (m Mark) IsLaterThan(s *State, generation uint64) bool {
	return generation < m.Generation || m.lacksGap(s) && s.Revision < m.Gap.To
}

// Discards reports that s has gone on from before the marked gap without it, and so is of a history that a restore has discarded.
func (m Mark) Discards(s *State) bool { return m.lacksGap(s) && s.Revision > m.Gap.From }
