package replication

import (
	"maps"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// siteWitnesses counts the answers to the minimum epoch check of the cluster state's own log in a cluster with sites.
type siteWitnesses struct {
	quorums clusterstate.MinEpochQuorums
	// answeredMachines holds those that have answered from a confirmed disk. That may include a voter which only looks wiped,
	// since the quorums of sites allow for an old copy without omitting it.
	answeredMachines map[string]bool
	requiredCount    int
	// newMachines holds those that no controller has confirmed since they were added, and that have answered.
	newMachines map[string]bool
	// olderMachines holds the site of each other machine.
	olderMachines map[string]string
	// excusedSites is nil unless a machine is declared lost. That is the one fault, so every other site still has the minimum
	// epoch unless a wiped voter is there, and those other sites suffice as witnesses.
	excusedSites map[string]bool
}

// selectSites ends selectMachines.
func (e *election) selectSites(header *stored.Header, wiped []topology.NodeID) {
	local := e.log.host.Topology
	quorums := clusterstate.NewMinEpochQuorums(local.Nodes)
	if !quorums.HasSites() {
		return
	}
	witnessCount, siteCount := quorums.CountWitnessSites()
	if header.Epoch.Number == 0 {
		witnessCount = min(witnessCount+1, siteCount)
	}
	e.sites = &siteWitnesses{quorums: quorums, answeredMachines: map[string]bool{}, requiredCount: witnessCount}
	e.sites.newMachines, e.sites.olderMachines = map[string]bool{}, map[string]string{}
	for _, node := range local.Nodes {
		if !e.log.host.Application.IsNewNode(node.ID) {
			e.sites.olderMachines[node.Machine] = node.Site
		}
	}
	e.missingMachineCount = len(e.pendingMachines)
	if lost := e.getLostMachine(header); lost != "" {
		e.sites.excusedSites = map[string]bool{quorums.GetSite(lost): true}
		for _, id := range wiped {
			if node := local.NodesByID[id]; node != nil {
				e.sites.excusedSites[node.Site] = true
			}
		}
	}
}

// listConfirmedSites returns those with older machines, all of which have answered from a confirmed disk. The answer of a new machine
// counts there. Either it has never stored the minimum epoch, and the older ones were the site's half that did, or it has lost
// its disk since, and the site is the one with a fault, for which the quorums allow.
func (w *siteWitnesses) listConfirmedSites() map[string]bool {
	isConfirmed := map[string]bool{}
	for machine, site := range w.olderMachines {
		wasConfirmed, isListed := isConfirmed[site]
		isConfirmed[site] = w.answeredMachines[machine] && (wasConfirmed || !isListed)
	}
	return isConfirmed
}

func (w *siteWitnesses) isQuorum() bool {
	if w == nil {
		return false
	}
	isConfirmed := w.listConfirmedSites()
	witnesses := w.quorums.ListWitnessSites(func(machine string) bool {
		return w.answeredMachines[machine] || w.newMachines[machine] && isConfirmed[w.quorums.GetSite(machine)]
	})
	if len(witnesses) >= w.requiredCount {
		return true
	}
	_, siteCount := w.quorums.CountWitnessSites()
	maps.DeleteFunc(witnesses, func(site string, _ bool) bool { return w.excusedSites[site] })
	return w.excusedSites != nil && len(witnesses) > 0 && len(witnesses)+len(w.excusedSites) == siteCount
}
