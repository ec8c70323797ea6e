package dev

import (
	"cmp"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/isolation"
)

const webDirectory = "../../../web"

// caseNamePattern captures the name of a case in a file of web/test.
var caseNamePattern = regexp.MustCompile(`(?m)^test\("([^"\\]+)",`)

func TestDashboardInBrowser(t *testing.T) {
	runClusterCases(t, "browser.ts", newExampleOptions)
}

func TestDistrictsInBrowser(t *testing.T) {
	runClusterCases(t, "districts.ts", func(t *testing.T) Options {
		options := newOptions(t, "testdata/districts.json")
		options.NodeFlags = []string{"--repair-delay", "5s", "--disable-balancing"}
		return options
	})
}

// Each case of these files opens its own page and scripted cluster.
func TestScriptedClustersInBrowser(t *testing.T) {
	t.Parallel()
	chromiumPath := findChromium(t)
	for _, fileName := range []string{"unit.ts", "freshness.ts", "interaction.ts", "selection.ts", "control.ts", "large_cluster.ts"} {
		t.Run(fileName, func(t *testing.T) {
			t.Parallel()
			isolation.RunTest(t, func(t *testing.T) { runBrowserFile(t, fileName, ".", "CHROMIUM_PATH="+chromiumPath) })
		})
	}
}

// runClusterCases runs each case of a file in its own network namespace, against its own secured cluster without trains.
func runClusterCases(t *testing.T, fileName string, createOptions func(*testing.T) Options) {
	t.Parallel()
	chromiumPath, binaryPath := findChromium(t), clustertest.BuildBinary(t)
	source, err := os.ReadFile(filepath.Join(webDirectory, "test", fileName))
	requireNoError(t, err)
	matches := caseNamePattern.FindAllStringSubmatch(string(source), -1)
	if callCount := len(regexp.MustCompile(`\btest\(["'\x60]`).FindAll(source, -1)); len(matches) != callCount || callCount == 0 {
		t.Fatalf("%s has %d cases, of which %d match %s", fileName, callCount, len(matches), caseNamePattern)
	}
	for _, match := range matches {
		t.Run(match[1], func(t *testing.T) {
			t.Parallel()
			isolation.RunTest(t, func(t *testing.T) {
				options := createOptions(t)
				options.TrainCount = new(0)
				token := addCredentials(t, &options)
				run := startDev(t, options)
				output := runBrowserFile(t, fileName, "^"+regexp.QuoteMeta(match[1])+"$",
					"CHROMIUM_PATH="+chromiumPath, "DASHBOARD_URL="+run.dashboardURL, "API_ADDRESS="+run.apiAddress, "SHEAF_PATH="+binaryPath,
					"DATA_DIRECTORY="+options.DataDirectory, "SHEAF_CREDENTIALS="+options.CredentialsDirectory, "SHEAF_TOKEN="+token)
				if !strings.Contains(output, "\n# pass 1\n") {
					t.Errorf("expected exactly one case to pass:\n%s", output)
				}
			})
		})
	}
}

// findChromium skips the test unless everything that a browser test needs is installed.
func findChromium(t *testing.T) string {
	t.Helper()
	_, nodeErr := exec.LookPath("npm")
	_, moduleErr := os.Stat(filepath.Join(webDirectory, "node_modules"))
	_, clientErr := os.Stat(filepath.Join(webDirectory, "../client/typescript/node_modules"))
	chromiumPath, chromiumErr := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM_PATH"), "chromium"))
	if err := errors.Join(nodeErr, moduleErr, clientErr, chromiumErr); err != nil {
		if os.Getenv("SHEAF_REQUIRE_BROWSER") != "" {
			t.Fatal(err)
		}
		t.Skipf("needs Node.js, 'npm ci' in client/typescript and web, and Chromium on PATH or in CHROMIUM_PATH: %v", err)
	}
	return chromiumPath
}

// runBrowserFile runs the cases of a file in web/test whose names match casePattern, and returns their report.
func runBrowserFile(t *testing.T, fileName, casePattern string, environment ...string) string {
	t.Helper()
	// Node.js looks for the bundle's packages beside it.
	bundleDirectory := t.TempDir()
	moduleDirectory, err := filepath.Abs(filepath.Join(webDirectory, "node_modules"))
	requireNoError(t, errors.Join(err, os.Symlink(moduleDirectory, filepath.Join(bundleDirectory, "node_modules"))))
	bundlePath := filepath.Join(bundleDirectory, "test.mjs")
	runInWebDirectory := func(name string, arguments ...string) string {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir, command.Env = webDirectory, append(os.Environ(), environment...)
		output, err := command.CombinedOutput()
		if err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
		return string(output)
	}
	runInWebDirectory("npm", "--silent", "run", "bundle", "--", "test/"+fileName, "--outfile="+bundlePath)
	return runInWebDirectory("node", "--test-reporter=tap", "--test-name-pattern="+casePattern, bundlePath)
}
