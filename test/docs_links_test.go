package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	codeBlockPattern          = regexp.MustCompile("(?s)```.*?```")
	relativeLinkPattern       = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern            = regexp.MustCompile(`(?m)^#+ (.*)$`)
	headingPunctuationPattern = regexp.MustCompile(`[^\w -]`)
)

// findInMarkdown returns the first group of each match of pattern outside the code blocks of the file at path.
func findInMarkdown(t *testing.T, path string, pattern *regexp.Regexp) (groups []string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, match := range pattern.FindAllSubmatch(codeBlockPattern.ReplaceAll(content, nil), -1) {
		groups = append(groups, string(match[1]))
	}
	return groups
}

// listAnchors returns the anchors that GitHub derives from the headings of the file at path.
func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, heading := range findInMarkdown(t, path, headingPattern) {
		anchors = append(anchors, strings.ReplaceAll(headingPunctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-"))
	}
	return anchors
}

func listMarkdownFiles(t *testing.T, directoryGlobs ...string) (paths []string) {
	for _, directoryGlob := range directoryGlobs {
		matches, err := filepath.Glob(filepath.Join("..", directoryGlob, "*.md"))
		require.NoError(t, err)
		require.NotEmpty(t, matches, "%s has no Markdown file", directoryGlob)
		paths = append(paths, matches...)
	}
	return paths
}

func TestMarkdownLinksResolve(t *testing.T) {
	t.Parallel()
	for _, path := range listMarkdownFiles(t, ".", "docs", "docs/formats", "journal", "journal/bugs", "test", "tools/*", "clients/*") {
		for _, link := range findInMarkdown(t, path, relativeLinkPattern) {
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			targetPath := path
			if relativePath != "" {
				targetPath = filepath.Join(filepath.Dir(path), relativePath)
			}
			_, err := os.Stat(targetPath)
			if assert.NoError(t, err, "%s links to %s", path, link) && hasAnchor {
				assert.Contains(t, listAnchors(t, targetPath), anchor, "%s links to %s", path, link)
			}
		}
	}
}

func TestJournalIndexListsEachEntryWithAStatus(t *testing.T) {
	t.Parallel()
	rowPattern := regexp.MustCompile(`(?m)^\| \[[\w-]+\]\(([\w-]+\.md)\) \| .+ \| (?:Current|Rejected|Fixed|Open|Documented|Disproved|Superseded by \[)`)
	for _, directory := range []string{"journal", "journal/bugs"} {
		listedNames := append(findInMarkdown(t, filepath.Join("..", directory, "README.md"), rowPattern), "README.md")
		var fileNames []string
		for _, path := range listMarkdownFiles(t, directory) {
			fileNames = append(fileNames, filepath.Base(path))
		}
		require.ElementsMatch(t, fileNames, listedNames, "%s/README.md needs exactly one row for each entry", directory)
	}
}
