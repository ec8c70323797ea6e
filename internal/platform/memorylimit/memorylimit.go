// Package memorylimit finds the memory that one node may use: its share of the machine's, and of that of each cgroup above it.
//
// By the kernel's admin-guide/cgroup-v2, a cgroup is killed at memory.max, and throttled and reclaimed at memory.high, which stalls
// a node that has no swap. Both hold "max" for no limit, and bound all descendants together. Version 1 has memory.limit_in_bytes.
package memorylimit

import (
	"io/fs"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
)

// Sharing describes the nodes of the process's machine.
type Sharing struct {
	// NodeCount includes the process.
	NodeCount int
	// IsSupervised reports that one supervisor has started them all, so that they are in one cgroup.
	IsSupervised bool
}

// ReadShare returns the node's share in bytes, or math.MaxInt64 if root, the file system's root, shows no limit at all.
func ReadShare(root fs.FS, sharing Sharing) int64 {
	nodeCount, shareBytes := int64(max(sharing.NodeCount, 1)), int64(math.MaxInt64)
	if totalKiB, exists := readField(root, "proc/meminfo", "MemTotal:"); exists {
		shareBytes = totalKiB << 10 / nodeCount
	}
	own := readMembership(root, "self")
	for _, group := range listGroups(root, own) {
		limitBytes := group.readLimit(root)
		if limitBytes/nodeCount >= shareBytes {
			continue
		}
		memberCount := nodeCount
		if !sharing.IsSupervised && nodeCount > 1 {
			memberCount = min(countNodesIn(root, group.name), nodeCount)
		}
		shareBytes = min(shareBytes, limitBytes/memberCount)
	}
	return shareBytes
}

// membership is the cgroup of a process in the hierarchy with the memory controller.
type membership struct {
	name       string
	isVersion1 bool
}

// readMembership parses lines such as "4:memory:/a/b" and "0::/a/b". A controller that version 1 has is absent from version 2.
func readMembership(root fs.FS, process string) (result membership) {
	for line := range strings.Lines(readText(root, path.Join("proc", process, "cgroup"))) {
		switch fields := strings.SplitN(strings.TrimSpace(line), ":", 3); {
		case len(fields) < 3:
		case hasMemoryController(fields[1]):
			return membership{fields[2], true}
		case fields[0] == "0":
			result.name = fields[2]
		}
	}
	return result
}

func hasMemoryController(list string) bool {
	return slices.Contains(strings.Split(list, ","), "memory")
}

// group is a cgroup and the directory that shows it.
type group struct{ name, directory string }

// listGroups returns own and those of its ancestors that some mount shows. A container's mount may begin below the root.
func listGroups(root fs.FS, own membership) (groups []group) {
	for line := range strings.Lines(readText(root, "proc/self/mountinfo")) {
		before, after, _ := strings.Cut(line, " - ")
		mount, fileSystem := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(fileSystem) < 3 {
			continue
		}
		isVersion1 := fileSystem[0] == "cgroup" && hasMemoryController(fileSystem[2])
		if own.isVersion1 && !isVersion1 || !own.isVersion1 && fileSystem[0] != "cgroup2" {
			continue
		}
		mountRoot, mountPoint := unescapePath(mount[3]), unescapePath(mount[4])
		for name := own.name; isWithin(name, mountRoot); name = path.Dir(name) {
			groups = append(groups, group{name, path.Join(".", mountPoint, strings.TrimPrefix(name, mountRoot))})
			if name == mountRoot {
				break
			}
		}
	}
	return groups
}

var unescapePath = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`).Replace

func isWithin(name, ancestor string) bool {
	return name == ancestor || strings.HasPrefix(name, strings.TrimSuffix(ancestor, "/")+"/")
}

// readLimit returns math.MaxInt64 if the cgroup has none.
func (g group) readLimit(root fs.FS) int64 {
	limitBytes := int64(math.MaxInt64)
	for _, name := range []string{"memory.max", "memory.high", "memory.limit_in_bytes"} {
		value, err := strconv.ParseInt(strings.TrimSpace(readText(root, path.Join(g.directory, name))), 10, 64)
		if err == nil && value > 0 {
			limitBytes = min(limitBytes, value)
		}
	}
	// Version 1 shows the limits of the ancestors that no mount shows.
	if value, exists := readField(root, path.Join(g.directory, "memory.stat"), "hierarchical_memory_limit"); exists {
		limitBytes = min(limitBytes, value)
	}
	return limitBytes
}

// countNodesIn returns the number of processes below a cgroup that run 'node' with this process's program name, and at least 1.
func countNodesIn(root fs.FS, name string) (count int64) {
	ownProgram := readText(root, "proc/self/comm")
	processes, _ := fs.ReadDir(root, "proc") // An error leaves some processes out.
	for _, process := range processes {
		if _, err := strconv.Atoi(process.Name()); err != nil || readText(root, path.Join("proc", process.Name(), "comm")) != ownProgram {
			continue
		}
		arguments := strings.Split(readText(root, path.Join("proc", process.Name(), "cmdline")), "\x00")
		if slices.Contains(arguments, "node") && isWithin(readMembership(root, process.Name()).name, name) {
			count++
		}
	}
	return max(count, 1)
}

// readText returns "" for a file that is missing, as a limit is in a cgroup without the controller.
func readText(root fs.FS, name string) string {
	content, _ := fs.ReadFile(root, name)
	return string(content)
}

// readField returns the positive number after key in a file with one key on each line.
func readField(root fs.FS, name, key string) (value int64, exists bool) {
	for line := range strings.Lines(readText(root, name)) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] == key {
			value, err := strconv.ParseInt(fields[1], 10, 64)
			return value, err == nil && value > 0
		}
	}
	return 0, false
}
