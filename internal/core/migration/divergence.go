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

func (w *witness) isComparableTo(greatest *witness) bool {
	return w.hasNonces() && greatest.hasNonces() || len(w.data) > 0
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
	if !w.isComparableTo(greatest) || w.hasSameProcess(greatest) {
		return false
	}
	// What two replicas hold has committed. One alone may end in an epoch or in records that were abandoned.
	if !w.isAncestorOf(greatest) {
		return r.findSameProcess(w) != nil || !w.isPrefixOf(greatest)
	}
	// A restart adopts all that the owner has stored, so a later process has the bytes of any copy of the stopped owner.
	if w == r.witnesses[0] && len(w.data) > 0 && !w.isPrefixOf(greatest) {
		return true
	}
	return greatest == r.witnesses[0] && r.lacksCommittedEpoch(w)
}

// findSameProcess returns another witness whose epoch the same process of the owner began as that of w, or nil.
func (r *recovery) findSameProcess(w *witness) *witness {
	if index := slices.IndexFunc(r.witnesses, func(other *witness) bool { return other != w && other.hasSameProcess(w) }); index >= 0 {
		return r.witnesses[index]
	}
	return nil
}

// lacksCommittedEpoch reports that w and a second replica both lack the greatest's process, although that has changed the log.
// No stop of a whole cluster leaves such replicas. A rolling backup does, and so does one directory of a clone.
func (r *recovery) lacksCommittedEpoch(w *witness) bool {
	isEqual := func(holder *witness) bool {
		return holder.reply.end == r.greatest.reply.end && (holder.reply.end == 0 || holder.hasEqualBytes(r.greatest))
	}
	other := r.findSameProcess(w)
	return other != nil && w.isComparableTo(r.greatest) && !w.hasSameProcess(r.greatest) && !isEqual(w) && !isEqual(other)
}

// hasUnknownOwnProcess reports that no backup knows the process which last wrote this node's own log. A clone has restarted every
// node, whereas a rolling backup copies each node before it restarts.
func (r *recovery) hasUnknownOwnProcess() bool {
	own := r.witnesses[0]
	return own == r.greatest && own.hasNonces() && slices.ContainsFunc(r.witnesses[1:], (*witness).hasNonces) && r.findSameProcess(own) == nil
}

// checkLaterCopy fails if the greatest replica is on a later copy than the others, until its node has shown that this is no clone's.
func (r *recovery) checkLaterCopy() error {
	if r.greatest.reply.isOwnLogConfirmed || !slices.ContainsFunc(r.witnesses, r.lacksCommittedEpoch) {
		return nil
	}
	return fmt.Errorf("waiting for the backups of node %q to confirm its directory, whose format 1 log is later than both others; "+
		"if they run and this persists, that log diverges, so check its --data-dir", r.greatest.node.Name)
}

// checkHistory fails if the greatest replica diverges from another. It sets isOwnLogConfirmed.
func (r *recovery) checkHistory() error {
	var names []string
	for _, w := range r.witnesses {
		if r.isDivergent(w) {
			names = append(names, fmt.Sprintf("node %q", w.node.Name))
		}
	}
	if r.isOwnLogConfirmed = names == nil && !r.hasUnknownOwnProcess(); names == nil {
		return r.checkLaterCopy()
	}
	return fmt.Errorf("the format 1 log on node %q diverges from that on %s; check --data-dir on each, and empty "+
		"only a directory that you know to be another cluster's, since any other may hold the only copy", r.greatest.node.Name, strings.Join(names, " and "))
}
