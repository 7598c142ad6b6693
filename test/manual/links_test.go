package manual

import (
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark/ast"
)

var (
	htmlAnchorPattern = regexp.MustCompile(`<a id="([^"]+)"`)
	// GitHub omits these characters from the anchor of a heading.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
)

func TestRelativeLinksAndAnchorsResolve(t *testing.T) {
	pagePaths, err := fs.Glob(repository, "docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pagePaths)
	require.Empty(t, listBrokenLinks(t, repository, append(pagePaths, "README.md", "CONTRIBUTING.md", "CHANGELOG.md")...))
}

func TestBrokenLinksAreReported(t *testing.T) {
	files := fstest.MapFS{
		"README.md": {Data: []byte("# The `ds` host's disk\n# Limits\n# Limits\n<a id=\"row\"></a>\n\n```\n# Code\n```\n")},
		"docs/page.md": {Data: []byte("# Own\n[a](#own) [b](../README.md#the-ds-hosts-disk) [c](../README.md#limits-1) [d](../README.md#row)\n" +
			"[e](https://example.com/x) `[f](code.md)` [g](absent.md) ![h](absent.png) [i](../README.md#code) [j](#limits)\n")},
	}
	require.ElementsMatch(t, []string{
		"docs/page.md: absent.md: no such file",
		"docs/page.md: absent.png: no such file",
		"docs/page.md: ../README.md#code: no such anchor",
		"docs/page.md: #limits: no such anchor",
	}, listBrokenLinks(t, files, "docs/page.md"))
}

func listBrokenLinks(t *testing.T, files fs.FS, pagePaths ...string) (brokenLinks []string) {
	anchorsByPath := map[string]map[string]bool{}
	for _, pagePath := range pagePaths {
		for _, destination := range listDestinations(parsePage(t, files, pagePath)) {
			link, err := url.Parse(destination)
			require.NoError(t, err, pagePath)
			if link.IsAbs() {
				continue
			}
			targetPath := pagePath
			if link.Path != "" {
				targetPath = path.Join(path.Dir(pagePath), link.Path)
			}
			if _, err := fs.Stat(files, targetPath); err != nil {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s: no such file", pagePath, destination))
				continue
			}
			if link.Fragment == "" || path.Ext(targetPath) != ".md" {
				continue
			}
			if anchorsByPath[targetPath] == nil {
				anchorsByPath[targetPath] = collectAnchors(parsePage(t, files, targetPath))
			}
			if !anchorsByPath[targetPath][link.Fragment] {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s: no such anchor", pagePath, destination))
			}
		}
	}
	return brokenLinks
}

func listDestinations(p page) (destinations []string) {
	for _, link := range findNodes[*ast.Link](p.root) {
		destinations = append(destinations, string(link.Destination))
	}
	for _, image := range findNodes[*ast.Image](p.root) {
		destinations = append(destinations, string(image.Destination))
	}
	return destinations
}

// collectAnchors returns the explicit anchors of p, and those that GitHub derives from its headings.
func collectAnchors(p page) map[string]bool {
	anchors := map[string]bool{}
	for _, heading := range findNodes[*ast.Heading](p.root) {
		base := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(p.getText(heading)), ""), " ", "-")
		anchor := base
		for repetitionCount := 1; anchors[anchor]; repetitionCount++ {
			anchor = fmt.Sprintf("%s-%d", base, repetitionCount)
		}
		anchors[anchor] = true
	}
	for _, match := range htmlAnchorPattern.FindAllSubmatch(p.source, -1) {
		anchors[string(match[1])] = true
	}
	return anchors
}
