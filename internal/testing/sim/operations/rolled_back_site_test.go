package operations

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// K296: the two voters of s0 passed for a restore that had left s1 out, so no tile had an owner.
func TestSiteOnOldCopiesWithTemporaryReplicasIsNoRestore(t *testing.T) {
	for _, isDetected := range []bool{false, true} {
		t.Run(fmt.Sprint("detected ", isDetected), func(t *testing.T) {
			r, before := startRingWithoutSite(t, 6)
			r.stopSite("s0")
			r.stopSite("s1")
			images := map[*sim.Node]sim.DiskImage{}
			for _, n := range r.listSiteNodes("s0") {
				images[n] = n.Machine.TakeImage()
			}
			for _, n := range append(r.listSiteNodes("s0"), r.listSiteNodes("s1")...) {
				n.Start()
			}
			r.RunFor(5 * time.Second)
			r.stopSite("s1")
			for _, n := range r.listSiteNodes("s0") {
				if isDetected {
					n.Machine.RestoreCopy(images[n])
				} else {
					n.Machine.RollBack(images[n])
				}
			}
			r.requireReturn(before)
			r.requireConvergence()
		})
	}
}
