package randomized

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// temporaryReplicaTimeout is the time after the repair delay in which every log must have its further voters.
const temporaryReplicaTimeout = 20 * time.Second

// abandonSite keeps a site down until the controller has begun, or has finished, to build temporary replicas. Further
// faults meet them, and often the site's return.
func (r *run) abandonSite() {
	machines := r.listSiteMachines(r.pickVictim().Machine)
	for _, machine := range machines {
		machine.LosePower()
	}
	downtime := r.repairDelay + sim.Latency{Min: time.Second, Max: 5 * time.Second}.Draw(r.random)
	for range 3 {
		delay := downtime - sim.Latency{Max: 2 * time.Second}.Draw(r.random) + 500*time.Millisecond
		r.scheduleWhileActive(delay, pick(r.random, r.injectFault, r.crashNode, r.loseSiteDisks, r.loseDisk, r.submitBurst))
	}
	r.scheduleWhileActive(downtime, func() { r.scheduleStart(listNodesOf(machines)...) })
}

// checkSecondFailure follows the failure of one site. If each other has two machines, any one of those may fail after the repair delay.
func (r *run) checkSecondFailure(failed []*sim.Machine) {
	running := slices.DeleteFunc(slices.Clone(r.cluster.Machines), func(machine *sim.Machine) bool { return slices.Contains(failed, machine) })
	if r.layout.siteCount > 3 || slices.ContainsFunc(running, func(machine *sim.Machine) bool { return len(r.listSiteMachines(machine)) < 2 }) {
		return
	}
	r.waitFor(r.repairDelay+temporaryReplicaTimeout, "P8: expected four voters", r.findLogWithoutFourVoters)
	r.SecondFailureCount++
	second := pick(r.random, running...)
	if r.random.IntN(2) == 0 {
		second.LosePower()
	} else {
		r.cluster.Network.Isolate(second.Nodes...)
	}
	r.checkService(service{timeout: 2*maxFailoverOutage + slackRoundTripCount*r.getRoundTrip(), failed: second, failedSite: failed})
	r.runClients(r.drawOutageDuration())
}

func (r *run) findLogWithoutFourVoters() string {
	for placement := range r.cluster.State.Placements.Values() {
		if count := r.checker.CountStableVoters(placement.Tile); count != 4 {
			return fmt.Sprintf("%s has %d; %s", r.cluster.DescribeTile(placement.Tile), count, r.describeNodes())
		}
	}
	return ""
}
