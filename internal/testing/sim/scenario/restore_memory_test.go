package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestRestoreReservesTheCellsOfClosedTiles(t *testing.T) {
	const keyCount, minCellBytes = 400, 150
	saved := saveLine(t, 1, keyCount)
	s := startTarget(t, 2, nil, saved)
	countMemory := func() (total int64) {
		for _, n := range s.Nodes {
			total += n.StateMachine().CountMemory() - int64(n.StateMachine().Summarize().LogBytes)
		}
		return total
	}
	initialBytes, loadedBytes := countMemory(), int64(0)
	err := s.restoreWithHook(saved, func(_ int, description string) error {
		if strings.HasPrefix(description, completionCall) {
			s.RunFor(time.Second)
			loadedBytes = countMemory()
		}
		return nil
	})
	s.require(err == nil, fmt.Sprint("the restore to succeed, but: ", err))
	// The first count includes the fixed memory of the open tiles, which the last one has too.
	addedBytes := countMemory() - initialBytes
	s.require(addedBytes > int64(minCellBytes*len(saved.shown)) && loadedBytes > addedBytes,
		fmt.Sprintf("the closed tiles to reserve the %d bytes of their cells, but the nodes count %d", addedBytes, loadedBytes))
}
