package clusterstate

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// MaxReplacedAddressCount limits ReplacedCluster.PeerAddresses, which every delta carries. It admits every node of a cluster.
const MaxReplacedAddressCount = topology.MaxNodeCount

// ReplacedCluster is the cluster that 'sheaf snapshot restore --replace' has named. It is the zero value if there is none.
type ReplacedCluster struct {
	Origin uint64
	// PeerAddresses lists where its nodes may run.
	PeerAddresses []string
}

// NewReplacedCluster returns the cluster of origin, with the address of every node of the snapshot's topology.
// None may be omitted, since the replicas of one tile restart and serve without any other node.
func NewReplacedCluster(origin uint64, source *topology.Topology) ReplacedCluster {
	replaced := ReplacedCluster{Origin: origin}
	for _, node := range source.Nodes {
		replaced.PeerAddresses = append(replaced.PeerAddresses, node.PeerAddress)
	}
	return replaced
}

// GetReplacedOrigin returns 0 unless the cluster replaces another. s may be nil.
func (s *State) GetReplacedOrigin() uint64 {
	if s == nil {
		return 0
	}
	return s.Restore.Replaced.Origin
}

// The section of a delta:
//
//	| Origin: 8 | address count: v | peer address: bytes ... |
const replacedClusterTag SectionTag = 6

func init() { stateSections.register(replacedClusterTag, appendReplacedCluster, readReplacedCluster) }

func appendReplacedCluster(buffer []byte, s *State) []byte {
	replaced := &s.Restore.Replaced
	if replaced.Origin == 0 {
		return buffer
	}
	buffer = codec.AppendVarints(codec.AppendFixed(buffer, replaced.Origin), uint64(len(replaced.PeerAddresses)))
	for _, address := range replaced.PeerAddresses {
		buffer = codec.AppendBytes(buffer, address)
	}
	return buffer
}

func readReplacedCluster(d *codec.Decoder, s *State) {
	replaced := ReplacedCluster{Origin: d.ReadFixed()}
	for range d.ReadCount(1) {
		replaced.PeerAddresses = append(replaced.PeerAddresses, string(d.ReadBytes()))
	}
	s.Restore.Replaced = replaced
}
