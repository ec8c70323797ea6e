package randomized

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// siteProtection says whether the fault model covers the disks of a whole site yet.
type siteProtection uint8

const (
	sitesUnprotected siteProtection = iota
	// sitesAwaitRedundancy follows the spread of all logs over sites that the cluster got while it ran.
	sitesAwaitRedundancy
	sitesProtected
)

// siteLayout is the part of a layout that assigns its machines to sites.
type siteLayout struct {
	// siteCount is 0 if no generation of the run has sites. declaresSites reports that this one has.
	siteCount     int
	declaresSites bool
}

// getSite returns "" if siteCount is 0.
func (l siteLayout) getSite(machine string) string {
	if l.siteCount == 0 {
		return ""
	}
	index, _ := strconv.Atoi(machine[1:])
	return formatSiteName(index % l.siteCount)
}

func formatSiteName(index int) string { return fmt.Sprint("s", index) }

// declareSites completes file. The first generation must not list a backup in its node's site.
func (l siteLayout) declareSites(file *topology.File) {
	if !l.declaresSites {
		return
	}
	for index := range file.Nodes {
		file.Nodes[index].Site = l.getSite(file.Nodes[index].Machine)
	}
	if file.Generation == 1 {
		_ = topology.Place(file) // The caller compiles the file.
	}
}

// A seed whose kind exceeds lastSiteKind has no sites.
const lastSiteKind = 3

func drawSiteKind(seed uint64) (kind int, _ *rand.Rand) {
	random := rand.New(rand.NewPCG(seed, 12))
	return random.IntN(16), random
}

// drawSites gives sites to about a fifth of the runs, and returns their number of machines, or 0. If isTimed, the run is one
// of runSiteFailures. Its random source is its own, so that the other runs are those of a cluster without sites.
func (r *run) drawSites(seed uint64) (sites siteLayout, machineCount int, isTimed bool) {
	kind, random := drawSiteKind(seed)
	supportsSites := r.drawClusterVersion(seed).Supports(version.Sites)
	isTimed = kind == 0 && supportsSites
	if !isTimed && (kind > lastSiteKind || r.hasDefaultLimits) {
		return siteLayout{}, 0, false
	}
	sites = siteLayout{siteCount: pick(random, 3, 3, 3, 4), declaresSites: supportsSites && random.IntN(3) != 0}
	if sites.declaresSites {
		r.siteProtection = sitesProtected
	}
	return sites, sites.siteCount + pick(random, 0, 1, 2, 3, 3, 3, 4), isTimed
}

// mayGainSites reports that the next generation may be the first with sites.
func (r *run) mayGainSites() bool {
	return r.layout.siteCount > 0 && r.cluster.State != nil && r.cluster.State.ClusterVersion.Supports(version.Sites)
}

func (r *run) hasSites() bool { return r.cluster.Topology.Nodes[0].Site != "" }

// getFailureDomain returns the site of machine in the latest generation, or else its name.
func (r *run) getFailureDomain(machine *sim.Machine) string {
	if r.hasSites() {
		return r.layout.getSite(machine.Name)
	}
	return machine.Name
}

// listSiteMachines returns the machines in the site of machine, also if no generation declares that yet.
func (r *run) listSiteMachines(machine *sim.Machine) []*sim.Machine {
	return slices.DeleteFunc(slices.Clone(r.cluster.Machines), func(other *sim.Machine) bool {
		return r.layout.getSite(other.Name) != r.layout.getSite(machine.Name)
	})
}

func listNodesOf(machines []*sim.Machine) (nodes []*sim.Node) {
	for _, machine := range machines {
		nodes = append(nodes, machine.Nodes...)
	}
	return nodes
}

func (r *run) listSiteFaults() []func() {
	if r.layout.siteCount == 0 {
		return nil
	}
	return []func(){r.loseSitePower, r.isolateSite, r.breakSiteLink, r.breakSiteLink, r.abandonSite, r.abandonSite, r.drainSite, r.loseSiteDisks, r.loseSiteDisks, r.loseSiteDisks, r.changeTopology}
}

func (r *run) loseSitePower() {
	machines := r.listSiteMachines(r.pickVictim().Machine)
	for _, machine := range machines {
		machine.LosePower()
	}
	r.scheduleStart(listNodesOf(machines)...)
}

