package check

import (
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	// maxProbeGap is the longest time from sending one liveness probe to receiving the answer to the next
	// that still counts as running. No stall of the node or of the checker inside such a span is longer.
	maxProbeGap = 150 * time.Millisecond
	// timingTolerance is added to every deadline of the promises. It covers a stall of maxProbeGap on the
	// way in and on the way out.
	timingTolerance = 2 * maxProbeGap
	// faultDelay covers the time that a signal or a datagram in flight needs after a fault was injected.
	faultDelay = 50 * time.Millisecond
	forever    = time.Duration(math.MaxInt64)
)

// nodeFacts is what the history proves about one node.
type nodeFacts struct {
	site string
	// responsive: the node and the checker were both running.
	responsive intervals
	// sameProcess: the node did not restart.
	sameProcess intervals
	// certainlyDown and possiblyDown: the node was stopped or paused.
	certainlyDown, possiblyDown intervals
	// possibleDiskLoss: the node may have lost what it had learned from other tiles.
	possibleDiskLoss intervals
	// slewedClock and frozenClock: the node's monotonic clock may have run at another rate, or hardly at all.
	slewedClock, frozenClock intervals
	// declaredLost: every other node had been told that the node would not return.
	declaredLost intervals
	// fastNetwork: a round trip of the node had been faster than slowRoundTrip within the last slowPeriod.
	fastNetwork intervals
	lastProbe   *probe
}

type probe struct {
	start, end   time.Duration
	connectionID uint64
}

type cut struct {
	history.Cut
	certain, possible interval
}

// environment answers what the history proves about faults and liveness.
type environment struct {
	nodes map[string]*nodeFacts
	tiles map[*model.Tile]*tileFacts
	cuts  []cut
	// possibleCuts: some link may have been cut. possibleLoss: every link may have lost or delayed messages.
	possibleCuts, possibleLoss intervals
	// onlyFailures lists the faults with IsOnlyFailure.
	onlyFailures []*history.Fault
	degradations []*degradation
	// otherFaults holds the times of all faults that are not uniform.
	otherFaults intervals
	// end is when the last probe ended.
	end            time.Duration
	externalFaults bool
	// links caches findLink.
	links map[[2]string]*linkFacts
}

// linkFacts is what the history proves about the messages from one node to another.
type linkFacts struct {
	// certainlySilent: the sender was down, or its messages were dropped.
	certainlySilent intervals
	possiblyCut     intervals
}

func newEnvironment(topology *model.Model, added *additions, externalFaults bool) *environment {
	e := &environment{
		nodes: map[string]*nodeFacts{}, tiles: map[*model.Tile]*tileFacts{}, externalFaults: externalFaults, links: map[[2]string]*linkFacts{},
	}
	for name, node := range topology.Nodes {
		e.findNode(name).site = node.Site
	}
	for _, tile := range topology.Tiles {
		e.tiles[tile] = newTileFacts(tile, added.tiles[tile.Name])
	}
	return e
}

func (e *environment) findNode(name string) *nodeFacts {
	if e.nodes[name] == nil {
		e.nodes[name] = &nodeFacts{}
	}
	return e.nodes[name]
}

func (e *environment) addProbe(record *history.Record) {
	e.end = record.End
	node := e.findNode(record.Node)
	previous := node.lastProbe
	node.lastProbe = &probe{start: record.Start, end: record.End, connectionID: record.Stream}
	if previous == nil || previous.connectionID != record.Stream {
		return
	}
	// The node answered somewhere inside each probe, so only the span between two of them is proved. The
	// span of the earlier probe is proved too if the previous pair was.
	extend := func(spans intervals) intervals {
		if last := len(spans) - 1; last >= 0 && spans[last].to == previous.start {
			spans[last].to = record.Start
			return spans
		}
		return append(spans, interval{previous.end, record.Start})
	}
	node.sameProcess = extend(node.sameProcess)
	if record.End-previous.start <= maxProbeGap {
		node.responsive = extend(node.responsive)
	}
}

