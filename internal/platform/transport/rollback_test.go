package transport

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// newRollbackContest has a rolled-back judge, and a holder with a later generation that no controller has confirmed.
func newRollbackContest(t *testing.T) *nameContest {
	c := newNameContest(t)
	c.judge.recorder.hasCurrentState, c.judge.recorder.hasController = false, false
	c.judge.mark.Generation, c.holder.topology.Generation = testGeneration+1, testGeneration+1
	return c
}

// connectThirdNode gives the judge a session with n2, which then stops.
func (c *nameContest) connectThirdNode(recordedGeneration uint64) {
	third := c.startProcess(2, "192.0.2.3:3", testOrigin, testGeneration)
	third.mark.Generation = recordedGeneration
	third.send(wire.Datagram{Peer: 1, Payload: []byte("third")})
	c.deliverAll()
	c.processes = slices.Delete(c.processes, len(c.processes)-1, len(c.processes))
}

func TestSingleOldCopyTakesALaterGenerationAfterItsSurvey(t *testing.T) {
	c := newRollbackContest(t)
	c.connectThirdNode(testGeneration)
	c.run(rollbackSurveyTime - time.Second)
	c.checkExchanges(nil)
	c.expectName(c.holder)
}

func TestTwoRolledBackMachinesRefuseAnUnconfirmedLaterGeneration(t *testing.T) {
	for name, admit := range map[string]func(*nameContest){
		"a controller has confirmed the peer": func(c *nameContest) { c.holder.recorder.hasCurrentState = true },
		"a controller has confirmed the node": func(c *nameContest) { c.judge.recorder.hasCurrentState = true },
		"the peer is rolled back too":         func(c *nameContest) { c.holder.mark.Generation = testGeneration + 2 },
		"the peer is trusted":                 func(c *nameContest) { c.holder.isDiskTrusted = true },
		"the peer has been restored":          func(c *nameContest) { c.holder.topology.Generation = testGeneration },
	} {
		t.Run(name, func(t *testing.T) {
			c := newRollbackContest(t)
			judge := &Transport{endpoint: c.judge.endpoint}
			c.connectThirdNode(testGeneration + 1)
			c.run(3 * rollbackSurveyTime)
			c.checkExchanges(nil)
			if actual := judge.DescribeRefusedPeer(c.now); !strings.Contains(actual, `node "n1" is of another history`) {
				t.Errorf("the description is %q, expected it to name n1", actual)
			}
			admit(c)
			c.expectName(c.holder)
			if actual := judge.DescribeRefusedPeer(c.now); actual != "" {
				t.Errorf("the description is %q after the session, expected none", actual)
			}
		})
	}
}

// restartGap is that of addGap.
var restartGap = clusterstate.Gap{From: 3000, To: 9000}

func TestRolledBackNodesRefuseALaterRestartOnlyAcrossFailureDomains(t *testing.T) {
	for name, thirdSite := range map[string]string{"two sites": "south", "one site": "north"} {
		t.Run(name, func(t *testing.T) {
			c := newNameContest(t)
			c.judge.recorder.hasCurrentState, c.judge.recorder.hasController = false, false
			c.judge.topology.Nodes[0].Site, c.judge.topology.Nodes[2].Site = "north", thirdSite
			c.judge.mark.Gap = restartGap
			c.holder.addGap()
			c.connectThirdNode(testGeneration + 1)
			c.run(3 * rollbackSurveyTime)
			if thirdSite == "north" {
				c.expectName(c.holder)
			} else {
				c.checkExchanges(nil)
			}
		})
	}
}

func TestDiscardedNodeRefusesAPeerThatWouldTakeItForADescendant(t *testing.T) {
	for name, test := range map[string]struct {
		prepare    func(*nameContest)
		isAdmitted bool
	}{
		"the peer has not run since the restore": {func(*nameContest) {}, false},
		"the node has dropped the gap that has the peer's revision": {func(c *nameContest) {
			c.judge.recorder.state = &clusterstate.State{Revision: 30_000, Gaps: []clusterstate.Gap{{From: 20_000, To: 30_000}}}
			c.holder.recorder.state = &clusterstate.State{Revision: 7000, Gaps: []clusterstate.Gap{c.judge.mark.Gap}}
			c.holder.recorder.hasCurrentState = true
		}, false},
		"the peer is on the same backup": {func(c *nameContest) { c.holder.addGap() }, true},
		"the node has the marked gap":    {func(c *nameContest) { c.judge.mark.Gap = restartGap }, true},
		"the node is trusted":            {func(c *nameContest) { c.judge.isDiskTrusted = true }, true},
		"the node is confirmed":          {func(c *nameContest) { c.judge.recorder.hasCurrentState = true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newNameContest(t)
			c.judge.recorder.hasCurrentState, c.judge.recorder.hasController = false, false
			c.judge.addGap()
			c.judge.mark.Gap = clusterstate.Gap{From: 3000, To: 7000}
			test.prepare(c)
			if test.isAdmitted {
				c.expectName(c.holder)
				return
			}
			c.run(3 * rollbackSurveyTime)
			c.checkExchanges(nil)
			if actual := (&Transport{endpoint: c.judge.endpoint}).DescribeRefusedPeer(c.now); !strings.Contains(actual, "another history") {
				t.Errorf("the description is %q, expected another history", actual)
			}
		})
	}
}
