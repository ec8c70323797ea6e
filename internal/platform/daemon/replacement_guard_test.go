package daemon

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestNoticesReachEveryAddressInTurn(t *testing.T) {
	var hostPorts, selected []string
	for index := range 2*maxNoticeCount + 1 {
		hostPorts = append(hostPorts, fmt.Sprint("m", index, ":7000"))
	}
	guard := new(replacementGuard)
	for range 3 {
		selected = append(selected, guard.selectNextAddresses(hostPorts)...)
	}
	if len(selected) != 3*maxNoticeCount || !slices.Equal(selected[:len(hostPorts)], hostPorts) {
		t.Errorf("three intervals select %q, expected %d addresses that begin with %q", selected, 3*maxNoticeCount, hostPorts)
	}
}

// K358.
func TestStartingNodeListensForAWholeRoundOfNotices(t *testing.T) {
	for machineCount, expected := range map[int]time.Duration{3: 400 * time.Millisecond, 128: 400 * time.Millisecond, 1000: 2 * time.Second} {
		var nodes []*topology.Peer
		for index := range 4 * machineCount {
			nodes = append(nodes, &topology.Peer{Machine: fmt.Sprint("m", index%machineCount)})
		}
		if actual := computeStartNoticeDelay(nodes); actual != expected {
			t.Errorf("with %d machines the delay is %v, expected %v", machineCount, actual, expected)
		}
	}
}
