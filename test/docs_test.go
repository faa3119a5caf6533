package test

import (
	"bufio"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/test/harness"
)

// startSampleCluster does what `make run` does, on free ports. It returns the text that was printed, and a
// replacer from the default addresses to the cluster's.
func startSampleCluster(t *testing.T) (output string, addresses *strings.Replacer) {
	binary, directory := harness.GetBinary(t), t.TempDir()
	harness.ReserveCores(t)
	command := exec.CommandContext(t.Context(), binary, "dev", "--sample", "--data-dir", directory, "--http-address", "127.0.0.1:0", "--grpc-address", "127.0.0.1:0")
	command.Stderr, command.Cancel = t.Output(), func() error { return command.Process.Signal(syscall.SIGTERM) }
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait()
		require.Zero(t, command.ProcessState.ExitCode())
	})
	for lines := bufio.NewScanner(pipe); !strings.HasSuffix(output, "index describe shades\n"); output += lines.Text() + "\n" {
		require.True(t, lines.Scan(), "veclog dev ended after printing:\n%s", output)
	}
	content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
	require.NoError(t, err)
	var cluster struct {
		HTTPAddress string `json:"http_address"`
		GRPCAddress string `json:"grpc_address"`
	}
	require.NoError(t, json.Unmarshal(content, &cluster))
	return output, strings.NewReplacer("localhost:7400", cluster.HTTPAddress, "127.0.0.1:7400", cluster.HTTPAddress,
		"localhost:7401", cluster.GRPCAddress, "127.0.0.1:7401", cluster.GRPCAddress)
}

// readCodeBlocks returns the concatenated code blocks of a page in one language.
func readCodeBlocks(t *testing.T, page, language string) (code string) {
	content, err := os.ReadFile(filepath.Join("..", page))
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllSubmatch(content, -1) {
		code += string(match[1])
	}
	require.NotEmpty(t, code, "%s has no %s block", page, language)
	return code
}

// selectClientCommands omits lines such as `make run`, which would start another cluster.
func selectClientCommands(script string) string {
	pattern := regexp.MustCompile(`(?m)^ *(curl|(bin/)?veclog (collection|insert|search|get|delete|count|flush|shards|status|explain)) ?.*$`)
	return strings.Join(pattern.FindAllString(strings.ReplaceAll(script, "\\\n", ""), -1), "\n")
}

// scriptPrelude makes any failed command or HTTP error end the script.
const scriptPrelude = `set -eux
export VECLOG_ADDRESS=127.0.0.1:7401 PATH="$PWD/bin:$PATH"
curl() { command curl --silent --show-error --fail --noproxy '*' "$@"; }
`

func TestDocumentedExamples(t *testing.T) {
	t.Parallel()
	sampleOutput, addresses := startSampleCluster(t)
	require.Regexp(t, `ATTRIBUTES\ntomato +27 `, sampleOutput)
	require.Regexp(t, `SCORE +DISTANCE +ATTRIBUTES\ntomato `, sampleOutput)
	require.Regexp(t, `has trained itself(.|\n)*ATTRIBUTES\n#fa6645 +5 `, sampleOutput)

	for name, example := range map[string]struct{ script, expectedOutput string }{
		"sample":      {selectClientCommands(sampleOutput), `"key": ?"teal"`},
		"readme":      {selectClientCommands(readCodeBlocks(t, "README.md", "sh")), ""},
		"api":         {selectClientCommands(readCodeBlocks(t, "docs/api.md", "sh")), `"hits"`},
		"tutorial":    {readCodeBlocks(t, "docs/tutorial.md", "sh"), `(?s)Imported 3 rows.*ATTRIBUTES\nbeach .*ATTRIBUTES\nharbor .*untrained.*ready.*SCORE.*\nharbor .*"commercial" +2.*"hits": ?\[\{"key": ?"forest"`},
		"integrating": {readCodeBlocks(t, "docs/integrating.md", "sh"), `"skipped_keys": ?\["absent"\](.|\n)*"skipped_keys": ?\["a"\](.|\n)*"row_count": ?"2"(.|\n)*"deleted_count": ?"1"`},
		"changes":     {readCodeBlocks(t, "docs/changes.md", "sh"), `"skipped_keys": ?\["a"\]`},
		"text_search": {readCodeBlocks(t, "docs/text-search.md", "sh"), `(?s)"hits":\[\{"key":"a".*"row_count":"2".*"hits":\[\{"key":"a".*"hits":\[\{"key":"b".*"value":"street","row_count":"2".*"rows":\[\{"key":"b"`},
		"backups":     {readCodeBlocks(t, "docs/backups.md", "sh"), `(?s)colors-old +21\d .*is complete and verified.*colors-copy +21\d `},
		"cli":         {readCodeBlocks(t, "docs/cli.md", "sh"), `Exported 3 rows(.|\n)*Imported 3 rows`},
	} {
		t.Run(name, func(t *testing.T) {
			if _, err := exec.LookPath("curl"); err != nil && strings.Contains(example.script, "curl") {
				t.Skip("curl is not installed")
			}
			command := exec.CommandContext(t.Context(), "sh", "-c", addresses.Replace(scriptPrelude+example.script))
			command.Dir = t.TempDir()
			require.NoError(t, os.Symlink(filepath.Dir(harness.GetBinary(t)), filepath.Join(command.Dir, "bin")))
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Regexp(t, example.expectedOutput, string(output))
		})
	}
	t.Run("go_client", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "main.go")
		require.NoError(t, os.WriteFile(path, []byte(addresses.Replace(readCodeBlocks(t, "docs/go-client.md", "go"))), 0o600))
		output, err := exec.CommandContext(t.Context(), "go", "run", path).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, readCodeBlocks(t, "docs/go-client.md", "text"), string(output))
	})
}
