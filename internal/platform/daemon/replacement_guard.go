package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/transport"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// noticeInterval bounds how long a reachable node of the replaced cluster runs on without having dialed the new one.
	noticeInterval = 200 * time.Millisecond
	// passiveInterval applies to all other nodes, of which there can be thousands.
	passiveInterval = time.Second
	// maxNoticeCount limits the addresses of one noticeInterval, and maxPassiveNoticeCount those of one passiveInterval.
	maxNoticeCount, maxPassiveNoticeCount = 128, 32
	// restorePollInterval delays only the first notices after a restore.
	restorePollInterval = 100 * time.Millisecond
	// The replaced cluster's host names may be gone for good, so a result counts for noticeLookupLifetime even if it is a failure.
	noticeLookupTimeout  = 2 * time.Second
	noticeLookupLifetime = 30 * time.Second
)

// replacementGuard plays both parts of 'sheaf snapshot restore --replace'. Package transport defines the notice.
//
//	new cluster: each replica of its state  -> each node of the snapshot, in turn       notice, every noticeInterval
//	replaced node                                                                       stops its state machine, marks its directory
//	replaced node                           -> some of its own peers                    notice, every passiveInterval
//
// The new cluster also notifies those that the saved cluster had replaced, each at the same rate.
//
// A replaced node keeps running, also after a restart, to refuse its clients with the reason and to tell the peers that return.
// It never changes its store again. Nobody acknowledges a notice, so a node that is cut off serves until one arrives.
// A node that starts cannot ask, since it knows no address of the new cluster, and so listens for a round of notices.
type replacementGuard struct {
	loop          *eventLoop
	logger        *slog.Logger
	dataDirectory string
	// changes wakes run after a new topology or a notice.
	changes wait.Signal
	// replacement is nil unless the node's cluster has been replaced.
	replacement atomic.Pointer[transport.Replacement]
	// These fields belong to run.
	isMarked bool
	lookups  map[noticeLookupKey]*noticeLookup
	// intervalCount is the number of times that selectNextAddresses has run.
	intervalCount int
	// listeningUntil is zero unless the node must wait for notices.
	listeningUntil time.Time
}

// noticeLookupKey includes the origin, so that one cluster's notices do not read a lookup that another's have just begun.
type noticeLookupKey struct {
	origin   uint64
	hostPort string
}

type noticeLookup struct {
	addresses []netip.AddrPort
	expiresAt time.Time
}

func newReplacementGuard(loop *eventLoop, config *Config) *replacementGuard {
	return &replacementGuard{
		loop: loop, logger: config.Node.Logger, dataDirectory: config.DataDirectory, changes: wait.NewSignal(),
		lookups: map[noticeLookupKey]*noticeLookup{},
	}
}

// checkDirectory stops the node if the cluster of local, its stored topology, is marked as replaced. The loop must not run yet.
func (g *replacementGuard) checkDirectory(local *topology.Local) error {
	g.loop.transport.OnReplaced(g.stopServing)
	newOrigin, err := storage.ReadReplacementMarker(g.dataDirectory, local.Origin)
	if newOrigin != 0 {
		replacement := transport.Replacement{ReplacedOrigin: local.Origin, NewOrigin: newOrigin}
		g.loop.transport.SetReplaced(replacement)
		g.stopServing(replacement)
	} else if local.Revision != 0 {
		g.listeningUntil = time.Now().Add(computeStartNoticeDelay(len(local.Nodes)))
	}
	return err
}

// computeStartNoticeDelay returns the time in which notices reach nodeCount nodes, with a margin for late intervals.
func computeStartNoticeDelay(nodeCount int) time.Duration {
	intervalCount := (nodeCount + maxNoticeCount - 1) / maxNoticeCount
	return time.Duration(intervalCount+intervalCount/8+1) * noticeInterval
}

// waitForNotices returns once a notice, if the cluster has been replaced, is in the peer socket. The loop must not run yet.
func (g *replacementGuard) waitForNotices() {
	time.Sleep(time.Until(g.listeningUntil))
}

// stopServing runs in the loop. It fails the open requests.
func (g *replacementGuard) stopServing(replacement transport.Replacement) {
	g.replacement.Store(&replacement)
	reason := g.getRefusalReason()
	g.logger.Error("the node serves nothing any longer", "error", reason,
		"marker_file", storage.FormatReplacementMarker(replacement.ReplacedOrigin, replacement.NewOrigin))
	g.loop.haltNode(errors.New(reason))
	g.changes.Notify()
}

// getRefusalReason returns "" unless the node's cluster has been replaced. Any goroutine may call it.
func (g *replacementGuard) getRefusalReason() string {
	replacement := g.replacement.Load()
	if replacement == nil {
		return ""
	}
	return fmt.Sprintf("cluster %s has replaced this node's cluster, %s; stop the node, and keep its data directory, "+
		"which may hold writes that the snapshot lacks",
		topology.FormatIdentity(replacement.NewOrigin), topology.FormatIdentity(replacement.ReplacedOrigin))
}

