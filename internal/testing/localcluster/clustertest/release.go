package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// PreviousReleaseCommit is the release with which a cluster can be mixed.
const PreviousReleaseCommit = "6f7d712"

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
		{"env", "CGO_ENABLED=0", "go", "-C", sourceDirectory, "build", "-buildvcs=false", "-trimpath", "-o", outputPath + ".tmp", "./cmd/sheaf"},
	} {
		if err := runBuildCommand(ctx, arguments[0], arguments[1:]...); err != nil {
			return err
		}
	}
	return os.Rename(outputPath+".tmp", outputPath)
}
