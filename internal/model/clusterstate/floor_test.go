package clusterstate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Whichever site has lost its disks, a machine of another site must be in both quorums.
func TestMinEpochQuorumsIntersectOutsideAnyOneSite(t *testing.T) {
	for _, machineCounts := range [][]int{{2, 1, 1}, {2, 2, 2}, {3, 3, 3}, {5, 2, 1}, {2, 2, 2, 2}, {3, 1, 1, 1, 2}, {2, 1, 1, 1, 1, 1}} {
		var nodes []*topology.Peer
		siteMasks := make([]int, len(machineCounts))
		for site, count := range machineCounts {
			for range count {
				siteMasks[site] |= 1 << len(nodes)
				nodes = append(nodes, &topology.Peer{Machine: string(rune('a' + len(nodes))), Site: fmt.Sprint(site)})
			}
		}
		quorums, all := NewMinEpochQuorums(nodes), 1<<len(nodes)-1
		witnessCount, _ := quorums.CountWitnessSites()
		var writeSets, readSets []int
		for set := range all + 1 {
			contains := func(machine string) bool { return set>>(machine[0]-'a')&1 == 1 }
			if quorums.DescribeMissingCopies(contains) == "" {
				writeSets = append(writeSets, set)
			}
			if len(quorums.ListWitnessSites(contains)) >= witnessCount {
				readSets = append(readSets, set)
			}
		}
		for _, faulty := range siteMasks {
			if !slices.Contains(writeSets, all) || !slices.Contains(readSets, all&^faulty) {
				t.Errorf("sites of %v machines have no write quorum, or no read quorum without the machines %b", machineCounts, faulty)
			}
			for _, written := range writeSets {
				if slices.ContainsFunc(readSets, func(read int) bool { return read&written&^faulty == 0 }) {
					t.Fatalf("sites of %v machines: a read quorum meets the write quorum %b only in %b", machineCounts, written, faulty)
				}
			}
		}
	}
}
