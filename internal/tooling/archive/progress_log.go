package archive

import (
	"log/slog"
	"strings"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

const (
	// warningDelay outlasts a failover. A warning is repeated at this interval.
	warningDelay = 10 * time.Second
	// A change that arrives more than maxChangeAge from its owner's time is late, or one of the two clocks is wrong.
	maxChangeAge = 5 * time.Second
)

// progressLog tells the operator about gaps and delays of the changes.
type progressLog struct {
	logger      *slog.Logger
	hasCaughtUp bool
	// unreachable lasts while any tile has no owner in reach, and late while every change is beyond maxChangeAge.
	unreachable, late condition
}

// condition holds the time since which something has lasted without a warning, or the zero time.
type condition struct{ since time.Time }

// update reports that a warning is due.
func (c *condition) update(isPresent bool, now time.Time) bool {
	isDue := isPresent && !c.since.IsZero() && now.Sub(c.since) >= warningDelay
	if !isPresent {
		c.since = time.Time{}
	} else if c.since.IsZero() || isDue {
		c.since = now
	}
	return isDue
}

func (p *progressLog) logResponse(response *sheafv1.StreamChangesResponse, now time.Time) {
	for _, part := range response.Tiles {
		if part.Gap == sheafv1.Gap_GAP_TRIMMED || part.Gap == sheafv1.Gap_GAP_OTHER_HISTORY {
			p.logger.Warn("changes are lost, and recorded as a gap", "tile", part.Tile, "kind", strings.ToLower(part.Gap.String()))
		}
		if len(part.Changes) == 0 || !p.hasCaughtUp {
			continue
		}
		age := now.Sub(time.UnixMicro(int64(part.Changes[0].Time)))
		if p.late.update(age.Abs() > maxChangeAge, now) {
			p.logger.Warn("the archiver lags, or its clock differs from the nodes'; a replay uses its clock", "age", age.Round(time.Second))
		}
	}
	if !p.hasCaughtUp && response.BehindTileCount == 0 {
		p.hasCaughtUp = true
		p.logger.Info("caught up with the changes", "tiles", response.TileCount)
	}
	if p.unreachable.update(response.UnreachableTileCount > 0, now) {
		p.logger.Warn("the changes of some tiles are delayed, since they have no owner in reach", "tiles", response.UnreachableTileCount)
	}
}
