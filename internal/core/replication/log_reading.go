package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// A reader outside the cluster copies the committed bytes of a log in pages, and then follows its end. Committed bytes have the same
// offsets in all later epochs, so its cursor stays valid at the next owner, unless:
//
//   - The log has been trimmed past the cursor. A busy log is rewritten every few seconds, so each page leaves a hold, which delays the
//     trim. The backups trim only after their owner. A hold ends with its owner epoch, after TrimHoldDuration, and at trimDelayBytes.
//   - The log is of another history: it was recreated, or restored from copies. The header must therefore list the cursor's epoch among
//     its ancestors, with all that the reader knows to be committed.

const (
	// TrimHoldDuration is the time within which a reader must read again. A reader that has ended delays trims for as long.
	TrimHoldDuration = 30 * time.Second
	// maxTrimHoldCount bounds the readers with a hold on one log. Further ones read without.
	maxTrimHoldCount = 16
)

// The reasons for which a cursor is invalid.
var (
	ErrCursorTrimmed   = errors.New("the log has been trimmed past the cursor")
	ErrCursorUnrelated = errors.New("the log does not descend from the epoch of the cursor")
)

// Cursor is a reader's position. The zero value is the start of the log.
type Cursor struct {
	// Epoch served the previous page, and BranchNonce tells it from one with that number in another history.
	Epoch       stored.Epoch
	BranchNonce uint64
	// Offset is the end of that page. CommitEnd was then the end of the committed records.
	Offset, CommitEnd uint64
}

// Page holds the bytes before Next.Offset, which need not be whole records.
type Page struct {
	Data       []byte
	Next       Cursor
	OwnerEpoch uint64
}

type trimHolds struct {
	holds []trimHold
	// expiryTimer lets an idle log be trimmed.
	expiryTimer timer.Timer
}

type trimHold struct {
	reader, offset uint64
	expiresAt      time.Duration
}

// ReadPage returns up to maxBytes of the committed log from cursor on, and moves the hold of reader to their end.
func (o *Owner) ReadPage(reader uint64, cursor Cursor, maxBytes uint64) (Page, error) {
	log, header := &o.log.log, &o.log.header
	switch {
	case cursor == Cursor{}:
		cursor.Offset = log.start
	case !continuesCursor(header, cursor) || cursor.CommitEnd > o.commitEnd || cursor.Offset > cursor.CommitEnd:
		return Page{}, ErrCursorUnrelated
	case cursor.Offset < log.start:
		return Page{}, ErrCursorTrimmed
	}
	end := cursor.Offset + min(o.commitEnd-cursor.Offset, maxBytes)
	o.holdTrim(reader, end)
	next := Cursor{Epoch: header.Epoch, BranchNonce: findBranch(header, header.Epoch.Number).Nonce, Offset: end, CommitEnd: o.commitEnd}
	return Page{Data: log.read(nil, cursor.Offset, end), Next: next, OwnerEpoch: o.ownerEpoch}, nil
}

func continuesCursor(header *stored.Header, cursor Cursor) bool {
	// A log's first branch also gives its earlier epochs a root branch.
	if cursor.BranchNonce != 0 && cursor.BranchNonce != findBranch(header, cursor.Epoch.Number).Nonce {
		return false
	}
	return header.Epoch == cursor.Epoch || slices.ContainsFunc(header.Ancestors, func(ancestor stored.Ancestor) bool {
		return ancestor.Epoch == cursor.Epoch && ancestor.Length >= cursor.CommitEnd
	})
}

func (o *Owner) holdTrim(reader, offset uint64) {
	now, h := o.host.Clock.Now, &o.trimHolds
	h.holds = slices.DeleteFunc(h.holds, func(hold trimHold) bool { return hold.reader == reader || hold.expiresAt <= now })
	if len(h.holds) < maxTrimHoldCount {
		h.holds = append(h.holds, trimHold{reader, offset, now + TrimHoldDuration})
	}
	if o.nextRetention != nil {
		o.log.markDirty()
	}
}

// isTrimHeld reports that a reader needs bytes before start. The log is then flushed again when that hold expires.
func (o *Owner) isTrimHeld(start uint64) bool {
	for _, hold := range o.trimHolds.holds {
		if hold.offset < start && hold.expiresAt > o.host.Clock.Now {
			o.trimHolds.expiryTimer.Set(hold.expiresAt)
			return true
		}
	}
	return false
}
