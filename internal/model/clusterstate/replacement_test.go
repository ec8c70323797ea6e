package clusterstate

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// K358 and K409.
func TestReplacedClusterListsEveryNode(t *testing.T) {
	source := new(topology.Topology)
	for index := range topology.MaxNodeCount {
		source.Nodes = append(source.Nodes, &topology.Peer{Machine: fmt.Sprint("m", index/2), PeerAddress: fmt.Sprint("m", index/2, ":", 7000+index%2)})
	}
	if count := len(NewReplacedCluster(1, source).PeerAddresses); count != len(source.Nodes) || count > MaxReplacedAddressCount {
		t.Errorf("PeerAddresses has %d addresses, expected %d and at most %d", count, len(source.Nodes), MaxReplacedAddressCount)
	}
}
