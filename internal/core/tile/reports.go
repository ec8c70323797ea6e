package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/agreement"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Statistics describes the tiles of a Host. The counts of requests and purges are those since it was created.
type Statistics struct {
	OwnedTileCount, CellCount, WatchCount uint64
	// ConflictCount is the number of those cells that count as conflicts.
	ConflictCount uint64
	// BacklogCellCount is the number of cells that neighbours have not acknowledged.
	BacklogCellCount uint64
	// Energy is the sum of the known squared residuals of the overlaps that the tiles coordinate.
	Energy float64
	// UnknownResidualCount is the number of those overlaps whose residual is unknown.
	UnknownResidualCount uint64

	CommittedWriteCount, RefusedRequestCount, PurgedKeyCount uint64
	ExpiredCellCount                                         uint64
	AgreedReadCount, UnsettledReadCount                      uint64
}

// Summarize returns the present statistics.
func (h *Host) Summarize() Statistics {
	statistics := h.counters
	for t := range h.listOwnedTiles() {
		statistics.OwnedTileCount++
		statistics.CellCount += uint64(t.section.CellCount)
		for _, strip := range t.section.Strips {
			statistics.ConflictCount += uint64(strip.ConflictCount)
		}
		for _, endpoint := range t.endpoints.Endpoints {
			statistics.addEndpoint(endpoint)
		}
	}
	return statistics
}

func (s *Statistics) addEndpoint(endpoint *agreement.Endpoint) {
	s.BacklogCellCount += uint64(endpoint.CountBacklogCells())
	if !endpoint.Overlap.IsCoordinator {
		return
	}
	estimate := endpoint.EstimateResidual()
	s.Energy += estimate.Residual * estimate.Residual
	if !estimate.IsKnown {
		s.UnknownResidualCount++
	}
}

// AppendReports appends what the controller needs to know of each owned tile.
func (h *Host) AppendReports(reports []wire.TileReport) []wire.TileReport {
	reports = slices.Grow(reports, len(h.tiles))
	for t := range h.listOwnedTiles() {
		report := t.Describe()
		report.DepartureRevision = t.departure.getCompletedRevision()
		if report.DepartureRevision != 0 {
			report.MaxIssueTime = t.producers.GetMaxIssueTime()
		}
		if !t.hasCurrentDefinition() {
			report.Revision = 0
		}
		// A request and its response, and an append or a probe and its answer. A further write costs about a quarter of that.
		report.Load = 4*t.requestCount + t.extraWriteCount
		for _, endpoint := range t.endpoints.Endpoints {
			report.Load += endpoint.MessageCount
		}
		reports = append(reports, report)
	}
	return h.appendClosedReports(reports)
}

// OverlapSurvey is a read of every overlap of the owned tiles, without cells.
type OverlapSurvey struct {
	// Overlaps is complete once IsComplete is true.
	Overlaps []OverlapState
	// pendingCount tiles are being read, and unread ones will be. reads holds those of the former that count against the window.
	pendingCount int
	reads        []*pendingRead
	unread       []*topology.LocalTile
	stepTimer    timer.Timer
	steppedAt    time.Duration
	// OnStep, unless nil, runs when further reads have begun.
	OnStep func()
	// IsSelected, unless nil, limits the survey to some overlaps.
	IsSelected func(*topology.LocalOverlap) bool
}

const (
	// A survey keeps about surveyWindowCount reads pending, so that none times out in a queue of the others. Beginning them takes the
	// event loop 40 ms. That exceeds the overlaps of 80 tiles.
	surveyWindowCount = 4096
	// A step waits until half of the window is free. After maxSurveyStepPause the pending reads count as those of a silent neighbour.
	surveyStepPause, maxSurveyStepPause = time.Millisecond, 200 * time.Millisecond
)

// IsComplete reports that every read has ended.
func (s *OverlapSurvey) IsComplete() bool { return s.pendingCount+len(s.unread) == 0 }

// SurveyOverlaps begins the reads of survey. Each has timeout from its own beginning.
func (h *Host) SurveyOverlaps(survey *OverlapSurvey, timeout time.Duration) {
	takeStep := func() {
		if h.Clock.Now-survey.steppedAt >= maxSurveyStepPause {
			survey.reads = nil
		}
		if readCount := survey.countPendingReads(); readCount <= surveyWindowCount/2 {
			for ; len(survey.unread) > 0 && readCount < surveyWindowCount; survey.unread = survey.unread[1:] {
				if t := h.tiles[survey.unread[0].ID]; t != nil {
					readCount += survey.readOverlaps(t, timeout)
				}
			}
			if survey.steppedAt = h.Clock.Now; survey.OnStep != nil {
				survey.OnStep()
			}
		}
		if len(survey.unread) > 0 {
			survey.stepTimer.SetAfter(surveyStepPause)
		}
	}
	survey.unread = h.Installed.Local.Tiles
	h.Clock.Init(&survey.stepTimer, takeStep)
	takeStep()
}

func (s *OverlapSurvey) countPendingReads() (readCount int) {
	s.reads = slices.DeleteFunc(s.reads, func(r *pendingRead) bool {
		readCount += r.pendingCount
		return r.pendingCount == 0
	})
	return readCount
}

func (s *OverlapSurvey) readOverlaps(t *ownedTile, timeout time.Duration) (readCount int) {
	endpoints := t.endpoints.Endpoints
	if s.IsSelected != nil {
		endpoints = slices.DeleteFunc(slices.Clone(endpoints), func(e *agreement.Endpoint) bool { return !s.IsSelected(e.Overlap) })
		if len(endpoints) == 0 {
			return 0
		}
	}
	r, outcomes := &pendingRead{omitsCells: true}, make([]agreement.Outcome, len(endpoints))
	s.pendingCount, s.reads = s.pendingCount+1, append(s.reads, r)
	r.begin(t, Consistency{AllowsStale: true}, timeout, func() {
		for index := 0; t.isActive && index < len(outcomes); index++ {
			state := r.describeRound(endpoints[index], &outcomes[index])
			for _, strip := range state.Overlap.Strips {
				state.ConflictCount += uint32(t.section.Strips[strip.Index].ConflictCount)
			}
			s.Overlaps = append(s.Overlaps, state)
		}
		s.pendingCount--
	})
	for index, endpoint := range endpoints {
		r.readEndpoint(endpoint, timeout, &outcomes[index])
	}
	r.completeOne()
	return len(endpoints)
}
