package scenario

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

var (
	readingField = topology.FieldSpec{Name: "reading", Type: "integer", Supersedes: topology.SupersedesOwn}
	readingKey   = promise.Key{Strip: "line", Field: "reading", Name: "train"}
)

// makeFieldLineFile returns the line a - b - c with the strip "line", on five machines, and with fields beside the usual ones.
func makeFieldLineFile(fields ...topology.FieldSpec) *topology.File {
	strips := []topology.StripSpec{{Name: "line"}}
	file := makeFile(
		[]topology.NodeSpec{
			makeNode("a", "m0", "d", "e"), makeNode("b", "m1", "d", "e"), makeNode("c", "m2", "d", "e"),
			makeNode("d", "m3", "e", "b"), makeNode("e", "m4", "d", "b"),
		},
		topology.OverlapSpec{Name: "a-b", Tiles: []string{"a", "b"}, Strips: strips},
		topology.OverlapSpec{Name: "b-c", Tiles: []string{"b", "c"}, Strips: strips},
	)
	file.Fields = append(file.Fields, fields...)
	return file
}

func startFieldLine(t *testing.T, field topology.FieldSpec, configure func(*node.Config)) (s *scenario, a, b, c *sim.Node) {
	s = newScenario(t, makeFieldLineFile(field), 1, configure)
	s.startAll()
	return s, s.Nodes[0], s.Nodes[1], s.Nodes[2]
}

func TestWriteOfAReadingKeepsThoseOfOtherTiles(t *testing.T) {
	s, a, b, c := startFieldLine(t, readingField, nil)
	s.commit(a, readingKey)
	first := s.commit(a, readingKey)
	s.requireConvergence()
	second := s.commit(b, readingKey)
	s.requireConvergence()
	s.requireLive(c, readingKey, first, second)

	request := makeRequest(c, readingKey)
	request.Writes[0].HasPrecondition, request.Writes[0].Precondition = true, listLiveVersions(s.readCell(c, readingKey))
	s.requireOutcome(s.checker.SubmitWrite(request, nil), promise.OutcomeAcknowledged)
	s.requireConvergence()
	s.requireLive(a, readingKey, request.Writes[0])
}

func TestFieldPropertiesAreRefusedBeforeTheFinalization(t *testing.T) {
	s := newScenario(t, makeFieldLineFile(), 1, nil)
	s.Options.ClusterVersion = version.Lowest
	s.startAll()
	fields := []topology.FieldSpec{
		readingField, {Name: "explicit", Type: "text", Supersedes: topology.SupersedesAll}, {Name: "brief", Type: "text", TTLMs: new(int64(1))},
		claimField,
	}
	for _, field := range fields {
		next := makeFieldLineFile(field)
		next.Generation++
		_, err := s.Apply(s.compile(next), false)
		s.require(err != nil && strings.Contains(err.Error(), "sheaf cluster finalize-upgrade"),
			fmt.Sprintf("field %q to be refused with the command, but the error is %v", field.Name, err))
	}
	s.finalizeUpgrade()
	next := makeFieldLineFile(fields...)
	next.Generation++
	s.awaitOperation(s.beginApply(next))
}

func TestWithdrawnReadingIsPurgedBesideOneThatIsRefreshed(t *testing.T) {
	s, a, b, c := startFieldLine(t, readingField, func(config *node.Config) { config.PurgeDelay = time.Second })
	idle := s.commit(c, readingKey)
	s.commit(a, readingKey)
	withdrawal := makeRequest(a, readingKey)
	withdrawal.Writes[0].IsDelete = true
	s.requireOutcome(s.checker.SubmitWrite(withdrawal, nil), promise.OutcomeAcknowledged)
	var refreshed *promise.Write
	for range 40 {
		refreshed = s.commit(b, readingKey)
		s.RunFor(100 * time.Millisecond)
	}
	for _, n := range []*sim.Node{a, b, c} {
		s.requireLive(n, readingKey, idle, refreshed)
	}
	s.requireConvergence()
}
