package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

const (
	// Each auditInterval the node recomputes the digests of auditCellCount cells, which stops the event
	// loop for less than half a millisecond.
	auditInterval  = 10 * time.Second
	auditCellCount = 5000
)

// auditor recomputes digests from the cells in turn, so that an incremental digest cannot drift unnoticed.
type auditor struct {
	host        *Host
	tile, strip int
	timer       timer.Timer
}

func (a *auditor) start() {
	a.host.Clock.Init(&a.timer, a.auditStrips)
	a.timer.SetAfter(auditInterval)
}

func (a *auditor) auditStrips() {
	tiles, cellCount := slices.Collect(a.host.listOwnedTiles()), 0
	for a.tile < len(tiles) && cellCount < auditCellCount {
		if a.strip >= len(tiles[a.tile].section.Strips) {
			a.tile, a.strip = a.tile+1, 0
			continue
		}
		count, err := tiles[a.tile].section.Strips[a.strip].ContinueAudit(auditCellCount - cellCount)
		if err != nil {
			a.host.Node.Fail(err)
			return
		}
		if cellCount += count; cellCount < auditCellCount {
			a.strip++
		}
	}
	if a.tile >= len(tiles) {
		a.tile = 0
	}
	a.timer.SetAfter(auditInterval)
}
