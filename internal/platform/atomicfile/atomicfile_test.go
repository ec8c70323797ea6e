package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func replaceWithText(path, text string, failure error) error {
	return Replace(path, func(output io.Writer) error {
		_, err := io.WriteString(output, text)
		return errors.Join(err, failure)
	})
}

func checkContent(t *testing.T, path, expected string) {
	t.Helper()
	actual, err := os.ReadFile(path)
	if string(actual) != expected {
		t.Errorf("%s holds %.20q with error %v, expected %q", path, actual, err, expected)
	}
}

func TestFailedReplacementKeepsTheEarlierFile(t *testing.T) {
	path, failure := filepath.Join(t.TempDir(), "file"), errors.New("injected failure")
	if err := replaceWithText(path, "first", nil); err != nil {
		t.Fatal(err)
	}
	if err := replaceWithText(path, strings.Repeat("second", 1<<16), failure); !errors.Is(err, failure) {
		t.Errorf("the error is %v, expected %v", err, failure)
	}
	checkContent(t, path, "first")
	if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 {
		t.Errorf("the directory holds %v, expected no temporary file", entries)
	}
	if info, _ := os.Stat(path); info.Mode() != 0o600 {
		t.Errorf("the mode is %v, expected 0600", info.Mode())
	}
}

func TestReplacementFollowsALinkAndRefusesOtherFileTypes(t *testing.T) {
	directory := t.TempDir()
	target, link, pipe := filepath.Join(directory, "target"), filepath.Join(directory, "link"), filepath.Join(directory, "pipe")
	err := errors.Join(replaceWithText(target, "first", nil), os.Symlink(target, link), syscall.Mkfifo(pipe, 0o600))
	if err = errors.Join(err, replaceWithText(link, "second", nil)); err != nil {
		t.Fatal(err)
	}
	checkContent(t, target, "second")
	for _, path := range []string{directory, pipe} {
		if err := replaceWithText(path, "text", nil); err == nil || !strings.Contains(err.Error(), "expected a regular file") {
			t.Errorf("replacing %s gives the error %v, expected a refusal", path, err)
		}
	}
}

func TestReplacementRefusesTheNameOfStandardOutput(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := replaceWithText("-", "text", nil); err == nil || !strings.Contains(err.Error(), "standard output") {
		t.Errorf("replacing - gives the error %v, expected a refusal", err)
	}
	if err := replaceWithText("./-", "text", nil); err != nil {
		t.Fatal(err)
	}
	checkContent(t, "-", "text")
}
