package mixing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// Isolated writes are too far apart to share a message, and closer than an idle overlap's digest
	// comparisons, so that a comparison which a write causes does not merely replace one of those.
	isolatedWriteCount, isolatedSpacing = 4, 2500 * time.Millisecond
	// heartbeatPeriod is a multiple of the intervals of all heartbeats, of watches and to backups.
	heartbeatPeriod = 9 * time.Second
	// deadNodeShare of the nodes are killed in the scenario dead-relays.
	deadNodeShare = 0.05
	// maxSlowWriteCount limits the writes of the scenarios in which each takes one hop for each tile.
	maxSlowWriteCount = 20
	// conflictingTileCount tiles, or all of a shorter line, write one key during partitionDuration.
	conflictingTileCount = 200
	partitionDuration    = 3 * time.Second
)

var probeInterval = node.NewConfig(&topology.Local{}).ProbeInterval

// Scenario is one experiment on a line.
type Scenario struct {
	Name                              string
	disablesShortcuts, restrictsLinks bool
	run                               func(*run) error
}

var scenarios = []Scenario{
	{Name: "isolated", run: func(r *run) error { return r.measureMessages(isolatedWriteCount, isolatedSpacing) }},
	{Name: "sustained", run: func(r *run) error { return r.measureMessages(r.options.WriteCount, r.options.getSpacing()) }},
	{Name: "watched", run: func(r *run) error {
		if err := r.watchTiles(); err != nil {
			return err
		}
		return r.measureMessages(r.options.WriteCount, r.options.getSpacing())
	}},
	{Name: "healthy", run: func(r *run) error { return r.timeWrites(r.options.WriteCount) }},
	{Name: "dead-relays", run: (*run).timeWritesWithDeadRelays},
	{Name: "no-shortcuts", restrictsLinks: true, run: func(r *run) error {
		r.restrictLinks(r.line.listLinks(r.line.overlaps))
		return r.timeWrites(1)
	}},
	{Name: "neighbours-only", disablesShortcuts: true, run: func(r *run) error {
		return r.timeWrites(min(r.options.WriteCount, maxSlowWriteCount))
	}},
	{Name: "conflicts", restrictsLinks: true, run: (*run).resolveConflicts},
}

// ListScenarioNames returns the names that FindScenario accepts.
func ListScenarioNames() (names []string) {
	for _, scenario := range scenarios {
		names = append(names, scenario.Name)
	}
	return names
}

// FindScenario returns the named scenario.
func FindScenario(name string) (Scenario, error) {
	index := slices.Index(ListScenarioNames(), name)
	if index < 0 {
		return Scenario{}, fmt.Errorf("scenario is %q, expected one of %q", name, ListScenarioNames())
	}
	return scenarios[index], nil
}

// watchTiles makes every tile commit each broadcast at once.
func (r *run) watchTiles() error {
	return cmp.Or(r.observe(newTracker(r.line, r.isDead)), r.wait(warmUpDuration))
}

// measureMessages counts what the writes add to the traffic of an idle line. The window is a whole
// number of idle periods, and includes a digest comparison of every overlap after the last write.
func (r *run) measureMessages(writeCount int, spacing time.Duration) error {
	period := r.getIdlePeriod()
	idle, err := r.countMessagesDuring(period, func() error { return nil })
	if err != nil {
		return err
	}
	periodCount := 1 + (time.Duration(writeCount-1)*spacing+probeInterval)/period
	loaded, err := r.countMessagesDuring(periodCount*period, func() error { return r.sendWrites(writeCount, spacing, nil) })
	added := loaded.addScaled(idle, -float64(periodCount))
	r.result.MessagesPerTile = new(MessageCounts{}.addScaled(added, 1/float64(writeCount*r.line.countTiles())))
	return err
}

// timeWritesWithDeadRelays begins to write at the moment of the kill, before any node suspects it.
func (r *run) timeWritesWithDeadRelays() error {
	nodes := r.line.file.Nodes
	var deadNodes []string
	for _, index := range r.random.Perm(len(nodes))[:max(int(deadNodeShare*float64(len(nodes))), 1)] {
		deadNodes = append(deadNodes, nodes[index].Name)
	}
	isDeadNode, lacksBackup := func(name string) bool { return slices.Contains(deadNodes, name) }, map[string]bool{}
	for _, n := range nodes {
		lacksBackup[n.Name] = !slices.ContainsFunc(n.Backups, func(backup string) bool { return !isDeadNode(backup) })
	}
	for tile := range r.isDead {
		// A tile without a backup commits nothing, so it shows no write of a wide strip either.
		r.isDead[tile] = isDeadNode(r.line.getOwner(tile)) || lacksBackup[r.line.getOwner(tile)]
	}
	r.origins = slices.DeleteFunc(r.origins, func(tile int) bool { return r.isDead[tile] })
	r.kill(deadNodes)
	return r.timeWrites(r.options.WriteCount)
}

// resolveConflicts lets many tiles write one key while each reaches only the nodes that it replicates with.
func (r *run) resolveConflicts() error {
	const key = "contested"
	writers, outcome := r.origins[:min(conflictingTileCount, len(r.origins))], new(ConflictOutcome)
	if err := r.watchTiles(); err != nil {
		return err
	}
	r.restrictLinks(r.line.listLinks(nil))
	for _, tile := range writers {
		r.startWrite(tile, key, r.random.Int64N(maxPosition))
	}
	err := r.wait(partitionDuration)
	if err != nil {
		return err
	}
	r.restrictLinks(nil)
	outcome.WriterCount, r.result.Conflicts = len(writers), outcome
	outcome.ConvergenceTime, err = r.waitUntilEqual(key, func(state cellState) bool {
		outcome.SiblingCount = len(state.origins)
		return outcome.SiblingCount > 0
	})
	if err != nil {
		return err
	}
	position := r.random.Int64N(maxPosition)
	r.startWrite(writers[0], key, position)
	outcome.ClearanceTime, err = r.waitUntilEqual(key, func(state cellState) bool {
		return len(state.origins) == 1 && state.position == r.line.toFirst[writers[0]].Apply(position, 0)
	})
	return err
}

// waitUntilEqual returns the time until isExpected accepts the state of tile 0 and all tiles have that state.
func (r *run) waitUntilEqual(key string, isExpected func(cellState) bool) (time.Duration, error) {
	startTime := r.getTime()
	err := r.pollUntil("convergence", func() (bool, error) {
		first, err := r.readCell(0, key)
		if err != nil || !isExpected(first) {
			return false, err
		}
		for tile, toFirst := range r.line.toFirst {
			state, err := r.readCell(tile, key)
			if err != nil || !slices.Equal(state.origins, first.origins) || toFirst.Apply(state.position, 0) != first.position {
				return false, err
			}
		}
		return true, nil
	})
	return r.getTime() - startTime, err
}
