//go:build knownbugs

package knownbugs

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/isolation"
)

const (
	scriptTimeout = 7 * time.Minute
	// maxSetupAttempts allows for set-ups that depend on timing. A script that reaches a verdict is never repeated.
	maxSetupAttempts = 3
	// simulatorFile replaces the script in a case of TestExpectedSimulatorFailures.
	simulatorFile = "simulator_test.go"
)

var commitsByPlaceholder = map[string]string{
	"FORMAT_2_BINARY": clustertest.Format2Commit, "FORMAT_3_BINARY": clustertest.Format3Commit, "FORMAT_5_BINARY": clustertest.Format5Commit,
	"FORMAT_6_BINARY": clustertest.Format6Commit,
}

func TestMain(m *testing.M) { isolation.RunPackage(m) }

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
}

// buildRelease fails where clustertest.BuildRelease would skip the test.
func buildRelease(t *testing.T, commit string) string {
	runCommand(t, "git", "cat-file", "-e", commit+"^{commit}")
	return clustertest.BuildRelease(t, commit)
}

// runScript uses a PID namespace, so that a timeout also ends the script's nodes.
func runScript(t *testing.T, arguments []string) (exitStatus int, output string) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	prefix := []string{"--pid", "--mount-proc", "--kill-child", "sh", "-c", `"$@"; exit`, "sh", "python3", "-B"}
	command := exec.CommandContext(ctx, "unshare", append(prefix, arguments...)...)
	outputBytes, err := command.CombinedOutput()
	if command.ProcessState == nil {
		t.Fatal(err)
	}
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(outputBytes))
}

// runUntilVerdict returns the last line of the script's output.
func runUntilVerdict(t *testing.T, arguments []string) (hasBug bool, verdict string) {
	for range maxSetupAttempts {
		exitStatus, output := runScript(t, arguments)
		// Python also exits with status 1 if an import fails.
		if (exitStatus == 0 || exitStatus == 1) && !strings.Contains(output, "Traceback (most recent call last)") {
			return exitStatus == 1, output[strings.LastIndexByte(output, '\n')+1:]
		}
		t.Logf("exit status %d:\n%s", exitStatus, output)
	}
	t.Fatalf("%s reached no verdict in %d attempts", arguments[0], maxSetupAttempts)
	return false, ""
}

// runScriptCases runs the scripts that casesPath lists as parallel subtests.
func runScriptCases(t *testing.T, casesPath string, checkVerdict func(t *testing.T, hasBug bool, verdict string)) {
	// Without privileges unshare exits with status 1, which would read as a bug.
	runCommand(t, "unshare", "--pid", "--mount-proc", "--kill-child", "python3", "--version")
	checkout, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	binary := clustertest.BuildBinary(t)
	clustertest.DownloadModules(t)
	for _, testCase := range readCases(t, casesPath) {
		if testCase.script == simulatorFile {
			continue
		}
		t.Run(testCase.bugID, func(t *testing.T) {
			t.Parallel()
			arguments := []string{filepath.Join(checkout, "test/knownbugs", testCase.script), binary}
			for _, argument := range testCase.arguments {
				if commit, isRelease := commitsByPlaceholder[argument]; isRelease {
					argument = buildRelease(t, commit)
				} else if argument == "CHECKOUT" {
					argument = checkout
				}
				arguments = append(arguments, argument)
			}
			hasBug, verdict := runUntilVerdict(t, arguments)
			checkVerdict(t, hasBug, verdict)
		})
	}
}

func TestExpectedFailures(t *testing.T) {
	t.Parallel()
	runScriptCases(t, "cases.txt", func(t *testing.T, hasBug bool, verdict string) {
		if hasBug {
			t.Logf("expected failure: %s", verdict)
		} else {
			t.Logf("unexpected pass, by chance or after a fix: %s", verdict)
		}
	})
}

func TestFixedBugsStayFixed(t *testing.T) {
	t.Parallel()
	runScriptCases(t, "fixed_cases.txt", func(t *testing.T, hasBug bool, verdict string) {
		if hasBug {
			t.Error(verdict)
		}
	})
}