// start runs the guard until stop is called, which waits for the marker. In a cluster that was never restored it has no timer.
func (g *replacementGuard) start(endStreams func(cause error)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { g.run(ctx, endStreams) })
	return func() {
		cancel()
		group.Wait()
		g.markDirectory()
	}
}

func (g *replacementGuard) run(ctx context.Context, endStreams func(cause error)) {
	for {
		if reason := g.getRefusalReason(); reason != "" {
			// A watch would otherwise wait for the next owner.
			endStreams(errors.New(reason))
		}
		g.markDirectory()
		var receivers []clusterstate.ReplacedCluster
		var delay time.Duration
		g.loop.call(func() { receivers, delay = g.planNotices() })
		g.sendNotices(ctx, receivers)
		var timeout <-chan time.Time
		if delay != 0 {
			timeout = time.After(delay)
		}
		select {
		case <-timeout:
		case <-g.changes:
		case <-ctx.Done():
			return
		}
	}
}

func (g *replacementGuard) markDirectory() {
	replacement := g.replacement.Load()
	if replacement == nil || g.isMarked {
		return
	}
	err := storage.WriteReplacementMarker(g.dataDirectory, replacement.ReplacedOrigin, replacement.NewOrigin)
	g.isMarked = err == nil
	if err != nil {
		g.logger.Error("cannot mark the data directory as replaced, so a restart serves it until the next notice", "error", err)
	}
}

// planNotices runs in the loop. It returns the peer addresses that get a notice now, and the delay until the next call, or 0.
func (g *replacementGuard) planNotices() (receivers []clusterstate.ReplacedCluster, delay time.Duration) {
	state, local := g.loop.node.ClusterState(), g.loop.node.Topology()
	switch {
	case g.replacement.Load() != nil:
		own := clusterstate.ReplacedCluster{Origin: local.Origin}
		for _, index := range rand.Perm(len(local.Nodes)) {
			if peer := local.Nodes[index]; peer != local.Self && len(own.PeerAddresses) < maxPassiveNoticeCount {
				own.PeerAddresses = append(own.PeerAddresses, peer.PeerAddress)
			}
		}
		return []clusterstate.ReplacedCluster{own}, passiveInterval
	case state == nil || state.Restore.Phase == clusterstate.RestoreNone:
		// The topology changes in each restore.
		return nil, 0
	case state.IsRestoring():
		return nil, restorePollInterval
	case local.IsPlaced(topology.StateTile):
		return g.selectNextAddresses(state.Restore.ListReplacedClusters()), noticeInterval
	default:
		return nil, passiveInterval
	}
}

// selectNextAddresses returns each cluster with up to maxNoticeCount of its addresses, beginning after those of the previous call.
func (g *replacementGuard) selectNextAddresses(clusters []clusterstate.ReplacedCluster) (selected []clusterstate.ReplacedCluster) {
	for _, cluster := range clusters {
		part := clusterstate.ReplacedCluster{Origin: cluster.Origin}
		for offset := range min(len(cluster.PeerAddresses), maxNoticeCount) {
			part.PeerAddresses = append(part.PeerAddresses, cluster.PeerAddresses[(g.intervalCount*maxNoticeCount+offset)%len(cluster.PeerAddresses)])
		}
		selected = append(selected, part)
	}
	g.intervalCount++
	return selected
}

// sendNotices waits for the lookups, none of which delays the notice to another address.
func (g *replacementGuard) sendNotices(ctx context.Context, receivers []clusterstate.ReplacedCluster) {
	ctx, cancel := context.WithTimeout(ctx, noticeLookupTimeout)
	defer cancel()
	var group sync.WaitGroup
	defer group.Wait()
	for _, cluster := range receivers {
		send := func(addresses []netip.AddrPort) {
			g.loop.call(func() { g.loop.transport.SendReplacementNotice(cluster.Origin, addresses) })
		}
		var known []netip.AddrPort
		for _, hostPort := range slices.Compact(slices.Sorted(slices.Values(cluster.PeerAddresses))) {
			key := noticeLookupKey{cluster.Origin, hostPort}
			lookup := g.lookups[key]
			if lookup != nil && time.Now().Before(lookup.expiresAt) {
				known = append(known, lookup.addresses...)
				continue
			}
			lookup = &noticeLookup{expiresAt: time.Now().Add(noticeLookupLifetime)}
			g.lookups[key] = lookup
			group.Go(func() {
				lookup.addresses, _ = transport.ResolvePeerAddress(ctx, hostPort) // A failure leaves no address.
				send(lookup.addresses)
			})
		}
		if len(known) > 0 {
			send(known)
		}
	}
}