// isolateSite cuts a site off from all others, or from one.
func (r *run) isolateSite() {
	nodes := listNodesOf(r.listSiteMachines(r.pickVictim().Machine))
	if r.random.IntN(2) == 0 {
		r.cluster.Network.Isolate(nodes...)
	} else {
		r.cluster.Network.Block(nodes, listNodesOf(r.listSiteMachines(r.pickMachine())))
	}
	r.scheduleAfterFailover(r.cluster.Network.Heal)
}

func (r *run) drainSite() {
	site := r.getFailureDomain(r.pickVictim().Machine)
	r.injectOperationFaults(r.drain(site))
	r.scheduleRepair(func() { r.undrain(site) })
}

// mayLoseSiteDisks advances siteProtection, and reports that the fault model permits the fault now.
func (r *run) mayLoseSiteDisks() bool {
	switch {
	case !r.isRedundant:
	case r.siteProtection == sitesUnprotected && r.checker.AreAllLogsSpread():
		r.siteProtection = sitesAwaitRedundancy
		r.awaitRedundancy()
	case r.siteProtection == sitesAwaitRedundancy:
		// An earlier image may hold two voters of one log.
		r.siteProtection = sitesProtected
		clear(r.images)
	}
	return r.isRedundant && r.siteProtection == sitesProtected
}

func (r *run) loseSiteDisks() {
	if !r.mayLoseSiteDisks() || r.random.IntN(4) == 0 {
		r.takeImages()
		return
	}
	machines := r.listSiteMachines(r.pickVictim().Machine)
	r.replaceDisks(machines)
	r.awaitRedundancy()
	r.scheduleStart(listNodesOf(machines)...)
	pick(r.random, r.crashNode, r.loseAllPower, r.interceptMessages, func() {}, func() {})()
}

// replaceDisks wipes all of machines, rolls all back, or mixes the two.
func (r *run) replaceDisks(machines []*sim.Machine) {
	r.SiteDiskLossCount++
	wipeProbability := pick(r.random, 0, 0.5, 1)
	for _, machine := range machines {
		if images := r.images[machine]; len(images) > 0 && r.random.Float64() >= wipeProbability {
			r.rollBack(machine, pick(r.random, images...))
		} else {
			// An earlier file may list no machine of another site, and --bootstrap would then create another cluster.
			machine.InstallTopology()
			machine.Wipe()
		}
	}
}

// runSiteFailures fails one site at a time in a healthy cluster, at any step of a move, and requires a timely failover (P8, P12).
func (r *run) runSiteFailures() {
	r.isActive, r.largeProbability = false, 0
	r.waitUntilRedundant()
	if !r.hasSites() && r.cluster.Err() == nil {
		next := r.layout.cloneAsNext()
		next.declaresSites = true
		compiled := next.compile()
		r.addFile(next, compiled)
		r.applyInTime(compiled)
		r.waitUntilRedundant()
	}
	for step := 0; step < 4 && r.cluster.Err() == nil; step++ {
		r.takeImages()
		r.runClients(sim.Latency{Max: time.Second}.Draw(r.random))
		if r.random.IntN(3) != 0 {
			r.runUntilAnyStepOf(r.moveTile(pick(r.random, r.pickTile().ID, r.pickTile().ID, topology.StateTile), r.pickNode()))
		}
		if r.random.IntN(3) == 0 {
			r.checkLinkFailure()
			continue
		}
		failed := r.listSiteMachines(r.pickMachine())
		r.failSite(failed)
		r.checkService(service{timeout: 2*maxFailoverOutage + slackRoundTripCount*r.getRoundTrip(), failedSite: failed})
		r.runClients(r.drawOutageDuration())
		if r.repairDelay < time.Minute && r.random.IntN(2) == 0 {
			r.checkSecondFailure(failed)
		}
		r.repairAll()
		r.awaitOperations(maxCommandTime)
		r.waitUntilRedundant()
	}
}

func (r *run) failSite(machines []*sim.Machine) {
	r.SiteFailureCount++
	switch r.random.IntN(5) {
	case 0:
		for _, machine := range machines {
			machine.LosePower()
		}
	case 1:
		r.cluster.Network.Isolate(listNodesOf(machines)...)
	case 2:
		for _, n := range listNodesOf(machines) {
			n.Pause()
		}
	default:
		r.replaceDisks(machines)
	}
}
