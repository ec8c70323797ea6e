package bench

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// maxJunctionTiles separates junction strips from wide strips. It is also the number of tiles that
	// write to a wide strip, which bounds the connections of the shard that owns it.
	maxJunctionTiles = 8
	// busiestTileShare is the share of tiles, by write rate, whose writes are reported apart.
	busiestTileShare = 0.01
	// heartbeatsPerSecond is the server's default for a watched overlap. It only balances the shards.
	heartbeatsPerSecond = 4
	keyPrefix           = "bench-"
)

// side is one end of an overlap.
type side struct {
	overlap *overlap
	index   int
}

func (s side) getTile() *tile { return s.overlap.tiles[s.index] }

// route is a way to write: to one strip, at one of its tiles, timed at one watcher.
type route struct {
	strip  *strip
	member *member
	// rate counts the writes that the schedule starts here, and not those that race with them.
	rate float64
	// racingRoute is the route of the write that races with this one, or nil for a private strip.
	racingRoute *route
	// watched is where the write is timed. Its overlap is nil if the write is not timed.
	watched          side
	isBusiestOverlap bool
	isBusiestTile    bool
	// border is the strip's overlap if the strip has two tiles.
	border *overlap

	// The rest is set only for the routes of this shard.
	index        int32
	firstKey     uint32
	watcherIndex int32
}

// plan is one shard's part of the load. It is a function of the topology, the workload and the shard.
type plan struct {
	Workload
	model *model
	// raceProbability is the chance that a scheduled write to a shared strip brings a racing write.
	raceProbability float64

	// Key k is number k % KeysPerStrip of strips[k / KeysPerStrip].
	strips    []*strip
	firstKeys map[string]uint32
	keyNames  []string
	keyRanks  sampler

	routes       []*route
	routeSampler sampler
	watchers     []side
	// outageRoutes holds, for each fault, the routes that the probes of all shards take. Those of other shards are nil.
	outageRoutes [][]*route
	rush         rushHour

	// busiestOverlaps holds the overlap that is the busiest at first, and the one after each shift.
	busiestOverlaps []*overlap
	readOverlaps    []*overlap
	overlapSampler  sampler
	tiles           []*tile
	tileReadRate    float64
	nodes           []*node
	randomStreamSet uint64
}

// cityPlan is the load of all shards.
type cityPlan struct {
	Workload
	model  *model
	random *rand.Rand
	// ranked lists the overlaps from the busiest down.
	ranked          []*overlap
	busiestOverlaps []*overlap
	// watchedSides and readRates are by overlap index.
	watchedSides []int
	readRates    []float64
	routes       []*route
}

func newPlan(m *model, workload Workload, shard Shard) (*plan, error) {
	city := newCityPlan(m, workload)
	if count := len(workload.ShiftTimes); count > 0 && len(city.busiestOverlaps) <= count {
		return nil, fmt.Errorf("--shift-at has %d times, but the topology has only %d borders", count, len(city.busiestOverlaps))
	}
	var rush rushHour
	if workload.HasRushHour {
		rush = city.planRushHour()
	}
	shards := city.assignShards(shard.Count, rush)
	isOwned := func(t *tile) bool { return shards[t.index] == shard.Index }

	p := &plan{
		Workload:        workload,
		model:           m,
		rush:            rush,
		raceProbability: workload.getRaceProbability(),
		firstKeys:       map[string]uint32{},
		keyRanks:        newSampler(computeZipfRates(workload.KeysPerStrip, 0, workload.ZipfExponent, 1)),
		randomStreamSet: uint64(shard.Index) << 16,
	}
	for number := range workload.KeysPerStrip {
		p.keyNames = append(p.keyNames, keyPrefix+strconv.Itoa(number))
	}
	for _, s := range m.strips {
		if isOwned(city.getAnchor(s)) {
			p.firstKeys[s.name] = uint32(len(p.strips) * workload.KeysPerStrip)
			p.strips = append(p.strips, s)
		}
	}
	if p.getKeyCount() > math.MaxInt32 {
		return nil, fmt.Errorf("%d strips of %d keys exceed the limit of %d keys for one shard", len(p.strips), p.KeysPerStrip, math.MaxInt32)
	}
	for _, t := range m.tiles {
		if isOwned(t) {
			p.tiles = append(p.tiles, t)
		}
	}
	p.tileReadRate = workload.TileReadRate * float64(len(p.tiles)) / float64(len(m.tiles))
	for _, n := range m.nodes {
		if n.firstTile == nil && shard.Index == 0 || n.firstTile != nil && isOwned(n.firstTile) {
			p.nodes = append(p.nodes, n)
		}
	}
	if err := m.checkFaultTargets(workload.Faults); err != nil {
		return nil, err
	}
	for _, f := range workload.Faults {
		p.outageRoutes = append(p.outageRoutes, city.selectOutageRoutes(f))
	}
	for _, routes := range slices.Concat(p.outageRoutes, rush.tileRoutes) {
		p.clearForeignRoutes(routes)
	}
	p.selectLoad(city, isOwned)
	return p, nil
}

