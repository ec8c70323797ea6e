package clusterstate

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// CountMinEpochQuorums returns how many of machineCount machines must store the minimum epoch of the cluster state's own log
// before redundancy is restored, and how many a candidate must ask for it. Any two such sets intersect.
//
// Of an even number, half suffices for one of the two. Half of four machines cannot hold three replicas, so up
// to four the candidate gets the lower count.
func CountMinEpochQuorums(machineCount int) (writeCount, readCount int) {
	if writeCount = (machineCount + 1) / 2; machineCount <= 4 {
		writeCount = machineCount/2 + 1
	}
	return writeCount, machineCount - writeCount + 1
}

// With sites, one fault can put all machines of a site on old or empty disks, so a quorum of the machines proves nothing. A site
// then stores the minimum epoch if half of its machines do, and is a witness once more than half have answered.
// A set of sites that store it and a set of witnesses have two sites in common, of which one has no fault:
//
//	sites        3   4   5   6
//	store        3   3   4   4
//	witnesses    2   3   3   4

// MinEpochQuorums holds the machines that store the minimum epoch of the cluster state's own log.
type MinEpochQuorums struct {
	// sitesByMachine maps every machine. machineCounts is by site, and is nil unless some site has several machines.
	sitesByMachine map[string]string
	machineCounts  map[string]int
}

// NewMinEpochQuorums returns the quorums of the cluster with nodes.
func NewMinEpochQuorums(nodes []*topology.Peer) MinEpochQuorums {
	q := MinEpochQuorums{sitesByMachine: map[string]string{}, machineCounts: map[string]int{}}
	for _, node := range nodes {
		q.sitesByMachine[node.Machine] = node.Site
	}
	for _, site := range q.sitesByMachine {
		q.machineCounts[site]++
	}
	if q.machineCounts[""] > 0 || len(q.machineCounts) == len(q.sitesByMachine) {
		q.machineCounts = nil
	}
	return q
}

// HasSites reports that the quorums are of sites.
func (q MinEpochQuorums) HasSites() bool { return q.machineCounts != nil }

// CountWitnessSites returns the number of sites that a candidate needs as witnesses, and that of all sites.
func (q MinEpochQuorums) CountWitnessSites() (witnessCount, siteCount int) {
	return len(q.machineCounts)/2 + 1, len(q.machineCounts)
}

// countBySite returns the number of each site's machines for which isCounted holds, and their sum.
func (q MinEpochQuorums) countBySite(isCounted func(machine string) bool) (counts map[string]int, total int) {
	counts = map[string]int{}
	for machine, site := range q.sitesByMachine {
		if isCounted(machine) {
			counts[site]++
			total++
		}
	}
	return counts, total
}

// DescribeMissingCopies returns "" if the machines for which hasStored holds are a write quorum, and otherwise what they lack.
// The rule for machines holds beside that for sites, because a candidate's state may precede the sites.
func (q MinEpochQuorums) DescribeMissingCopies(hasStored func(machine string) bool) string {
	counts, total := q.countBySite(hasStored)
	if writeCount, _ := CountMinEpochQuorums(len(q.sitesByMachine)); total < writeCount {
		return fmt.Sprintf("%d of %d machines know that the cluster state has moved, and redundancy needs %d", total, len(q.sitesByMachine), writeCount)
	}
	storingCount := 0
	for site, machineCount := range q.machineCounts {
		if 2*counts[site] >= machineCount {
			storingCount++
		}
	}
	if witnessCount, siteCount := q.CountWitnessSites(); q.HasSites() && storingCount < siteCount+2-witnessCount {
		return fmt.Sprintf("in %d of %d sites half of the machines know that the cluster state has moved, and redundancy needs %d sites",
			storingCount, siteCount, siteCount+2-witnessCount)
	}
	return ""
}

// ListWitnessSites returns the sites in which the machines for which hasAnswered holds are a majority.
func (q MinEpochQuorums) ListWitnessSites(hasAnswered func(machine string) bool) map[string]bool {
	counts, _ := q.countBySite(hasAnswered)
	witnesses := map[string]bool{}
	for site, machineCount := range q.machineCounts {
		if 2*counts[site] > machineCount {
			witnesses[site] = true
		}
	}
	return witnesses
}

// GetSite returns the site of machine, or "".
func (q MinEpochQuorums) GetSite(machine string) string { return q.sitesByMachine[machine] }
