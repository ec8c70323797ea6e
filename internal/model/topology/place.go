package topology

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
)

// backupSteps lists where a machine's backups may go, as steps along the ring of machines. Near
// steps keep a region writable when it is cut off; four of them spread one machine's recovery.
var backupSteps = [...]int{1, -1, 2, -2}

// minSpreadTileCount is the number of tiles from which Place gives a node maxNodeBackupCount backups. Two successors
// that each take over more than eight tiles at once have no CPU time to spare for that (journal/decisions/dense-failover.md).
// That does not apply with sites, where one backup takes half of the tiles anyway. Three machines then back up only
// each other, so that their appends and acknowledgements share datagrams (journal/decisions/peer-traffic.md).
const minSpreadTileCount = 17

type machine struct {
	domain placement.Domain
	// siteIndex and position locate it in siteRings.
	siteIndex, position int
	// nodes is in name order.
	nodes []*NodeSpec
	// backupCount is the number of logs of other machines that this one holds.
	backupCount int
}

func (m *machine) Domain() placement.Domain { return m.domain }

// Place fills in the missing backups of every node of file, on nearby machines and evenly spread,
// and then validates the file. It keeps the backups that are already listed, unless they share a site.
func Place(file *File) error {
	removeColocatedBackups(file)
	tileCounts, isSpread, hasSites := countTiles(file), map[string]bool{}, file.hasSites()
	for _, node := range file.Nodes {
		isSpread[node.Name] = !hasSites && len(node.Backups) == 0 && tileCounts[node.Name] >= minSpreadTileCount
	}
	fillBackups(file, file.listTilePairs(), isSpread)
	_, err := Compile(file)
	return err
}

func countTiles(file *File) (countsByNode map[string]int) {
	countsByNode = map[string]int{}
	for _, tile := range file.Tiles {
		countsByNode[tile.Node]++
	}
	return countsByNode
}

// listSecondBackups yields the index and the second backup of each tile whose node lists several. It divides the
// node's tiles into runs in the order of the file, which usually keeps neighbours together.
func listSecondBackups(file *File) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		choices, tileCounts, ranks := map[string][]string{}, countTiles(file), map[string]int{}
		for _, node := range file.Nodes {
			if len(node.Backups) > BackupCount {
				choices[node.Name] = node.Backups[1:]
			}
		}
		for index, tile := range file.Tiles {
			if names := choices[tile.Node]; names != nil && !yield(index, names[ranks[tile.Node]*len(names)/tileCounts[tile.Node]]) {
				return
			}
			ranks[tile.Node]++
		}
	}
}

// fillBackups gives each node BackupCount backups, and those in isSpread more if there are enough machines.
func fillBackups(file *File, tilePairs iter.Seq2[string, string], isSpread map[string]bool) {
	machines := orderMachines(file, tilePairs)
	sites := groupBySite(file, machines)
	machinesByNode, backupCounts := map[string]*machine{}, map[string]int{}
	maxNodeCount := 0
	for _, host := range machines {
		maxNodeCount = max(maxNodeCount, len(host.nodes))
		for _, node := range host.nodes {
			machinesByNode[node.Name] = host
		}
	}
	countBackup := func(name string) {
		if host := machinesByNode[name]; host != nil {
			host.backupCount++
			backupCounts[name]++
		}
	}
	for _, node := range file.Nodes {
		for _, name := range node.Backups {
			countBackup(name)
		}
	}

	// In one pass over the ring every machine prefers the same step, so machines of equal size end
	// up with exactly equal loads. Otherwise the least loaded candidate wins.
	slotCount := getBackupCount(len(machines))
	if len(machines) > maxNodeBackupCount {
		slotCount = maxNodeBackupCount
	}
	for slot := range slotCount {
		for rank := range maxNodeCount {
			for position, host := range machines {
				if rank >= len(host.nodes) || len(host.nodes[rank].Backups) > slot || slot >= BackupCount && !isSpread[host.nodes[rank].Name] {
					continue
				}
				node := host.nodes[rank]
				holders := []*machine{host}
				for _, name := range node.Backups {
					if holder := machinesByNode[name]; holder != nil {
						holders = append(holders, holder)
					}
				}
				candidates := listNearby(machines, position, rank^slot)
				if sites != nil {
					candidates = sites.listCounterparts(host, slot)
				}
				best, isFound := placement.Choose(candidates, holders, (*machine).getBackupCost)
				if !isFound {
					continue
				}
				backup := slices.MinFunc(best.nodes, func(a, b *NodeSpec) int {
					return cmp.Compare(backupCounts[a.Name], backupCounts[b.Name])
				})
				node.Backups = append(slices.Clip(node.Backups), backup.Name)
				countBackup(backup.Name)
			}
		}
	}
}

