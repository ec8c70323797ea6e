package agreement

import (
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// countBits is the width of a version's count. The coordinator's owner epoch takes the other bits. At 10,000
	// versions a second an overlap's count lasts 10 days, and the tile then gets a new owner epoch.
	countBits = 64 - stored.EpochBits
	// maxCount leaves room for the participant's proposal after the coordinator's last number.
	maxCount = 1<<countBits - 2
	// historyDuration is how long an agreed version stays readable. It exceeds the promised 5 s by the
	// time that the neighbour may take to report the version.
	historyDuration = 5500 * time.Millisecond
)

type numberedState struct {
	version uint64
	digest  cell.Digest
}

// versions numbers the views of one side, as the package comment describes.
type versions struct {
	isCoordinator bool
	// latest is the highest version that the coordinator has issued or accepted, as this side knows it.
	latest numberedState
	// proposal is the participant's last use of a number of its own.
	proposal numberedState
	// acceptedProposal is the highest of those numbers that the coordinator has accepted.
	acceptedProposal uint64
}

func newVersions(isCoordinator bool, ownerEpoch uint64) versions {
	if !isCoordinator {
		return versions{}
	}
	if ownerEpoch > stored.MaxEpochNumber {
		// No version would exceed the earlier ones.
		return versions{isCoordinator: true, latest: numberedState{version: math.MaxUint64}}
	}
	// The first version is that of the empty overlap, whose digest is zero.
	return versions{isCoordinator: true, latest: numberedState{version: ownerEpoch << countBits}}
}

// forgetNeighbour skips a number, so that no two owners of the participant's tile can propose the same one.
func (v *versions) forgetNeighbour() {
	if !v.isCoordinator {
		*v = versions{}
	} else if !v.isExhausted() {
		v.latest.version += 2
	}
}

func (v *versions) isExhausted() bool { return v.latest.version%(1<<countBits)+2 > maxCount }

// number returns the version under which a view of this side may be agreed, or 0.
func (v *versions) number(digest cell.Digest) uint64 {
	switch {
	case v.isExhausted():
		return 0
	case digest == v.latest.digest:
		return v.latest.version
	case v.isCoordinator:
		v.latest = numberedState{v.latest.version + 2, digest}
		return v.latest.version
	case v.latest.version == 0:
		return 0
	case v.proposal.version != v.latest.version+1:
		v.proposal = numberedState{v.latest.version + 1, digest}
	}
	if v.proposal.digest != digest {
		return 0
	}
	return v.proposal.version
}

// observe records the version of the neighbour's latest view.
func (v *versions) observe(version uint64, digest cell.Digest) {
	if !v.isCoordinator {
		v.latest = numberedState{version, digest}
	}
}

// accept reports whether the neighbour's view, which this side holds and which includes this
// side's view numbered sentVersion, may be reported under its version.
func (v *versions) accept(sentVersion, version uint64, digest cell.Digest) bool {
	switch {
	case version == 0:
		return false
	case version < v.acceptedProposal:
		// A purge has restored an earlier digest, and the participant has not yet heard that its proposal was accepted.
		return false
	case !v.isCoordinator || version == sentVersion || v.latest == numberedState{version, digest}:
		return true
	case version == sentVersion+1 && v.latest.version == sentVersion:
		v.latest, v.acceptedProposal = numberedState{version, digest}, version
		return true
	}
	return false
}

type historyEntry struct {
	version    uint64
	view       section.View
	recordedAt time.Duration
}

func (e *historyEntry) isExpired(now time.Duration) bool { return now-e.recordedAt > historyDuration }

// history holds the recent versions of one overlap. Renewing the latest reads no other memory.
type history struct {
	latest  historyEntry
	earlier fifo.Queue[historyEntry]
	// replacedAt is when the last entry of earlier was added.
	replacedAt time.Duration
}

func (h *history) record(version uint64, view section.View, now time.Duration) {
	if version != h.latest.version {
		for h.earlier.Len() > 0 && h.earlier.Oldest().isExpired(now) {
			h.earlier.Pop()
		}
		if h.replacedAt = now; h.latest.version != 0 {
			h.earlier.Push(h.latest)
		}
	} else if h.earlier.Len() > 0 && now-h.replacedAt > historyDuration {
		h.earlier.PopAll()
	}
	h.latest = historyEntry{version, view, now}
}

// FindVersion returns the view of a recently agreed version.
func (e *Endpoint) FindVersion(version uint64) (section.View, bool) {
	for _, entries := range [][]historyEntry{{e.history.latest}, e.history.earlier.Items()} {
		for _, entry := range slices.Backward(entries) {
			if entry.version == version && !entry.isExpired(e.engine.Clock.Now) && entry.view.IsReadable() {
				return entry.view, true
			}
		}
	}
	return section.View{}, false
}
