package agreement

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
)

// A floor above the sender's watermark records a delete, although neither the digest nor the watermark shows it. A bound
// therefore has HasSubtreeCells, HasHolderCells or a DepartureRevision only if each such floor is in the same message or in an acknowledged one.

// maxFloorBytes is the size of a message's floors at which no more are added.
const maxFloorBytes = 16 << 10

// floorBatch describes the floors that one message carries for link.
type floorBatch struct {
	link *treeLink
	// endIndex becomes link.nextFloorIndex when the message is acknowledged.
	endIndex  int
	isPartial bool
}

// appendFloors adds the floors that the due bounds need to cells, and their encodings to Engine.cells. They get
// the remainder of quotaBytes, but at least gossip.MinCellBytes, so that a busy backlog cannot starve them.
func (e *Endpoint) appendFloors(cells []*section.Cell, quotaBytes int) (_ []*section.Cell, batches []floorBatch) {
	g := e.engine
	remainingBytes := min(max(quotaBytes-len(g.cells), gossip.MinCellBytes), maxFloorBytes)
	for _, link := range e.dueLinks {
		if link.isJoinLink || !link.hasSubtreeCellsToSend() && !link.hasFinalCellsToSend() {
			continue
		}
		batch := floorBatch{link: link, endIndex: link.nextFloorIndex}
		for index, c := range link.tree.strip.ListUncoveredFloors(link.nextFloorIndex) {
			if batch.isPartial = e.received.ID == 0 || remainingBytes <= 0; batch.isPartial {
				break
			}
			remainingBytes -= section.EstimateCellSize(c)
			if batch.endIndex = index + 1; !slices.Contains(cells, c) {
				cells, g.cells = append(cells, c), section.AppendCell(g.cells, c, c.Register())
			}
		}
		if batch.isPartial || batch.endIndex > link.nextFloorIndex {
			batches = append(batches, batch)
		}
	}
	return cells, batches
}

// acknowledgeFloors records that the neighbour has joined batches, and sends the floors that they left out.
func acknowledgeFloors(batches []floorBatch) {
	for _, batch := range batches {
		if batch.link.nextFloorIndex = max(batch.link.nextFloorIndex, batch.endIndex); batch.isPartial {
			batch.link.send()
		}
	}
}
