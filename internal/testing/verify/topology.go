package verify

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

const (
	backupsPerNode = 2
	// maxOffset keeps mapped integers far below the API's limit.
	maxOffset = 1_000_000
	// maxStripsPerTile bounds what a run writes into an attached cluster.
	maxStripsPerTile = 4
)

// generateTopology builds a ring with every feature of the format: each field type and merge rule, a strip
// around the whole ring, junctions of three tiles, parallel overlaps, private strips, and random maps that
// close around every loop. Consecutive tiles are on different machines, on one machine or on one node.
func generateTopology(random *rand.Rand, options *Options, ports *localcluster.PortAllocator) (*topologyBuilder, error) {
	file := &model.File{
		FormatVersion: 1, ClusterID: fmt.Sprintf("verify-%d", options.Seed), Generation: 1,
		Fields: []model.Field{
			{Name: "position", Type: model.TypeInteger},
			{Name: "occupancy", Type: model.TypeNumber, Merge: model.MergeMax},
			{Name: "signal-offset", Type: model.TypeInteger, Modulus: 90000},
			{Name: "note", Type: model.TypeText},
			{Name: "speed-limit", Type: model.TypeInteger, Merge: model.MergeMin},
			{Name: "gradient", Type: model.TypeNumber},
		},
	}
	for index := range options.NodeCount {
		machineIndex := index * options.MachineCount / options.NodeCount
		site := options.getSiteName(machineIndex * options.SiteCount / options.MachineCount)
		node := model.Node{Name: fmt.Sprintf("n%d", index), Machine: fmt.Sprintf("m%d", machineIndex), Site: site}
		var err error
		if node.PeerAddress, node.ClientAddress, err = ports.AllocateNodeAddresses(node.Name); err != nil {
			return nil, err
		}
		file.Nodes = append(file.Nodes, node)
	}
	for index := range file.Nodes {
		for range min(backupsPerNode, options.MachineCount-1) {
			node := &file.Nodes[index]
			node.Backups = append(node.Backups, workload.Choose(random, listBackupCandidates(file, node.Name, node.Backups)))
		}
	}
	for index := range options.TileCount {
		name := fmt.Sprintf("t%d", index)
		file.Tiles = append(file.Tiles, model.FileTile{
			Name: name, Node: file.Nodes[index*options.NodeCount/options.TileCount].Name, PrivateStrips: []string{"depot-" + name},
		})
	}
	builder := &topologyBuilder{file: file, random: random, ports: ports, toStrip: map[[3]string]model.Map{}}
	for index := range options.TileCount {
		var wideStrips []string
		if junction := index - index%3; index%3 < 2 && junction+2 < options.TileCount {
			wideStrips = []string{fmt.Sprintf("junction-%d", junction)}
			if index == junction {
				builder.addOverlap(index, index+2, wideStrips...)
			}
		}
		builder.addOverlap(index, (index+1)%options.TileCount, append(wideStrips, "line")...)
		if index%4 == 0 {
			builder.addOverlap(index, (index+1)%options.TileCount)
		}
	}
	return builder, nil
}

// listBackupCandidates returns the nodes that share a site, or without sites a machine, neither with owner nor with any of backups.
func listBackupCandidates(file *model.File, owner string, backups []string) []string {
	var usedDomains, candidates []string
	for _, node := range file.Nodes {
		if node.Name == owner || slices.Contains(backups, node.Name) {
			usedDomains = append(usedDomains, cmp.Or(node.Site, node.Machine))
		}
	}
	for _, node := range file.Nodes {
		if !slices.Contains(usedDomains, cmp.Or(node.Site, node.Machine)) {
			candidates = append(candidates, node.Name)
		}
	}
	return candidates
}

// topologyBuilder gives each strip, field and tile one map into common coordinates. An overlap's restriction
// maps are those maps followed by one more, so every loop closes.
type topologyBuilder struct {
	ports   *localcluster.PortAllocator
	file    *model.File
	random  *rand.Rand
	toStrip map[[3]string]model.Map
}

func (b *topologyBuilder) addOverlap(first, second int, wideStrips ...string) {
	if b.random.IntN(2) == 0 {
		first, second = second, first
	}
	overlap := model.FileOverlap{Tiles: [2]string{b.file.Tiles[first].Name, b.file.Tiles[second].Name}}
	overlap.Name = fmt.Sprintf("o%d-%s-%s", len(b.file.Overlaps), overlap.Tiles[0], overlap.Tiles[1])
	for _, name := range append([]string{fmt.Sprintf("border-%d", len(b.file.Overlaps))}, wideStrips...) {
		strip := model.FileStrip{Name: name, Maps: map[string][2]model.Map{}}
		for _, field := range b.file.Fields {
			if field.Type != model.TypeInteger {
				continue
			}
			var sides [2]model.Map
			toOverlap := b.createMap(field)
			for side, tile := range overlap.Tiles {
				identity := [3]string{name, field.Name, tile}
				if _, exists := b.toStrip[identity]; !exists {
					b.toStrip[identity] = b.createMap(field)
				}
				sides[side] = b.toStrip[identity].Then(toOverlap)
				sides[side].Offset = sides[side].Apply(0, field.Modulus)
			}
			strip.Maps[field.Name] = sides
		}
		overlap.Strips = append(overlap.Strips, strip)
	}
	b.file.Overlaps = append(b.file.Overlaps, overlap)
}

