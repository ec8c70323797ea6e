//go:build knownbugs

package knownbugs

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startSites starts a cluster in which the nth node of each group is in site n. The round trip between two sites is 14 ms.
func startSites(t *testing.T, seed uint64, groups string, entries ...string) simulatedCluster {
	t.Helper()
	file, options := makeFile(1, groups, entries...), sim.NewOptions(seed)
	getSiteIndex := func(name string) int { return strings.Index(strings.ReplaceAll(groups, " ", ""), name) % 3 }
	for index := range file.Nodes {
		file.Nodes[index].Site = fmt.Sprint("site-", getSiteIndex(file.Nodes[index].Name))
	}
	options.GetPathDelay = func(from, to *sim.Node) time.Duration {
		if getSiteIndex(from.Name) == getSiteIndex(to.Name) {
			return 0
		}
		return 7 * time.Millisecond
	}
	return startClusterFrom(t, options, file)
}

func (c simulatedCluster) isRedundant(surveyor string) (isRedundant bool) {
	c.t.Helper()
	isDone := false
	request := &node.SurveyRequest{Timeout: time.Second, Done: func(survey node.Survey) { isDone, isRedundant = true, survey.IsRedundant }}
	c.GetNode(surveyor).Submit(func(stateMachine *node.Node) { stateMachine.Survey(request) })
	c.waitUntil("the survey to end", func() bool { return isDone })
	return isRedundant
}

// simulateReturnOfSite expects a site to catch up in twice the length of its outage. The trigger is that it has lost its disk.
func simulateReturnOfSite(t *testing.T, hasTrigger bool) string {
	const outage = 5 * time.Second
	c := startSites(t, 1, "abc", "depot@a")
	c.writeLargeCells("depot", "depot", 200)
	c.crashNodes("c")
	if hasTrigger {
		c.GetNode("c").Machine.Wipe()
	}
	c.RunFor(outage)
	c.GetNode("c").Start()
	startTime := c.Now()
	for ; !c.isRedundant("a") && c.Now()-startTime < time.Minute; c.RunFor(100 * time.Millisecond) {
		c.commitWrite(textWrite{tile: "depot", strip: "depot", key: "train"})
	}
	if duration := c.Now() - startTime; duration > 2*outage {
		return fmt.Sprintf("redundancy took %v after an outage of %v", duration, outage)
	}
	return ""
}
