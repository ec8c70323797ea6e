package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/prefetch"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// The functions here load what an exchange reads, as package prefetch describes.

const (
	// exchangeBatchSize exchanges read about 200 kB.
	exchangeBatchSize = 32
	// maxPrefetchedCellCount limits the cells of one backlog. copyBacklog has enough to do for a longer one.
	maxPrefetchedCellCount = 4
)

// prefetchBuffers holds the scratch buffers of prefetchExchanges.
type prefetchBuffers struct {
	sides []*Endpoint
	// copies points to the elements of the neighbours' section.Strip.Cells that the backlogs will change.
	copies []**section.Cell
}

func (e *Endpoint) prefetchFields() {
	prefetch.LoadFields(&e.Overlap, &e.nextID)
	prefetch.LoadFields(&e.hasUnsentCells, &e.renewalBeganAt)
	prefetch.LoadObject(&e.isOffering)
}

// mayAgreeLocally is false for most endpoints that agreeLocally will refuse.
func (e *Endpoint) mayAgreeLocally() bool {
	return e.opposite != nil && e.incoming == requestNone && e.outgoing == requestNone
}

// prefetchExchanges loads both sides of endpoints, and the first cells that an exchange within the node would copy.
func (l *localExchange) prefetchExchanges(endpoints []*Endpoint) {
	for _, e := range endpoints {
		e.prefetchFields()
	}
	for _, e := range endpoints {
		// An endpoint that waits for a reply has little to do.
		if !e.isDirty || e.outgoing == requestUrgent && !e.isReplyPending() {
			continue
		}
		l.sides = append(l.sides, e)
		if e.mayAgreeLocally() {
			e.opposite.prefetchFields()
			l.sides = append(l.sides, e.opposite)
		}
	}
	for _, e := range l.sides {
		prefetch.LoadObject(&e.Overlap.Index)
		prefetch.LoadObject(e.neighbour)
		prefetch.LoadSlice(e.backlog.Strips)
		prefetch.LoadSlice(e.subscriptions)
		prefetch.LoadSlice(e.cursors)
		e.backlog.PrefetchEntries()
		e.history.earlier.PrefetchEnds()
	}
	for _, e := range l.sides {
		for _, strip := range e.backlog.Strips {
			prefetch.LoadObject(strip)
		}
		if len(e.subscriptions) > 0 {
			prefetch.LoadObject(e.subscriptions[0])
		}
	}
	for _, e := range l.sides {
		if len(e.subscriptions) > 0 {
			e.subscriptions[0].subscriber.PrefetchOverlap(e)
		}
		for _, strip := range e.backlog.Strips {
			e.tile.tracker.PrefetchStrip(strip)
		}
		if e.mayAgreeLocally() && len(e.opposite.backlog.Strips) == len(e.backlog.Strips) {
			l.locateCopies(e)
		}
	}
	for _, element := range l.copies {
		prefetch.LoadObject(*element)
	}
	for _, element := range l.copies {
		(*element).PrefetchContent()
	}
	clear(l.sides)
	clear(l.copies)
	l.sides, l.copies = l.sides[:0], l.copies[:0]
}

// locateCopies extends copies for the backlog of e, whose opposite must have as many strips.
func (l *localExchange) locateCopies(e *Endpoint) {
	l.cells = e.backlog.AppendFirstCells(l.cells, maxPrefetchedCellCount)
	for _, c := range l.cells {
		if order.IsWide(c.Strip) {
			continue
		}
		target := e.opposite.backlog.Strips[slices.Index(e.backlog.Strips, c.Strip)]
		target.PrefetchChanges()
		e.opposite.tile.owner.PrefetchStrip(target)
		if element := target.LocateCopy(c); element != nil {
			prefetch.LoadObject(element)
			l.copies = append(l.copies, element)
		}
	}
	l.releaseCells()
}