func (e *environment) addFault(record *history.Record) {
	fault := record.Event.Fault
	certain, possible := interval{fault.From + faultDelay, fault.Until}, interval{record.Start, record.End}
	addSpan := func(span interval, selectFact func(*nodeFacts) *intervals, names ...[]string) {
		for _, name := range slices.Concat(names...) {
			fact := selectFact(e.findNode(name))
			*fact = append(*fact, span)
		}
	}
	addSpan(certain, func(n *nodeFacts) *intervals { return &n.certainlyDown }, fault.Down)
	addSpan(possible, func(n *nodeFacts) *intervals { return &n.possiblyDown }, fault.Down, fault.FrozenClocks, fault.Unhealthy)
	addSpan(possible, func(n *nodeFacts) *intervals { return &n.possibleDiskLoss }, fault.DiskLost)
	addSpan(possible, func(n *nodeFacts) *intervals { return &n.slewedClock }, fault.SlewedClocks)
	addSpan(possible, func(n *nodeFacts) *intervals { return &n.frozenClock }, fault.FrozenClocks)
	addSpan(certain, func(n *nodeFacts) *intervals { return &n.declaredLost }, fault.DeclaredLost)
	if len(fault.Unhealthy) > 0 {
		e.degradations = append(e.degradations, &degradation{Fault: fault, writes: map[service][]timedWrite{}})
	}
	if !fault.IsUniform {
		e.otherFaults = append(e.otherFaults, possible)
	}
	if fault.IsOnlyFailure {
		e.onlyFailures = append(e.onlyFailures, fault)
	}
	for _, faultCut := range fault.Cuts {
		e.cuts, e.possibleCuts = append(e.cuts, cut{faultCut, certain, possible}), append(e.possibleCuts, possible)
	}
	if fault.Lossy {
		e.possibleCuts, e.possibleLoss = append(e.possibleCuts, possible), append(e.possibleLoss, possible)
	}
}

// mergeIntervals ends the indexing.
func (e *environment) mergeIntervals() {
	for _, node := range e.nodes {
		if e.externalFaults {
			// Any restart may have been a wipe.
			from := time.Duration(0)
			for _, life := range node.sameProcess {
				node.possibleDiskLoss = append(node.possibleDiskLoss, interval{from, life.from})
				from = life.to
			}
			node.possibleDiskLoss = append(node.possibleDiskLoss, interval{from, forever})
		}
		for _, spans := range []*intervals{&node.certainlyDown, &node.possiblyDown, &node.slewedClock, &node.frozenClock, &node.declaredLost, &node.fastNetwork} {
			*spans = spans.merge()
		}
	}
	e.possibleCuts, e.possibleLoss, e.otherFaults = e.possibleCuts.merge(), e.possibleLoss.merge(), e.otherFaults.merge()
	for _, tile := range e.tiles {
		if e.externalFaults {
			// A large cluster is polled too rarely to tell when its placements changed.
			tile.placements = []placement{{interval{0, forever}, tile.replicas, nil, true}}
		}
		tile.computeScopeEnds(e)
	}
}

func (e *environment) findLink(sender, receiver string) *linkFacts {
	if cached := e.links[[2]string{sender, receiver}]; cached != nil {
		return cached
	}
	link := &linkFacts{certainlySilent: slices.Clone(e.findNode(sender).certainlyDown)}
	for _, cut := range e.cuts {
		if !slices.Contains(cut.Senders, sender) || !slices.Contains(cut.Receivers, receiver) {
			continue
		}
		link.possiblyCut = append(link.possiblyCut, cut.possible)
		if !e.mayBypass(cut.Cut, sender, receiver) {
			link.certainlySilent = append(link.certainlySilent, cut.certain)
		}
	}
	link.certainlySilent, link.possiblyCut = link.certainlySilent.merge(), link.possiblyCut.merge()
	e.links[[2]string{sender, receiver}] = link
	return link
}

// lackedBackup reports whether each of nodes certainly could exchange messages with no other replica of tile from
// from to to. Replicas in its own site do not count (P12).
func (e *environment) lackedBackup(tile *tileFacts, nodes []string, from, to time.Duration) bool {
	return all(nodes, func(name string) bool {
		return all(tile.listReplicas(from, to), func(other string) bool {
			return other == name || e.shareSite(other, name) ||
				e.findLink(other, name).certainlySilent.contains(from, to) || e.findLink(name, other).certainlySilent.contains(from, to)
		})
	})
}

// wereConnected reports whether no fault stopped two nodes or the messages between them from from to to.
func (e *environment) wereConnected(first, second string, from, to time.Duration) bool {
	return all([]intervals{
		e.findNode(first).possiblyDown, e.findNode(second).possiblyDown, e.possibleLoss,
		e.findLink(first, second).possiblyCut, e.findLink(second, first).possiblyCut,
	}, func(faults intervals) bool { return !faults.intersects(from, to) })
}

// wasResponsive reports whether the node, its clock and the checker certainly ran from from to to.
func (e *environment) wasResponsive(name string, from, to time.Duration) bool {
	node := e.findNode(name)
	return node.responsive.contains(from, to) && !node.frozenClock.intersects(from, to)
}

func (e *environment) wereResponsive(names []string, from, to time.Duration) bool {
	return all(names, func(name string) bool { return e.wasResponsive(name, from, to) })
}

// all reports whether every item satisfies predicate.
func all[T any](items []T, predicate func(T) bool) bool {
	return !slices.ContainsFunc(items, func(item T) bool { return !predicate(item) })
}
