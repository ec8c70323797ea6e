//go:build knownbugs

package knownbugs

import (
	"context"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const (
	scriptTimeout = 7 * time.Minute
	// maxSetupAttempts allows for set-ups that depend on timing. A script that reaches a verdict is never repeated.
	maxSetupAttempts = 3
)

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command(name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", name, arguments, err, output)
	}
}

func buildBinary(t *testing.T, sourceDirectory string) string {
	binary := filepath.Join(t.TempDir(), "sheaf")
	runCommand(t, "go", "build", "-C", sourceDirectory, "-o", binary, "./cmd/sheaf")
	return binary
}

func extractCommit(t *testing.T, checkout, commit string) string {
	archive, directory := filepath.Join(t.TempDir(), "source.tar"), t.TempDir()
	runCommand(t, "git", "-C", checkout, "archive", "--output", archive, commit)
	runCommand(t, "tar", "-xf", archive, "-C", directory)
	return directory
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

func TestExpectedFailures(t *testing.T) {
	// Without privileges unshare exits with status 1, which would read as a bug.
	runCommand(t, "unshare", "--pid", "--mount-proc", "--kill-child", "python3", "--version")
	checkout, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	binary := buildBinary(t, checkout)
	placeholders := strings.NewReplacer("CHECKOUT", checkout,
		"FORMAT_1_BINARY", buildBinary(t, extractCommit(t, checkout, "dc5f4d6")),
		"FORMAT_2_BINARY", buildBinary(t, extractCommit(t, checkout, "c8d0076")))
	for _, testCase := range readCases(t) {
		t.Run(testCase.bugID, func(t *testing.T) {
			t.Parallel()
			arguments := []string{filepath.Join(checkout, "test/knownbugs", testCase.script), binary}
			for _, argument := range testCase.arguments {
				arguments = append(arguments, placeholders.Replace(argument))
			}
			for range maxSetupAttempts {
				exitStatus, output := runScript(t, arguments)
				verdict := output[strings.LastIndexByte(output, '\n')+1:]
				switch exitStatus {
				case 1:
					t.Logf("expected failure: %s", verdict)
					return
				case 0:
					t.Logf("unexpected pass, by chance or after a fix: %s", verdict)
					return
				}
				t.Logf("exit status %d:\n%s", exitStatus, output)
			}
			t.Errorf("%s reached no verdict in %d attempts", testCase.script, maxSetupAttempts)
		})
	}
}
