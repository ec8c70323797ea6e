package generate

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func mustGenerate(t testing.TB, options Options) *topology.Topology {
	t.Helper()
	file, err := Generate(options)
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return compiled
}

func TestEverySizeIsValidConnectedAndReproducible(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		options := Options{
			Shape:     rapid.SampledFrom([]Shape{ShapeCity, ShapeCorridor, ShapeRing}).Draw(t, "shape"),
			TileCount: rapid.IntRange(3, 120).Draw(t, "tiles"),
			Seed:      rapid.Uint64().Draw(t, "seed"),
		}
		options.OverlapCount = rapid.IntRange(options.TileCount, 6*options.TileCount).Draw(t, "overlaps")
		options.NodeCount = rapid.IntRange(2, options.TileCount+2).Draw(t, "nodes")
		options.MachineCount = rapid.IntRange(2, options.NodeCount).Draw(t, "machines")
		var outputs [2]bytes.Buffer
		var file *topology.File
		for index := range outputs {
			var err error
			if file, err = Generate(options); err != nil {
				t.Fatal(err)
			}
			if err := file.Write(&outputs[index]); err != nil {
				t.Fatal(err)
			}
		}
		if !bytes.Equal(outputs[0].Bytes(), outputs[1].Bytes()) {
			t.Fatal("equal options gave different files")
		}
		compiled, err := topology.Compile(file)
		if err != nil {
			t.Fatal(err)
		}
		summary := compiled.Summarize()
		actual := []int{summary.TileCount, summary.OverlapCount, summary.NodeCount, summary.MachineCount, summary.ComponentCount}
		if expected := []int{options.TileCount, options.OverlapCount, options.NodeCount, options.MachineCount, 1}; !slices.Equal(actual, expected) {
			t.Fatalf("tiles, overlaps, nodes, machines and components are %v, expected %v", actual, expected)
		}
	})
}

func TestCityIsUnevenAndLocal(t *testing.T) {
	city := mustGenerate(t, Options{TileCount: 2000})
	neighbours := map[string]map[string]bool{}
	for _, route := range city.Routes {
		neighbours[route.Tile] = map[string]bool{}
	}
	for _, overlap := range city.File.Overlaps {
		neighbours[overlap.Tiles[0]][overlap.Tiles[1]], neighbours[overlap.Tiles[1]][overlap.Tiles[0]] = true, true
	}
	var degrees []int
	for _, set := range neighbours {
		degrees = append(degrees, len(set))
	}
	slices.Sort(degrees)
	if degrees[100] != 2 || degrees[200] < 6 || degrees[1900] > 10 || degrees[1980] < 15 {
		t.Errorf("neighbour counts at 5%%, 10%%, 95%% and 99%% are %d, %d, %d and %d, expected corridors, 6 to 10, and hubs",
			degrees[100], degrees[200], degrees[1900], degrees[1980])
	}

	summary := city.Summarize()
	hasRing := slices.ContainsFunc(summary.WideStrips, func(s topology.StripSummary) bool { return s.TileCount > 50 && s.H1Dimension == 1 })
	if summary.OverlapCount != 40000 || summary.MachineCount != 500 || summary.WideStrips[0].TileCount != 1000 || !hasRing {
		t.Errorf("the city has %d overlaps, %d machines and widest strips %+v", summary.OverlapCount, summary.MachineCount, summary.WideStrips[:8])
	}

	// Each node owns one tile. The core is 48 tile spacings across.
	locations, backupCounts, distantCount := map[*topology.Peer][]float64{}, map[*topology.Peer]int{}, 0
	for _, route := range city.Routes {
		locations[route.Node] = route.Location
	}
	for _, node := range city.Nodes {
		for _, backup := range node.Backups {
			if backupCounts[backup]++; backupCounts[backup] > topology.BackupCount {
				t.Errorf("node %s backs up %d nodes", backup.Name, backupCounts[backup])
			}
			if math.Hypot(locations[node][0]-locations[backup][0], locations[node][1]-locations[backup][1]) > 10*tileSpacing {
				distantCount++
			}
		}
	}
	if distantCount > len(city.Nodes)/10 {
		t.Errorf("%d backups are more than 10 tiles from their node", distantCount)
	}
}

func TestTheOrderOfTheFileHasNoMeaning(t *testing.T) {
	options := Options{TileCount: 60, OverlapCount: 240, Deployment: Deployment{NodeCount: 6}}
	original, shuffled := mustGenerate(t, options), mustGenerate(t, options).File
	random := rand.New(rand.NewPCG(1, 2))
	shuffle(random, shuffled.Nodes)
	shuffle(random, shuffled.Fields)
	shuffle(random, shuffled.Tiles)
	shuffle(random, shuffled.Overlaps)
	for index := range shuffled.Nodes {
		shuffled.Nodes[index].Backups = nil
	}
	if err := topology.Place(shuffled); err != nil {
		t.Fatal(err)
	}
	recompiled, err := topology.Compile(shuffled)
	if err != nil {
		t.Fatal(err)
	}
	if expected, actual := describeNodes(t, original), describeNodes(t, recompiled); !slices.Equal(expected, actual) {
		t.Error(cmp.Diff(expected, actual))
	}
}

func shuffle[Entry any](random *rand.Rand, entries []Entry) {
	random.Shuffle(len(entries), func(i, j int) { entries[i], entries[j] = entries[j], entries[i] })
}

