package replication

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestCommittedMinEpochReplacesThatOfFormat2(t *testing.T) {
	for committed, expected := range map[uint64]uint64{0: 20, 3: 3, 30: 30} {
		l := &Log{route: &topology.Route{MinEpoch: committed}}
		l.format2MinEpoch = 20
		if actual := l.getMinEpoch(); actual != expected {
			t.Errorf("with %d in the cluster state the minimum epoch is %d, expected %d", committed, actual, expected)
		}
	}
}
