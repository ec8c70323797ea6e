package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// module is the unchanged source tree, which all workspaces share.
type module struct {
	moduleDirectory, cacheDirectory string
	// unchangedBuilds maps the arguments of a build to the sync.OnceValue that runs it without a mutation.
	unchangedBuilds sync.Map
}

func findModule(ctx context.Context) (*module, error) {
	output, err := exec.CommandContext(ctx, "go", "env", "GOMOD", "GOCACHE").Output()
	if err != nil {
		return nil, fmt.Errorf("finding the module with go env: %w", err)
	}
	modulePath, cacheDirectory, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	return &module{moduleDirectory: filepath.Dir(modulePath), cacheDirectory: cacheDirectory}, nil
}

func (m *module) runGo(ctx context.Context, environment []string, arguments ...string) error {
	command := exec.CommandContext(ctx, "go", arguments...)
	// A compiler that collects its garbage less often needs half of the CPU time.
	command.Dir, command.Env = m.moduleDirectory, slices.Concat(os.Environ(), environment, []string{"GOGC=800"})
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}

// cacheUnchangedPackages runs a build without a mutation, once, so that GOCACHE has the packages that no mutant needs to compile.
func (m *module) cacheUnchangedPackages(ctx context.Context, subcommand string, arguments []string) error {
	arguments = slices.Concat([]string{subcommand, "-o", os.DevNull}, arguments)
	build, _ := m.unchangedBuilds.LoadOrStore(strings.Join(arguments, " "), sync.OnceValue(func() error { return m.runGo(ctx, nil, arguments...) }))
	return build.(func() error)()
}

// compile runs go build or go test -c with the overlay. The mutated packages stay cached until removeBuildCache.
func (w *workspace) compile(ctx context.Context, subcommand, binaryPath string, arguments ...string) error {
	if err := w.cacheUnchangedPackages(ctx, subcommand, arguments); err != nil {
		return err
	}
	executablePath, err := os.Executable()
	if err != nil {
		return err
	}
	environment := []string{"GOCACHEPROG='" + executablePath + "'", "GOMAXPROCS=" + strconv.Itoa(threadsPerCheck),
		cacheLayersVariable + "=" + w.getOutputPath("cache") + string(filepath.ListSeparator) + w.cacheDirectory}
	return w.runGo(ctx, environment, slices.Concat([]string{subcommand, "-overlay", w.getOutputPath("overlay.json"), "-o", binaryPath}, arguments)...)
}

func (w *workspace) removeBuildCache() error { return os.RemoveAll(w.getOutputPath("cache")) }
