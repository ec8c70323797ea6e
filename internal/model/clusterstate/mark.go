package clusterstate

import "slices"

// Mark is what a host remembers of the latest state that its node has stored. The zero value fits every state.
type Mark struct {
	Generation uint64
	// Gap is the state's latest. Each restart of the whole cluster adds one, and so does each restore.
	Gap Gap
	// EarlierGaps precede Gap, the latest first, and end with zero values. A restore's gap is soon followed by others.
	EarlierGaps [RecentGapCount - 1]Gap
}

// NewMark describes s, which has generation.
func NewMark(s *State, generation uint64) Mark {
	mark, gaps := Mark{Generation: generation, Gap: s.GetLatestGap()}, slices.Clone(s.ListRecentGaps())
	if slices.Reverse(gaps); len(gaps) > 1 {
		copy(mark.EarlierGaps[:], gaps[1:])
	}
	return mark
}

// lacksGap is also true if s has dropped the gap from a full list.
func (m Mark) lacksGap(s *State) bool { return m.Gap != Gap{} && !slices.Contains(s.Gaps, m.Gap) }

// IsLaterThan reports that s, which has generation, is an old copy: it lacks a topology or a restart that the node has stored.
func (m Mark) IsLaterThan(s *State, generation uint64) bool {
	return generation < m.Generation || m.lacksGap(s) && s.Revision < m.Gap.To
}

// Discards reports that s has gone on from before a marked gap without it, and so is of a history that a restore has discarded.
func (m Mark) Discards(s *State) bool {
	containsRevision := func(gap Gap) bool { return gap.From < s.Revision && s.Revision < gap.To }
	return m.lacksGap(s) && (s.Revision > m.Gap.From || slices.ContainsFunc(m.EarlierGaps[:], containsRevision))
}

// DiscardsAt is Discards for the state from which s has gone on since revision.
func (m Mark) DiscardsAt(s *State, revision uint64) bool {
	isLater := func(gap Gap) bool { return gap.To > revision }
	return m.Discards(&State{Revision: revision, Gaps: slices.DeleteFunc(slices.Clone(s.Gaps), isLater)})
}

// Contradicts reports that s is an old copy or a discarded one.
func (m Mark) Contradicts(s *State) bool {
	return m.IsLaterThan(s, s.Document.Generation) || m.Discards(s)
}
