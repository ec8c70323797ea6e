package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"testing"
)

// listedPackage holds fields of the output of go list.
type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

// typeChecker finds the compile errors of a mutant without generating code.
type typeChecker struct {
	fileSet             *token.FileSet
	importer            types.Importer
	packagesByDirectory map[string]listedPackage
}

func newTypeChecker(t *testing.T, moduleDirectory string) *typeChecker {
	arguments := []string{"-C", moduleDirectory, "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles"}
	for _, m := range catalog {
		for _, e := range m.listEdits() {
			arguments = append(arguments, "./"+path.Dir(e.path))
		}
	}
	var standardError bytes.Buffer
	command := exec.CommandContext(t.Context(), "go", arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		t.Fatalf("go list: %v\n%s", err, &standardError)
	}
	c := &typeChecker{fileSet: token.NewFileSet(), packagesByDirectory: map[string]listedPackage{}}
	exportPaths := map[string]string{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); decoder.More(); {
		var listed listedPackage
		if err := decoder.Decode(&listed); err != nil {
			t.Fatal(err)
		}
		c.packagesByDirectory[listed.Dir], exportPaths[listed.ImportPath] = listed, listed.Export
	}
	c.importer = importer.ForCompiler(c.fileSet, "gc", func(importPath string) (io.ReadCloser, error) { return os.Open(exportPaths[importPath]) })
	return c
}

// checkMutation returns the first error in the packages that m edits.
func (c *typeChecker) checkMutation(m mutation, moduleDirectory string) error {
	sources, err := m.applyEdits(moduleDirectory)
	for sourcePath := range sources {
		err = cmp.Or(err, c.checkPackage(c.packagesByDirectory[filepath.Dir(sourcePath)], sources))
	}
	return err
}

func (c *typeChecker) checkPackage(listed listedPackage, mutatedSources map[string]string) error {
	var files []*ast.File
	for _, name := range listed.GoFiles {
		sourcePath := filepath.Join(listed.Dir, name)
		var source any // With nil, ParseFile reads the file.
		if mutated, isMutated := mutatedSources[sourcePath]; isMutated {
			source = mutated
		}
		file, err := parser.ParseFile(c.fileSet, sourcePath, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	_, err := (&types.Config{Importer: c.importer}).Check(listed.ImportPath, c.fileSet, files, nil)
	return err
}

func TestEveryMutationAppliesAndCompiles(t *testing.T) {
	sourceModule, err := findModule(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	moduleDirectory := sourceModule.moduleDirectory
	checker := newTypeChecker(t, moduleDirectory)
	for _, m := range catalog {
		if err := checker.checkMutation(m, moduleDirectory); err != nil {
			t.Errorf("%s: %v", m.name, err)
		}
		if m.scenario == "" {
			t.Errorf("%s has no scenario, expected a test that detects it, such as ./TestName in its own package", m.name)
		}
	}
	source, err := os.ReadFile(filepath.Join(moduleDirectory, catalog[0].path))
	if err != nil {
		t.Fatal(err)
	}
	for addition, expected := range map[string]string{
		"func _() { unusedCount := 0 }": "declared and not used", "func _() int {}": "missing return", "func _() {": "expected",
	} {
		broken := mutation{path: catalog[0].path, original: string(source), replacement: string(source) + addition}
		if err := checker.checkMutation(broken, moduleDirectory); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error for %q is %v, expected %q", addition, err, expected)
		}
	}
}
