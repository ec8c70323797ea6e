package verify

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// A relay doubles the round trip between two sites, for which docs/operate/sites.md advises a longer timeoutMs. The reads have that
// only from the cut of a link until no node uses a relay. At all other times they must be agreed within the default.

const (
	defaultReadTimeout = 100 * time.Millisecond
	relayPollInterval  = 250 * time.Millisecond
)

// raiseReadTimeout precedes the cut of a link, and its result follows the repair. Both need processMutex.
func (i *injector) raiseReadTimeout(ctx context.Context) (beginPolling func()) {
	if len(i.options.SiteRoundTrips) == 0 {
		return func() {}
	}
	i.stopPollingRelays()
	timeoutMs, nodes := &i.workload.OverlapTimeoutMs, i.cluster.Nodes()
	relayedRoundTrip := 2 * slices.Max(i.options.SiteRoundTrips)
	timeoutMs.Store(uint32((defaultReadTimeout + 3*relayedRoundTrip).Milliseconds()))
	return func() {
		i.stopRelayPolls = startTask(ctx, func(ctx context.Context) {
			mayUseRelay := func(n *localcluster.Node) bool { return i.mayUseRelay(ctx, n) }
			for workload.Sleep(ctx, relayPollInterval) {
				if !slices.ContainsFunc(nodes, mayUseRelay) {
					timeoutMs.Store(0)
					i.options.Logger.Info("no node uses a relay, so reads have the default timeout again")
					return
				}
			}
		})
	}
}

func (i *injector) stopPollingRelays() {
	if i.stopRelayPolls != nil {
		i.stopRelayPolls()
	}
}

// mayUseRelay is true for a running node that does not answer.
func (i *injector) mayUseRelay(ctx context.Context, n *localcluster.Node) bool {
	if !n.IsRunning() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, relayPollInterval)
	defer cancel()
	var relayedCount float64
	err := i.cluster.ScrapeMetrics(ctx, n, func(series string, value float64) {
		if strings.HasPrefix(series, "sheaf_relayed_peers{") {
			relayedCount += value
		}
	})
	return err != nil || relayedCount > 0
}