// selectLoad copies the reads, routes and watchers of this shard from city.
func (p *plan) selectLoad(city *cityPlan, isOwned func(*tile) bool) {
	watcherIndexes := map[side]int32{{}: noWatcher}
	addWatcher := func(watched side) int32 {
		if _, exists := watcherIndexes[watched]; !exists {
			watcherIndexes[watched] = int32(len(p.watchers))
			p.watchers = append(p.watchers, watched)
		}
		return watcherIndexes[watched]
	}
	var readRates, writeRates []float64
	for _, o := range p.model.overlaps {
		if isOwned(o.tiles[city.watchedSides[o.index]]) {
			p.readOverlaps, readRates = append(p.readOverlaps, o), append(readRates, city.readRates[o.index])
			for _, watched := range city.listWatchedSides(o) {
				addWatcher(watched)
			}
		}
	}
	for _, r := range city.routes {
		if firstKey, isOwnedStrip := p.firstKeys[r.strip.name]; isOwnedStrip {
			r.index, r.firstKey, r.watcherIndex = int32(len(p.routes)), firstKey, addWatcher(r.watched)
			p.routes, writeRates = append(p.routes, r), append(writeRates, r.rate)
		}
	}
	p.overlapSampler, p.routeSampler = newSampler(readRates), newSampler(writeRates)
	p.busiestOverlaps = city.busiestOverlaps
}

// isIdle reports that o is the busiest overlap at another time than elapsed. The samplers give all of
// busiestOverlaps the highest rate, and a draw of an idle one is discarded.
func (p *plan) isIdle(o *overlap, elapsed time.Duration) bool {
	shiftCount, _ := slices.BinarySearch(p.ShiftTimes, elapsed-p.Warmup)
	index := slices.Index(p.busiestOverlaps, o)
	return index >= 0 && index != shiftCount
}

func (p *plan) getKeyCount() int { return len(p.strips) * p.KeysPerStrip }

// getField spreads each strip's keys over the fields, starting at a different one for each strip.
func (p *plan) getField(key uint32) *topology.Field {
	stripIndex, number := int(key)/p.KeysPerStrip, int(key)%p.KeysPerStrip
	return p.model.fields[(p.strips[stripIndex].index+number)%len(p.model.fields)]
}

func (p *plan) getStrip(key uint32) *strip { return p.strips[int(key)/p.KeysPerStrip] }

func (p *plan) getKeyName(key uint32) string { return p.keyNames[int(key)%p.KeysPerStrip] }

func (p *plan) describeKey(key uint32) string {
	return fmt.Sprintf("strip %q field %q key %q", p.getStrip(key).name, p.getField(key).Name, p.getKeyName(key))
}

// newRandom returns a stream that no other shard or worker uses.
func (p *plan) newRandom(stream uint64, workerIndex int) *rand.Rand {
	return newRandom(p.Seed, stream|p.randomStreamSet|uint64(workerIndex))
}

// getRaceProbability solves RaceShare = 2p/(1+p), since a race adds a write and both writes are racing.
func (w Workload) getRaceProbability() float64 { return w.RaceShare / (2 - w.RaceShare) }

func newCityPlan(m *model, workload Workload) *cityPlan {
	c := &cityPlan{Workload: workload, model: m, random: newRandom(workload.Seed, streamPlan)}
	for range m.overlaps {
		c.watchedSides = append(c.watchedSides, c.random.IntN(2))
	}
	shuffled := slices.Clone(m.overlaps)
	c.random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	// An overlap that carries only wider strips takes no border writes, so it ranks last.
	var bare []*overlap
	for _, o := range shuffled {
		if len(selectStrips(o.strips, 2, 2)) > 0 {
			c.ranked = append(c.ranked, o)
		} else {
			bare = append(bare, o)
		}
	}
	borderOverlaps := c.ranked
	// The shifts go to the quietest borders, whose own load is negligible.
	for index := range min(len(c.ShiftTimes)+1, len(borderOverlaps)) {
		c.busiestOverlaps = append(c.busiestOverlaps, borderOverlaps[(len(borderOverlaps)-index)%len(borderOverlaps)])
	}
	c.ranked = append(c.ranked, bare...)
	c.readRates = make([]float64, len(m.overlaps))
	for rank, rate := range computeZipfRates(len(c.ranked), 0, c.ZipfExponent, c.OverlapReadRate) {
		c.readRates[c.ranked[rank].index] = rate
	}
	for _, o := range c.busiestOverlaps {
		c.readRates[o.index] = c.readRates[c.ranked[0].index]
	}

	// The share of a kind of strip that the topology lacks goes to the borders.
	steadyRate := c.WriteRate - c.getRushRate()
	borderRate := steadyRate
	addStrips := func(minTiles, maxTiles int, rate float64) {
		strips := selectStrips(m.strips, minTiles, maxTiles)
		rate = min(rate, borderRate) / float64(len(strips))
		for _, s := range strips {
			c.addStripRoutes(s, rate)
			borderRate -= rate
		}
	}
	addStrips(1, 1, c.PrivateShare*steadyRate)
	addStrips(3, maxJunctionTiles, c.JunctionShare*steadyRate)
	addStrips(maxJunctionTiles+1, math.MaxInt, c.WideRate)
	c.addBorderRoutes(borderOverlaps, max(borderRate, 0))
	c.markBusiestTiles()
	return c
}

