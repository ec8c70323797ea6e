package check

import (
	"slices"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// The branch is the part of the topology that a run removes and adds again. Each of its keys is written once, so
// its rules need no causal order: a write lasts exactly as long as its strip and its field do.

// branchGeneration came into effect at some time during change.
type branchGeneration struct {
	*model.Model
	change interval
}

type branchWrite struct {
	*sheafv1.Write
	tile   string
	record *history.Record
}

type branchState struct {
	generations []branchGeneration
	writesByKey map[string]*branchWrite
	// finalTiles holds the tiles that have given an agreed read in the present history.PhaseFinal.
	finalTiles map[string]bool
}

// hasCell reports whether the generation has the strip and the field of w.
func (g branchGeneration) hasCell(w *branchWrite) bool {
	return g.Strips[w.GetStrip()] != nil && g.Fields[w.GetField()] != nil
}

func (g branchGeneration) hasMember(strip, tile string) bool {
	return g.Strips[strip] != nil && slices.Contains(g.Strips[strip].Tiles, g.Tiles[tile])
}

// listPossible returns the generations that may have been in effect at some time of span.
func (b *branchState) listPossible(span interval) []branchGeneration {
	first, end := 0, 0
	for index, generation := range b.generations {
		if generation.change.to < span.from {
			first = index
		}
		if generation.change.from <= span.to {
			end = index + 1
		}
	}
	return b.generations[first:end]
}

// listMaps returns the maps that may have led from the coordinates of tile to the common ones of the strip of w during span.
func (b *branchState) listMaps(w *branchWrite, tile string, span interval) (maps []model.Map) {
	for _, generation := range b.listPossible(span) {
		if generation.hasMember(w.GetStrip(), tile) {
			maps = append(maps, generation.Strips[w.GetStrip()].ComposeMaps(w.GetField())[generation.Tiles[tile]])
		}
	}
	return maps
}

func (c *checker) indexBranchGeneration(record *history.Record) {
	change := interval{record.Start, record.End}
	if record.Event.Fault.IsUnconfirmed {
		change.to = forever
	}
	if generation, err := model.New(record.Event.Fault.Branch); err != nil {
		c.addViolation(RuleSufficientHistory, record, "the branch is invalid: %v", err)
	} else {
		c.branch.generations = append(c.branch.generations, branchGeneration{generation, change})
	}
}

func (c *checker) indexBranchWrite(record *history.Record) {
	request := record.Request.(*sheafv1.WriteRequest)
	for _, write := range request.GetWrites() {
		if record.Failure == nil || !record.Failure.Refused {
			c.branch.writesByKey[write.GetKey()] = &branchWrite{write, request.GetTile(), record}
		}
	}
}

func (c *checker) checkBranchRead(record *history.Record) {
	tile, response := record.Request.(*sheafv1.ReadTileRequest).GetTile(), record.Response.(*sheafv1.ReadTileResponse)
	isListed := map[*branchWrite]bool{}
	for _, cell := range response.GetCells() {
		w := c.branch.writesByKey[cell.GetKey()]
		if c.countCase(RuleKnownWrite); w == nil || w.GetStrip() != cell.GetStrip() || w.GetField() != cell.GetField() {
			c.addViolation(RuleKnownWrite, record, "tile %q lists {%v}, which was refused or never sent", tile, cell)
			continue
		}
		isListed[w] = true
		c.checkBranchCell(record, tile, cell, w)
	}
	if record.Failure != nil || !history.IsAgreed(response) {
		return
	}
	c.branch.finalTiles[tile] = c.phase == history.PhaseFinal
	for _, w := range c.branch.writesByKey {
		rule, isDue := c.findBranchObligation(record, tile, w)
		if !isDue {
			continue
		}
		if c.countCase(rule); !isListed[w] {
			c.addViolation(rule, record, "tile %q is agreed without {%v}, which tile %q acknowledged at %v", tile, w.Write, w.tile, w.record.End)
		}
	}
}

// checkBranchCell requires that the strip and the field of w have existed ever since, and that its value is right.
func (c *checker) checkBranchCell(read *history.Record, tile string, cell *sheafv1.Cell, w *branchWrite) {
	written := interval{w.record.Start, w.record.End}
	if w.record.Failure != nil {
		written.to = read.End
	}
	// The cell may exist if a generation of the write reaches one of the read without a gap.
	writtenIn, readIn := c.branch.listPossible(written), c.branch.listPossible(interval{read.Start, read.End})
	generations, exists, mayExist := c.branch.listPossible(interval{written.from, read.End}), false, false
	for index, generation := range generations {
		exists = generation.hasCell(w) && (exists || index < len(writtenIn))
		mayExist = mayExist || exists && index >= len(generations)-len(readIn)
	}
	if c.countCase(RuleStartsEmpty); !mayExist {
		c.addViolation(RuleStartsEmpty, read, "tile %q lists {%v}, although its strip or its field was removed after its acknowledgement at %v", tile, cell, written.to)
		return
	}
	for _, toCommon := range c.branch.listMaps(w, w.tile, written) {
		for _, fromReader := range c.branch.listMaps(w, tile, interval{read.Start, read.End}) {
			expected := value{fieldType: model.TypeInteger, integer: toCommon.Then(fromReader.Invert()).Apply(w.GetValue().GetInteger(), 0)}
			if toValue(cell.GetValue()) == expected && cell.GetVersion().GetOrigin() == w.tile {
				return
			}
		}
	}
	c.addViolation(RuleCells, read, "tile %q lists {%v}, expected the image of {%v} of tile %q", tile, cell, w.Write, w.tile)
}

// findBranchObligation returns the rule by which an agreed read at tile must list w, if any does.
func (c *checker) findBranchObligation(read *history.Record, tile string, w *branchWrite) (rule Rule, isDue bool) {
	if w.record.Failure != nil || w.record.End >= read.Start {
		return "", false
	}
	since, during := c.branch.listPossible(interval{w.record.Start, read.End}), c.branch.listPossible(interval{read.Start, read.End})
	isMemberIn := func(generations []branchGeneration, tile string) bool {
		return all(generations, func(g branchGeneration) bool { return g.hasMember(w.GetStrip(), tile) })
	}
	if !isMemberIn(during, tile) || !all(since, func(g branchGeneration) bool { return g.hasCell(w) }) {
		return "", false
	}
	// Until the final reads, a write may still be on its way to a tile that is two overlaps from its writer. The
	// tiles that remain when the writer has left are neighbours.
	isFinal := c.phase == history.PhaseFinal
	if slices.ContainsFunc(since, func(g branchGeneration) bool {
		return !g.hasMember(w.GetStrip(), w.tile) && w.record.End < g.change.to && g.change.to < read.Start
	}) {
		return RuleOutlivesWriter, isFinal || isMemberIn(since, tile)
	}
	return RuleNeverLost, isFinal || tile == w.tile && isMemberIn(since, tile)
}

// checkFinalBranch requires an agreed read of each tile, which checkBranchRead has judged.
func (c *checker) checkFinalBranch() {
	for _, generation := range c.branch.listPossible(interval{forever, forever}) {
		for name := range generation.Tiles {
			if c.countCase(RuleConvergent); !c.branch.finalTiles[name] {
				c.addViolation(RuleConvergent, nil, "tile %q gave no agreed read after the faults ended", name)
			}
		}
	}
	clear(c.branch.finalTiles)
}
