//go:build knownbugs

package knownbugs

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// startSites starts a cluster in which the nth node of each group is in site n. The round trip between two sites is 14 ms.
func startSites(t *testing.T, seed uint64, groups string, entries ...string) simulatedCluster {
	t.Helper()
	options := sim.NewOptions(seed)
	options.GetPathDelay = func(from, to *sim.Node) time.Duration {
		if getSiteName(groups, from.Name) == getSiteName(groups, to.Name) {
			return 0
		}
		return 7 * time.Millisecond
	}
	return startClusterFrom(t, options, makeSiteFile(1, groups, entries...))
}

func getSiteName(groups, nodeName string) string {
	return fmt.Sprint("site-", strings.Index(strings.ReplaceAll(groups, " ", ""), nodeName)%3)
}

func makeSiteFile(generation uint64, groups string, entries ...string) *topology.File {
	file := makeFile(generation, groups, entries...)
	for index := range file.Nodes {
		file.Nodes[index].Site = getSiteName(groups, file.Nodes[index].Name)
	}
	return file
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

// K246
func TestOwnerMayFailDuringTheRemovalOfATemporaryReplica(t *testing.T) {
	t.Parallel()
	if failure := withControl(simulateFailureDuringRemoval)(t); failure != "" {
		t.Error(failure)
	}
}

// simulateFailureDuringRemoval expects a tile to survive the failure of its owner a while a third site is down.
// The trigger is the removal of d, which runs and holds the temporary replica of the owner's site.
func simulateFailureDuringRemoval(t *testing.T, hasTrigger bool) string {
	const groups = "abc def ghi"
	next := makeSiteFile(2, groups, "depot@a")
	next.Nodes = slices.DeleteFunc(next.Nodes, func(spec topology.NodeSpec) bool { return spec.Name == "d" })
	for index := range next.Nodes {
		if backupIndex := slices.Index(next.Nodes[index].Backups, "d"); backupIndex >= 0 {
			next.Nodes[index].Backups[backupIndex] = "g"
		}
	}
	for delay := 200 * time.Millisecond; delay < 2*time.Second; delay += 40 * time.Millisecond {
		c := startSites(t, 1, groups, "depot@a")
		c.crashNodes("cfi")
		// The tile gets temporary replicas on d and e.
		if c.RunFor(75 * time.Second); hasTrigger {
			c.beginApply(compileFile(t, next))
		}
		c.RunFor(delay)
		c.crashNodes("a")
		c.RunFor(stepTimeout)
		if !c.GetOwner("depot").IsRunning() {
			return fmt.Sprintf("after a failure %v into the removal, the tile has no owner for %v", delay, stepTimeout)
		}
		if c.commitWrite(textWrite{tile: "depot", strip: "depot", key: "train"}); !hasTrigger {
			break
		}
	}
	return ""
}

// simulateRemovalWithFourthSite expects the removal of d, which runs and holds a temporary replica, to complete once a fourth site can
// replace the failed third. The trigger is that one generation adds the site and removes d.
func simulateRemovalWithFourthSite(t *testing.T, hasTrigger bool) string {
	const groups, timeout = "abc def ghi", 3 * time.Minute
	c := startSites(t, 1, groups, "depot@a")
	c.crashNodes("cfi")
	c.RunFor(75 * time.Second)
	next := makeSiteFile(2, groups+" jkl", "depot@a")
	for index := range next.Nodes {
		if next.Nodes[index].Backups = nil; next.Nodes[index].Name >= "j" {
			next.Nodes[index].Site = "site-3"
		}
	}
	next.Nodes[0].Backups = []string{"b", "c"}
	startAddedNodes := func() {
		for _, added := range c.AddNodes(compileFile(t, next)) {
			added.Start()
		}
	}
	if !hasTrigger {
		startAddedNodes()
		c.applyFile(next)
		next.Generation, next.BaseGeneration = 3, 2
	}
	next.Nodes = slices.DeleteFunc(next.Nodes, func(spec topology.NodeSpec) bool { return spec.Name == "d" })
	startAddedNodes()
	removal := c.beginApply(compileFile(t, next))
	if !c.RunUntil(timeout, func() bool { return removal.IsDone }) || removal.Err != nil {
		return fmt.Sprintf("the apply has not completed after %v: error %v, progress %+v", timeout, removal.Err, removal.Progress)
	}
	return ""
}
