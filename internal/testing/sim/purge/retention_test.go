package purge

import (
	"fmt"
	"runtime"
	"testing"
	"time"
	"unsafe"
	"weak"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// writeManyKeys writes value to 2,000 keys of a strip, in requests that follow each other closely.
func (l line) writeManyKeys(tile int, strip string, value cell.Value) {
	for request := range 20 {
		names := make([]string, 100)
		for index := range names {
			names[index] = fmt.Sprint(request, "-", index)
		}
		l.write(tile, strip, value, names...)
	}
}

// trackCells returns a weak pointer into each cell of a strip. A short name shares its cell's allocation.
func (l line) trackCells(tile int, strip string) (pointers []weak.Pointer[byte]) {
	n, key := l.getKey(tile, strip, "")
	for _, c := range n.StateMachine().InspectTiles().InspectStrip(key.Strip) {
		pointers = append(pointers, weak.Make(unsafe.StringData(c.Name)))
	}
	l.require(len(pointers) == 2000, "2000 cells, but tile %d has %d", tile, len(pointers))
	return pointers
}

func countReachable(pointers []weak.Pointer[byte]) (count int) {
	runtime.GC()
	for _, pointer := range pointers {
		if pointer.Value() != nil {
			count++
		}
	}
	return count
}

// A slice that is only resliced keeps what it held, and one pointer into a tile keeps all of its cells.
func TestCellsOfAnEndedOwnerEpochAreUnreachable(t *testing.T) {
	for _, strip := range []string{"pair0", "line"} {
		l := startLine(t, 12, 12)
		l.writeManyKeys(0, strip, written)
		l.RunFor(50 * time.Millisecond)
		pointers := append(l.trackCells(0, strip), l.trackCells(1, strip)...)
		for tile := range 2 {
			l.GetOwner(getTileName(tile)).Pause()
			l.RunFor(2 * time.Second)
			l.Nodes[tile].Resume()
			l.RunFor(2 * time.Second)
		}
		l.RunFor(10 * time.Second)
		count := countReachable(pointers)
		l.require(count == 0, "no reachable cell of strip %q, but there are %d", strip, count)
	}
}

func TestPurgedCellsAreUnreachable(t *testing.T) {
	for _, strip := range []string{"pair0", "line"} {
		l := startLine(t, 3, 3)
		l.writeManyKeys(0, strip, written)
		l.RunFor(50 * time.Millisecond)
		pointers := append(l.trackCells(0, strip), l.trackCells(1, strip)...)
		l.writeManyKeys(0, strip, deleted)
		l.RunFor(2 * forgetDuration)
		l.requireCellCount(0)
		// An overlap keeps the cells of its last few messages until its probes have replaced them.
		l.RunFor(2 * time.Minute)
		count := countReachable(pointers)
		l.require(count == 0, "no reachable cell of strip %q, but there are %d", strip, count)
	}
}
