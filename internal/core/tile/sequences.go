package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
)

func (t *ownedTile) startSequences() {
	t.sequences.MaxStagedBytes = t.host.MaxStagedBytes
	t.sequences.Start(orderOwner{t}, t.host.Clock)
	t.followClusterVersion()
	t.applyLoggedViews()
	if t.lost.isEpochOfAcceptance || t.host.Logs.GetLog(t.section.ID).IsDataLossAccepted() {
		t.sequences.CoverLostWrites()
	}
}

// followClusterVersion marks the writes to wide strips, and enforces their order, from the beginning of the finalization on.
func (t *ownedTile) followClusterVersion() {
	if t.host.usesMarks() {
		t.sequences.EnableWideStrips()
		t.sequences.Enforce()
	}
}

func (h *Host) usesMarks() bool { return h.isLatched || h.isOrdered() }

func (h *Host) isOrdered() bool {
	return h.Installed.Local.ClusterVersion.Supports(version.OrderedAgreement)
}

// FollowLatch must run in each flush before the endpoints send, because any goroutine may set the latch. A reply to a latched
// neighbour then has no version for a view with a gap.
func (h *Host) FollowLatch() {
	if h.isLatched || !h.Node.IsLatched() {
		return
	}
	h.isLatched = true
	for t := range h.listOwnedTiles() {
		t.followClusterVersion()
	}
}

// HasProvedWrites returns that field of wire.Report.
func (h *Host) HasProvedWrites() bool {
	if !h.isLatched || h.isOrdered() {
		return false
	}
	for t := range h.listOwnedTiles() {
		if !t.sequences.HasProvedEarlierWrites() {
			return false
		}
	}
	return true
}

// orderOwner implements order.Owner.
type orderOwner struct{ *ownedTile }

func (t orderOwner) AppendEmptyRecord() { t.Append([]byte{byte(stored.RecordCells)}, ignoredOutcome{}) }

func (t orderOwner) HasUnloggedCells(strip *section.Strip) bool {
	return t.strips[strip.Index].unloggedCount > 0
}

// MayHaveWritten includes the tile's earlier memberships, whose writes P3(d) orders before those of the present one.
func (t orderOwner) MayHaveWritten(strip *section.Strip) bool {
	return strip.HasFormerCells() || !t.purger.NeedsCutoff(strip) && (len(strip.Cells) > 0 || strip.Watermark > 0)
}

func (t orderOwner) IsRejoining(strip *section.Strip) bool { return t.isRejoining(strip.LocalStrip) }

func (t orderOwner) CollectAllViews(strip *section.Strip) { t.GetTree(strip).CollectAllViews() }

func (t orderOwner) HasAllViews(strip *section.Strip) bool { return t.GetTree(strip).HasAllViews() }

func (t orderOwner) HandleProgress(strip *section.Strip) { t.endpoints.HandleProgress(strip) }

func (t orderOwner) PushMarks(strip *section.Strip) { t.endpoints.PushMarks(strip) }

func (t orderOwner) RequestMarks(strip *section.Strip) { t.endpoints.RequestMarks(strip) }

func (t orderOwner) LearnWithheld(strip *section.Strip, updates []section.Update, marks order.Marks) {
	t.learnReadyBroadcast(updates, makeGroups(strip, marks), func() {})
}

func (t orderOwner) SuspectLoss(strip *section.Strip) {
	t.host.Broadcaster.SuspectLoss(strip.LocalStrip)
}

func makeGroups(strip *section.Strip, marks order.Marks) order.Groups {
	if len(marks) == 0 {
		return nil
	}
	return order.Groups{{Strip: strip, Marks: marks}}
}
