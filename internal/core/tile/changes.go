package tile

import (
	"errors"
	"math"

	"github.com/sarnhold-transit/sheafstore/internal/core/changes"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// resetIntervalBytes bounds what a resumed stream decompresses again, while the log is retained. A reset costs about 1 KiB.
const resetIntervalBytes = 64 << 10

// changeLog is what a tile's log says for package changes.
type changeLog struct {
	lease   changes.Lease
	notices changes.Notices
}

func (c *tileContent) loadChangeLease(record *stored.Record) { c.changes.lease.Load(record) }

func (c *tileContent) loadExpiryNotices(record *stored.Record) {
	if c.expiry != nil {
		c.changes.notices.Load(record)
	}
}

// RetainsTrimmedLog implements replication.Retaining.
func (t *ownedTile) RetainsTrimmedLog() bool { return t.changes.lease.IsActive() }

func (t *ownedTile) startChanges() {
	h := t.host
	t.changes.lease.Start(changesOwner{t}, h.Clock, h.Random, h.ChangeRetention)
	t.changes.notices.Start(changesOwner{t}, h.Clock)
}

func (t *ownedTile) stopChanges() {
	t.changes.lease.Stop()
	t.changes.notices.Stop()
}

// restateChangeLease begins a log rewrite. The log of a restored tile begins with the snapshot's cells, which no stream sends.
func (t *ownedTile) restateChangeLease() {
	installed, tile := t.host.Installed, t.section.LocalTile
	route := installed.Local.GetRoute(tile.ID)
	isAdded := route != nil && route.CreatedRevision != 0 && !installed.State.IsRestoredTile(tile)
	gainedAt, hasGainedLabel := t.GetLabelGainTime()
	switch {
	case !installed.Local.ClusterVersion.Supports(version.Changes):
		t.changes.lease.Restate()
	case isAdded && t.GetLogStart() == 0:
		t.changes.lease.BeginBeforeFirstTrim()
	case hasGainedLabel:
		t.changes.lease.RestateAfterLabelGain(gainedAt)
	default:
		t.changes.lease.Restate()
	}
}

// getWriter returns the token's name for the record of request.
func (h *Host) getWriter(request *WriteRequest) string {
	if request.Token == "" || !h.Installed.Local.ClusterVersion.Supports(version.Changes) {
		return ""
	}
	return request.Token
}

// changesOwner implements changes.Owner.
type changesOwner struct{ *ownedTile }

func (t changesOwner) AppendRecord(record *stored.Record, done func(error)) {
	if record.Type == stored.RecordChangeLease {
		t.resetCompression()
	}
	t.Append(record.Append(nil), finishFunc(done))
}

func (t changesOwner) GetResetOffset() uint64 {
	if t.resetOffset < t.CommitEnd() {
		return max(t.resetOffset, t.GetLogStart())
	}
	return t.GetLogStart()
}

// ReadChanges is changes.Reader.Read for the tile of route. In place of changes.ErrOwnerLost, it fails with an *Error.
func (h *Host) ReadChanges(route *topology.Route, reader *changes.Reader, maxBytes int) (changes.Page, error) {
	local, t := h.Installed.Local, h.tiles[route.ID]
	switch {
	case t == nil && local.TilesByID[route.ID] != nil:
		return changes.Page{}, h.Node.NewNotOwnerError(local.TilesByID[route.ID])
	case t == nil || h.Installed.State.IsRestoring():
		return changes.Page{}, h.newRedirection("node %q does not own tile %q", local.Self.Name, route.Tile)
	case !local.ClusterVersion.Supports(version.Changes):
		return changes.Page{}, NewRefusal(CodeUnavailable, "node %q has not installed the finalization yet", local.Self.Name)
	}
	page, err := reader.Read(&t.changes.lease, maxBytes)
	if errors.Is(err, changes.ErrOwnerLost) {
		return page, NewRefusal(CodeUnavailable, "node %q, tile %q: %v", local.Self.Name, route.Tile, err)
	}
	page.MayLackChanges = t.lost.acceptedTimestamp > verifiedTimestamp || t.producers.IsRecreated()
	if page.MayLackChanges && reader.LabelRevision != 0 && t.mayHaveLostChangesSinceLabel(reader.LabelRevision) {
		page.SkipsChanges = true
	}
	page.Tile, page.Local = t.section.LocalTile, t.section.Local
	return page, err
}

// mayHaveLostChangesSinceLabel takes a tile that has had a loss. It is false if the tile has gained no label from minRevision on,
// or only one that this process has seen arrive after the loss.
func (t *ownedTile) mayHaveLostChangesSinceLabel(minRevision uint64) bool {
	gainedAt, isObserved := t.GetLabelGainTime()
	offset, clock := t.FindLabelGainOffset(minRevision), t.host.Clock
	followsLoss := isObserved && offset > 0 && t.lost.acceptedTimestamp+uint64((clock.Now-gainedAt).Microseconds()) < clock.Wall
	return offset != math.MaxUint64 && !followsLoss
}
