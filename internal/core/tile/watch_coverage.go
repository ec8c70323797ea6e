package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/coverage"
	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// coveredStrip creates the reports of package coverage for one wide strip of a watched overlap.
type coveredStrip struct {
	strip     *section.Strip
	sequences *order.Strip
	reporter  coverage.Reporter
	isSource  bool
	// marks is a buffer, except at a source. There it holds the complete sequences as of the store's change markedAt.
	marks    []coverage.Mark
	markedAt uint64
	// expiryDigest and, at a source, firstFresh are those of the strip at markedAt.
	expiryDigest uint64
	firstFresh   []coverage.Bound
}

func (w *Watch) listCoveredStrips(selection topology.Selection) []coveredStrip {
	strips := selection.Covered
	if selection.IsSource {
		strips = selection.Delivered
	}
	covered := make([]coveredStrip, len(strips))
	for index, strip := range strips {
		cells := w.tile.section.Strips[strip.Index]
		covered[index] = coveredStrip{strip: cells, sequences: w.tile.sequences.Find(cells), isSource: selection.IsSource}
		covered[index].recordComplete()
	}
	return covered
}

func (c *coveredStrip) recordComplete() {
	c.marks, c.markedAt = c.sequences.AppendComplete(c.marks[:0]), c.strip.GetLastSequence()
	c.expiryDigest = c.strip.ExpiryDigest
	if c.isSource {
		c.firstFresh = append(c.firstFresh[:0], c.strip.GetExpiryBounds().FirstFresh...)
	}
}

func (c *coveredStrip) completeReport(digest, expiryDigest uint64, marks []coverage.Mark, bounds []coverage.Bound) coverage.Report {
	report := c.reporter.CreateReport(c.strip.Name, digest, marks)
	report.Definition, report.FieldVersion, report.ExpiryDigest = c.strip.Definition, c.strip.Tile.FieldVersion+1, expiryDigest
	c.reporter.AddBounds(&report, bounds)
	return report
}

// createReport describes an event with view. For another overlap, it describes the tile's present cells, which include the view's.
// A source must not claim more than view has, so one whose cells have changed since uses the sequences from an earlier event.
func (c *coveredStrip) createReport(view *section.View) coverage.Report {
	if !c.isSource {
		c.marks = c.sequences.AppendSeen(c.marks[:0])
		return c.completeReport(c.strip.GetDigest().Low^c.strip.Definition, c.strip.ExpiryDigest, c.marks, c.strip.GetExpiryBounds().LastExpired)
	}
	digest, isCurrent := view.Digest.Low^c.strip.Definition, view.Digest == c.strip.GetDigest()
	if isCurrent {
		c.recordComplete()
	} else if view.Sequence < c.markedAt {
		return c.completeReport(digest, 0, nil, nil)
	}
	report := c.completeReport(digest, c.expiryDigest, c.marks, c.firstFresh)
	if !isCurrent {
		c.recordComplete()
	}
	return report
}
