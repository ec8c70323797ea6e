package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The last commits that wrote each earlier stored format.
const (
	Format1Commit = "dc5f4d6"
	Format2Commit = "c8d0076"
	Format3Commit = "94a9312"
	Format5Commit = "6f7d712"
	Format6Commit = "0971154d"
)

// PreviousReleaseCommit is the earliest release with which a cluster can be mixed.
const PreviousReleaseCommit = Format5Commit

// BuildRelease returns the path of a sheaf executable built from commit, which it keeps in the module's ignored
// bin directory. It skips the test if the Git history lacks commit.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	moduleDirectory, err := findModuleDirectory()
	RequireNoError(t, err)
	path := filepath.Join(moduleDirectory, "bin", "test", "sheaf-"+commit)
	if _, err := os.Stat(path); err == nil {
		return path
	}
	if err := exec.CommandContext(t.Context(), "git", "-C", moduleDirectory, "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		t.Skipf("the Git history lacks commit %s: %v", commit, err)
	}
	RequireNoError(t, runWithBuildLock(path, func(ctx context.Context) error {
		if _, err := os.Stat(path); err == nil {
			return nil
		}
		return buildCommit(ctx, moduleDirectory, commit, t.TempDir(), path)
	}))
	return path
}

// buildCommit uses the settings of scripts/release.sh, with which it therefore shares the compiled dependencies.
func buildCommit(ctx context.Context, moduleDirectory, commit, sourceDirectory, outputPath string) error {
	archivePath := filepath.Join(sourceDirectory, "source.tar")
	for _, arguments := range [][]string{
		{"git", "-C", moduleDirectory, "archive", "--output", archivePath, commit},
		{"tar", "-C", sourceDirectory, "-xf", archivePath},
		// A compiler that collects its garbage less often needs half of the CPU time.
		{"env", "GOGC=400", "CGO_ENABLED=0", "go", "-C", sourceDirectory, "build", "-buildvcs=false", "-trimpath", "-o", outputPath + ".tmp", "./cmd/sheaf"},
	} {
		if err := runBuildCommand(ctx, arguments[0], arguments[1:]...); err != nil {
			return err
		}
	}
	return os.Rename(outputPath+".tmp", outputPath)
}
