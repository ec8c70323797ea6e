package knownbugs

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

type bugCase struct {
	bugID     string
	script    string
	arguments []string
}

func readText(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func readCases(t *testing.T, path string) []bugCase {
	t.Helper()
	var cases []bugCase
	for line := range strings.Lines(readText(t, path)) {
		fields := strings.Fields(line)
		if len(fields) < 2 {
			t.Fatalf("%s has the line %q, expected a bug ID and a script", path, line)
		}
		if _, err := os.Stat(fields[1]); err != nil {
			t.Fatal(err)
		}
		cases = append(cases, bugCase{bugID: fields[0], script: fields[1], arguments: fields[2:]})
	}
	return cases
}

func TestManualListsExactlyTheBugsWithCases(t *testing.T) {
	var listedIDs, testedIDs []string
	sectionsWithTests, _, _ := strings.Cut(readText(t, "../../docs/reference/known-issues.md"), "\n## Without a test yet\n")
	for _, match := range regexp.MustCompile(`(?m)^- (K\w+): `).FindAllStringSubmatch(sectionsWithTests, -1) {
		listedIDs = append(listedIDs, match[1])
	}
	for _, testCase := range readCases(t, "cases.txt") {
		testedIDs = append(testedIDs, testCase.bugID)
		if !slices.Contains(listedIDs, testCase.bugID) {
			t.Errorf("known-issues.md lacks %s", testCase.bugID)
		}
	}
	for _, bugID := range listedIDs {
		if !slices.Contains(testedIDs, bugID) {
			t.Errorf("cases.txt lacks %s", bugID)
		}
	}
}