// describeNodes lists what each node derives from the file, in the order of its slices.
func describeNodes(t *testing.T, compiled *topology.Topology) []string {
	var lines []string
	for _, node := range compiled.Nodes {
		lines = append(lines, fmt.Sprint(node.Name, node.Backups[0].Name, node.Backups[1].Name))
		local, err := compiled.Localize(node.Name)
		if err != nil {
			t.Fatal(err)
		}
		for _, tile := range local.Tiles {
			for _, strip := range tile.Strips {
				lines = append(lines, fmt.Sprint(*strip.Strip, strip.Index, strip.MemberIndex))
			}
			for _, overlap := range tile.Overlaps {
				lines = append(lines, fmt.Sprint(overlap.Name, overlap.Index, overlap.Definition, overlap.ToOverlap))
			}
		}
	}
	return lines
}

func TestBothSidesRestrictAValueIdentically(t *testing.T) {
	compiled := mustGenerate(t, Options{TileCount: 60, Deployment: Deployment{NodeCount: 2}})
	// A write at the strip's root, by overlap, strip and field, in the overlap's coordinates.
	values := map[string]int64{}
	for _, node := range compiled.Nodes {
		local, err := compiled.Localize(node.Name)
		if err != nil {
			t.Fatal(err)
		}
		for _, tile := range local.Tiles {
			for _, overlap := range tile.Overlaps {
				for index, strip := range overlap.Strips {
					for _, field := range local.Fields {
						fromRoot := strip.Members[strip.MemberIndex].ToRoot.Get(field).Invert(field.Modulus)
						value := fromRoot.Then(overlap.ToOverlap[index].Get(field), field.Modulus).Apply(1234, field.Modulus)
						key := fmt.Sprint(overlap.Name, " ", strip.Name, " ", field.Name, " ", overlap.Definition)
						if !overlap.IsCoordinator {
							value = -value
						}
						values[key] += value
					}
				}
			}
		}
	}
	for key, difference := range values {
		if difference != 0 {
			t.Errorf("%s: the sides differ by %d", key, difference)
		}
	}
}

func TestCorridorMembersAreInPathOrder(t *testing.T) {
	members := mustGenerate(t, Options{Shape: ShapeCorridor, TileCount: 25}).GetStrip("line").Members
	for index, member := range members {
		if expected := fmt.Sprint("t", 24-index); member.Name != expected {
			t.Fatalf("member %d is %s, expected %s", index, member.Name, expected)
		}
	}
}

func TestEachHostGetsOneNodeByDefault(t *testing.T) {
	compiled := mustGenerate(t, Options{TileCount: 12, Deployment: Deployment{Hosts: []string{"a.example", "b.example", "c.example"}}})
	if len(compiled.Nodes) != 3 {
		t.Errorf("node count is %d, expected 3", len(compiled.Nodes))
	}
}

func TestPortsRestartOnEachHost(t *testing.T) {
	compiled := mustGenerate(t, Options{TileCount: 4, Deployment: Deployment{NodeCount: 4, Hosts: []string{"a.example", "2001:db8::1"}, BasePort: 9000}})
	var actual []string
	for _, node := range compiled.Nodes {
		actual = append(actual, node.Machine+" "+node.PeerAddress+" "+node.ClientAddress)
	}
	if difference := cmp.Diff([]string{
		"m0 a.example:9000 a.example:9001", "m0 a.example:9002 a.example:9003",
		"m1 [2001:db8::1]:9000 [2001:db8::1]:9001", "m1 [2001:db8::1]:9002 [2001:db8::1]:9003",
	}, actual); difference != "" {
		t.Error(difference)
	}
}

func TestGenerateRefusesImpossibleOptions(t *testing.T) {
	for expected, options := range map[string]Options{
		`shape is "star"`:     {Shape: "star", TileCount: 5},
		"tile count is 40001": {TileCount: MaxTileCount + 1},
		"overlap count is 3":  {TileCount: 5, OverlapCount: 3},
		"node count is 1":     {TileCount: 5, Deployment: Deployment{NodeCount: 1}},
		"machine count is 4":  {TileCount: 5, Deployment: Deployment{NodeCount: 3, MachineCount: 4}},
		"host count is 2":     {TileCount: 5, Deployment: Deployment{MachineCount: 3, Hosts: []string{"a.example", "b.example"}}},
		"leaves no ports":     {TileCount: 5, Deployment: Deployment{BasePort: 65530}},
	} {
		if _, err := Generate(options); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %s", err, expected)
		}
	}
}

func BenchmarkLoadLocal(b *testing.B) {
	for _, tileCount := range []int{2000, 20_000} {
		b.Run(fmt.Sprint(tileCount), func(b *testing.B) {
			var data bytes.Buffer
			path := filepath.Join(b.TempDir(), "city.json")
			if err := mustGenerate(b, Options{TileCount: tileCount}).File.Write(&data); err != nil {
				b.Fatal(err)
			}
			if err := os.WriteFile(path, data.Bytes(), 0o600); err != nil {
				b.Fatal(err)
			}
			b.ReportAllocs()
			for b.Loop() {
				if _, err := topology.LoadLocal(path, "n1000"); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestSitesKeepMostNeighboursTogether(t *testing.T) {
	file, err := Generate(Options{Shape: "city", TileCount: 480, Seed: 1, Deployment: Deployment{NodeCount: 24, MachineCount: 24, SiteCount: 3, GroupsNeighbours: true}})
	if err != nil {
		t.Fatal(err)
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	crossingCount := 0
	for _, overlap := range file.Overlaps {
		if compiled.RoutesByTile[overlap.Tiles[0]].Node.Site != compiled.RoutesByTile[overlap.Tiles[1]].Node.Site {
			crossingCount++
		}
	}
	// Owners in random sites would give two thirds.
	if sites := topology.ListSites(compiled.Nodes); len(sites) != 3 || crossingCount > len(file.Overlaps)/5 {
		t.Errorf("%d of %d overlaps join two of the sites %q, expected at most a fifth and three sites", crossingCount, len(file.Overlaps), sites)
	}
}
