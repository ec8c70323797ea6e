package bench

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"strconv"
	"sync"
	"time"
)

const (
	// In the rush hour, rushWriteShare of the writes go to the borders of a district with rushTileShare of the tiles.
	rushWriteShare = 0.4
	rushTileShare  = 0.02
	// rushPeriod is the time in which the district moves by its own size, one tile after another.
	rushPeriod = 10 * time.Second
	// maxSurgeFactor rejects a mistyped factor.
	maxSurgeFactor = 100
)

// rushHour holds the border routes of each tile that has some, in an order in which consecutive tiles are near each other.
type rushHour struct {
	tileRoutes [][]*route
	// firstIndex is where the district begins at the start of the run.
	firstIndex int
}

func (c *cityPlan) planRushHour() (rush rushHour) {
	routes := make([][]*route, len(c.model.tiles))
	for _, r := range c.routes {
		if index := r.member.tile.index; r.border != nil && r.rate > 0 {
			routes[index] = append(routes[index], r)
		}
	}
	for _, t := range sortByLocation(c.model.tiles) {
		if len(routes[t.index]) > 0 {
			rush.tileRoutes = append(rush.tileRoutes, routes[t.index])
		}
	}
	rush.firstIndex = c.random.IntN(max(len(rush.tileRoutes), 1))
	return rush
}

// getDistrict returns the size of the district, and how far it has moved at elapsed since the start of the run.
func (h rushHour) getDistrict(elapsed time.Duration) (size, offset int) {
	size = int(math.Ceil(rushTileShare * float64(len(h.tileRoutes))))
	return size, int(float64(size) * elapsed.Seconds() / rushPeriod.Seconds())
}

// findRushAnchors returns the tiles whose shards send the writes of rush at some time of the run.
func (c *cityPlan) findRushAnchors(rush rushHour) map[*tile]bool {
	anchors := map[*tile]bool{}
	size, offset := rush.getDistrict(c.Warmup + c.Duration)
	for index := range min(offset+size, len(rush.tileRoutes)) {
		for _, r := range rush.tileRoutes[(rush.firstIndex+index)%len(rush.tileRoutes)] {
			anchors[c.getAnchor(r.strip)] = true
		}
	}
	return anchors
}

// drawRoute returns a route of the district at elapsed since the start of the run, or nil for one of another shard.
func (h rushHour) drawRoute(random *rand.Rand, elapsed time.Duration) *route {
	size, offset := h.getDistrict(elapsed)
	routes := h.tileRoutes[(h.firstIndex+offset+random.IntN(size))%len(h.tileRoutes)]
	return routes[random.IntN(len(routes))]
}

// getRushRate returns the part of WriteRate that goes to the district.
func (w Workload) getRushRate() float64 {
	if !w.HasRushHour {
		return 0
	}
	return rushWriteShare * w.WriteRate
}

// drawRushWrites draws for the whole city, and keeps what belongs to this shard.
func (s *writeSource) drawRushWrites(scheduledAt time.Duration) {
	if r := s.rush.drawRoute(s.random, scheduledAt); r != nil {
		s.drawRouteWrites(r, scheduledAt)
	}
}

func (r *run) startRushHour(ctx context.Context, group *sync.WaitGroup, pacerIndex int) {
	if r.HasRushHour && len(r.rush.tileRoutes) > 0 {
		source := newWriteSource(r.plan, pacerIndex)
		r.startPacer(ctx, group, source, r.getRushRate()/(1+r.raceProbability), source.drawRushWrites)
	}
}

var surgePattern = regexp.MustCompile(`^([^@]+)@([^-]+)-(.+)$`)

// Surge multiplies the rates of all writes and reads for a part of the measured interval. The zero value is none.
type Surge struct {
	Factor float64       `json:"factor"`
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`
}

// ParseSurge parses "FACTOR@START-END", such as "2@5s-15s".
func ParseSurge(text string) (Surge, error) {
	if match := surgePattern.FindStringSubmatch(text); match != nil {
		factor, factorError := strconv.ParseFloat(match[1], 64)
		start, startError := time.ParseDuration(match[2])
		end, endError := time.ParseDuration(match[3])
		if factorError == nil && startError == nil && endError == nil {
			return Surge{factor, start, end}, nil
		}
	}
	return Surge{}, fmt.Errorf("surge is %q, expected FACTOR@START-END, such as 2@5s-15s", text)
}

func (w Workload) validateRushHour() error {
	switch s := w.Surge; {
	case w.Saturate && (w.HasRushHour || s != Surge{}):
		return fmt.Errorf("--saturate is set, expected an open loop for --rush-hour and --surge")
	case s != Surge{} && !(s.Factor >= 1 && s.Factor <= maxSurgeFactor && s.Start < s.End && s.End <= w.Duration):
		return fmt.Errorf("--surge is %g@%v-%v, expected a factor of 1 to %d and an interval within --duration",
			s.Factor, s.Start, s.End, maxSurgeFactor)
	}
	return nil
}

// getLoadFactor returns the multiple of the rates that applies at elapsed since the start of the run.
func (w Workload) getLoadFactor(elapsed time.Duration) float64 {
	if measured := elapsed - w.Warmup; w.Surge.Start <= measured && measured < w.Surge.End {
		return w.Surge.Factor
	}
	return 1
}
