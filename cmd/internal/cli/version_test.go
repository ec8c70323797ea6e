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

func TestChangelogAndTypeScriptClientHaveTheReleaseNumber(t *testing.T) {
	for path, pattern := range map[string]string{
		"../../../client/typescript/package.json": `"version": "(.*)"`,
	} {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if actual := string(regexp.MustCompile(pattern).FindSubmatch(content)[1]); actual != releaseNumber {
			t.Errorf("%s has the release %q, expected %q", path, actual, releaseNumber)
		}
	}
}
