// Package links checks the links of the manual.
package links

import (
	"flag"
	"io/fs"
	"os"
	"path"
	"regexp"
	"strings"
	"testing"
)

var (
	manualDirectory = flag.String("manual-directory", "../..", "the directory with README.md: the repository, or an unpacked release")

	relativeLinkPattern = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	headingPattern      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuationPattern  = regexp.MustCompile(`[^\pL\pN _-]`)
)

// hasAnchor derives the anchors from the headings as GitHub does.
func hasAnchor(page []byte, anchor string) bool {
	for _, heading := range headingPattern.FindAllStringSubmatch(strings.ToLower(string(page)), -1) {
		if strings.ReplaceAll(punctuationPattern.ReplaceAllString(heading[1], ""), " ", "-") == anchor {
			return true
		}
	}
	return false
}

func TestRelativeLinksResolve(t *testing.T) {
	files, linkCount := os.DirFS(*manualDirectory), 0
	err := fs.WalkDir(files, ".", func(pagePath string, _ fs.DirEntry, err error) error {
		if name := path.Base(pagePath); name == "node_modules" || name == "dist" || name == "bin" {
			return fs.SkipDir
		}
		if path.Ext(pagePath) != ".md" {
			return err
		}
		page, err := fs.ReadFile(files, pagePath)
		for _, link := range relativeLinkPattern.FindAllStringSubmatch(string(page), -1) {
			linkCount++
			targetPath := pagePath
			if link[1] != "" {
				targetPath = path.Join(path.Dir(pagePath), link[1])
			}
			if _, err := fs.Stat(files, targetPath); err != nil {
				t.Errorf("%s: %v", pagePath, err)
			} else if target, _ := fs.ReadFile(files, targetPath); link[2] != "" && !hasAnchor(target, link[2]) {
				t.Errorf("%s: %s has no heading #%s", pagePath, targetPath, link[2])
			}
		}
		return err
	})
	if err != nil || linkCount == 0 {
		t.Errorf("found %d links in %s, error %v", linkCount, *manualDirectory, err)
	}
}
