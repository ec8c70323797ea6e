package supervisor

import (
	"os"
	"path/filepath"
)

// RunningExecutable is the Options.BinaryPath of the release that this process runs. Linux keeps that file while a
// package manager replaces or deletes its path, so a node that crashes meanwhile is not upgraded out of turn.
const RunningExecutable = "/proc/self/exe"

// RestoreProcessName undoes a side effect of RunningExecutable: Linux names a process after the path that was executed,
// so ps and pgrep would list each node as "exe".
func RestoreProcessName() {
	const namePath = "/proc/self/comm"
	if name, _ := os.ReadFile(namePath); string(name) == filepath.Base(RunningExecutable)+"\n" {
		_ = os.WriteFile(namePath, []byte(filepath.Base(os.Args[0])), 0) // The name is only for display.
	}
}
