package clustertest

import (
	"os/exec"
	"strings"
	"testing"
)

// On few cores, go test runs this package before those that use the executables, so the builds do not count towards their timeouts.
func TestEveryEarlierReleaseBuildsAndRuns(t *testing.T) {
	for _, commit := range []string{Format5Commit, Format3Commit, Format2Commit, Format1Commit} {
		t.Run(commit, func(t *testing.T) {
			output, err := exec.CommandContext(t.Context(), BuildRelease(t, commit), "version").CombinedOutput()
			if err != nil || !strings.HasPrefix(string(output), "sheaf ") {
				t.Errorf("'sheaf version' prints %q with error %v, expected a version", output, err)
			}
		})
	}
}
