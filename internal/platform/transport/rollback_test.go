package transport

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// newRollbackContest has a rolled-back judge, and a holder with a later generation that no controller has confirmed.
func newRollbackContest(t *testing.T) *nameContest {
	c := newNameContest(t)
	c.judge.recorder.hasCurrentState, c.judge.recorder.hasController = false, false
	c.judge.recordedGeneration, c.holder.topology.Generation = testGeneration+1, testGeneration+1
	return c
}

// connectThirdNode gives the judge a session with n2, which then stops.
func (c *nameContest) connectThirdNode(recordedGeneration uint64) {
	third := c.startProcess(2, "192.0.2.3:3", testOrigin, testGeneration)
	third.recordedGeneration = recordedGeneration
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
		"the peer is rolled back too":         func(c *nameContest) { c.holder.recordedGeneration = testGeneration + 2 },
		"the peer is trusted":                 func(c *nameContest) { c.holder.isDiskTrusted = true },
		"the peer has been restored":          func(c *nameContest) { c.holder.topology.Generation = testGeneration },
	} {
		t.Run(name, func(t *testing.T) {
			c := newRollbackContest(t)
			judge := &Transport{endpoint: c.judge.endpoint}
			c.connectThirdNode(testGeneration + 1)
			c.run(3 * rollbackSurveyTime)
			c.checkExchanges(nil)
			if actual := judge.DescribeLaterPeer(c.now); !strings.Contains(actual, `node "n1" is of another history`) {
				t.Errorf("the description is %q, expected it to name n1", actual)
			}
			admit(c)
			c.expectName(c.holder)
			if actual := judge.DescribeLaterPeer(c.now); actual != "" {
				t.Errorf("the description is %q after the session, expected none", actual)
			}
		})
	}
}
