package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
)

// DeclaresSites reports that a node has the property "site", which version.Sites gates.
func (f *File) DeclaresSites() bool {
	return slices.ContainsFunc(f.Nodes, func(spec NodeSpec) bool { return spec.Site != "" })
}

func (f *File) listDeclaredSites() []string {
	sites := map[string]bool{}
	for _, node := range f.Nodes {
		sites[node.Site] = true
	}
	delete(sites, "")
	return slices.Sorted(maps.Keys(sites))
}

// hasSites reports that the file has enough sites for them to be failure domains.
func (f *File) hasSites() bool { return len(f.listDeclaredSites()) >= placement.MinSiteCount }

func (v *validator) checkSites() {
	sites := v.File.listDeclaredSites()
	if len(sites) == 0 {
		return
	}
	if len(sites) == 2 {
		v.problems.add(entry{}, ".nodes", "site count is 2 (%.*q), expected 1 or at least %d: one of two sites would hold two of a tile's "+
			"three replicas, so its failure would stop the tile and could lose acknowledged writes", MaxNameBytes, sites, placement.MinSiteCount)
	}
	firstByMachine, firstBySite := map[string]NodeSpec{}, map[string]NodeSpec{}
	hasSeveralMachines := map[string]bool{}
	for _, node := range slices.Backward(v.File.Nodes) {
		other, exists := firstBySite[node.Site]
		hasSeveralMachines[node.Site] = hasSeveralMachines[node.Site] || exists && other.Machine != node.Machine
		firstByMachine[node.Machine], firstBySite[node.Site] = node, node
	}
	for index, node := range v.File.Nodes {
		subject, first := entry{"node", index, node.Name}, firstByMachine[node.Machine]
		_, isMachineName := firstByMachine[node.Site]
		switch err := checkName(node.Site); {
		case node.Site == "":
			v.problems.add(subject, ".site", "site is missing, expected one on every node or on none")
		case err != nil:
			v.problems.add(subject, ".site", "site %v", err)
		case first.Site != "" && first.Site != node.Site:
			v.problems.add(subject, ".site", "site is %q, expected %q like node %q on the same machine", node.Site, first.Site, first.Name)
		case isMachineName && firstBySite[node.Site].Name == node.Name && (node.Machine != node.Site || hasSeveralMachines[node.Site]):
			v.problems.add(subject, ".site", "site %q is also the name of a machine, expected another, since commands accept both", node.Site)
		}
	}
	if !v.File.hasSites() {
		return
	}
	sitesByNode := indexSites(v.File)
	for index, node := range v.File.Nodes {
		for _, backup := range listColocatedBackups(node, sitesByNode) {
			v.problems.add(entry{"node", index, node.Name}, fmt.Sprintf(".backups[%d]", slices.Index(node.Backups, backup)),
				"backup %q is in site %q like this node or its first backup, expected another site; 'sheaf topology place' replaces it", backup, sitesByNode[backup])
		}
	}
}

func indexSites(file *File) (sitesByNode map[string]string) {
	sitesByNode = make(map[string]string, len(file.Nodes))
	for _, node := range file.Nodes {
		sitesByNode[node.Name] = node.Site
	}
	return sitesByNode
}

// listColocatedBackups returns the backups of node that would give one of its tiles two replicas in one site. Each tile uses the
// first of the others, and one more.
func listColocatedBackups(node NodeSpec, sitesByNode map[string]string) (colocated []string) {
	usedSites := []string{node.Site}
	for _, backup := range node.Backups {
		if site := sitesByNode[backup]; site != "" && slices.Contains(usedSites, site) {
			colocated = append(colocated, backup)
		} else if len(usedSites) < BackupCount {
			usedSites = append(usedSites, site)
		}
	}
	return colocated
}

// removeColocatedBackups gives file a new list of nodes without them, and returns their number.
func removeColocatedBackups(file *File) (count int) {
	if !file.hasSites() {
		return 0
	}
	sitesByNode := indexSites(file)
	file.Nodes = slices.Clone(file.Nodes)
	for index, node := range file.Nodes {
		colocated := listColocatedBackups(node, sitesByNode)
		file.Nodes[index].Backups = slices.DeleteFunc(slices.Clone(node.Backups), func(name string) bool { return slices.Contains(colocated, name) })
		count += len(colocated)
	}
	return count
}

// ignoreColocatedBackups lets a later generation add sites without editing the first placements, as replaceUndeclaredNodes
// lets it remove nodes.
func (v *validator) ignoreColocatedBackups() {
	if v.File.Generation <= 1 {
		return
	}
	file := *v.File
	v.ignoredBackupCount = removeColocatedBackups(&file)
	v.File = &file
}

// compareSites follows compareNodes.
func (d *differ) compareSites() {
	previousSites := indexSites(d.previous.File)
	isRegrouped := false
	for _, node := range sortByName(d.next.File.Nodes, func(spec NodeSpec) string { return spec.Name }) {
		if previous, exists := previousSites[node.Name]; exists && previous != node.Site {
			d.addChange("node %q: site changes from %q to %q", node.Name, previous, node.Site)
			isRegrouped = true
		}
	}
	switch hadSites, hasSites := d.previous.File.hasSites(), d.next.File.hasSites(); {
	case hasSites && (isRegrouped || !hadSites):
		d.Warnings = append(d.Warnings, "replicas that share a site are moved afterwards, so a site may fail only once 'sheaf status' reports that redundancy is restored")
	case hadSites && !hasSites:
		d.Warnings = append(d.Warnings, "without three sites, only the failure of one machine at a time is covered")
	}
	remaining := slices.DeleteFunc(slices.Clone(d.previous.Nodes), func(node *Peer) bool { return d.next.NodesByID[node.ID] == nil })
	if count := len(ListSites(remaining)); d.previous.File.hasSites() && len(remaining) > 0 && count < placement.MinSiteCount {
		d.addRefusal("%d of the present sites keep a node, expected at least %d to hold the replicas meanwhile; add the new site, or remove "+
			"the property \"site\", in a generation of its own", count, placement.MinSiteCount)
	}
}

// sortByName returns a sorted copy of entries.
func sortByName[Entry any](entries []Entry, getName func(Entry) string) []Entry {
	return slices.SortedFunc(slices.Values(entries), func(a, b Entry) int { return cmp.Compare(getName(a), getName(b)) })
}
