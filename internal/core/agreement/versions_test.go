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

func TestRestoredDigestDoesNotLowerTheVersion(t *testing.T) {
	original, changed := cell.Digest{Low: 1}, cell.Digest{Low: 2}
	coordinator, participant := newVersions(true, 1), newVersions(false, 1)
	sentVersion := coordinator.number(original)
	participant.observe(sentVersion, original)
	proposal := participant.number(changed)
	if !coordinator.accept(sentVersion, proposal, changed) {
		t.Fatal("the proposal was rejected, expected it to be accepted")
	}
	if version := participant.number(original); coordinator.accept(sentVersion, version, original) {
		t.Errorf("version %d was accepted after %d, expected a rejection", version, proposal)
	}
	if version := coordinator.number(original); version <= proposal {
		t.Errorf("the next version is %d, expected more than %d", version, proposal)
	}
}

func TestProposalBelowTheLatestVersionIsRejected(t *testing.T) {
	original, proposed, latest := cell.Digest{Low: 1}, cell.Digest{Low: 2}, cell.Digest{Low: 3}
	coordinator, participant := newVersions(true, 1), newVersions(false, 1)
	sentVersion := coordinator.number(original)
	participant.observe(sentVersion, original)
	proposal, latestVersion := participant.number(proposed), coordinator.number(latest)
	if coordinator.accept(sentVersion, proposal, proposed) {
		t.Errorf("version %d was accepted after %d was issued, expected a rejection", proposal, latestVersion)
	}
}
