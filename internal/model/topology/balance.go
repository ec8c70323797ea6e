package topology

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"strconv"
)

const (
	// maxMoveDistance is how far a node may move along the ring of machines. It stays in its region,
	// near its backups, so that a regional partition still leaves it writable.
	maxMoveDistance = 8
	// minMoveGain is the share by which a move must lower its machine's load. A move costs a recovery
	// onto an empty disk, and a smaller gain is within the noise of a measurement.
	minMoveGain = 0.05
)

// Move is one node's change of machine. Moves of one Step leave the same machine.
type Move struct {
	Step           int
	Node, From, To string
	// FromLoad and ToLoad are the loads of the two machines after the move.
	FromLoad, ToLoad float64
}

type balancer struct {
	file *File
	// machines is the ring that orderMachines returns.
	machines []*machine
	loads    map[string]float64
	// replicaNodes lists, for each node, the nodes that hold a copy of a log of which it holds one too.
	replicaNodes map[string][]string
}

// Balance moves nodes from the machines with the highest load to nearby ones with less, and raises the
// generation if it moved any. loads gives each node's load in any unit. A step moves nodes off one
// machine, which is what a running cluster can take in one generation. Balance ends after maxStepCount
// steps, or when no move gains.
func Balance(file *File, loads map[string]float64, maxStepCount int) ([]Move, error) {
	if _, err := Compile(file); err != nil {
		return nil, err
	}
	b := &balancer{file: file, machines: orderMachines(file), loads: loads, replicaNodes: map[string][]string{}}
	for _, node := range file.Nodes {
		if load, exists := loads[node.Name]; !exists || !(load >= 0) {
			return nil, fmt.Errorf("the load of node %q is unknown or negative", node.Name)
		}
		holders := append([]string{node.Name}, node.Backups...)
		for _, name := range holders {
			b.replicaNodes[name] = append(b.replicaNodes[name], holders...)
		}
	}
	var moves []Move
	for step := 1; step <= maxStepCount; step++ {
		stepMoves := b.relieveBusiestMachine(step)
		if len(stepMoves) == 0 {
			break
		}
		moves = append(moves, stepMoves...)
	}
	if len(moves) > 0 {
		file.Generation++
	}
	_, err := Compile(file)
	return moves, err
}

func (b *balancer) sumLoad(host *machine) (load float64) {
	for _, node := range host.nodes {
		load += b.loads[node.Name]
	}
	return load
}

// relieveBusiestMachine makes every gainful move off the busiest machine that has one.
func (b *balancer) relieveBusiestMachine(step int) (moves []Move) {
	loadsByPosition := map[int]float64{}
	for position, host := range b.machines {
		loadsByPosition[position] = b.sumLoad(host)
	}
	for _, position := range slices.SortedFunc(maps.Keys(loadsByPosition), func(x, y int) int {
		return cmp.Or(cmp.Compare(loadsByPosition[y], loadsByPosition[x]), cmp.Compare(x, y))
	}) {
		source := b.machines[position]
		for node, target := b.chooseMove(position); node != nil; node, target = b.chooseMove(position) {
			move := Move{Step: step, Node: node.Name, From: node.Machine}
			b.moveNode(node, source, target)
			move.To, move.FromLoad, move.ToLoad = node.Machine, b.sumLoad(source), b.sumLoad(target)
			moves = append(moves, move)
		}
		if len(moves) > 0 {
			break
		}
	}
	return moves
}

// chooseMove returns the move off the machine at position that leaves the busier of the two machines
// with the least load, or nil if none gains minMoveGain. It never empties a machine, which gains nothing.
func (b *balancer) chooseMove(position int) (bestNode *NodeSpec, bestTarget *machine) {
	source, machineCount := b.machines[position], len(b.machines)
	sourceLoad := b.sumLoad(source)
	bestPeak := sourceLoad * (1 - minMoveGain)
	for distance := 1; distance <= min(maxMoveDistance, machineCount/2); distance++ {
		for _, offset := range [...]int{distance, machineCount - distance} {
			target := b.machines[(position+offset)%machineCount]
			targetLoad := b.sumLoad(target)
			for _, node := range source.nodes {
				peak := max(sourceLoad-b.loads[node.Name], targetLoad+b.loads[node.Name])
				sharesLog := func(other *NodeSpec) bool { return slices.Contains(b.replicaNodes[node.Name], other.Name) }
				if peak < bestPeak && !slices.ContainsFunc(target.nodes, sharesLog) {
					bestNode, bestTarget, bestPeak = node, target, peak
				}
			}
		}
	}
	return bestNode, bestTarget
}

func (b *balancer) moveNode(node *NodeSpec, source, target *machine) {
	sibling := target.nodes[0]
	node.Machine = sibling.Machine
	node.PeerAddress = b.findFreeAddress(sibling.PeerAddress)
	node.ClientAddress = b.findFreeAddress(sibling.ClientAddress)
	source.nodes = slices.DeleteFunc(source.nodes, func(other *NodeSpec) bool { return other == node })
	target.nodes = append(target.nodes, node)
}

// findFreeAddress returns the first address after a valid one, on its host, that no node of the file uses.
func (b *balancer) findFreeAddress(address string) string {
	isUsed := map[string]bool{}
	for _, node := range b.file.Nodes {
		for _, used := range [...]string{node.PeerAddress, node.ClientAddress} {
			normalized, _ := normalizeAddress(used)
			isUsed[normalized] = true
		}
	}
	normalized, _ := normalizeAddress(address)
	host, portText, _ := net.SplitHostPort(normalized)
	port, _ := strconv.Atoi(portText)
	for isUsed[normalized] && port <= math.MaxUint16 {
		port++
		normalized = net.JoinHostPort(host, strconv.Itoa(port))
	}
	return normalized
}