func (b *topologyBuilder) createMap(field model.Field) model.Map {
	created := model.Map{Scale: 1, Offset: b.random.Int64N(2*maxOffset) - maxOffset}
	if field.Merge == "" && b.random.IntN(2) == 0 {
		created.Scale = -1
	}
	return created
}

// createNextGeneration returns a file with its lists reordered and with more of everything: a field, a tile that
// joins the ring's strip, overlaps, and a strip on an existing overlap and on an existing tile. An even generation
// adds a machine with that tile, and an odd one removes that machine again.
func (b *topologyBuilder) createNextGeneration() (*model.File, error) {
	next := *b.file
	b.file = &next
	next.Generation++
	name := fmt.Sprintf("added-%d", next.Generation)
	next.Nodes, next.Tiles, next.Overlaps = shuffle(b.random, next.Nodes), shuffle(b.random, next.Tiles), shuffle(b.random, next.Overlaps)
	next.Fields = append(shuffle(b.random, next.Fields), model.Field{Name: name, Type: model.TypeText})
	if next.Generation%2 == 0 {
		node := model.Node{Name: name, Machine: name, Site: next.Nodes[0].Site}
		var err error
		if node.PeerAddress, node.ClientAddress, err = b.ports.AllocateNodeAddresses(name); err != nil {
			return nil, err
		}
		next.Nodes = slices.Insert(next.Nodes, 0, node)
	} else {
		removed := fmt.Sprintf("added-%d", next.Generation-1)
		next.Nodes = slices.DeleteFunc(next.Nodes, func(node model.Node) bool { return node.Name == removed })
		next.Tiles[slices.IndexFunc(next.Tiles, func(tile model.FileTile) bool { return tile.Node == removed })].Node = next.Nodes[0].Name
	}
	next.Overlaps[0].Strips = append(slices.Clone(next.Overlaps[0].Strips), model.FileStrip{Name: "siding-" + name})
	next.Tiles[2].PrivateStrips = append(slices.Clone(next.Tiles[2].PrivateStrips), "yard-"+name)
	next.Tiles = append(next.Tiles, model.FileTile{Name: name, Node: next.Nodes[0].Name, PrivateStrips: []string{"depot-" + name}})
	b.addOverlap(0, 1)
	for index := range 1 + b.random.IntN(2) {
		b.addOverlap(index, len(next.Tiles)-1, "line")
	}
	return &next, nil
}

func shuffle[T any](random *rand.Rand, items []T) []T {
	shuffled := slices.Clone(items)
	random.Shuffle(len(shuffled), func(i, j int) { shuffled[i], shuffled[j] = shuffled[j], shuffled[i] })
	return shuffled
}

// loadTopology reads the topology file of an existing cluster.
func loadTopology(path string) (*model.File, error) {
	loaded, err := topology.Load(path)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(loaded)
	if err != nil {
		return nil, fmt.Errorf("encode topology %s: %w", path, err)
	}
	file := &model.File{}
	if err := json.Unmarshal(encoded, file); err != nil {
		return nil, fmt.Errorf("decode topology %s: %w", path, err)
	}
	return file, nil
}

// selectStrips returns random strips that together lie on at most maxTileCount tiles.
func selectStrips(random *rand.Rand, file *model.File, maxTileCount int) ([]string, error) {
	indexed, err := model.New(file)
	if err != nil {
		return nil, err
	}
	// Wide and private strips are rare, so the three widths take turns.
	var byWidth [3][]*model.Strip
	for _, name := range shuffle(random, slices.Sorted(maps.Keys(indexed.Strips))) {
		strip := indexed.Strips[name]
		class := len(byWidth) - min(len(strip.Tiles), len(byWidth))
		byWidth[class] = append(byWidth[class], strip)
	}
	var names []string
	tiles := map[*model.Tile]bool{}
	for index := range len(indexed.Strips) {
		for _, class := range byWidth {
			if index >= len(class) || len(names) == maxStripsPerTile*maxTileCount {
				continue
			}
			added := slices.DeleteFunc(slices.Clone(class[index].Tiles), func(tile *model.Tile) bool { return tiles[tile] })
			if len(tiles)+len(added) > maxTileCount {
				continue
			}
			names = append(names, class[index].Name)
			for _, tile := range added {
				tiles[tile] = true
			}
		}
	}
	if len(names) == 0 || len(file.Fields) == 0 {
		return nil, fmt.Errorf("the topology has no field, or no strip on at most %d tiles", maxTileCount)
	}
	return names, nil
}

// selectBusiestOverlap returns the name of an overlap of a generated topology whose tiles are on different
// machines. The ring has one, because it passes through every machine.
func selectBusiestOverlap(file *model.File) string {
	getMachine := func(tileName string) string {
		nodeName := file.Tiles[slices.IndexFunc(file.Tiles, func(tile model.FileTile) bool { return tile.Name == tileName })].Node
		return file.Nodes[slices.IndexFunc(file.Nodes, func(node model.Node) bool { return node.Name == nodeName })].Machine
	}
	return file.Overlaps[slices.IndexFunc(file.Overlaps, func(o model.FileOverlap) bool { return getMachine(o.Tiles[0]) != getMachine(o.Tiles[1]) })].Name
}
