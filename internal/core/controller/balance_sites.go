package controller

import "time"

// An overlap between two sites costs each round a round trip between them. The file keeps neighbours in one site. The
// balancer therefore moves an owner to another site only while the sites as
// a whole have been as far apart as two machines that start moves for smallDeviationDuration.
// A backup never changes its site, since the first is the nearest.

// siteLoad sums the usable machines of a site. work and capacity allow for their speed.
type siteLoad struct {
	work, capacity           float64
	ownedCount, machineCount int
	// isLasting reports that the site has been outside the thresholds for long enough.
	isLasting bool
}

func (s *siteLoad) getUtilization() float64 { return s.work / s.capacity }

func (m *machineModel) getSite() string { return m.nodes[0].Site }

func (b *balancer) measureSites(usable []*machineModel, now time.Duration) {
	b.sites = map[string]*siteLoad{}
	for _, machine := range usable {
		if b.sites[machine.getSite()] == nil {
			b.sites[machine.getSite()] = new(siteLoad)
		}
		site := b.sites[machine.getSite()]
		site.work += machine.load * machine.speed
		site.capacity += machine.capacity * machine.speed
		site.ownedCount += machine.ownedCount
		site.machineCount++
	}
	previous := b.siteNormalAt
	b.siteNormalAt = map[string]time.Duration{}
	for name, site := range b.sites {
		normalAt, isKnown := previous[name]
		if ratio := site.getUtilization() / b.mean; !isKnown || fillRatio < ratio && ratio < startRatio {
			normalAt = now
		}
		b.siteNormalAt[name], site.isLasting = normalAt, now-normalAt >= smallDeviationDuration
	}
}

// mayShedTo reports that a tile may move from donor to target for its load.
func (b *balancer) mayShedTo(donor, target *machineModel) bool {
	from, to := b.sites[donor.getSite()], b.sites[target.getSite()]
	if from == to {
		return true
	}
	fromRatio, toRatio := from.getUtilization()/b.mean, to.getUtilization()/b.mean
	return fromRatio > 1 && toRatio < 1 && (fromRatio >= startRatio && from.isLasting || toRatio <= fillRatio && to.isLasting)
}

// mayFillFrom reports that a tile may move from donor to target for their counts, of which meanCount is the mean.
func (b *balancer) mayFillFrom(donor, target *machineModel, meanCount int) bool {
	to := b.sites[target.getSite()]
	return donor.getSite() == target.getSite() || 2*to.ownedCount < meanCount*to.machineCount
}

// recordSiteMove follows the move of a tile with load, as measured on donor.
func (b *balancer) recordSiteMove(load float64, donor, target *machineModel) {
	b.sites[donor.getSite()].work -= load * donor.speed
	b.sites[target.getSite()].work += load * donor.speed
}
