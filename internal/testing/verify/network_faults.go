package verify

import (
	"context"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// Cuts last from below the commit timeout to above the 5 s after which an owner excludes a backup. An
// isolation always outlasts the second after which P5 requires fast refusals.
const (
	minCutDuration       = 300 * time.Millisecond
	maxCutDuration       = 3 * time.Second
	longCutDuration      = 6500 * time.Millisecond
	longCutShare         = 0.15
	minIsolationDuration = 2 * time.Second
	// unreadPartitionDuration is the length of the last partition, which no reader helps to repair.
	unreadPartitionDuration = 700 * time.Millisecond
)

// severeConditions are several times worse than degraded conditions.
var severeConditions = localcluster.Conditions{
	LossProbability: 0.15, DuplicateProbability: 0.1, Delay: time.Millisecond, Jitter: 20 * time.Millisecond,
}

// splitNodes returns two random, non-empty sides. The first has firstCount nodes, or a random number if 0.
func (i *injector) splitNodes(current *injection, firstCount int) history.Cut {
	names := shuffle(current.random, slices.Sorted(slices.Values(i.cluster.Nodes().Names())))
	if firstCount == 0 {
		firstCount = 1 + current.random.IntN(len(names)-1)
	}
	return history.Cut{Senders: names[:firstCount], Receivers: names[firstCount:]}
}

// separateNodes returns the cut from the named nodes to all others.
func (i *injector) separateNodes(names []string) history.Cut {
	others := slices.DeleteFunc(i.cluster.Nodes().Names(), func(name string) bool { return slices.Contains(names, name) })
	return history.Cut{Senders: names, Receivers: others}
}

func addReverseCut(cut history.Cut) []history.Cut {
	return []history.Cut{cut, {Senders: cut.Receivers, Receivers: cut.Senders}}
}

func (i *injector) partitionNetwork(ctx context.Context, current *injection) error {
	i.applyCutsFor(ctx, current, addReverseCut(i.splitNodes(current, 0)), minCutDuration)
	return nil
}

func (i *injector) cutOneWay(ctx context.Context, current *injection) error {
	i.applyCutsFor(ctx, current, []history.Cut{i.splitNodes(current, 0)}, minCutDuration)
	return nil
}

func (i *injector) isolateNode(ctx context.Context, current *injection) error {
	i.applyCutsFor(ctx, current, addReverseCut(i.splitNodes(current, 1)), minIsolationDuration)
	return nil
}

// applyCuts adds cuts to the network and to current, and returns the function that heals the network.
func (i *injector) applyCuts(current *injection, cuts []history.Cut) (heal func()) {
	current.Cuts = cuts
	for _, cut := range cuts {
		i.cluster.Network().CutOneWay(cut.Senders, cut.Receivers)
	}
	return i.cluster.Network().Heal
}

func (i *injector) applyCutsFor(ctx context.Context, current *injection, cuts []history.Cut, minDuration time.Duration) {
	defer i.applyCuts(current, cuts)()
	if current.random.Float64() < longCutShare {
		minDuration = longCutDuration
	}
	i.sustainFault(ctx, current, minDuration, max(minDuration, maxCutDuration))
}

func (i *injector) degradeNetwork(ctx context.Context, current *injection) error {
	current.Lossy = true
	i.cluster.Network().SetConditions(severeConditions)
	defer i.cluster.Network().SetConditions(i.baseConditions)
	i.sustainFault(ctx, current, time.Second, maxCutDuration)
	return nil
}

// degradeNode lasts long enough for the node to find itself unhealthy and hand its tiles over.
func (i *injector) degradeNode(ctx context.Context, current *injection) error {
	return i.failNodesFor(ctx, current, localcluster.FaultPacketLoss, i.findNodes(i.splitNodes(current, 1).Senders...), maxCutDuration, longCutDuration)
}

// endWritesInPartition calls stopWriters inside a last partition, so that gossip alone has to repair that.
func (i *injector) endWritesInPartition(ctx context.Context, stopWriters func()) {
	if !i.isSelected("partition") {
		stopWriters()
		return
	}
	i.injectOrReport(ctx, newRandom(i.options.Seed, streamLastPartition), faultType{name: "partition", inject: func(i *injector, ctx context.Context, current *injection) error {
		defer i.applyCuts(current, addReverseCut(i.splitNodes(current, 0)))()
		i.sustainFault(ctx, current, unreadPartitionDuration, unreadPartitionDuration)
		stopWriters()
		current.Until = i.history.Now()
		return nil
	}})
}
