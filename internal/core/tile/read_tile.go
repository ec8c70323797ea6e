package tile

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A page ends at either limit. maxPageBytes keeps a response below gRPC's default of 4 MiB.
const (
	maxPageCells = 10_000
	maxPageBytes = 1 << 20
)

// tileRead is a ReadTileRequest that waits for the rounds of its overlaps.
type tileRead struct {
	pendingRead
	host    *Host
	content *tileContent
	request *ReadTileRequest
	// isListed marks, by strip index, the strips that are read whole.
	isListed []bool
	// outcomes is indexed by overlap, and is nil for those that carry no requested strip.
	outcomes []*agreement.Outcome
	// outcomeStorage backs those of a read of the whole tile.
	outcomeStorage []agreement.Outcome
	// source, unless nil, is the agreed view from which every cell is taken.
	source *section.View
}

// ReadTile submits a read of one tile.
func (h *Host) ReadTile(request *ReadTileRequest) {
	tile, t := request.Tile, h.getTile(request.Tile)
	r := &tileRead{host: h, request: request, isListed: make([]bool, len(tile.Strips)), outcomes: make([]*agreement.Outcome, len(tile.Overlaps))}
	if t == nil {
		h.readReplica(tile, request.Consistency, request.Page.Incarnation, func(content *tileContent, err error) {
			if err != nil {
				request.Done(ReadTileResult{}, err)
			} else if r.selectStrips(content) {
				h.pages.addRead(r)
			}
		})
		return
	}
	if !r.selectStrips(&t.tileContent) {
		return
	}
	r.begin(t, request.Consistency, request.Timeout, func() { h.pages.addRead(r) })
	for index, outcome := range r.outcomes {
		if endpoint := t.endpoints.Endpoints[index]; outcome != nil && request.IsLocal {
			*outcome = agreement.Outcome{Reason: agreement.ReasonLocalRead, Estimate: endpoint.EstimateResidual()}
		} else if outcome != nil {
			r.readEndpoint(endpoint, request.Timeout, outcome)
		}
	}
	r.completeOne()
}

// selectStrips marks the strips and overlaps of the request. It fails the read if the page belongs to other content.
func (r *tileRead) selectStrips(content *tileContent) bool {
	request := r.request
	if r.content = content; request.Page != (Page{}) && request.Page.Incarnation != content.id {
		request.Done(ReadTileResult{}, NewRefusal(CodeAborted, "page_token was issued before tile %q changed its owner or restarted; read again from the first page", request.Tile.Name))
		return false
	}
	if len(request.Strips)+len(request.Keys) == 0 {
		r.outcomeStorage = make([]agreement.Outcome, len(r.outcomes))
	}
	for _, strip := range r.listWholeStrips() {
		r.isListed[strip.Index] = true
		r.selectOverlaps(strip)
	}
	content.followTopology()
	for index, key := range request.Keys {
		field := content.findField(key)
		if field == nil {
			request.Done(ReadTileResult{}, content.newUndefinedFieldError(key))
			return false
		}
		if field != key.Field {
			request.Keys[index].Field = field
		}
		r.selectOverlaps(key.Strip)
	}
	return true
}

func (r *tileRead) listWholeStrips() []*topology.LocalStrip {
	if len(r.request.Strips)+len(r.request.Keys) == 0 && !r.request.IsProbe {
		return r.request.Tile.Strips
	}
	return r.request.Strips
}

func (r *tileRead) selectOverlaps(strip *topology.LocalStrip) {
	for _, overlap := range strip.Overlaps {
		switch {
		case r.outcomes[overlap.Index] != nil:
		case r.outcomeStorage != nil:
			r.outcomes[overlap.Index] = &r.outcomeStorage[overlap.Index]
		default:
			r.outcomes[overlap.Index] = new(agreement.Outcome)
		}
	}
}

func (r *tileRead) checkReadable() error {
	if r.tile != nil {
		if err := r.checkAnswerable(); err != nil {
			return err
		}
	}
	for _, key := range r.request.Keys {
		if err := r.content.checkRejoined(r.request.Consistency, key.Strip); err != nil {
			return err
		}
	}
	return r.content.checkRejoined(r.request.Consistency, r.listWholeStrips()...)
}

// finish answers the read, and returns the number of cells in its page.
func (r *tileRead) finish() (cellCount int) {
	var result ReadTileResult
	if err := r.checkReadable(); err != nil {
		r.request.Done(result, err)
		return 0
	}
	result.Overlaps = make([]OverlapState, 0, len(r.outcomeStorage))
	for index, outcome := range r.outcomes {
		if outcome != nil && r.tile == nil {
			result.Overlaps = append(result.Overlaps, describeUnconfirmed(r.request.Tile.Overlaps[index]))
		} else if outcome != nil {
			result.Overlaps = append(result.Overlaps, r.describeRound(r.tile.endpoints.Endpoints[index], outcome))
			r.host.countRead(&result.Overlaps[len(result.Overlaps)-1])
		}
	}
	result.IsUnconfirmed = !r.isConfirmed && r.host.Installed.Local.ClusterVersion.Supports(version.UnconfirmedReads)
	r.chooseSource(result.Overlaps)
	result.buffer = takeCellBuffer(&pageBuffers, len(r.request.Keys)+min(r.countListedCells(), maxPageCells))
	result.Cells = result.buffer.cells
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
	described := Cell{Key: key, IsSettled: r.isConfirmed}
	if c != nil {
		register := c.Register()
		if r.source != nil {
			register = r.source.GetRegister(c)
		}
		described.Register, described.ChangeNumber = hidePurged(register), c.GetChangeNumber(register)
	}
	if len(key.Strip.Overlaps) == 0 && r.isConfirmed && r.tile.hasOverdueValue(timer.Never, key.Strip) {
		described.IsSettled = false
	}
	for _, overlap := range key.Strip.Overlaps {
		outcome := r.outcomes[overlap.Index]
		described.IsSettled = described.IsSettled && outcome.Version != 0 && (c == nil || hidePurged(outcome.View.GetRegister(c)) == described.Register)
	}
	return described
}

func (r *tileRead) addKeys(result *ReadTileResult) {
	isAdded := make(map[Key]bool, len(r.request.Keys))
	for _, key := range r.request.Keys {
		described := r.describe(key, r.content.findCell(key))
		if !isAdded[key] && (described.Register == "" || !r.isListed[key.Strip.Index]) {
			result.Cells, isAdded[key] = append(result.Cells, described), true
		}
	}
}

func (r *tileRead) countListedCells() (cellCount int) {
	for index, strip := range r.content.section.Strips {
		if r.isListed[index] {
			cellCount += len(strip.Cells)
		}
	}
	return cellCount
}

func (r *tileRead) addPage(result *ReadTileResult) {
	strips, page, byteCount := r.content.section.Strips, r.request.Page, 0
	for ; int(page.StripIndex) < len(strips); page.StripIndex, page.CellIndex = page.StripIndex+1, 0 {
		for cells, index := strips[page.StripIndex].ListCellsFrom(page.CellIndex), 0; r.isListed[page.StripIndex] && index < len(cells); index++ {
			c := section.GetPrefetched(cells, index)
			if len(result.Cells) >= maxPageCells+len(r.request.Keys) || byteCount >= maxPageBytes {
				result.NextPage = Page{r.content.id, page.StripIndex, c.Serial}
				return
			}
			if described := r.describe(describeCell(c, "").Key, c); described.Register != "" {
				result.Cells, byteCount = append(result.Cells, described), byteCount+len(c.Key)+len(described.Register)
			}
		}
	}
}
