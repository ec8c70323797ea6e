package replication

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// makeUnbranchedLog returns a log whose epochs 1, 2 and so on have the given lengths, and whose last one was won with nonce.
func makeUnbranchedLog(nonce uint64, lengths ...uint64) (log wire.LogState) {
	for index, length := range lengths {
		header := makeTestHeader(uint64(index + 1))
		header.Members[0].Nonce, header.BaseLength, header.Ancestors = nonce, log.End, listAncestors(&log.Header, log.End)
		log = wire.LogState{Header: header, End: length}
	}
	return log
}

func makeRestartedBallot(logs ...wire.LogState) *quorum.Ballot {
	b := makeBallot(stored.Header{}, "ABC", 2)
	for index, log := range logs {
		b.Votes[index].Log, b.Votes[index].Fence.Number = log, log.Header.Epoch.Number
	}
	return b
}

// addFirstBranch returns log after a restart of all its voters.
func addFirstBranch(log wire.LogState) wire.LogState {
	e := &election{log: &Log{host: &Host{Options: Options{Topology: new(topology.Local)}}}, Ballot: *makeRestartedBallot(log, log, log)}
	_, e.parent = findParent(&e.Ballot)
	e.number = e.GetNextNumber()
	header := makeTestHeader(e.number)
	header.BaseLength, header.Ancestors, header.Branches = log.End, listAncestors(&e.parent, log.End), e.listBranches(log.End)
	return wire.LogState{Header: header, End: log.End + 2}
}

func TestOnlyTheRootEpochKeepsItsPrefix(t *testing.T) {
	adopted := makeUnbranchedLog(10, 100, 200, 300)
	_, parent := findParent(makeRestartedBallot(adopted))
	for _, header := range []stored.Header{parent, addFirstBranch(adopted).Header} {
		for name, test := range map[string]struct {
			log      wire.LogState
			expected uint64
		}{
			"the root epoch":            {adopted, 300},
			"its number, another nonce": {makeUnbranchedLog(20, 100, 200, 300), 0},
			"the number of an ancestor": {makeUnbranchedLog(20, 100, 200), 0},
		} {
			if actual := getCommonLength(&header, &test.log.Header, test.log.End); actual != test.expected {
				t.Errorf("%s: the common length with epoch %d is %d, expected %d", name, header.Epoch.Number, actual, test.expected)
			}
		}
	}
}

func TestUnbranchedVotersContradictAForkedLog(t *testing.T) {
	backup, present := makeUnbranchedLog(10, 100), makeUnbranchedLog(20, 100, 200)
	abandoned, shorter := addFirstBranch(backup), makeUnbranchedLog(30, 100, 150, 400)
	for name, test := range map[string]struct {
		greatest, third wire.LogState
		expected        bool
	}{
		"one directory of an abandoned upgrade":  {abandoned, present, true},
		"a branch on two replicas":               {abandoned, abandoned, false},
		"an interrupted first branch":            {addFirstBranch(present), present, false},
		"one epoch number with two winners":      {makeUnbranchedLog(30, 100, 300), present, true},
		"a deposed owner has filled an old disk": {shorter, present, false},
		"the last copy of a rolling backup":      {makeUnbranchedLog(30, 100, 200, 400), present, false},
	} {
		b := makeRestartedBallot(test.greatest, present, test.third)
		if actual := contradictsRoot(b, &b.Votes[1], &b.Votes[0]); actual != test.expected {
			t.Errorf("%s: contradictsRoot is %t, expected %t", name, actual, test.expected)
		}
	}
}
