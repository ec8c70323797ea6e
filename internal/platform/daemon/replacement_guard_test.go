package daemon

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

func TestNoticesReachEveryAddressInTurn(t *testing.T) {
	var hostPorts, selected []string
	for index := range 2*maxNoticeCount + 1 {
		hostPorts = append(hostPorts, fmt.Sprint("m", index, ":7000"))
	}
	guard := new(replacementGuard)
	for range 3 {
		parts := guard.selectNextAddresses([]clusterstate.ReplacedCluster{{Origin: 1, PeerAddresses: hostPorts[:1]}, {Origin: 2, PeerAddresses: hostPorts}})
		selected = append(selected, parts[1].PeerAddresses...)
	}
	if len(selected) != 3*maxNoticeCount || !slices.Equal(selected[:len(hostPorts)], hostPorts) {
		t.Errorf("three intervals select %q, expected %d addresses that begin with %q", selected, 3*maxNoticeCount, hostPorts)
	}
}

// K358.
func TestStartingNodeListensForAWholeRoundOfNotices(t *testing.T) {
	for nodeCount, expected := range map[int]time.Duration{3: 400 * time.Millisecond, 128: 400 * time.Millisecond, 1000: 2 * time.Second} {
		if actual := computeStartNoticeDelay(nodeCount); actual != expected {
			t.Errorf("with %d nodes the delay is %v, expected %v", nodeCount, actual, expected)
		}
	}
}
