package changes

import (
	"errors"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/retention"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// confirmationInterval bounds the time for which a reader waits at a deposed owner. Heartbeats confirm an owner more often.
const confirmationInterval = time.Second

// ErrOwnerLost ends a Reader whose owner epoch has ended or cannot be confirmed. A new one continues at its cursor.
var ErrOwnerLost = errors.New("the owner has changed or cannot be confirmed")

// Page holds the next committed bytes of a log, which need not be whole records. It is immutable.
type Page struct {
	Data []byte
	// Offset is that of Data. The first page begins at a reset point.
	Offset, LogID uint64
	// FirstEnd is the end of the committed records when the reader began.
	FirstEnd uint64
	// HasMore reports that committed bytes follow.
	HasMore bool
	// SkipsChanges reports that the first page of a Reader without a cursor may follow changes which its consumer must get: those that an
	// absent replica retains, or those since Start.LabelRevision.
	SkipsChanges bool
	// MayLackChanges reports that the tile has gone on after a loss of committed records, at an unknown offset.
	MayLackChanges bool
	// Tile and Local name the strips and fields.
	Tile  *topology.LocalTile
	Local *topology.Local
}

// Start says where a stream begins: after Cursor unless that is zero, or else with the next change or the oldest retained one.
type Start struct {
	Cursor    Cursor
	IsFromNow bool
	// TrimmedOffset is that of a cursor which was trimmed, or 0. Another replica may retain changes before it, which are left out.
	TrimmedOffset uint64
	// WaitsForReplicas is retention.OldestSearch.RefusesGaps.
	WaitsForReplicas bool
	// LabelRevision, unless 0, is the lowest revision at which a label may have brought the tile into the consumer's scope.
	LabelRevision uint64
}

// Reader copies the log of one owner epoch. Only the event loop may use it.
type Reader struct {
	Start
	// lease is nil until the first Read.
	lease                                *Lease
	isConfirming, isConfirmed, hasFailed bool
	// firstEnd is 0 until offset is set.
	offset, firstEnd uint64
	search           retention.OldestSearch
	skipsChanges     bool
}

// Read returns the next bytes, or none if it must be called again later. lease is that of the tile's present owner epoch.
// It fails with ErrOwnerLost, ErrOtherHistory or retention.ErrTrimmed, and must then not be called again.
func (r *Reader) Read(lease *Lease, maxBytes int) (page Page, err error) {
	if r.lease == nil {
		r.lease, r.search.RefusesGaps = lease, r.WaitsForReplicas
		if r.TrimmedOffset > 0 {
			// A start before it would lead into the same gap again.
			r.search.Offset, r.search.IsWithinRecord = r.TrimmedOffset-1, true
		}
	}
	if r.lease != lease || r.hasFailed {
		return Page{}, ErrOwnerLost
	}
	r.confirmIfDue()
	if !r.isConfirmed || !lease.renew() {
		return Page{}, nil
	}
	if r.firstEnd == 0 {
		err = r.findStart()
	}
	if err == nil && r.offset < lease.owner.CommitEnd() {
		page = Page{Offset: r.offset, LogID: lease.committed.LogID, FirstEnd: r.firstEnd, SkipsChanges: r.skipsChanges}
		page.Data, err = lease.owner.ReadRetained(r.offset, maxBytes, r.WaitsForReplicas)
		r.offset += uint64(len(page.Data))
		page.HasMore = r.offset < lease.owner.CommitEnd()
	}
	if errors.Is(err, retention.ErrCopying) {
		return Page{}, nil
	}
	return page, err
}

func (r *Reader) confirmIfDue() {
	owner, now := r.lease.owner, r.lease.clock.Now
	if r.isConfirming || r.isConfirmed && owner.IsConfirmedSince(uint64(max(now-confirmationInterval, 0))) {
		return
	}
	r.isConfirming = true
	owner.Confirm(func(isConfirmed bool) {
		r.isConfirming, r.isConfirmed, r.hasFailed = false, isConfirmed, !isConfirmed
	})
}

func (r *Reader) findStart() (err error) {
	owner := r.lease.owner
	switch {
	case r.Cursor != Cursor{}:
		if r.Cursor.LogID != r.lease.committed.LogID || r.Cursor.Offset > owner.CommitEnd() {
			return ErrOtherHistory
		}
		r.offset = r.Cursor.ResetOffset
	case r.IsFromNow:
		r.offset = owner.GetResetOffset()
	default:
		r.offset, err = owner.FindOldestOffset(&r.search)
		r.skipsChanges = r.search.HasSkippedReplica || r.LabelRevision != 0 && r.offset > owner.FindLabelGainOffset(r.LabelRevision)
	}
	if err == nil {
		r.firstEnd = owner.CommitEnd()
	}
	return err
}
