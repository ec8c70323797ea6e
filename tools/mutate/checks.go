package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/check"
)

const (
	// threadsPerCheck is the GOMAXPROCS of a mutant's build and test binary, so that -parallel bounds the load.
	threadsPerCheck = 2
	// healTimeout is shorter than the default of sheaf verify, since many mutants never converge.
	healTimeout = 20 * time.Second
	// maxListedCount is the number of tests or rules that a finding names.
	maxListedCount = 2

	simulatorDirectory = "./internal/testing/sim/"
)

// unoptimizedFlags halve the time of a build, which far exceeds that of one scenario.
var unoptimizedFlags = []string{"-gcflags=./...=-N -l -dwarf=false"}

// checker runs one kind of check on a mutant. Its finding is "" if the check passed. A check that
// fails without a verdict, for example in its build, returns an error and so counts as no detection.
type checker struct {
	name string
	run  func(ctx context.Context, w *workspace, s *settings) (finding string, err error)
}

var checkers = []checker{{"simulator", runSimulator}, {"scenarios", runScenarios}, {"verify", runVerify}, {"package", runPackageTests}}

var (
	// seedFailurePattern captures the seed and, if the message begins with one, the broken promise.
	seedFailurePattern = regexp.MustCompile(`(?m): seed (\d+): (?:at \S+: )?(?:(P\d\S*|panic|progress|cluster state):)?`)
	seedTotalPattern   = regexp.MustCompile(`\bseeds:(\d+)`)
	testFailurePattern = regexp.MustCompile(`(?m)^--- FAIL: (\w+)`)
)

// runLogged saves the command's output as name.log, and returns its standard output.
func (w *workspace) runLogged(command *exec.Cmd, name string) (output string, hasFailed bool, err error) {
	var standardOutput, standardError bytes.Buffer
	command.Stdout, command.Stderr = &standardOutput, &standardError
	err = command.Run()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.Exited() {
		hasFailed, err = true, nil
	}
	log := slices.Concat(standardOutput.Bytes(), standardError.Bytes())
	return standardOutput.String(), hasFailed, errors.Join(err, os.WriteFile(w.getOutputPath(name+".log"), log, 0o644))
}

// runTests returns the output of a package's tests if they fail, and "" if they pass or do not exist.
func (w *workspace) runTests(ctx context.Context, name, packagePath string, buildFlags []string, arguments ...string) (string, error) {
	binaryPath := w.getOutputPath(name + ".test")
	if err := w.compile(ctx, "test", binaryPath, slices.Concat(buildFlags, []string{"-c", "-vet=off", "-ldflags=-w", packagePath})...); err != nil {
		return "", err
	}
	if _, err := os.Stat(binaryPath); errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	command := exec.CommandContext(ctx, binaryPath, append(arguments, "-test.timeout=30m")...)
	command.Dir = filepath.Join(w.moduleDirectory, packagePath)
	// A property test must give the same verdict in every run, and save no counterexample in the source tree.
	command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(threadsPerCheck), "RAPID_SEED=1", "RAPID_NOFAILFILE=true")
	output, hasFailed, err := w.runLogged(command, name)
	if err = errors.Join(err, os.Remove(binaryPath)); err != nil || !hasFailed {
		return "", err
	}
	if !testFailurePattern.MatchString(output) {
		return "", w.newVerdictError(name)
	}
	return output, nil
}

func (w *workspace) newVerdictError(name string) error {
	return fmt.Errorf("the check failed without a verdict; see %s", w.getOutputPath(name+".log"))
}

func runSimulator(ctx context.Context, w *workspace, s *settings) (string, error) {
	output, err := w.runTests(ctx, "simulator", "./internal/testing/sim/randomized", nil, "-test.run=^TestSeeds$", "-seed-count="+strconv.Itoa(s.seedCount))
	if output == "" {
		return "", err
	}
	if finding := describeSeedFailures(output); finding != "" {
		return finding, nil
	}
	return "", w.newVerdictError("simulator")
}

