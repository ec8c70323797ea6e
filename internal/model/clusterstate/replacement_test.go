package clusterstate

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestReplacedClusterListsEveryMachine(t *testing.T) {
	source := new(topology.Topology)
	for index := range topology.MaxNodeCount {
		source.Nodes = append(source.Nodes, &topology.Peer{Machine: fmt.Sprint("m", index), PeerAddress: fmt.Sprint("m", index, ":7000")})
	}
	if count := len(NewReplacedCluster(1, new(State), source).PeerAddresses); count != len(source.Nodes) || count > MaxReplacedAddressCount {
		t.Errorf("PeerAddresses has %d addresses, expected %d and at most %d", count, len(source.Nodes), MaxReplacedAddressCount)
	}
}
