package clusterstate

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// MaxReplacedAddressCount limits ReplacedCluster.PeerAddresses, which every delta carries. It admits every node of a cluster.
const MaxReplacedAddressCount = topology.MaxNodeCount

// MaxEarlierReplacedCount limits Restore.EarlierReplaced. Each entry costs the replicas of the cluster state its own notices.
const MaxEarlierReplacedCount = 7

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

// ListReplacedClusters returns Replaced, if it is set, and then EarlierReplaced.
func (r *Restore) ListReplacedClusters() []ReplacedCluster {
	if r.Replaced.Origin == 0 {
		return nil
	}
	return append([]ReplacedCluster{r.Replaced}, r.EarlierReplaced...)
}

// GetReplacedOrigin returns 0 unless the cluster replaces another. s may be nil.
func (s *State) GetReplacedOrigin() uint64 {
	if s == nil {
		return 0
	}
	return s.Restore.Replaced.Origin
}

// The sections of a delta. The second has one entry for each of Restore.EarlierReplaced:
//
//	| Origin: 8 | address count: v | peer address: bytes ... |
const (
	replacedClusterTag SectionTag = 6
	earlierReplacedTag SectionTag = 39
)

func init() {
	stateSections.register(replacedClusterTag,
		func(buffer []byte, s *State) []byte { return appendReplacedCluster(buffer, s.Restore.Replaced) },
		func(d *codec.Decoder, s *State) { s.Restore.Replaced = readReplacedCluster(d) })
	stateSections.register(earlierReplacedTag, appendEarlierReplaced, readEarlierReplaced)
}

func appendReplacedCluster(buffer []byte, replaced ReplacedCluster) []byte {
	if replaced.Origin == 0 {
		return buffer
	}
	buffer = codec.AppendVarints(codec.AppendFixed(buffer, replaced.Origin), uint64(len(replaced.PeerAddresses)))
	for _, address := range replaced.PeerAddresses {
		buffer = codec.AppendBytes(buffer, address)
	}
	return buffer
}

func readReplacedCluster(d *codec.Decoder) ReplacedCluster {
	replaced := ReplacedCluster{Origin: d.ReadFixed()}
	for range d.ReadCount(1) {
		replaced.PeerAddresses = append(replaced.PeerAddresses, string(d.ReadBytes()))
	}
	return replaced
}

func appendEarlierReplaced(buffer []byte, s *State) []byte {
	for _, replaced := range s.Restore.EarlierReplaced {
		buffer = appendReplacedCluster(buffer, replaced)
	}
	return buffer
}

func readEarlierReplaced(d *codec.Decoder, s *State) {
	for s.Restore.EarlierReplaced = nil; d.Err == nil && d.HasMore(); {
		s.Restore.EarlierReplaced = append(s.Restore.EarlierReplaced, readReplacedCluster(d))
	}
}
