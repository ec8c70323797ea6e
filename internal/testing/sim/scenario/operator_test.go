package scenario

import (
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func (s *scenario) requireDetail(n *sim.Node, expected string) {
	s.t.Helper()
	_, detail := n.StateMachine().State()
	s.require(strings.Contains(detail, expected), "the status to mention "+expected+", but it is: "+detail)
}

func TestNodeWithoutAnyRecordNeedsBootstrap(t *testing.T) {
	s, owner, _, _ := startReplicaSet(t)
	for _, machine := range s.Machines {
		machine.Wipe()
	}
	s.StartAll()
	s.requireStaysRecovering(owner)
	s.requireDetail(owner, "--bootstrap")

	owner.Stop()
	s.Options.Configure = func(config *node.Config) { config.Bootstrap = true }
	s.start(owner)
}

func TestTrustedDiskRecoversWithOneBackup(t *testing.T) {
	s, owner, b1, _ := startReplicaSet(t)
	committed := s.commit(owner, ownerKey)
	owner.Machine.LosePower()
	b1.Machine.LosePower()
	s.requireStaysRecovering(owner)
	s.requireDetail(owner, `machine "m1"`)

	owner.Stop()
	s.Options.Configure = func(config *node.Config) { config.TrustLocalDisk = true }
	s.start(owner)
	s.requireLive(owner, ownerKey, committed)

	// An empty disk cannot be current, whatever the operator declares.
	owner.Machine.Wipe()
	s.GetNode("b2").Crash()
	b1.Start()
	s.requireStaysRecovering(owner)
}

// Each refused start leaves the log intact, so the previous file still works.
func TestTopologyThatWouldDropDataIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*topology.File)
		expected string
	}{
		"removed strip": {func(file *topology.File) { file.Tiles[0].PrivateStrips = nil }, "would drop stored data"},
		"removed field": {func(file *topology.File) { file.Fields = file.Fields[1:] }, "would drop stored data"},
		"changed type":  {func(file *topology.File) { file.Fields[0].Type = "number" }, "would drop stored data"},
		"both backups":  {func(file *topology.File) { file.Nodes[0].Backups = []string{"b3", "b4"} }, "change one backup"},
		"older file":    {func(file *topology.File) { file.Generation = 1 }, "generation is 1"},
	} {
		t.Run(name, func(t *testing.T) {
			makeGeneration := func(generation uint64) *topology.File {
				file := makeFile([]topology.NodeSpec{
					makeNode("owner", "m0", "b1", "b2"), makeNode("b1", "m1", "b2", "b3"), makeNode("b2", "m2", "b3", "b4"),
					makeNode("b3", "m3", "b4", "b1"), makeNode("b4", "m4", "b1", "b2"),
				})
				file.Generation = generation
				return file
			}
			s := newScenario(t, makeGeneration(2), 1, nil)
			s.startAll()
			owner := s.GetNode("owner")
			committed := s.commit(owner, ownerKey)
			owner.Stop()

			var refusal error
			s.OnFatalError = func(_ *sim.Node, err error) { refusal = err }
			edited := makeGeneration(3)
			test.edit(edited)
			s.SetTopology(s.compile(edited))
			owner.Start()
			s.waitUntil("the start to fail", func() bool { return refusal != nil })
			s.require(strings.Contains(refusal.Error(), test.expected), "the error to say "+test.expected+", but it is: "+refusal.Error())

			s.SetTopology(s.compile(makeGeneration(2)))
			s.start(owner)
			s.requireLive(owner, ownerKey, committed)
		})
	}
}

func TestBootstrapAfterLosingEveryCopyRejoinsTheNeighbours(t *testing.T) {
	s := startLine(t, "m-f", noSnapshots)
	for range 10 {
		s.commit(s.f, lineKey)
	}
	expected := s.commit(s.f, lineKey)
	s.RunFor(settleTime)
	// This exceeds the fault model, so only the cells of the surviving tile are checked.
	for _, name := range []string{"c", "b1", "b2"} {
		s.GetNode(name).Machine.Wipe()
	}
	s.Options.Configure = func(config *node.Config) { config.Bootstrap = true }
	s.startAll()
	s.require(s.c.SupersededCount > 0, "the neighbour to refuse the reused incarnation")
	s.requireLive(s.c, lineKey, expected)
}
