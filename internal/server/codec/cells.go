package codec

import (
	"cmp"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// cellOverheadBytes approximates the names, tags and lengths that encoding adds to a cell.
const cellOverheadBytes = 32

// maxCellTextBytes bounds the text of one cell in the responses that must stay below 4 MiB. Each of a
// strip's tiles may contribute a conflict of 64 KiB.
const maxCellTextBytes = 256 << 10

// EstimateSize approximates the encoded size of cells. A register counts twice, because a cell of an
// overlap holds its value in two coordinate systems.
func EstimateSize(cells []node.Cell) int {
	size := 0
	for index := range cells {
		size += cellOverheadBytes + len(cells[index].Name) + 2*len(cells[index].Register)
	}
	return size
}

// sortCells returns the cells of one tile in order of strip, field and key. The node may share cells
// among results, so they stay as they are.
func sortCells(cells []node.Cell) []*node.Cell {
	sorted := make([]*node.Cell, len(cells))
	for index := range cells {
		sorted[index] = &cells[index]
	}
	slices.SortFunc(sorted, compareCells)
	return sorted
}

func compareCells(a, b *node.Cell) int {
	if a.Strip == b.Strip && a.Field.ID == b.Field.ID { // each topology has its own Field values, and a cell keeps its first
		return strings.Compare(a.Name, b.Name)
	}
	return cmp.Or(a.Strip.Index-b.Strip.Index, strings.Compare(a.Field.Name, b.Field.Name))
}

// appendCell appends a sheaf.v1.Cell as the given field, with overlap values unless overlap is nil.
// It omits the values of the conflicts beyond textLimit bytes of text.
func appendCell(buffer []byte, field tag, content *node.Cell, overlap *topology.LocalOverlap, textLimit int) (_ []byte, hasConflicts bool) {
	buffer, start := beginMessage(buffer, field)
	buffer = appendString(buffer, tagCellStrip, content.Strip.Name)
	buffer = appendString(buffer, tagCellField, content.Field.Name)
	buffer = appendString(buffer, tagCellKey, content.Name)
	var storage [2]cell.Sibling
	siblings := content.Strip.AppendSiblings(storage[:0], content.Field, content.Register)
	textBytes := 0
	for index := range siblings {
		if value := siblings[index].Value; value.Kind == cell.KindText {
			textBytes += len(value.Text())
		}
		if index == 0 {
			buffer = appendSibling(buffer, &cellTags, content, &siblings[0], overlap)
			continue
		}
		var conflictStart int
		buffer, conflictStart = beginMessage(buffer, tagCellConflicts)
		if sibling := &siblings[index]; textBytes > textLimit && sibling.Value.Kind == cell.KindText {
			buffer = appendFlag(appendSiblingMetadata(buffer, &conflictTags, sibling), tagConflictOmitted, true)
		} else {
			buffer = appendSibling(buffer, &conflictTags, content, sibling, overlap)
		}
		buffer = endMessage(buffer, conflictStart)
	}
	hasConflicts = len(siblings) > 1
	if hasConflicts && content.Field.SupersedesOwn {
		spread := content.Field.ComputeSpread(siblings)
		if spread > 0 {
			buffer = appendDouble(buffer, tagCellSpread, spread)
		}
		hasConflicts = spread > content.Field.Tolerance
		buffer = appendFlag(buffer, tagCellWithinTolerance, !hasConflicts)
	}
	return endMessage(appendFlag(buffer, tagCellSettled, content.IsSettled), start), hasConflicts
}

func appendSibling(buffer []byte, tags *siblingTags, content *node.Cell, sibling *cell.Sibling, overlap *topology.LocalOverlap) []byte {
	buffer = appendSiblingMetadata(buffer, tags, sibling)
	if sibling.Value.Kind == cell.KindDeleted {
		return appendFlag(buffer, tags.deleted, true)
	}
	buffer = appendValue(buffer, tags.value, sibling.Value)
	if overlap != nil {
		buffer = appendValue(buffer, tags.overlapValue, overlap.Restrict(content.Strip, content.Field, sibling.Value))
	}
	return buffer
}

// appendSiblingMetadata appends the fields that do not depend on the value.
func appendSiblingMetadata(buffer []byte, tags *siblingTags, sibling *cell.Sibling) []byte {
	buffer = appendVersion(buffer, tags.version, sibling.Timestamp, sibling.Origin)
	return appendUnlessZero(appendFlag(buffer, tags.expired, sibling.IsExpired), tags.observedAt, sibling.ObservedAtMs)
}

func appendValue(buffer []byte, field tag, value cell.Value) []byte {
	buffer, start := beginMessage(buffer, field)
	switch value.Kind {
	case cell.KindInteger:
		buffer = appendVarint(buffer, tagValueInteger, uint64(value.Integer()))
	case cell.KindNumber:
		buffer = appendDouble(buffer, tagValueNumber, value.Number())
	default:
		buffer = appendString(buffer, tagValueText, value.Text())
	}
	return endMessage(buffer, start)
}

func appendVersion(buffer []byte, field tag, timestamp uint64, origin string) []byte {
	buffer, start := beginMessage(buffer, field)
	buffer = appendVarint(buffer, tagVersionTimestamp, timestamp)
	return endMessage(appendString(buffer, tagVersionOrigin, origin), start)
}
