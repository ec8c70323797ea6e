//go:build knownbugs

package knownbugs

import (
	"cmp"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

var bugDiagnosticPattern = regexp.MustCompile(`(?m)^\s*# BUG: (.*)$`)

// simulateDashboard returns a simulation that runs the case caseName of web/test/known_bugs.ts in Chromium.
func simulateDashboard(caseName string) func(*testing.T) string {
	return withControl(func(t *testing.T, hasTrigger bool) string {
		chromiumPath, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM_PATH"), "chromium"))
		if err != nil {
			t.Fatal(err)
		}
		// Node.js reads the bundle from a pipe, and so finds its packages in the working directory.
		const script = `npm --silent run bundle -- test/known_bugs.ts | node --input-type=module --test-reporter=tap --test-name-pattern="^$1\$" - $2`
		command := exec.CommandContext(t.Context(), "sh", "-c", script, "sh", caseName)
		if !hasTrigger {
			command.Args = append(command.Args, "--control")
		}
		command.Dir, command.Env = "../../web", append(os.Environ(), "CHROMIUM_PATH="+chromiumPath)
		output, err := command.CombinedOutput()
		if err != nil || !strings.Contains(string(output), "\n# pass 1\n") {
			t.Fatalf("expected the case %s to reach a verdict, but it returned %v:\n%s", caseName, err, output)
		}
		if match := bugDiagnosticPattern.FindSubmatch(output); match != nil {
			return string(match[1])
		}
		return ""
	})
}
