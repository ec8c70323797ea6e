package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// maxListedMachineCount bounds the machines that a report names for their unsettled reads.
const maxListedMachineCount = 5

// UnsettledReads counts the overlap reads that were not agreed.
type UnsettledReads struct {
	// ByReason is by the reason, or FAILED, and the distance between the two tiles' nodes in the topology file.
	ByReason namedCounts `json:"by_reason,omitempty"`
	// ByMachine is by the machine of the tile that was read.
	ByMachine namedCounts `json:"by_machine,omitempty"`
}

type namedCounts map[string]int64

func (c *namedCounts) add(name string, count int64) {
	if *c == nil {
		*c = namedCounts{}
	}
	(*c)[name] += count
}

// listLargest returns at most limit names, in descending order of their counts.
func (c namedCounts) listLargest(limit int) []string {
	names := slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(cmp.Compare(c[b], c[a]), cmp.Compare(a, b)) })
	return names[:min(len(names), limit)]
}

func (o *overlap) isBetweenSites() bool { return o.tiles[0].node.site != o.tiles[1].node.site }

func (o *overlap) describeDistance() string {
	switch {
	case o.tiles[0].node == o.tiles[1].node:
		return "within a node"
	case o.isBetweenSites():
		return "between sites"
	}
	return "between nodes"
}

// record counts a read whose response is unsettled, or nil.
func (u *UnsettledReads) record(read side, response *sheafv1.ReadOverlapResponse) {
	reason := "FAILED"
	if response != nil {
		reason = strings.TrimPrefix(response.Reason.String(), "UNSETTLED_REASON_")
	}
	u.ByReason.add(reason+" "+read.overlap.describeDistance(), 1)
	u.ByMachine.add(read.getTile().node.machine, 1)
}

func (u *UnsettledReads) merge(other UnsettledReads) {
	for name, count := range other.ByReason {
		u.ByReason.add(name, count)
	}
	for name, count := range other.ByMachine {
		u.ByMachine.add(name, count)
	}
}

func (u *UnsettledReads) writeRows(table io.Writer) {
	for _, name := range u.ByReason.listLargest(len(u.ByReason)) {
		fmt.Fprintf(table, "  %s\t%d\n", name, u.ByReason[name])
	}
	var machines []string
	for _, name := range u.ByMachine.listLargest(maxListedMachineCount) {
		machines = append(machines, fmt.Sprintf("%s %d", name, u.ByMachine[name]))
	}
	if len(machines) > 0 {
		fmt.Fprintf(table, "  most not agreed\t%s, of %d machines\n", strings.Join(machines, ", "), len(u.ByMachine))
	}
}
