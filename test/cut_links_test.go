package test

import (
	"fmt"
	"slices"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestStatusWithoutRoundsListsACutLink(t *testing.T) {
	// The long failure timeout keeps west on n0 and central on n1.
	f := startFixture(t, localcluster.Options{RelayNetwork: true, NodeFlags: []string{"--failure-timeout", "10s", "--disable-balancing"}})
	waitForCut := func(isExpected bool) {
		t.Helper()
		waitUntil(t, func() error {
			status, err := f.getService("n2").GetClusterStatus(f.ctx, &sheafv1.GetClusterStatusRequest{Passive: true, NodesOnly: true})
			isListed := slices.ContainsFunc(status.GetCutLinks(), func(link *sheafv1.CutLink) bool { return link.Node == "n0" && link.Peer == "n1" })
			if err == nil && (isListed != isExpected || !isExpected && len(status.CutLinks) > 0) {
				return fmt.Errorf("cut_links is %v, expected a cut from n0 to n1: %v", status.CutLinks, isExpected)
			}
			return err
		})
	}
	for index, beginCut := range []func(){
		func() { f.Network().Partition([]string{"n0"}, []string{"n1"}) },
		func() { f.Network().CutOneWay([]string{"n0"}, []string{"n1"}) },
		func() { f.Network().CutOneWay([]string{"n1"}, []string{"n0"}) },
	} {
		beginCut()
		f.write("west", newPositionWrite("west-tunnel", "train-7", int64(index)))
		waitForCut(true)
		f.Network().Heal()
		f.readAgreed("west", "west-central")
		waitForCut(false)
	}
}
