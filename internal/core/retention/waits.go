package retention

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A stream does not skip changes that an absent replica may retain. It waits until that replica answers, is replaced or is declared
// lost, or has been absent for Options.Duration, by when all its changes have expired.
//
// The owner goes on dropping segments meanwhile, so the wait can cost later changes. A stream that permits gaps therefore waits only until
// the next drop is due. That drop is postponed, which gives the stream the time to begin with the owner's oldest segment:
//
//	stream   ErrOutOfReach   ErrOutOfReach   reads from the floor
//	owner    awaited ......................  drop is due: skipping, postponed ..........  drop
//
// Each replica also postpones its drops when a stream begins with its oldest segment, which would be the next to go.

// postponementDuration covers a stream's retry delay of a second, and the timeouts of its next remote read.
const postponementDuration = 4 * time.Second

// waitState is that of one log.
type waitState struct {
	absences []absence
	// A stream that permits gaps counts as waiting until awaitedUntil. No such stream waits before skipsUntil.
	awaitedUntil, skipsUntil time.Duration
	// Before postponedUntil, only the hard limit of ApplyLimits drops a segment.
	postponedUntil time.Duration
}

// absence says since when another replica has not followed the log, without a break.
type absence struct {
	node  topology.NodeID
	since time.Duration
}

func (s *Store) updateAbsences(l *retainedLog) {
	nodes := s.Replicas.ListAbsentReplicas(l.tile)
	l.absences = slices.DeleteFunc(l.absences, func(a absence) bool { return !slices.Contains(nodes, a.node) })
	for _, node := range nodes {
		if !slices.ContainsFunc(l.absences, func(a absence) bool { return a.node == node }) {
			l.absences = append(l.absences, absence{node, s.Clock.Now})
		}
	}
}

// listRemoteSources returns the other replicas that may retain changes which have not expired.
func (s *Store) listRemoteSources(l *retainedLog) []topology.NodeID {
	return slices.DeleteFunc(s.Replicas.ListOtherReplicas(l.tile), func(node topology.NodeID) bool {
		return slices.ContainsFunc(l.absences, func(a absence) bool { return a.node == node && s.Clock.Now-a.since >= s.Duration })
	})
}

// decideWait reports whether a stream gets ErrOutOfReach, instead of a gap, for bytes that only an absent replica may have.
func (s *Store) decideWait(l *retainedLog, refusesGaps bool) bool {
	if refusesGaps {
		return true
	}
	if s.Clock.Now < l.skipsUntil {
		return false
	}
	l.awaitedUntil = s.Clock.Now + postponementDuration
	return true
}

// postponeDrops leaves a check between two postponements, so that a series of streams cannot suspend the limits.
func (s *Store) postponeDrops(l *retainedLog) {
	if l.postponedUntil == 0 || s.Clock.Now > l.postponedUntil+checkInterval {
		l.postponedUntil = s.Clock.Now + postponementDuration
	}
}

// prepareDrop ends the waits that the drop of a segment would harm, and reports whether the drop is due now.
func (s *Store) prepareDrop(l *retainedLog) bool {
	if s.Clock.Now < l.awaitedUntil {
		l.awaitedUntil, l.postponedUntil = 0, s.Clock.Now+postponementDuration
		l.skipsUntil = l.postponedUntil + checkInterval
	}
	return s.Clock.Now >= l.postponedUntil
}
