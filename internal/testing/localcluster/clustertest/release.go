package clustertest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

var releaseMutex sync.Mutex

// BuildRelease returns the path of a sheaf executable built from commit, which it keeps in the module's ignored
// bin directory. It skips the test if the Git history lacks commit.
func BuildRelease(t testing.TB, commit string) string {
	t.Helper()
	moduleDirectory, err := findModuleDirectory()
	RequireNoError(t, err)
	path := filepath.Join(moduleDirectory, "bin", "test", "sheaf-"+commit)
	releaseMutex.Lock()
	defer releaseMutex.Unlock()
	if _, err := os.Stat(path); err == nil {
		return path
	}
	ctx, cancel := context.WithTimeout(t.Context(), buildTimeout)
	defer cancel()
	if err := exec.CommandContext(ctx, "git", "-C", moduleDirectory, "cat-file", "-e", commit+"^{commit}").Run(); err != nil {
		t.Skipf("the Git history lacks commit %s: %v", commit, err)
	}
	sourceDirectory := t.TempDir()
	archivePath := filepath.Join(sourceDirectory, "source.tar")
	for _, arguments := range [][]string{
		{"git", "-C", moduleDirectory, "archive", "--output", archivePath, commit},
		{"tar", "-C", sourceDirectory, "-xf", archivePath},
		{"go", "-C", sourceDirectory, "build", "-buildvcs=false", "-trimpath", "-o", path + ".tmp", "./cmd/sheaf"},
	} {
		command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v\n%s", command, err, output)
		}
	}
	RequireNoError(t, os.Rename(path+".tmp", path))
	return path
}
