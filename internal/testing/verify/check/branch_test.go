package check

import (
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// newBranch has strip "spur" on the tiles a and b. A position at a is that at b plus offset.
func newBranch(offset int64) *model.File {
	return &model.File{
		Nodes: []model.Node{{Name: west}}, Fields: []model.Field{{Name: "position", Type: model.TypeInteger}},
		Tiles: []model.FileTile{{Name: "a", Node: west}, {Name: "b", Node: west}},
		Overlaps: []model.FileOverlap{{Name: "a-b", Tiles: [2]string{"a", "b"}, Strips: []model.FileStrip{
			{Name: "spur", Maps: map[string][2]model.Map{"position": {{}, {Offset: offset}}}},
		}}},
	}
}

// newBranchWithoutB leaves tile a with privateStrips.
func newBranchWithoutB(privateStrips ...string) *model.File {
	file := newBranch(0)
	file.Tiles, file.Overlaps = []model.FileTile{{Name: "a", Node: west, PrivateStrips: privateStrips}}, nil
	return file
}

func (s *scenario) applyBranches(files ...*model.File) {
	for _, file := range files {
		s.injectFault(history.Fault{Branch: file}, func() {})
	}
}

func (s *scenario) writeSpur() *sheafv1.Cell {
	w := s.write("b", "spur/position/1", 1)
	w.record.Kind = history.KindBranchWrite
	return newCell(w)
}

func (s *scenario) readBranch(tile string, cells ...*sheafv1.Cell) {
	s.readTile(tile, nil, cells...).Kind = history.KindBranchRead
}

func TestBranch(t *testing.T) {
	withoutField := newBranch(0)
	withoutField.Fields = nil
	readAfter := func(isListed bool, files ...*model.File) func(*scenario) {
		return func(s *scenario) {
			s.applyBranches(newBranch(0))
			cells := []*sheafv1.Cell{s.writeSpur()}
			if s.applyBranches(files...); !isListed {
				cells = nil
			}
			s.readBranch("a", cells...)
		}
	}
	runCases(t, []ruleCase{
		{"a write outlives its tile", nil, readAfter(true, newBranchWithoutB("spur"))},
		{"a write ends with its tile", []Rule{RuleOutlivesWriter}, readAfter(false, newBranchWithoutB("spur"))},
		{"a write keeps its map when the tile's name is reused", nil, readAfter(true, newBranchWithoutB("spur"), newBranch(5))},
		{"a reused strip is empty", nil, readAfter(false, newBranchWithoutB(), newBranch(0))},
		{"a reused strip has an old cell", []Rule{RuleStartsEmpty}, readAfter(true, newBranchWithoutB(), newBranch(0))},
		{"a reused field has an old cell", []Rule{RuleStartsEmpty}, readAfter(true, withoutField, newBranch(0))},
		{"a write during the removal of its tile is lost", []Rule{RuleOutlivesWriter}, func(s *scenario) {
			s.applyBranches(newBranch(0))
			s.injectFault(history.Fault{Branch: newBranchWithoutB("spur")}, func() { s.writeSpur() })
			s.readBranch("a")
		}},
		{"a write during the return of its strip is listed", nil, func(s *scenario) {
			var cell *sheafv1.Cell
			s.applyBranches(newBranch(0), newBranchWithoutB())
			s.injectFault(history.Fault{Branch: newBranch(0)}, func() { cell = s.writeSpur() })
			s.readBranch("a", cell)
		}},
		{"a write loses the map of its removed tile", []Rule{RuleCells}, func(s *scenario) {
			s.applyBranches(newBranch(5))
			unmapped := s.writeSpur()
			s.applyBranches(newBranchWithoutB("spur"))
			s.readBranch("a", unmapped)
		}},
		{"a tile lacks its own write", []Rule{RuleNeverLost}, func(s *scenario) {
			s.applyBranches(newBranch(0))
			s.writeSpur()
			s.readBranch("b")
		}},
		{"a tile is never agreed", []Rule{RuleConvergent}, func(s *scenario) {
			s.applyBranches(newBranch(0))
			s.finishEqual()
		}},
	})
}
