package test

import (
	"os"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

const modulePrefix = "github.com/sarnhold-transit/sheafstore/"

// readPackageRows returns the row of each package in the table of docs/internals/architecture.md.
func readPackageRows(t *testing.T) map[string]int {
	_, table, _ := strings.Cut(string(must(os.ReadFile("../docs/internals/architecture.md"))(t)), "| Package | Job |\n")
	table, _, _ = strings.Cut(table, "\n\n")
	rows, namePattern := map[string]int{}, regexp.MustCompile("`([^`]+)`")
	for row, line := range strings.Split(table, "\n") {
		for _, match := range namePattern.FindAllStringSubmatch(strings.Split(line, "|")[1], -1) {
			must(os.Stat(path.Join("..", match[1])))(t)
			rows[match[1]] = row
		}
	}
	return rows
}

func TestImportsPointDownThePackageTable(t *testing.T) {
	rows := readPackageRows(t)
	findEntry := func(importPath string) string {
		for name := strings.TrimPrefix(importPath, modulePrefix); name != "."; name = path.Dir(name) {
			if _, isListed := rows[name]; isListed {
				return name
			}
		}
		t.Fatalf("docs/internals/architecture.md does not list %s", importPath)
		return ""
	}
	clustertest.DownloadModules(t)
	listing := runProgram(t, "go", "list", "-f", `{{.ImportPath}} {{join .Imports " "}}`, "../...").checkSuccess(modulePrefix)
	for line := range strings.Lines(listing) {
		importer, imports, _ := strings.Cut(line, " ")
		entry := findEntry(importer)
		for _, imported := range strings.Fields(imports) {
			if !strings.HasPrefix(imported, modulePrefix) {
				continue
			}
			if other := findEntry(imported); other != entry && rows[other] <= rows[entry] {
				t.Errorf("%s imports %s, which is not below it in docs/internals/architecture.md", importer, imported)
			}
		}
	}
}

func TestProductLinksNeitherSimulatorNorExperiments(t *testing.T) {
	clustertest.DownloadModules(t)
	dependencies := runProgram(t, "go", "list", "-deps", "../cmd/sheaf").checkSuccess(modulePrefix)
	for _, name := range []string{"internal/testing/sim", "internal/testing/experiment"} {
		if strings.Contains(dependencies, modulePrefix+name) {
			t.Errorf("cmd/sheaf depends on %s, expected only cmd/sheaf-experiment to do so", name)
		}
	}
}
