package cli

import (
	"os"
	"regexp"
	"runtime/debug"
	"testing"
)

func TestSoftwareVersionNamesTheReleaseAndTheCommit(t *testing.T) {
	settings := []debug.BuildSetting{
		{Key: "vcs.revision", Value: "6f7d7123abcdef0123456789"}, {Key: "vcs.time", Value: "2027-01-09T20:15:00Z"},
		{Key: "vcs.modified", Value: "true"},
	}
	for settingCount, suffix := range map[int]string{0: "", 2: "+20270109201500.6f7d7123abcd", 3: "+20270109201500.6f7d7123abcd.modified"} {
		if actual, expected := formatSoftwareVersion(settings[:settingCount]), "v"+releaseNumber+suffix; actual != expected {
			t.Errorf("the version is %q, expected %q", actual, expected)
		}
	}
}

func TestTypeScriptClientHasTheReleaseNumber(t *testing.T) {
	content, err := os.ReadFile("../../../client/typescript/package.json")
	if err != nil {
		t.Fatal(err)
	}
	if actual := string(regexp.MustCompile(`"version": "(.*)"`).FindSubmatch(content)[1]); actual != releaseNumber {
		t.Errorf("the client has the version %q, expected %q", actual, releaseNumber)
	}
}

func TestChangelogAndManifestHaveTheReleaseNumber(t *testing.T) {
	for path, pattern := range map[string]string{"CHANGELOG.md": `(?m)^## (.*)`, "deploy/kubernetes/sheaf.yaml": `image: sheafstore:(.*)`} {
		content, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		if actual := string(regexp.MustCompile(pattern).FindSubmatch(content)[1]); actual != releaseNumber {
			t.Errorf("%s has the version %q, expected %q", path, actual, releaseNumber)
		}
	}
}
