package server

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func startRouteFixtureAtVersion6(t *testing.T) *routeFixture {
	c := startClusterWithOptions(t, clusterOptions{configure: func(config *node.Config) {
		config.InitialClusterVersion, config.MaxProducerCount = 6, routeFixtureProducerCount
	}})
	return &routeFixture{c, t, c.west.getFirstGeneration(t), 1}
}

func (f *routeFixture) finalizeUpgrade() {
	f.t.Helper()
	_, err := connectStore(f.t, f.west).FinalizeUpgrade(f.t.Context(), nil)
	requireNoError(f.t, err)
	time.Sleep(time.Second)
}

// defineYard adds the field "holder" unless fieldKind is "". With neighbours it adds the tile "yard", which shares the strip "block" with them.
func defineYard(fieldKind string, neighbours ...string) func(*topology.File) {
	return func(file *topology.File) {
		blockDefinition{fieldKind: fieldKind}.edit(file)
		file.Tiles = slices.DeleteFunc(file.Tiles, func(tile topology.TileSpec) bool { return tile.Name == "yard" && len(neighbours) == 0 })
		for _, neighbour := range neighbours {
			strips := []topology.StripSpec{{Name: "block"}}
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: "yard-" + neighbour, Tiles: []string{"yard", neighbour}, Strips: strips})
		}
	}
}

// K255, K331, K334, K341 and K346. Among tiles that join together, the first by name decides.
func TestUnsafeApplyIsRefusedUntilTheFinalization(t *testing.T) {
	const exclusive, ordinary = "exclusive", "ordinary"
	type edits = []func(*topology.File)
	addTTL := func(file *topology.File) { file.Fields[0].TTLMs = new(int64(60_000)) }
	for name, test := range map[string]struct {
		generations edits
		// expectedRefusal concerns the last generation, or is "" if that is accepted.
		expectedRefusal string
	}{
		"exclusive field":          {edits{defineYard(exclusive, "east"), defineYard("", "east")}, `the exclusive field "holder" is removed`},
		"ordinary field":           {edits{defineYard(ordinary, "east"), defineYard("", "east"), defineYard(exclusive, "east")}, ""},
		"shared strip":             {edits{defineYard(exclusive, "east"), defineYard(exclusive)}, `strip "block" loses its deciding tile "east"`},
		"strip without claims":     {edits{defineYard("", "east"), defineYard(""), defineYard("", "west")}, ""},
		"private strip":            {edits{blockDefinition{fieldKind: exclusive}.edit, defineYard(exclusive)}, ""},
		"deciding tile":            {edits{defineYard(exclusive, "east", "west"), defineYard(exclusive, "west")}, `loses its deciding tile "east"`},
		"other founder":            {edits{defineYard(exclusive, "east", "west"), defineYard(exclusive, "east")}, ""},
		"reused tile":              {edits{defineYard("", "east"), defineYard(""), defineYard(exclusive, "east")}, `tile "yard" is added under the name`},
		"field beside reused tile": {edits{defineYard("", "east"), defineYard(""), defineYard("", "east"), defineYard(exclusive, "east")}, `beside tile "yard"`},
		"joined tile":              {edits{defineYard("", "east"), defineYard("", "east", "west"), defineYard("", "east")}, `tile "west" leaves strip "block"`},
		"strip of joined tile":     {edits{defineYard("", "east"), defineYard("", "east", "west"), defineYard("")}, ""},
		"TTL":                      {edits{addTTL}, `field "position" gains ttl_ms`},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{configure: func(config *node.Config) {
					config.InitialClusterVersion, config.ProducerRetention = 6, addedTileRetention
				}})
				f, lastIndex := &routeFixture{c, t, c.west.getFirstGeneration(t), 1}, len(test.generations)-1
				applyGeneration := func(index int) error {
					_, err := f.west.applyEditsOfFirstGeneration(t, f.firstFile, uint64(index+2), setBaseGeneration(uint64(index+1)), test.generations[index])
					return err
				}
				for index := range lastIndex {
					requireNoError(t, applyGeneration(index))
				}
				if test.expectedRefusal != "" {
					err := applyGeneration(lastIndex)
					if message := fmt.Sprint(err); connect.CodeOf(err) != connect.CodeFailedPrecondition ||
						!strings.Contains(message, test.expectedRefusal) || !strings.Contains(message, "sheaf cluster finalize-upgrade") {
						t.Fatalf("the error is %v, expected a refusal with %q that names the finalization", err, test.expectedRefusal)
					}
					f.finalizeUpgrade()
					if strings.Contains(err.Error(), "could commit twice") {
						for _, expected := range []string{"repeat the command in 29s", "repeat the command in 14s"} {
							if err = applyGeneration(lastIndex); connect.CodeOf(err) != connect.CodeFailedPrecondition || !strings.Contains(err.Error(), expected) {
								t.Fatalf("after the finalization the error is %v, expected a refusal with %q", err, expected)
							}
							time.Sleep(addedTileRetention / 2)
						}
					}
				}
				requireNoError(t, applyGeneration(lastIndex))
			})
		})
	}
}
