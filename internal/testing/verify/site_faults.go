package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// The faults in this file need sites. They hold the network mutex, so that nothing else fails meanwhile.

const (
	minSiteCount = 3
	// MinMachinesPerSite lets each site repair the loss of a machine, and hold temporary replicas.
	MinMachinesPerSite = 2
	// A flapping link changes its state more often than a relay is found, or less often.
	minFlapDuration = 20 * time.Millisecond
	maxFlapDuration = time.Second
)

var siteFaults = []faultType{
	{name: "site-failure", inject: (*injector).failSite},
	{name: "site-wipe", inject: (*injector).wipeSite},
	{name: "site-outage", inject: (*injector).failMachineWithoutSite},
	{name: "site-link", inject: (*injector).cutSiteLink},
	{name: "flapping-link", inject: (*injector).flapSiteLink},
}

// getSiteName returns the site with index, or "" if the cluster has none.
func (o *Options) getSiteName(index int) string {
	if o.SiteCount == 0 {
		return ""
	}
	return fmt.Sprint("s", index%o.SiteCount)
}

func (i *injector) shuffleSites(current *injection) (sites []localcluster.Group) {
	for _, name := range shuffle(current.random, i.cluster.SiteNames()) {
		sites = append(sites, i.cluster.Site(name))
	}
	return sites
}

func (i *injector) failSite(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	return i.failOwners(ctx, current, i.shuffleSites(current)[0])
}

func (i *injector) wipeSite(ctx context.Context, current *injection) error {
	site := i.shuffleSites(current)[0]
	return i.damageDisks(ctx, current, site, site.Wipe)
}

// failMachineWithoutSite kills a site, waits until no tile needs a machine of another site, and then kills that machine too.
func (i *injector) failMachineWithoutSite(ctx context.Context, current *injection) error {
	defer i.pauseNetworkFaults(ctx, current)()
	if err := i.waitForRedundancy(ctx, current); err != nil {
		return err
	}
	sites := i.shuffleSites(current)
	machine := i.findMachine(workload.Choose(current.random, sites[1]).Name())
	err := i.failNodes(ctx, current, localcluster.FaultKill, sites[0], func() error {
		waitContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), i.options.RepairDelay+i.options.HealTimeout)
		defer cancel()
		workload.Sleep(waitContext, max(i.options.RepairDelay, minFailoverDuration))
		if err := i.workload.WaitUntilDispensable(waitContext, machine[0].Machine(), len(sites[0])); err != nil {
			return err
		}
		return i.injectStep(ctx, current, func(second *injection) error {
			second.IsOnlyFailure = true
			err := i.failNodesFor(context.WithoutCancel(ctx), second, localcluster.FaultKill, machine, minFailoverDuration, maxFailoverDuration)
			second.Down = slices.Concat(second.Down, current.Down)
			return err
		})
	})
	// The site's catch-up is paced, and the next fault should meet three voters.
	return errors.Join(err, i.injectStep(ctx, current, func(*injection) error { return i.waitUntilRedundant(ctx) }))
}

// failSiteLink passes inject the cuts of the link between two sites, in one or both directions. The history calls that no cut, since
// the third site must relay. So the checker demands everything of a whole network.
func (i *injector) failSiteLink(ctx context.Context, current *injection, inject func(cutLink func())) error {
	defer i.pauseNetworkFaults(ctx, current)()
	if err := i.waitForRedundancy(ctx, current); err != nil {
		return err
	}
	sites := i.shuffleSites(current)
	current.BypassedCuts = chooseDirections(current, history.Cut{Senders: sites[0].Names(), Receivers: sites[1].Names()})
	defer i.raiseReadTimeout(ctx)()
	defer i.cluster.Network().Heal()
	inject(func() {
		for _, cut := range current.BypassedCuts {
			i.cluster.Network().CutOneWay(cut.Senders, cut.Receivers)
		}
	})
	return nil
}

func (i *injector) cutSiteLink(ctx context.Context, current *injection) error {
	return i.failSiteLink(ctx, current, func(cutLink func()) {
		cutLink()
		i.sustainFault(ctx, current, minFailoverDuration, longCutDuration)
	})
}

func (i *injector) flapSiteLink(ctx context.Context, current *injection) error {
	return i.failSiteLink(ctx, current, func(cutLink func()) {
		maxDuration := chooseDuration(current.random, minFlapDuration, maxFlapDuration)
		for end := i.history.Now() + longCutDuration; i.history.Now() < end && ctx.Err() == nil; {
			cutLink()
			workload.Sleep(ctx, chooseDuration(current.random, minFlapDuration, maxDuration))
			i.cluster.Network().Heal()
			workload.Sleep(ctx, chooseDuration(current.random, minFlapDuration, maxDuration))
		}
	})
}
