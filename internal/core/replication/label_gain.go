package replication

import (
	"math"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile that gains a label enters the streams of that label's tokens, whose consumers must get its changes from then on. Nothing in the
// log marks that moment, so each replica remembers it while its process runs. All revisions here are those of topology documents.

// labelGain describes the last revision at which a tile may have gained a label.
type labelGain struct {
	// No label was gained after previousRevision and before revision.
	previousRevision, revision uint64
	// If isObserved, the replica installed revision at the time observedAt, when its log was committed up to offset.
	// Otherwise revision is the first that the replica has known, and offset is 0.
	isObserved bool
	observedAt time.Duration
	offset     uint64
}

// recordLabelGain follows the replacement of the route old, which may be nil, by that of another topology document.
func (l *Log) recordLabelGain(old *topology.Route) {
	h := l.host
	if !h.isStarted || old == nil || l.route == nil || l.labelGain.revision == 0 {
		l.labelGain = labelGain{revision: h.Topology.DocumentRevision}
		return
	}
	for name, text := range l.route.Labels {
		if oldText, exists := old.Labels[name]; !exists || oldText != text {
			offset, _ := l.GetCommitEnd()
			l.labelGain = labelGain{l.labelGain.revision, h.Topology.DocumentRevision, true, h.Clock.Now, offset}
			return
		}
	}
}

// GetLabelGainTime returns when the tile last gained a label, and false unless this process has observed that.
func (o *Owner) GetLabelGainTime() (time.Duration, bool) {
	return o.log.labelGain.observedAt, o.log.labelGain.isObserved
}

// FindLabelGainOffset returns an offset that precedes every change since the tile gained a label at minRevision or later.
// It returns math.MaxUint64 if the tile has gained none.
func (o *Owner) FindLabelGainOffset(minRevision uint64) uint64 {
	switch gain := &o.log.labelGain; {
	case gain.revision < minRevision:
		return math.MaxUint64
	case gain.previousRevision < minRevision:
		return gain.offset
	}
	return 0
}
