package tile

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// On a busy strip an agreed view is a round older than the tile's cells. The present sequences would require too much of the
// source, and the source must not claim them. A watch therefore notes them with each view that its endpoint sends, and raises them
// by the marks of the reply.

// notedViewCount covers a message that has crossed one of the neighbour.
const notedViewCount = 2

// stripSummary describes one state of a strip. marks has the complete sequences at a source, and otherwise the seen ones.
type stripSummary struct {
	marks    []coverage.Mark
	expiries section.ExpirySummary
}

// coveredStrip creates the reports of package coverage for one wide strip of a watched overlap.
type coveredStrip struct {
	strip     *section.Strip
	sequences *order.Strip
	reporter  coverage.Reporter
	isSource  bool
	// sent describes the endpoint's last views, the latest first.
	sent [notedViewCount]sentSummary
	// agreed and agreedDigest describe the strip in agreedVersion, unless that is 0.
	agreed        stripSummary
	agreedDigest  uint64
	agreedVersion uint64
	// marks is a buffer.
	marks []coverage.Mark
}

// sentSummary describes a strip at the store's change sequence, if isValid is set.
type sentSummary struct {
	stripSummary
	sequence uint64
	isValid  bool
}

// coveredStrips implements agreement.RoundObserver.
type coveredStrips []coveredStrip

func (w *Watch) listCoveredStrips(selection topology.Selection) coveredStrips {
	strips := selection.Covered
	if selection.IsSource {
		strips = selection.Delivered
	}
	covered := make(coveredStrips, len(strips))
	for index, strip := range strips {
		cells := w.tile.section.Strips[strip.Index]
		covered[index] = coveredStrip{strip: cells, sequences: w.tile.sequences.Find(cells), isSource: selection.IsSource}
	}
	return covered
}

func (strips coveredStrips) ObserveSentView(view section.View) {
	for index := range strips {
		c := &strips[index]
		latest := c.sent[notedViewCount-1]
		copy(c.sent[1:], c.sent[:])
		latest.marks, latest.sequence, latest.isValid = c.appendPresentMarks(latest.marks[:0]), view.Sequence, true
		latest.expiries.CopyFrom(c.strip.SummarizeExpiries())
		c.sent[0] = latest
	}
}

func (strips coveredStrips) ObserveAgreedView(version uint64, view section.View, groups order.Groups) {
	for index := range strips {
		strips[index].summarizeAgreedView(version, &view, groups)
	}
}

func (c *coveredStrip) appendPresentMarks(marks []coverage.Mark) []coverage.Mark {
	if c.isSource {
		return c.sequences.AppendComplete(marks)
	}
	return c.sequences.AppendSeen(marks)
}

func (c *coveredStrip) summarizeAgreedView(version uint64, view *section.View, groups order.Groups) {
	index := slices.IndexFunc(c.sent[:], func(sent sentSummary) bool { return sent.isValid && sent.sequence == view.Sequence })
	// A neighbour that has not begun the finalization sends cells without marks.
	if index < 0 || len(groups.Find(c.strip)) == 0 && view.HasJoinedCells(c.strip) {
		return
	}
	c.agreed.marks = append(c.agreed.marks[:0], c.sent[index].marks...)
	if c.isSource {
		c.agreed.marks = c.sequences.RaiseComplete(c.agreed.marks, groups.Find(c.strip))
	} else {
		c.agreed.marks = c.sequences.RaiseSeen(c.agreed.marks, groups.Find(c.strip))
	}
	c.agreed.expiries.CopyFrom(c.sent[index].expiries)
	c.agreed.expiries.AddJoinedCells(c.strip, view)
	c.agreedDigest, c.agreedVersion = view.Select([]*section.Strip{c.strip}).Digest.Low, version
}

// createReport describes an event with view, whose version is 0 unless it is agreed. Without a summary of that version, another
// overlap reports the tile's present cells, which include the view's, and a source whose cells have changed claims nothing.
func (c *coveredStrip) createReport(version uint64, view *section.View) coverage.Report {
	isCurrent := c.isSource && view.Digest == c.strip.GetDigest()
	switch {
	case version != 0 && version == c.agreedVersion && !isCurrent:
		return c.completeReport(c.agreedDigest, c.agreed)
	case c.isSource && !isCurrent:
		return c.completeReport(view.Digest.Low, stripSummary{})
	}
	c.marks = c.appendPresentMarks(c.marks[:0])
	return c.completeReport(c.strip.GetDigest().Low, stripSummary{c.marks, c.strip.SummarizeExpiries()})
}

func (c *coveredStrip) completeReport(digest uint64, summary stripSummary) coverage.Report {
	report := c.reporter.CreateReport(c.strip.Name, digest^c.strip.Definition, summary.marks)
	report.Definition, report.FieldVersion, report.ExpiryDigest = c.strip.Definition, c.strip.Tile.FieldVersion+1, summary.expiries.Digest
	if c.isSource {
		c.reporter.AddBounds(&report, summary.expiries.Bounds.FirstFresh)
	} else {
		c.reporter.AddBounds(&report, summary.expiries.Bounds.LastExpired)
	}
	return report
}