// describeSeedFailures names the lowest failing seed with its rule, and how many of the seeds run failed.
func describeSeedFailures(output string) string {
	failures, total := seedFailurePattern.FindAllStringSubmatch(output, -1), seedTotalPattern.FindStringSubmatch(output)
	if failures == nil || total == nil {
		return ""
	}
	first := slices.MinFunc(failures, func(a, b []string) int { return cmp.Or(len(a[1])-len(b[1]), cmp.Compare(a[1], b[1])) })
	return fmt.Sprintf("seed %s: %s (%d of %s)", first[1], cmp.Or(first[2], "other"), len(failures), total[1])
}

// runScenarios runs a mutation's own scenario. The control runs those of the whole catalog.
func runScenarios(ctx context.Context, w *workspace, _ *settings) (string, error) {
	if w.mutation == control {
		return w.runScenariosOf(ctx, catalog)
	}
	finding, err := w.runScenariosOf(ctx, []mutation{w.mutation})
	if finding == "" && err == nil {
		err = fmt.Errorf("%s passes without the rule that it tests", w.scenario)
	}
	return finding, err
}

func (w *workspace) runScenariosOf(ctx context.Context, mutations []mutation) (string, error) {
	testsByPackage := map[string][]string{}
	for _, m := range mutations {
		packagePath, testName := m.getScenario()
		testsByPackage[packagePath] = append(testsByPackage[packagePath], testName)
	}
	for _, packagePath := range slices.Sorted(maps.Keys(testsByPackage)) {
		selection := "-test.run=^(" + strings.Join(testsByPackage[packagePath], "|") + ")$"
		output, err := w.runTests(ctx, "scenarios", packagePath, unoptimizedFlags, selection)
		if output != "" || err != nil {
			return describeTestFailures(output), err
		}
	}
	return "", nil
}

// runPackageTests runs the tests of the mutated package. They are the only check of the transport,
// which the simulator replaces and a client cannot see.
func runPackageTests(ctx context.Context, w *workspace, _ *settings) (string, error) {
	if w.path == "" {
		return "", nil
	}
	output, err := w.runTests(ctx, "package", w.getPackage(), nil)
	return describeTestFailures(output), err
}

func describeTestFailures(output string) string {
	var names []string
	for _, match := range testFailurePattern.FindAllStringSubmatch(output, -1) {
		names = append(names, match[1])
	}
	return abbreviateList(names)
}

func abbreviateList(names []string) string {
	if len(names) <= maxListedCount {
		return strings.Join(names, ", ")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedCount], ", "), len(names)-maxListedCount)
}

// runVerify runs the unchanged checker against nodes of the mutated binary.
func runVerify(ctx context.Context, w *workspace, s *settings) (string, error) {
	binaryPath, temporaryDirectory := w.getOutputPath("sheaf"), w.getOutputPath("cluster")
	if err := errors.Join(w.compile(ctx, "build", binaryPath, "./cmd/sheaf"), os.MkdirAll(temporaryDirectory, 0o700)); err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, s.checkerPath, "verify", "--json", "--binary", binaryPath,
		"--seed", strconv.FormatUint(s.verifySeed, 10), "--duration", s.verifyDuration.String(), "--heal-timeout", healTimeout.String())
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, _, err := w.runLogged(command, "verify")
	if err = errors.Join(err, os.Remove(binaryPath), os.RemoveAll(temporaryDirectory)); err != nil {
		return "", err
	}
	var report check.Report
	if json.Unmarshal([]byte(output), &report) != nil {
		return "", w.newVerdictError("verify")
	}
	var rules []string
	for _, rule := range slices.Sorted(maps.Keys(report.Rules)) {
		if report.Rules[rule].Violations > 0 {
			rules = append(rules, string(rule))
		}
	}
	return abbreviateList(rules), nil
}
