package main

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
)

func TestMain(m *testing.M) {
	serveCacheIfRequested()
	m.Run()
}

// listCachedArchives returns the base names of the compiled packages in a cache directory.
func listCachedArchives(t *testing.T, directory string) (names []string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*-d"))
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range paths {
		if content, _ := os.ReadFile(path); len(content) > 7 && string(content[:7]) == "!<arch>" {
			names = append(names, filepath.Base(path))
		}
	}
	return names
}

func TestMutantCompilesOnlyItsPackageAndLeavesNoneCached(t *testing.T) {
	sourceModule := &module{moduleDirectory: t.TempDir(), cacheDirectory: t.TempDir()}
	t.Setenv("GOCACHE", sourceModule.cacheDirectory)
	for name, content := range map[string]string{"go.mod": "module example\n", "main.go": "package main\n\nfunc main() { print(1) }\n"} {
		if err := os.WriteFile(filepath.Join(sourceModule.moduleDirectory, name), []byte(content), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if err := sourceModule.cacheUnchangedPackages(t.Context(), "build", []string{"."}); err != nil {
		t.Fatal(err)
	}
	unchangedArchives := listCachedArchives(t, sourceModule.cacheDirectory)
	var mutantArchives []string
	runProgram := func(ctx context.Context, w *workspace, _ *settings) (string, error) {
		binaryPath := w.getOutputPath("example")
		buildError := w.compile(ctx, "build", binaryPath, ".")
		mutantArchives = listCachedArchives(t, w.getOutputPath("cache"))
		output, err := exec.CommandContext(ctx, binaryPath).CombinedOutput()
		return string(output), errors.Join(buildError, err)
	}
	r := row{workspace: workspace{mutation{path: "main.go", original: "print(1)", replacement: "print(2)"}, sourceModule, t.TempDir()}}
	if r.runChecks(t.Context(), &settings{checkers: []checker{{"program", runProgram}}}); r.err != nil || r.findings[0] != "2" {
		t.Fatalf("the mutant prints %q with error %v, expected 2", r.findings, r.err)
	}
	if len(mutantArchives) != 1 {
		t.Errorf("the mutant compiled %d packages, expected 1", len(mutantArchives))
	}
	if archives := listCachedArchives(t, r.getOutputPath("cache")); len(archives) != 0 {
		t.Errorf("the mutant's cache has %d packages after its checks, expected 0", len(archives))
	}
	if archives := listCachedArchives(t, sourceModule.cacheDirectory); !slices.Equal(archives, unchangedArchives) {
		t.Errorf("GOCACHE has %d packages, expected the %d unchanged ones", len(archives), len(unchangedArchives))
	}
}
