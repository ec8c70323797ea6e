package scenario

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func (s *scenario) requireDetail(n *sim.Node, expected string) {
	s.t.Helper()
	var detail string
	n.Submit(func(machine *node.Node) {
		machine.Survey(&node.SurveyRequest{MaxAge: time.Second, Done: func(survey node.Survey) { detail = survey.Tiles[0].Detail }})
	})
	s.RunFor(time.Millisecond)
	s.require(strings.Contains(detail, expected), "the status to mention "+expected+", but it is: "+detail)
}

func TestTrustedDiskRecoversWithOneBackup(t *testing.T) {
	s := startReplicaSet(t)
	committed := s.commit(s.a, privateKey)
	s.a.Machine.LosePower()
	s.b.Machine.LosePower()
	s.requireNoOwner(s.a, s.c)
	s.requireDetail(s.a, `machine "b"`)

	s.a.Stop()
	s.Options.Configure = func(config *node.Config) { config.TrustLocalDisk = true }
	s.start(s.a)
	s.requireLive(s.a, privateKey, committed)

	// An empty disk cannot be current, whatever the operator declares.
	s.a.Machine.Wipe()
	s.c.Crash()
	s.a.Start()
	s.Options.Configure = nil
	s.requireNoOwner(s.a, s.b)
}

// A node with a cluster state ignores its file. One without refuses to start, and leaves its log intact.
func TestFileThatWouldDropDataDropsNone(t *testing.T) {
	for name, edit := range map[string]func(*topology.File){
		"removed strip": func(file *topology.File) { file.Tiles[0].PrivateStrips = nil },
		"removed field": func(file *topology.File) { file.Fields = file.Fields[1:] },
		"changed type":  func(file *topology.File) { file.Fields[0].Type = "number" },
		"renamed tile":  func(file *topology.File) { file.Tiles[0].Name = "renamed" },
	} {
		t.Run(name, func(t *testing.T) {
			s := startPlacement(t, "abcxyz")
			committed := s.commit(s.a, privateKey)
			s.removeStoredState(s.a)

			var refusal error
			s.OnFatalError = func(_ *sim.Node, err error) { refusal = err }
			edited := makePlacementFile(2, "abcxyz")
			edit(edited)
			s.a.Machine.Topology = s.compile(edited)
			s.a.Start()
			s.waitUntil("the start to fail", func() bool { return refusal != nil })
			s.require(strings.Contains(refusal.Error(), "would drop stored data"), "the error to name the loss, but it is: "+refusal.Error())
			s.a.Machine.InstallTopology()
			s.requireKept(committed)

			s.OnFatalError, s.a.Machine.Topology = nil, s.compile(edited)
			s.a.Stop()
			s.requireKept(committed)
			s.a.Machine.Wipe()
			s.requireKept(committed)
		})
	}
}

// A log rewrite by a node that lacks the added strip would drop its cells.
func TestNodeWithOlderDefinitionDoesNotOwn(t *testing.T) {
	s := startPlacement(t, "abcxyz")
	newer := makePlacementFile(2, "abcxyz")
	newer.Tiles[0].PrivateStrips = append(newer.Tiles[0].PrivateStrips, "added")
	s.withholdState(s.b)
	s.awaitOperation(s.beginApply(newer))
	s.RunFor(time.Second)
	addedKey := privateKey
	addedKey.Strip = "added"
	committed := s.commit(s.a, addedKey)
	s.RunFor(time.Second)
	s.a.Crash()
	rival := s.reserveElection(soleTile, s.b)
	s.requireNoOwner(s.b)
	s.require(s.disks[s.b].fence.Candidate.Node != s.b.ID, "b to fence nobody")
	s.remove(rival)
	s.requireConvergence()
	s.requireLive(s.a, addedKey, committed)
}

func (s line) recreateTileC() {
	s.t.Helper()
	for _, n := range []*sim.Node{s.c, s.b1, s.b2} {
		n.Machine.Wipe()
	}
	s.checker.ForgetLostLog("c")
	s.Options.Configure = func(config *node.Config) { config.Bootstrap = true }
	s.StartAll()
	s.require(!s.RunUntil(settleTime, func() bool { return isOwner(s.c, "c") }), "--bootstrap to create no empty tile")
	s.requireDetail(s.c, "--recreate-lost-logs")
	s.Options.Configure = func(config *node.Config) { config.RecreateLostLogs = true }
	for _, n := range []*sim.Node{s.c, s.b1, s.b2} {
		n.Stop()
	}
	s.StartAll()
}

// The controller misses the first recreation, so the second log begins at an owner epoch which the neighbour has seen, or has seen surpassed.
func TestRecreationAfterLosingEveryCopyRejoinsTheNeighbours(t *testing.T) {
	for name, test := range map[string]struct {
		restartCount int
		// dropsLocates hides the lost owner epoch, which a wire.TypeLocate of f carries, from the first election of the new log.
		dropsLocates bool
	}{
		"equal owner epoch":              {0, true},
		"lower owner epoch":              {1, true},
		"equal owner epoch with locates": {0, false},
		"lower owner epoch with locates": {1, false},
	} {
		t.Run(name, func(t *testing.T) {
			// The other tiles lose one backup each. An acceptance of their loss would raise their owner epochs too.
			file := makeLineFile("m-f")
			file.Nodes[1].Backups, file.Nodes[2].Backups = []string{"b1", "third"}, []string{"b2", "f"}
			s := startLineFile(t, file, noLogRewrites)
			for range 10 {
				s.commit(s.f, lineKey)
			}
			expected := s.commit(s.f, lineKey)
			firstOwnerEpoch := s.State.GetOwnerEpochLimit()
			reports := intercept(s.scenario, nil, nil, func(report *wire.Report) bool {
				return slices.ContainsFunc(report.Tiles, func(tile wire.TileReport) bool { return tile.OwnerEpoch >= firstOwnerEpoch })
			})
			s.RunFor(settleTime)
			s.recreateTileC()
			s.RunFor(settleTime)
			for range test.restartCount {
				s.c.Crash()
				s.c.Start()
				s.RunFor(settleTime)
			}
			s.awaitOwner(s.c, "c")
			s.RunFor(settleTime)
			lostOwnerEpoch := s.c.GetOwnerEpoch("c")
			s.require((lostOwnerEpoch > firstOwnerEpoch) == (test.restartCount > 0), "only a restart to raise the owner epoch")
			s.recreateTileC()
			if test.dropsLocates {
				locates := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool {
					return packet.From == s.f && packet.MessageType() == wire.TypeLocate
				}}
				s.rules = append(s.rules, locates)
				s.awaitOwner(s.c, "c")
				s.require(s.c.GetOwnerEpoch("c") == firstOwnerEpoch, "the new log to begin at the first owner epoch of the lost one")
				s.remove(locates)
			}
			s.waitUntil("c to rise above the lost owner epoch", func() bool { return s.c.GetOwnerEpoch("c") > lostOwnerEpoch })
			s.awaitWrite(s.c, expected)
			s.remove(reports)
			s.waitUntil("the controller to raise the limit", func() bool { return s.State.GetOwnerEpochLimit() > firstOwnerEpoch })
			s.requireAgreed(s.beginRead(s.c, time.Second), expected)
		})
	}
}
