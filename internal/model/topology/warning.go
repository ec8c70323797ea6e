package topology

import (
	"fmt"
	"maps"
	"slices"
)

// CountMachines returns the number of different machines of nodes.
func CountMachines(nodes []*Peer) int {
	machines := map[string]bool{}
	for _, node := range nodes {
		machines[node.Machine] = true
	}
	return len(machines)
}

// ListWarnings describes what is valid but may be unintended.
func (t *Topology) ListWarnings() (warnings []string) {
	if machineCount := CountMachines(t.Nodes); machineCount <= BackupCount {
		warnings = append(warnings, fmt.Sprintf("with %d machines no tile can fail over, so every tile stops while one machine is down", machineCount))
	}
	if len(t.undeclaredNodes) > 0 {
		warnings = append(warnings, fmt.Sprintf("first placements on the undeclared nodes %.*q are ignored", MaxNameBytes, slices.Sorted(maps.Keys(t.undeclaredNodes))))
	}
	if t.File.DeclaresSites() && !t.File.hasSites() {
		warnings = append(warnings, "all nodes are in one site, which acts as none")
	}
	if t.ignoredBackupCount > 0 {
		warnings = append(warnings, fmt.Sprintf("%d backups are ignored, because they are in the site of their node or of its first backup", t.ignoredBackupCount))
	}
	return warnings
}
