package check

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	// maxProbeGap is the longest time from sending one liveness probe to receiving the answer to the next
	// that still counts as running. No stall of the node or of the checker inside such a span is longer.
	maxProbeGap = 150 * time.Millisecond
	// timingTolerance is added to every deadline of the contract. It covers a stall of maxProbeGap on the
	// way in and on the way out.
	timingTolerance = 2 * maxProbeGap
	// faultDelay covers the time that a signal or a datagram in flight needs after a fault was injected.
	faultDelay = 50 * time.Millisecond
	forever    = time.Duration(math.MaxInt64)
)

type interval struct{ from, to time.Duration }

// intervals is sorted and, after merge, disjoint.
type intervals []interval

func (s intervals) merge() intervals {
	slices.SortFunc(s, func(a, b interval) int { return cmp.Compare(a.from, b.from) })
	var merged intervals
	for _, next := range s {
		if last := len(merged) - 1; last >= 0 && next.from <= merged[last].to {
			merged[last].to = max(merged[last].to, next.to)
		} else if next.from <= next.to {
			merged = append(merged, next)
		}
	}
	return merged
}

// findFirstEndingAfter returns the index of the first interval that ends at or after instant.
func (s intervals) findFirstEndingAfter(instant time.Duration) int {
	return sort.Search(len(s), func(index int) bool { return s[index].to >= instant })
}

func (s intervals) contains(from, to time.Duration) bool {
	index := s.findFirstEndingAfter(to)
	return index < len(s) && s[index].from <= from
}

func (s intervals) intersects(from, to time.Duration) bool {
	index := s.findFirstEndingAfter(from)
	return index < len(s) && s[index].from <= to
}

// nodeFacts is what the history proves about one node.
type nodeFacts struct {
	backups []string
	// responsive: the node had recovered, and it and the checker were both running.
	responsive intervals
	// sameIncarnation: the node did not restart.
	sameIncarnation intervals
	// certainlyDown and possiblyDown: the node was stopped or paused.
	certainlyDown, possiblyDown intervals
	// possibleDiskLoss: the node may have lost what it had learned from other tiles.
	possibleDiskLoss intervals
	lastProbe        *probe
}

type probe struct {
	start, end  time.Duration
	incarnation uint64
}

type cut struct {
	history.Cut
	certain, possible interval
}

// environment answers what the history proves about faults and liveness.
type environment struct {
	nodes          map[string]*nodeFacts
	cuts           []cut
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

func newEnvironment(topology *model.Model, externalFaults bool) *environment {
	e := &environment{nodes: map[string]*nodeFacts{}, externalFaults: externalFaults, links: map[[2]string]*linkFacts{}}
	for name, node := range topology.Nodes {
		e.findNode(name).backups = slices.Clone(node.Backups)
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
	status := record.Response.(*sheafv1.GetNodeStatusResponse)
	if record.Failure != nil || status.GetState() == sheafv1.NodeState_NODE_STATE_RECOVERING {
		return
	}
	node := e.findNode(record.Node)
	previous := node.lastProbe
	node.lastProbe = &probe{start: record.Start, end: record.End, incarnation: status.GetIncarnation()}
	if previous == nil || previous.incarnation != status.GetIncarnation() {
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
	node.sameIncarnation = extend(node.sameIncarnation)
	if record.End-previous.start <= maxProbeGap {
		node.responsive = extend(node.responsive)
	}
}

func (e *environment) addFault(record *history.Record) {
	fault := record.Event.Fault
	certain, possible := interval{fault.From + faultDelay, fault.Until}, interval{record.Start, record.End}
	for _, name := range fault.Down {
		node := e.findNode(name)
		node.certainlyDown = append(node.certainlyDown, certain)
		node.possiblyDown = append(node.possiblyDown, possible)
	}
	for _, name := range fault.DiskLost {
		node := e.findNode(name)
		node.possibleDiskLoss = append(node.possibleDiskLoss, possible)
	}
	for _, faultCut := range fault.Cuts {
		e.cuts = append(e.cuts, cut{faultCut, certain, possible})
	}
	for name, backups := range fault.NewBackups {
		node := e.findNode(name)
		node.backups = append(node.backups, backups...)
	}
}

// mergeIntervals ends the indexing.
func (e *environment) mergeIntervals() {
	for _, node := range e.nodes {
		if e.externalFaults {
			// Any restart may have been a wipe.
			from := time.Duration(0)
			for _, life := range node.sameIncarnation {
				node.possibleDiskLoss = append(node.possibleDiskLoss, interval{from, life.from})
				from = life.to
			}
			node.possibleDiskLoss = append(node.possibleDiskLoss, interval{from, forever})
		}
		node.certainlyDown, node.possiblyDown = node.certainlyDown.merge(), node.possiblyDown.merge()
		node.possibleDiskLoss = node.possibleDiskLoss.merge()
	}
}

func (e *environment) findLink(sender, receiver string) *linkFacts {
	if cached := e.links[[2]string{sender, receiver}]; cached != nil {
		return cached
	}
	link := &linkFacts{certainlySilent: slices.Clone(e.findNode(sender).certainlyDown)}
	for _, cut := range e.cuts {
		if slices.Contains(cut.Senders, sender) && slices.Contains(cut.Receivers, receiver) {
			link.certainlySilent = append(link.certainlySilent, cut.certain)
			link.possiblyCut = append(link.possiblyCut, cut.possible)
		}
	}
	link.certainlySilent, link.possiblyCut = link.certainlySilent.merge(), link.possiblyCut.merge()
	e.links[[2]string{sender, receiver}] = link
	return link
}

// lackedBackup reports whether the node certainly could exchange messages with no backup from from to to.
func (e *environment) lackedBackup(name string, from, to time.Duration) bool {
	for _, backup := range e.findNode(name).backups {
		if !e.findLink(backup, name).certainlySilent.contains(from, to) &&
			!e.findLink(name, backup).certainlySilent.contains(from, to) {
			return false
		}
	}
	return len(e.findNode(name).backups) > 0
}

// wasResponsive reports whether the node and the checker certainly ran from from to to.
func (e *environment) wasResponsive(name string, from, to time.Duration) bool {
	return e.findNode(name).responsive.contains(from, to)
}

// findDiskEpoch numbers the spans between possible losses of the node's disk. It returns false if the disk
// may have been lost from from to to.
func (e *environment) findDiskEpoch(name string, from, to time.Duration) (int, bool) {
	losses := e.findNode(name).possibleDiskLoss
	return losses.findFirstEndingAfter(from), !losses.intersects(from, to)
}