func selectStrips(strips []*strip, minTiles, maxTiles int) []*strip {
	return slices.DeleteFunc(slices.Clone(strips), func(s *strip) bool {
		return len(s.members) < minTiles || len(s.members) > maxTiles
	})
}

func (c *cityPlan) listWatchedSides(o *overlap) []side {
	switch c.Watch {
	case WatchOne:
		return []side{{o, c.watchedSides[o.index]}}
	case WatchBoth:
		return []side{{o, 0}, {o, 1}}
	default:
		return nil
	}
}

// getAnchor returns the tile whose shard owns s.
func (c *cityPlan) getAnchor(s *strip) *tile {
	if len(s.overlaps) == 0 {
		return s.members[0].tile
	}
	return s.overlaps[0].tiles[c.watchedSides[s.overlaps[0].index]]
}

// addRoutes adds the routes of one strip, and makes each race with the next.
func (c *cityPlan) addRoutes(routes []*route) {
	if len(routes) > 1 {
		for index, r := range routes {
			r.racingRoute = routes[(index+1)%len(routes)]
			r.rate /= 1 + c.getRaceProbability()
		}
	}
	c.routes = append(c.routes, routes...)
}

func (c *cityPlan) addBorderRoutes(ranked []*overlap, totalRate float64) {
	rates := computeZipfRates(len(ranked), 0, c.ZipfExponent, totalRate)
	if c.BusiestRate > 0 && len(ranked) > 0 {
		rates = computeZipfRates(len(ranked), 1, c.ZipfExponent, totalRate)
		rates[0] = c.BusiestRate
	}
	for rank, o := range ranked {
		if slices.Contains(c.busiestOverlaps, o) {
			rank = 0
		}
		strips := selectStrips(o.strips, 2, 2)
		rate := rates[rank] / float64(len(strips))
		for _, s := range strips {
			routes := make([]*route, 2)
			for index, writer := range o.tiles {
				r := &route{strip: s, member: s.getMember(writer), rate: rate / 2, isBusiestOverlap: rank == 0, border: o}
				switch {
				case c.Watch == WatchBoth:
					r.watched = side{o, 1 - index}
				case c.Watch == WatchOne && index == c.watchedSides[o.index]:
					r.watched, r.rate = side{o, index}, 0
				case c.Watch == WatchOne:
					r.watched, r.rate = side{o, 1 - index}, rate
				}
				routes[index] = r
			}
			c.addRoutes(routes)
		}
	}
}

func (c *cityPlan) addStripRoutes(s *strip, rate float64) {
	writers := c.random.Perm(len(s.members))[:min(len(s.members), maxJunctionTiles)]
	var routes []*route
	for _, index := range writers {
		writer := s.members[index]
		routes = append(routes, &route{strip: s, member: writer, rate: rate / float64(len(writers)), watched: c.findFarthestWatcher(s, writer.tile)})
	}
	c.addRoutes(routes)
}

// findFarthestWatcher returns a watched side of an overlap of the tile that is most overlaps of s away
// from writer. An agreed event on either side proves that this tile holds the write. Among those sides,
// it prefers the farthest.
func (c *cityPlan) findFarthestWatcher(s *strip, writer *tile) side {
	distances := s.computeDistances(writer)
	var farthest side
	var farthestRank [2]int
	for _, o := range s.overlaps {
		for _, watched := range c.listWatchedSides(o) {
			rank := [2]int{max(distances[o.tiles[0]], distances[o.tiles[1]]), distances[watched.getTile()]}
			if slices.Compare(rank[:], farthestRank[:]) > 0 {
				farthest, farthestRank = watched, rank
			}
		}
	}
	return farthest
}

func (c *cityPlan) markBusiestTiles() {
	rates := make([]float64, len(c.model.tiles))
	for _, r := range c.routes {
		rates[r.member.tile.index] += r.rate
	}
	descending := slices.SortedFunc(slices.Values(rates), func(a, b float64) int { return cmp.Compare(b, a) })
	threshold := descending[int(math.Ceil(busiestTileShare*float64(len(rates))))-1]
	for _, r := range c.routes {
		r.isBusiestTile = rates[r.member.tile.index] >= threshold
	}
}

// computeTileLoads estimates the messages per second that owning each tile costs a shard.
func (c *cityPlan) computeTileLoads() []float64 {
	loads := make([]float64, len(c.model.tiles))
	for _, r := range c.routes {
		loads[c.getAnchor(r.strip).index] += 3 * r.rate // a request, its response and an event
	}
	for _, o := range c.model.overlaps {
		loads[o.tiles[c.watchedSides[o.index]].index] += 2*c.readRates[o.index] + heartbeatsPerSecond
	}
	return loads
}
