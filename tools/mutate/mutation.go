package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// mutation is one planted bug: a replacement of text that occurs exactly once in one file.
type mutation struct {
	name, description string
	// path is relative to the module's root. It is "" for the control, which changes nothing.
	path                  string
	original, replacement string
	// scenario is the test of the rule. It must fail. A prefix such as "purge/" names its package in the
	// simulator, if that is not "scenario". The prefix "./" names the mutated package.
	scenario string
}

// edit replaces text that occurs exactly once in the file at path.
type edit struct{ path, original, replacement string }

// listEdits returns the mutation's own edit, followed by its entry of secondGuards.
func (m mutation) listEdits() []edit {
	if m.path == "" {
		return nil
	}
	return append([]edit{{m.path, m.original, m.replacement}}, secondGuards[m.name]...)
}

func (m mutation) getPackage() string { return "./" + path.Dir(m.path) }

// getScenario splits m.scenario.
func (m mutation) getScenario() (packagePath, testName string) {
	prefix, testName := path.Split(m.scenario)
	if prefix == "./" {
		return m.getPackage(), testName
	}
	return simulatorDirectory + path.Clean(cmp.Or(prefix, "scenario")), testName
}

// workspace builds the module with one mutation, and leaves the source tree unchanged.
type workspace struct {
	mutation
	*module
	outputDirectory string
}

func (w *workspace) getOutputPath(name string) string { return filepath.Join(w.outputDirectory, name) }

// applyEdits returns the content of each mutated file, by its absolute path.
func (m mutation) applyEdits(moduleDirectory string) (map[string]string, error) {
	sources := map[string]string{}
	for _, e := range m.listEdits() {
		sourcePath := filepath.Join(moduleDirectory, e.path)
		if sources[sourcePath] != "" {
			return nil, fmt.Errorf("%s edits %s twice, expected once", m.name, e.path)
		}
		source, err := os.ReadFile(sourcePath)
		if err != nil {
			return nil, err
		}
		if count := strings.Count(string(source), e.original); count != 1 {
			return nil, fmt.Errorf("%s contains %q %d times, expected once; update the catalog in tools/mutate", e.path, e.original, count)
		}
		sources[sourcePath] = strings.Replace(string(source), e.original, e.replacement, 1)
	}
	return sources, nil
}

// writeOverlay writes the mutated files and the argument of go's -overlay flag.
func (w *workspace) writeOverlay() error {
	sources, err := w.applyEdits(w.moduleDirectory)
	if err = errors.Join(err, os.MkdirAll(w.outputDirectory, 0o755)); err != nil {
		return err
	}
	replacements := map[string]string{}
	for sourcePath, source := range sources {
		replacements[sourcePath] = w.getOutputPath(fmt.Sprintf("mutated-%d-%s.txt", len(replacements), filepath.Base(sourcePath)))
		if err := os.WriteFile(replacements[sourcePath], []byte(source), 0o644); err != nil {
			return err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	return errors.Join(err, os.WriteFile(w.getOutputPath("overlay.json"), overlay, 0o644))
}
