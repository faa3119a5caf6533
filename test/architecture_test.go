package test

import (
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const modulePrefix = "github.com/gunnarsen-visual/veclog/"

var roleComponents = []string{"gateway", "lognode", "querynode", "flushnode", "metanode"}

// toolImports are the packages of a role that a tool may import: the launcher bootstraps the meta nodes,
// the benchmark names the WAL's fault points, and metatest starts an etcd member. A key is a component or a package.
var toolImports = map[string][]string{
	"admin": {"metanode/membership", "metanode/etcdserver"},
	"bench": {"metanode/membership", "metanode/etcdserver", "lognode/wal"},

	"cluster/metastore/metatest": {"metanode/etcdserver"},
}

// getComponent returns the name of the top-level package under internal/ that path belongs to, or "".
func getComponent(path string) string {
	if relativePath, isInternal := strings.CutPrefix(path, modulePrefix+"internal/"); isInternal {
		return strings.Split(relativePath, "/")[0]
	}
	return ""
}

// listDependencies returns the transitive imports of each library package.
func listDependencies(t *testing.T) map[string][]string {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-f", `{{.ImportPath}} {{join .Deps " "}}`, "../internal/...", "../client/...").Output()
	require.NoError(t, err)
	dependencies := map[string][]string{}
	for line := range strings.Lines(string(output)) {
		paths := strings.Fields(line)
		dependencies[paths[0]] = paths[1:]
	}
	require.Contains(t, dependencies[modulePrefix+"internal/cli"], modulePrefix+"internal/lognode")
	return dependencies
}

func TestOnlyTheCommandLineImportsRoles(t *testing.T) {
	t.Parallel()
	for importer, paths := range listDependencies(t) {
		permitted := slices.Concat(toolImports[getComponent(importer)], toolImports[strings.TrimPrefix(importer, modulePrefix+"internal/")])
		for _, path := range paths {
			if slices.Contains(permitted, strings.TrimPrefix(path, modulePrefix+"internal/")) {
				continue
			}
			if role := getComponent(path); slices.Contains(roleComponents, role) {
				require.Contains(t, []string{role, "cli"}, getComponent(importer), "%s depends on %s", importer, path)
			}
		}
	}
}

func TestCheckerSharesNoCodeWithTheServer(t *testing.T) {
	t.Parallel()
	paths := listDependencies(t)[modulePrefix+"internal/bench/checker"]
	require.NotEmpty(t, paths)
	for _, path := range paths {
		require.NotContains(t, path, modulePrefix)
	}
}

func TestArchitecturePageLinksToExistingFunctions(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../docs/architecture.md")
	require.NoError(t, err)
	links := regexp.MustCompile(`\[.(?:(\w+)\.)?(\w+).\]\((\.\./[\w/]+\.go)\)`).FindAllStringSubmatch(string(page), -1)
	require.Len(t, links, strings.Count(string(page), ".go)"))
	require.NotEmpty(t, links)
	for _, link := range links {
		typeName, functionName, path := link[1], link[2], link[3]
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		receiver := ""
		if typeName != "" {
			receiver = `\(\w+ \*?` + typeName + `(\[\w+\])?\) `
		}
		require.True(t, regexp.MustCompile(`(?m)^func `+receiver+functionName+`\b`).Match(source), "%s names a function that the file does not declare", link[0])
	}
}
