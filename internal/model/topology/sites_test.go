package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
)

// newSiteFile returns one node, machine and tileCount tiles for each letter of sites, which names its site. A dash stands for none.
func newSiteFile(generation uint64, sites string, tileCount int) *File {
	file := &File{FormatVersion: FormatVersion, ClusterID: "sites", Generation: generation}
	for index, site := range sites {
		name := fmt.Sprint("n", index)
		file.Nodes = append(file.Nodes, NodeSpec{
			Name: name, Machine: fmt.Sprint("m", index), Site: strings.Trim(string(site), "-"),
			PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 9000+index),
		})
		for tile := range tileCount {
			file.Tiles = append(file.Tiles, TileSpec{Name: fmt.Sprint(name, "-", tile), Node: name})
		}
	}
	return file
}

func TestInvalidSitesAreRefusedWithTheReason(t *testing.T) {
	for _, test := range []struct {
		sites, expected string
		edit            func([]NodeSpec)
	}{
		{"aabb", `site count is 2 (["a" "b"]), expected 1 or at least 3: one of two sites would hold two`, func([]NodeSpec) {}},
		{"abc-", `nodes[3].site: node "n3": site is missing`, func([]NodeSpec) {}},
		{"abcd", `node "n3": site is "d", expected "a" like node "n0"`, func(nodes []NodeSpec) { nodes[3].Machine = "m0" }},
		{"abcd", `site "m0" is also the name of a machine`, func(nodes []NodeSpec) { nodes[3].Site = "m0" }},
		{"abcd", `site "m3" is also the name of a machine`, func(nodes []NodeSpec) { nodes[2].Site, nodes[3].Site = "m3", "m3" }},
		{"abc", `nodes[1].site`, func(nodes []NodeSpec) { nodes[1].Site = "b\n" }},
		{"aabc", `nodes[0].backups[1]: node "n0": backup "n1" is in site "a"`, func(nodes []NodeSpec) { nodes[0].Backups = []string{"n2", "n1"} }},
		{"abbc", `nodes[0].backups[1]: node "n0": backup "n2" is in site "b"`, func(nodes []NodeSpec) { nodes[0].Backups = []string{"n1", "n2"} }},
	} {
		file := newSiteFile(1, test.sites, 1)
		test.edit(file.Nodes)
		_, err := Compile(file)
		assertErrorContains(t, err, test.expected)
	}
}

func TestSiteMayHaveTheNameOfItsOnlyMachine(t *testing.T) {
	file := newSiteFile(1, "abc", 1)
	file.Nodes[0].Site = "m0"
	mustCompile(t, file)
}

func TestOneSiteActsAsNone(t *testing.T) {
	one, none := mustCompile(t, newSiteFile(1, "aaaaa", 1)), mustCompile(t, newSiteFile(1, "-----", 1))
	for index, route := range one.Routes {
		if !slices.EqualFunc(route.Replicas, none.Routes[index].Replicas, func(a, b *Peer) bool { return a.ID == b.ID && a.Site == "" }) {
			t.Errorf("tile %q has other replicas than without a site, or they have one", route.Tile)
		}
	}
}

func TestDefaultBackupsAreSpreadEvenlyOverOtherSites(t *testing.T) {
	for _, sites := range []string{"abc", "aabbcc", "aaaabbbbcccc", "abcabcabcabcabcabcabcabc", "aaaaaaaabc", "aabbbbbbcccccccccccc", "aabbccdd", "abcdefg"} {
		for _, tileCount := range []int{1, 2 * minSpreadTileCount} {
			file := newSiteFile(1, sites, tileCount)
			if err := Place(file); err != nil {
				t.Fatal(err)
			}
			compiled, counts := mustCompile(t, file), map[*Peer]int{}
			for _, route := range append(slices.Clone(compiled.Routes), *compiled.PlaceState()) {
				if len(route.Replicas) != BackupCount+1 || !placement.IsSpread(route.Replicas) {
					t.Fatalf("sites %s: tile %q does not have replicas in three sites", sites, route.Tile)
				}
				for index := 0; route.ID != StateTile && index < len(route.Replicas); index++ {
					counts[route.Replicas[index]]++
				}
			}
			for a, count := range counts {
				for b, otherCount := range counts {
					// A node's first backup takes all of its tiles.
					if a.Site == b.Site && count-otherCount > max(tileCount, otherCount/2) {
						t.Fatalf("sites %s, %d tiles a node: %s has %d replicas and %s %d, expected about equal counts", sites, tileCount, a.Name, count, b.Name, otherCount)
					}
				}
			}
		}
	}
}

func TestMachinesOfEqualSitesBackUpEachOtherInTriples(t *testing.T) {
	for _, sites := range []string{"aaaabbbbcccc", strings.Repeat("abc", 8), strings.Repeat("cab", 84)} {
		file := newSiteFile(1, sites, 2*minSpreadTileCount)
		if err := Place(file); err != nil {
			t.Fatal(err)
		}
		for _, route := range mustCompile(t, file).Routes {
			for _, replica := range route.Replicas {
				if slices.ContainsFunc(replica.Backups, func(backup *Peer) bool { return !slices.Contains(route.Replicas, backup) }) {
					t.Fatalf("%d nodes: node %s holds tile %q and has a backup that does not", len(sites), replica.Name, route.Tile)
				}
			}
		}
	}
}

func TestLaterGenerationAddsSitesWithoutEditingBackups(t *testing.T) {
	previous, file := newSiteFile(1, "------", 1), newSiteFile(2, "aabbcc", 1)
	previous.Nodes[0].Backups, file.Nodes[0].Backups = []string{"n1", "n2"}, []string{"n1", "n2"}
	next := mustCompile(t, file)
	if replicas := next.Routes[0].Replicas; !placement.IsSpread(replicas) || replicas[1].Name != "n2" {
		t.Errorf("the first placement has the backups %s and %s, expected n2 and one in site c", replicas[1].Name, replicas[2].Name)
	}
	difference := Diff(mustCompile(t, previous), next, false)
	text := fmt.Sprint(difference.Changes, difference.Warnings, next.ListWarnings())
	for _, expected := range []string{`node "n5": site changes from "" to "c"`, "redundancy is restored", "1 backups are ignored"} {
		if !strings.Contains(text, expected) || len(difference.Refusals) > 0 {
			t.Errorf("the difference is %s with the refusals %q, expected %q and none", text, difference.Refusals, expected)
		}
	}
}

func TestRemovalMustLeaveThreeOfThePresentSites(t *testing.T) {
	next := newSiteFile(2, "aabbd", 0)
	next.Nodes[4].Name = "new"
	refusals := Diff(mustCompile(t, newSiteFile(1, "aabbc", 0)), mustCompile(t, next), false).Refusals
	if !strings.Contains(fmt.Sprint(refusals), "2 of the present sites keep a node") {
		t.Errorf("the refusals are %q, expected one for the sites that remain", refusals)
	}
}
