package memorylimit

import (
	"maps"
	"testing"
	"testing/fstest"
)

func TestShareIsTheLeastOfTheMachineAndEachCgroup(t *testing.T) {
	const mib = 1 << 20
	version2 := map[string]string{
		"proc/meminfo":        "MemTotal:  8388608 kB\nMemFree: 1 kB\n",
		"proc/self/mountinfo": "30 23 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw\n",
		"proc/self/cgroup":    "0::/slice/a\n",
		"proc/self/comm":      "sheaf\n",

		"sys/fs/cgroup/slice/a/memory.max": "max\n",
	}
	for process, cgroup := range map[string]string{"10": "/slice/a", "11": "/slice/b", "12": "/slice-other"} {
		version2["proc/"+process+"/comm"], version2["proc/"+process+"/cmdline"] = "sheaf\n", "sheaf\x00node\x00"
		version2["proc/"+process+"/cgroup"] = "0::" + cgroup + "\n"
	}
	for name, test := range map[string]struct {
		files    map[string]string
		sharing  Sharing
		expected int64
	}{
		"no cgroup limit":     {nil, Sharing{NodeCount: 4}, 2048 * mib},
		"supervised":          {map[string]string{"sys/fs/cgroup/slice/a/memory.max": "1073741824\n"}, Sharing{4, true}, 256 * mib},
		"a cgroup for a node": {map[string]string{"sys/fs/cgroup/slice/a/memory.max": "1073741824\n"}, Sharing{4, false}, 1024 * mib},
		"a shared ancestor":   {map[string]string{"sys/fs/cgroup/slice/memory.max": "1073741824\n"}, Sharing{4, false}, 512 * mib},
		"memory.high": {
			map[string]string{"sys/fs/cgroup/slice/a/memory.max": "1073741824\n", "sys/fs/cgroup/slice/a/memory.high": "536870912\n"},
			Sharing{NodeCount: 1}, 512 * mib,
		},
		"a limit above the machine's memory": {map[string]string{"sys/fs/cgroup/slice/memory.max": "99999999999\n"}, Sharing{1, true}, 8192 * mib},
		"version 1 in a container": {map[string]string{
			"proc/self/mountinfo": `31 23 0:27 /docker/c /sys/fs/cgroup/my\040memory rw - cgroup cgroup rw,memory` + "\n",
			"proc/self/cgroup":    "4:memory:/docker/c\n0::/\n",

			"sys/fs/cgroup/my memory/memory.limit_in_bytes": "9223372036854771712\n",
			"sys/fs/cgroup/my memory/memory.stat":           "cache 0\nhierarchical_memory_limit 268435456\n",
		}, Sharing{NodeCount: 1}, 256 * mib},
	} {
		files, root := maps.Clone(version2), fstest.MapFS{}
		maps.Copy(files, test.files)
		for path, content := range files {
			root[path] = &fstest.MapFile{Data: []byte(content)}
		}
		if actual := ReadShare(root, test.sharing); actual != test.expected {
			t.Errorf("%s: the share is %d MiB, expected %d MiB", name, actual/mib, test.expected/mib)
		}
	}
}
