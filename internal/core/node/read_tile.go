package node

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A page ends at either limit. maxPageBytes keeps a response below gRPC's default of 4 MiB.
const (
	maxPageCells = 10_000
	maxPageBytes = 1 << 20
)

// tileRead is a ReadTileRequest that waits for the rounds of its overlaps.
type tileRead struct {
	node    *Node
	request *ReadTileRequest
	// isListed marks, by strip index, the strips that are read whole.
	isListed []bool
	// outcomes is indexed by overlap, and is nil for those that carry no requested strip.
	outcomes     []*agreement.Outcome
	pendingCount int
	// source, unless nil, is the agreed view from which every cell is taken.
	source *section.View
}

// ReadTile submits a read of one tile.
func (n *Node) ReadTile(request *ReadTileRequest) {
	err := n.checkServing()
	if err == nil && request.Page != (Page{}) && request.Page.Incarnation != n.incarnation {
		err = newRefusal(CodeAborted, "page_token was issued before node %q restarted; read again from the first page", n.config.Topology.Self.Name)
	}
	if err != nil {
		request.Done(TileResult{}, err)
		return
	}
	tile := request.Tile
	r := &tileRead{node: n, request: request, isListed: make([]bool, len(tile.Strips)), outcomes: make([]*agreement.Outcome, len(tile.Overlaps)), pendingCount: 1}
	for _, strip := range r.listWholeStrips() {
		r.isListed[strip.Index] = true
		r.readOverlaps(strip)
	}
	for _, key := range request.Keys {
		r.readOverlaps(key.Strip)
	}
	r.completeOne()
}

func (r *tileRead) listWholeStrips() []*topology.LocalStrip {
	if len(r.request.Strips)+len(r.request.Keys) == 0 {
		return r.request.Tile.Strips
	}
	return r.request.Strips
}

func (r *tileRead) readOverlaps(strip *topology.LocalStrip) {
	for _, overlap := range strip.Overlaps {
		if r.outcomes[overlap.Index] != nil {
			continue
		}
		edge := r.node.engine.GetEdge(overlap)
		if r.request.IsLocal {
			r.outcomes[overlap.Index] = describeLocally(edge)
			continue
		}
		result := new(agreement.Outcome)
		r.outcomes[overlap.Index] = result
		r.pendingCount++
		edge.Read(r.request.Timeout, func(outcome *agreement.Outcome) {
			*result = *outcome
			r.node.countRead(outcome)
			r.completeOne()
		})
	}
}

func (r *tileRead) completeOne() {
	if r.pendingCount--; r.pendingCount == 0 {
		r.node.pages.addRead(r)
	}
}

// finish answers the read, and returns the number of cells in its page.
func (r *tileRead) finish() (cellCount int) {
	var result TileResult
	for index, outcome := range r.outcomes {
		if outcome == nil {
			continue
		}
		if outcome.Version != 0 && !outcome.View.IsReadable() {
			*outcome = agreement.Outcome{Reason: agreement.ReasonTimeout}
		}
		result.Overlaps = append(result.Overlaps, describeOutcome(r.node.engine.GetEdge(r.request.Tile.Overlaps[index]), outcome))
	}
	r.chooseSource(result.Overlaps)
	if r.request.Page == (Page{}) {
		r.addKeys(&result)
	}
	r.addPage(&result)
	r.request.Done(result, nil)
	return len(result.Cells)
}

// chooseSource picks one state for the whole page, so that it shows a write request entirely or not
// at all. That is the agreed version if everything requested belongs to one overlap alone, which leaves
// no cell unsettled however often it is written, and the tile's current state otherwise. The agreed
// version of a wide strip will not do: the neighbour may have got part of a later request by broadcast.
func (r *tileRead) chooseSource(overlaps []OverlapState) {
	if len(overlaps) != 1 || overlaps[0].Status != StatusAgreed {
		return
	}
	for _, strip := range r.listWholeStrips() {
		if len(strip.Members) != 2 {
			return
		}
	}
	for _, key := range r.request.Keys {
		if len(key.Strip.Members) != 2 {
			return
		}
	}
	r.source = &r.outcomes[overlaps[0].Overlap.Index].View
}

// describe returns the cell of key, which is c or, if c is nil, absent.
func (r *tileRead) describe(key Key, c *section.Cell) Cell {
	described := Cell{Key: key, IsSettled: true}
	if c != nil && r.source != nil {
		described.Register = r.source.GetRegister(c)
	} else if c != nil {
		described.Register = c.Current().Register
	}
	for _, overlap := range key.Strip.Overlaps {
		outcome := r.outcomes[overlap.Index]
		described.IsSettled = described.IsSettled && outcome.Version != 0 && (c == nil || outcome.View.GetRegister(c) == described.Register)
	}
	return described
}

func (r *tileRead) addKeys(result *TileResult) {
	isAdded := make(map[Key]bool, len(r.request.Keys))
	for _, key := range r.request.Keys {
		described := r.describe(key, r.node.findCell(key))
		if !isAdded[key] && (described.Register == "" || !r.isListed[key.Strip.Index]) {
			result.Cells, isAdded[key] = append(result.Cells, described), true
		}
	}
}

func (r *tileRead) addPage(result *TileResult) {
	strips, page, byteCount := r.node.store.Tiles[r.request.Tile.Index].Strips, r.request.Page, 0
	cellCount := 0
	for index, strip := range strips {
		if r.isListed[index] {
			cellCount += len(strip.Cells)
		}
	}
	result.Cells = slices.Grow(result.Cells, min(cellCount, maxPageCells))
	for ; int(page.StripIndex) < len(strips); page.StripIndex, page.CellIndex = page.StripIndex+1, 0 {
		for cells := strips[page.StripIndex].Cells; r.isListed[page.StripIndex] && int(page.CellIndex) < len(cells); page.CellIndex++ {
			if len(result.Cells) >= maxPageCells+len(r.request.Keys) || byteCount >= maxPageBytes {
				result.NextPage = Page{r.node.incarnation, page.StripIndex, page.CellIndex}
				return
			}
			c := section.GetPrefetched(cells, int(page.CellIndex))
			if described := r.describe(describeCell(c, "").Key, c); described.Register != "" {
				result.Cells, byteCount = append(result.Cells, described), byteCount+len(c.Key)+len(described.Register)
			}
		}
	}
}
