package migration

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// Format 1 has no cluster ID, so diverging replicas are the only sign of another cluster's directory. A common ancestor
// proves nothing, because that cluster may have been started from a copy. Nor do two replicas that match, which may both be foreign.

func (w *witness) hasNonces() bool { return len(w.reply.nonces) > 0 }

// hasSameProcess reports that one process of the owner began the epochs of w and other.
func (w *witness) hasSameProcess(other *witness) bool {
	return w.hasNonces() && other.hasNonces() && w.reply.nonces[0] == other.reply.nonces[0]
}

// hasEqualBytes is false if the two replicas have no common range.
func (w *witness) hasEqualBytes(greatest *witness) bool {
	return len(w.data) > 0 && bytes.Equal(w.data, greatest.data[w.fetchStart-greatest.fetchStart:w.fetchEnd-greatest.fetchStart])
}

func (w *witness) isPrefixOf(greatest *witness) bool {
	return w.reply.end <= greatest.reply.end && w.hasEqualBytes(greatest)
}

// isAncestorOf reports that the epoch of greatest descends from the process that began that of w. Bytes decide if one has no nonces.
func (w *witness) isAncestorOf(greatest *witness) bool {
	if w.hasNonces() && greatest.hasNonces() {
		return slices.Contains(greatest.reply.nonces, w.reply.nonces[0])
	}
	return w == greatest || w.hasEqualBytes(greatest)
}

// isDivergent reports that the replica of w and the greatest may be of different clusters.
func (r *recovery) isDivergent(w *witness) bool {
	greatest := r.greatest
	if isComparable := w.hasNonces() && greatest.hasNonces() || len(w.data) > 0; !isComparable || w.hasSameProcess(greatest) {
		return false
	}
	// What two replicas hold has committed. One alone may end in an epoch or in records that were abandoned.
	index := slices.IndexFunc(r.witnesses, func(other *witness) bool { return other != w && other.hasSameProcess(w) })
	if !w.isAncestorOf(greatest) {
		return index >= 0 || !w.isPrefixOf(greatest)
	}
	// A restart adopts all that the owner has stored, so a later process has the bytes of any copy of the stopped owner.
	if w == r.witnesses[0] && len(w.data) > 0 && !w.isPrefixOf(greatest) {
		return true
	}
	// If both others lack the greatest's epoch, that has not committed, and so cannot have changed the log.
	isEqual := func(holder *witness) bool {
		return holder.reply.end == greatest.reply.end && (holder.reply.end == 0 || holder.hasEqualBytes(greatest))
	}
	return index >= 0 && !isEqual(w) && !isEqual(r.witnesses[index])
}

// checkHistory fails if the greatest replica diverges from another.
func (r *recovery) checkHistory() error {
	var names []string
	for _, w := range r.witnesses {
		if r.isDivergent(w) {
			names = append(names, fmt.Sprintf("node %q", w.node.Name))
		}
	}
	if names == nil {
		return nil
	}
	return fmt.Errorf("the format 1 log on node %q diverges from that on %s; check --data-dir on each, and empty "+
		"only a directory that you know to be another cluster's, since any other may hold the only copy", r.greatest.node.Name, strings.Join(names, " and "))
}
