package quorum

import (
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestAcknowledgementCountsOnlyFromAVerifiedVoterElsewhere(t *testing.T) {
	owner, voter := &topology.Peer{Machine: "m0"}, stored.Member{Process: stored.Process{Nonce: 7}, IsVoter: true}
	for _, test := range []struct {
		name, machine string
		member        stored.Member
		nonce         uint64
		expected      bool
	}{
		{"verified voter", "m1", voter, 7, true},
		{"restarted voter", "m1", voter, 8, false},
		{"previous voter", "m1", stored.Member{Process: voter.Process, WasVoter: true}, 7, false},
		{"voter on the owner's machine", "m0", voter, 7, false},
	} {
		if actual := CountsAcknowledgement(owner, &topology.Peer{Machine: test.machine}, test.member, test.nonce); actual != test.expected {
			t.Errorf("%s: CountsAcknowledgement is %t, expected %t", test.name, actual, test.expected)
		}
	}
}

func TestStopLeavesVotersInTwoFailureDomains(t *testing.T) {
	for machines, expected := range map[string]bool{"a b c": true, "b c": true, "a b": false, "a b b": false, "a": false, "": false} {
		var voters []*topology.Peer
		for machine := range strings.FieldsSeq(machines) {
			voters = append(voters, &topology.Peer{Machine: machine})
		}
		if actual := CanCommitWithout(voters, func(voter *topology.Peer) bool { return voter.Machine == "a" }); actual != expected {
			t.Errorf("voters on %q can commit without machine a: %t, expected %t", machines, actual, expected)
		}
	}
}

func TestIncomingReplicaDoesNotJoinAVoterOfItsSite(t *testing.T) {
	placed := &topology.Peer{Machine: "m0", Site: "west"}
	for _, test := range []struct {
		name                   string
		voter                  topology.Peer
		isSiteShared, expected bool
	}{
		{"outgoing voter of another site", topology.Peer{Machine: "m1", Site: "east"}, false, true},
		{"outgoing voter of its site", topology.Peer{Machine: "m1", Site: "west"}, false, false},
		{"placement that precedes the sites", topology.Peer{Machine: "m1", Site: "west"}, true, true},
		{"voter of its machine", topology.Peer{Machine: "m0", Site: "west"}, true, false},
	} {
		if actual := CanVoteTogether(placed, &test.voter, test.isSiteShared); actual != test.expected {
			t.Errorf("%s: CanVoteTogether is %t, expected %t", test.name, actual, test.expected)
		}
	}
}
