package agreement

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func TestVersionsNeverReachTheNextIncarnation(t *testing.T) {
	const incarnation = 7
	nextFirstVersion := newVersions(true, incarnation+1).latest.version
	for _, remainingCount := range []uint64{9, 10} {
		coordinator, participant := newVersions(true, incarnation), newVersions(false, 1)
		coordinator.latest.version = nextFirstVersion - remainingCount
		var numberedCount int
		for state := uint64(1); state < 40; state += 2 {
			version := coordinator.number(cell.Digest{Low: state})
			participant.observe(version, cell.Digest{Low: state})
			proposal := participant.number(cell.Digest{Low: state + 1})
			if highest := max(version, proposal); highest >= nextFirstVersion {
				t.Fatalf("version is %d, expected less than the next incarnation's first, %d", highest, nextFirstVersion)
			}
			if coordinator.accept(version, proposal, cell.Digest{Low: state + 1}) {
				numberedCount++
			}
		}
		if numberedCount == 0 {
			t.Fatalf("no proposal was accepted with %d numbers left", remainingCount)
		}
	}
}
