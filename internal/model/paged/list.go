// Package paged provides a list whose copies share the pages that they have not changed. A revision of the cluster state
// thus copies one pointer for each page of 64 tiles, and the pages that it changes.
package paged

import (
	"iter"
	"slices"
)

const pageSize = 64

// Element is a pointer to a value that is immutable once its list is shared.
type Element interface {
	comparable
	// GetRevision returns the revision of the value's last change.
	GetRevision() uint64
}

// List has a fixed length. The zero value is empty.
type List[E Element] struct {
	pages  []*page[E]
	length int
}

// page is immutable.
type page[E Element] struct {
	elements    []E
	maxRevision uint64
}

func newPage[E Element](elements []E) *page[E] {
	p := &page[E]{elements: elements}
	for _, element := range elements {
		p.maxRevision = max(p.maxRevision, element.GetRevision())
	}
	return p
}

// NewList returns a list of elements. It does not retain the slice.
func NewList[E Element](elements []E) List[E] {
	list := List[E]{length: len(elements)}
	for chunk := range slices.Chunk(elements, pageSize) {
		list.pages = append(list.pages, newPage(slices.Clone(chunk)))
	}
	return list
}

// Len returns the number of elements.
func (l List[E]) Len() int { return l.length }

// At returns the element at index.
func (l List[E]) At(index int) E { return l.pages[index/pageSize].elements[index%pageSize] }

// Clone returns a list on which Set does not affect l.
func (l List[E]) Clone() List[E] { return List[E]{slices.Clone(l.pages), l.length} }

// Set replaces the element at index, in a list from NewList or Clone that is not shared yet.
func (l List[E]) Set(index int, element E) {
	previous := l.pages[index/pageSize]
	next := &page[E]{slices.Clone(previous.elements), max(previous.maxRevision, element.GetRevision())}
	next.elements[index%pageSize] = element
	l.pages[index/pageSize] = next
}

// Values yields the elements in order.
func (l List[E]) Values() iter.Seq[E] {
	return func(yield func(E) bool) {
		for _, p := range l.pages {
			for _, element := range p.elements {
				if !yield(element) {
					return
				}
			}
		}
	}
}

// ToSlice returns a new slice of the elements.
func (l List[E]) ToSlice() []E { return slices.AppendSeq(make([]E, 0, l.length), l.Values()) }

// ListChangedAfter returns, in order, the elements whose revision is above revision.
func (l List[E]) ListChangedAfter(revision uint64) (changed []E) {
	for _, p := range l.pages {
		if p.maxRevision <= revision {
			continue
		}
		for _, element := range p.elements {
			if element.GetRevision() > revision {
				changed = append(changed, element)
			}
		}
	}
	return changed
}

// ListDifferentIndexes returns, in order, the indexes at which other, which must have the same length, has another pointer.
// Unlike ListChangedAfter, it also holds for lists of different histories.
func (l List[E]) ListDifferentIndexes(other List[E]) (indexes []int) {
	for pageIndex, p := range l.pages {
		otherPage := other.pages[pageIndex]
		if p == otherPage {
			continue
		}
		for offset, element := range p.elements {
			if element != otherPage.elements[offset] {
				indexes = append(indexes, pageIndex*pageSize+offset)
			}
		}
	}
	return indexes
}