func (m *machine) getBackupCost() float64 { return float64(m.backupCount) }

// listNearby yields the machines of ring that are one of backupSteps from position, in an order that depends on variant.
func listNearby(ring []*machine, position, variant int) iter.Seq[*machine] {
	return func(yield func(*machine) bool) {
		for attempt := range backupSteps {
			step := backupSteps[(variant^attempt)%len(backupSteps)]
			if !yield(ring[(position+step+2*len(ring))%len(ring)]) {
				return
			}
		}
	}
}

// siteRings holds the machines of each site, in the order of orderMachines.
type siteRings [][]*machine

// groupBySite gives machines their sites. It returns nil if file has none.
func groupBySite(file *File, machines []*machine) siteRings {
	if !file.hasSites() {
		return nil
	}
	var rings siteRings
	indexes := map[string]int{}
	for _, host := range machines {
		site := host.nodes[0].Site
		if _, exists := indexes[site]; !exists {
			indexes[site], rings = len(rings), append(rings, nil)
		}
		host.domain.Site, host.siteIndex, host.position = site, indexes[site], len(rings[indexes[site]])
		rings[host.siteIndex] = append(rings[host.siteIndex], host)
	}
	return rings
}

// listCounterparts yields the machines of the other sites whose relative position there is nearest that of host.
// Neighbours thus get the same few backups, and every machine of a larger site is the candidate of some host.
func (rings siteRings) listCounterparts(host *machine, slot int) iter.Seq[*machine] {
	return func(yield func(*machine) bool) {
		ownCount := len(rings[host.siteIndex])
		for offset := range len(rings) - 1 {
			ring := rings[(host.siteIndex+1+(slot+offset)%(len(rings)-1))%len(rings)]
			start := host.position * len(ring) / ownCount
			for step := range min(len(ring)/ownCount+maxNodeBackupCount-1, len(ring)) {
				if !yield(ring[(start+step)%len(ring)]) {
					return
				}
			}
		}
	}
}

// orderMachines lists the machines so that consecutive ones are near each other: by the locations
// of their tiles if every machine has one, and otherwise by the overlaps between them.
func orderMachines(file *File, tilePairs iter.Seq2[string, string]) []*machine {
	nodesByMachine := map[string][]*NodeSpec{}
	for index, node := range file.Nodes {
		nodesByMachine[node.Machine] = append(nodesByMachine[node.Machine], &file.Nodes[index])
	}
	names := slices.Sorted(maps.Keys(nodesByMachine))
	machinesByNode := map[string]int{}
	for index, name := range names {
		slices.SortFunc(nodesByMachine[name], func(a, b *NodeSpec) int { return cmp.Compare(a.Name, b.Name) })
		for _, node := range nodesByMachine[name] {
			machinesByNode[node.Name] = index
		}
	}

	machinesByTile := map[string]int{}
	centres, locationCounts := make([][2]float64, len(names)), make([]int, len(names))
	for _, tile := range slices.SortedFunc(slices.Values(file.Tiles), func(a, b TileSpec) int { return cmp.Compare(a.Name, b.Name) }) {
		index, exists := machinesByNode[tile.Node]
		if !exists {
			continue
		}
		machinesByTile[tile.Name] = index
		if isLocation(tile.Location) {
			locationCounts[index]++
			for axis, coordinate := range tile.Location {
				centres[index][axis] += (coordinate - centres[index][axis]) / float64(locationCounts[index])
			}
		}
	}

	var order []int
	if slices.Contains(locationCounts, 0) {
		var edges []sheaf.Edge
		for tail, head := range tilePairs {
			edges = append(edges, sheaf.Edge{Tail: machinesByTile[tail], Head: machinesByTile[head]})
		}
		order = sheaf.NewGraph(len(names), edges).OrderByLocality()
	} else {
		order = OrderByLocation(centres)
	}
	machines := make([]*machine, len(order))
	for position, index := range order {
		machines[position] = &machine{domain: placement.Domain{Machine: names[index]}, nodes: nodesByMachine[names[index]]}
	}
	return machines
}
