package promise

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func isSameSet(a, b []cell.Version) bool {
	return len(a) == len(b) && !slices.ContainsFunc(a, func(version cell.Version) bool { return !slices.Contains(b, version) })
}

// checkResult requires that a write has one result of its own, which meets its precondition.
func (c *Checker) checkResult(write *Write, version cell.Version, supersedes []cell.Version) {
	isKnown := write.Version != cell.Version{}
	switch {
	case version.Origin != write.origin:
		c.cluster.Failf("P2: %v has version %s of another origin", write, c.formatVersion(version))
	case isKnown && write.Version != version, write.request.IsAcknowledged() && !isSameSet(supersedes, write.Supersedes):
		c.cluster.Failf("P2: %v was applied twice, as %s and %s", write, c.formatVersion(write.Version), c.formatVersion(version))
	case write.HasPrecondition && !isSameSet(supersedes, write.Precondition):
		c.cluster.Failf("P2: %v supersedes %v, expected its precondition %v", write, supersedes, write.Precondition)
	}
	for _, other := range write.history.writesByVersion[version] {
		if other != write {
			c.cluster.Failf("P1: %v and %v share version %s", write, other, c.formatVersion(version))
		}
	}
}

// checkProvenance requires that every live entry that a tile shows comes from a write that may have
// taken effect, once.
func (c *Checker) checkProvenance(tile string, history *keyHistory, register cell.Register) {
	if register == "" || history.verified[register] {
		return
	}
	history.verified[register] = true
	c.checkOneHolder(tile, history, register)
	for entry := range register.Entries() {
		if !entry.IsLive() {
			continue
		}
		if entry.Value.Kind == cell.KindDeleted {
			if !slices.ContainsFunc(history.writes, func(write *Write) bool { return write.mayBeTombstone(entry.Version) }) {
				c.cluster.Failf("P5: %s shows %s = %s, whose delete was refused or never submitted", tile, history.Key, c.formatRegister(register))
			}
			continue
		}
		write := c.findWriteByValue(entry.Value)
		switch {
		case write == nil || write.history != history || write.origin != entry.Origin || write.ObservedAtMs != entry.ObservedAtMs:
			c.cluster.Failf("P2: %s shows %s = %s, which nobody wrote there", tile, history.Key, c.formatRegister(register))
		case write.Version != cell.Version{} && write.Version != entry.Version:
			c.cluster.Failf("P2: %v was applied twice, as %s and %s", write, c.formatVersion(write.Version), c.formatVersion(entry.Version))
		default:
			write.setVersion(entry.Version)
			write.request.isObserved = true
			c.checkFailedRequest(write.request)
		}
	}
}

func (w *Write) mayBeTombstone(version cell.Version) bool {
	if w.request.IsAcknowledged() {
		return w.IsDelete && w.Version == version
	}
	return w.IsDelete && w.origin == version.Origin && w.request.mayTakeEffect()
}

func (c *Checker) listWrittenStrips() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.keysByStrip)), func(name string) bool { return c.findStrip(name) == nil })
}

// FindDivergence describes two tiles that hold different cells in a strip, or returns "". It reads
// the nodes' memory, so it causes no message.
func (c *Checker) FindDivergence() string {
	for _, name := range c.listWrittenStrips() {
		var first Cells
		members := c.findStrip(name).Members
		for _, member := range members {
			cells, ok := c.Inspect(member.Name, trimQualifier(name))
			if _, tile := c.getTile(nil, member.Name); !ok || tile.StripsByName[trimQualifier(name)].Definition != c.findStrip(name).Definition {
				return fmt.Sprintf("tile %s does not serve strip %s", member.Name, name)
			}
			if first == nil {
				first = cells
			}
			for _, history := range c.keysByStrip[name] {
				if cells[history.Key] != first[history.Key] {
					return fmt.Sprintf("%s is %s at %s and %s at %s", history.Key,
						c.formatRegister(first[history.Key]), members[0].Name, c.formatRegister(cells[history.Key]), member.Name)
				}
			}
		}
	}
	return ""
}

// CheckConvergedState requires that the cells are exactly the writes that nothing superseded. Call
// it when no write is pending and FindDivergence returns "".
func (c *Checker) CheckConvergedState() {
	names, converged := c.listWrittenStrips(), Cells{}
	for _, name := range names {
		tile := c.findStrip(name).Members[0].Name
		cells, _ := c.Inspect(tile, trimQualifier(name))
		c.checkCells(tile, cells)
		maps.Copy(converged, cells)
	}
	for _, name := range names {
		for _, history := range listKeysWithField(c.keysByStrip[name]) {
			c.checkNothingLost(history, converged[history.Key])
			c.checkNothingRevived(history, converged[history.Key])
		}
	}
	c.checkSnapshots()
}

func (c *Checker) checkNothingRevived(history *keyHistory, converged cell.Register) {
	for _, write := range history.acknowledged {
		c.checkSupersedesReturned(write, converged)
		for _, version := range write.Supersedes {
			if entry := findEntry(converged, version.Origin); entry.Version == version && entry.IsLive() {
				c.cluster.Failf("P2: %v superseded %s, but the tiles converged to %s", write, c.formatVersion(version), c.formatRegister(converged))
			}
		}
	}
}

func (c *Checker) checkCells(tile string, cells Cells) {
	for key, register := range cells {
		if history := c.keys[key]; history != nil {
			c.checkProvenance(tile, history, register)
		} else if register != "" {
			c.cluster.Failf("P2: %s shows %s, which nobody wrote", tile, key)
		}
	}
}
