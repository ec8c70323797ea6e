package section_test

import (
	"maps"
	"math"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/section/sectiontest"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

type contents map[string]cell.Register

func applyChanges(state contents, view, earlier *section.View) contents {
	state = maps.Clone(state)
	view.VisitChanges(earlier, func(c *section.Cell, register cell.Register) { state[c.Name()] = register })
	return state
}

func TestViewsKeepTheirContentsAndChangesRebuildThem(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		side := sectiontest.NewSide(t, "west")
		views, expected := []section.View{side.TakeView()}, []contents{{}}
		for range rapid.IntRange(1, 8).Draw(t, "viewCount") {
			state := maps.Clone(expected[len(expected)-1])
			for _, key := range rapid.SliceOfN(rapid.StringMatching("[a-d]"), 0, 4).Draw(t, "keys") {
				state[key] = side.Write(key, 1).Register
			}
			views, expected = append(views, side.TakeView()), append(expected, state)
		}
		later := rapid.IntRange(0, len(views)-1).Draw(t, "later")
		earlier := rapid.IntRange(0, later).Draw(t, "earlier")
		for _, actual := range []contents{applyChanges(contents{}, &views[later], &section.View{}), applyChanges(expected[earlier], &views[later], &views[earlier])} {
			if difference := cmp.Diff(expected[later], actual); difference != "" {
				t.Fatalf("view %d (-expected +actual):\n%s", later, difference)
			}
		}
		if _, err := side.Strip.ContinueAudit(math.MaxInt32); err != nil {
			t.Fatal(err)
		}
	})
}

func TestJoinedViewHasTheDigestOfTheNeighbourThatHoldsBoth(t *testing.T) {
	west, central := sectiontest.NewSide(t, "west"), sectiontest.NewSide(t, "central")
	central.Store.Join(central.Import(west.Write("shared", 1)))
	sent := west.TakeView()
	updates := []section.Update{west.Import(central.Write("shared", 2)), west.Import(central.Write("new", 3))}
	west.Write("shared", 4)
	if joined := sent.Join(updates); joined.Digest != central.TakeView().Digest {
		t.Error("the view joined with the neighbour's cells does not have the neighbour's digest")
	}
	if joined := sent.Join(updates[:1]); joined.Digest == central.TakeView().Digest {
		t.Error("a view that lacks a cell has the neighbour's digest")
	}
}

func TestViewExpiresByAgeAndByMemory(t *testing.T) {
	for name, expire := range map[string]func(*sectiontest.Side){
		"age":    func(side *sectiontest.Side) { side.Clock.Now += time.Minute },
		"memory": func(side *sectiontest.Side) { side.Store.HistoryLimit = 0 },
	} {
		side := sectiontest.NewSide(t, "west")
		side.Write("key", 1)
		old := side.TakeView()
		side.Write("key", 2)
		current := side.TakeView()
		if side.Store.TrimHistory(); !old.IsReadable() {
			t.Errorf("%s: a fresh view is not readable", name)
		}
		expire(side)
		if side.Store.TrimHistory(); old.IsReadable() || !current.IsReadable() || side.Store.HistoryBytes != 0 {
			t.Errorf("%s: expected only the current view to be readable, and no history", name)
		}
	}
}

func TestPurgeOfACellThatTheFirstViewJoinedIsAChange(t *testing.T) {
	west, central := sectiontest.NewSide(t, "west"), sectiontest.NewSide(t, "central")
	empty, update := west.TakeView(), west.Import(central.Write("key", 1))
	west.Store.Join(update)
	first := empty.Join([]section.Update{update})
	west.Store.Join(section.Update{Cell: update.Cell, Register: cell.NewPurged(1)})
	last := west.TakeView()
	if state := applyChanges(applyChanges(contents{}, &first, &section.View{}), &last, &first); !state["key"].IsEmpty() {
		t.Errorf("the changes give the register %x, expected a purged key", state["key"])
	}
}

func TestChangesAreUnavailableOnceAPurgedCellIsRemoved(t *testing.T) {
	side := sectiontest.NewSide(t, "west")
	update := side.Write("key", 1)
	first := side.TakeView()
	side.Store.Join(section.Update{Cell: update.Cell, Register: cell.NewPurged(1)})
	side.Strip.RaiseWatermark(1)
	side.Clock.Now += time.Minute
	side.Store.TrimHistory()
	side.Strip.Sweep(1, func(*section.Cell) bool { return false }, nil)
	if last := side.TakeView(); !update.Cell.IsRemoved() || last.HasChangesSince(&first) {
		t.Error("expected the cell to be removed, and the changes since the view that held it to be unavailable")
	}
}
