package test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestClientCommands(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{})
	for _, step := range []struct{ command, expectedOutput, expectedError string }{
		{command: "collection create photos --dimension 2 --metric l2 --shard-count 1 --seal-interval 1h", expectedOutput: `photos +2 +l2 +1 +1h`},
		{command: "collection list --json", expectedOutput: `"name":"photos","seal_interval":"3600s"`},
		{command: `insert photos a --vector [1,2] --attributes {"tags":["<x>"]}`, expectedOutput: `^Inserted`},
		{command: "insert photos b\x1b[2J --vector=-1,2", expectedOutput: `^Inserted`},
		{command: "search photos --key a", expectedOutput: `\na +0 +\{"tags":\["<x>"\]\}\n"b\\x1b\[2J" +4 +-\n$`},
		{command: "search photos --vector 1,2 --max-distance 0 --json", expectedOutput: `^\{"hits":\[\{"key":"a","distance":0,"attributes":\{"tags":\["<x>"\]\}\}\],`},
		{command: "get photos a missing", expectedOutput: `VECTOR\na .* \[1,2\]\n$`},
		{command: "delete photos a missing", expectedOutput: `^Deleted`},
		{command: "count photos", expectedOutput: `^1\n$`},
		{command: "flush photos --json", expectedOutput: `^\{"position":"[\w-]+"\}\n$`},
		{command: "shards photos", expectedOutput: `\n0 +log-\d +flush-\d +query-\d,query-\d +4 +4 +1\n$`},
		{command: "insert photos c --vector 1,x", expectedError: `component 1 is "x"`},
		{command: "insert photos c --vector 1,2,3", expectedError: "rows[0].vector"},
		{command: `insert photos c --vector 1,2 --attributes {"id":18446744073709551617}`, expectedError: "store it as a string"},
		{command: `insert photos c --vector 1,2 --attributes {"a":{"id":9007199254740993,"b":null},"c":[1.152921504606847e18]}`, expectedOutput: `^Inserted`},
		{command: "get photos c --consistency strong", expectedOutput: `{"a":{"id":9007199254740993},"c":\[1.152921504606847e\+18\]}`},
		{command: "collection create zero --dimension 2 --metric l2 --shard-count 0", expectedError: "--shard-count is 0"},
		{command: "get photos", expectedError: "usage: veclog get COLLECTION KEY..."},
		{command: "collection drop photos --expected-id 0000000000000001", expectedError: "with ID 0000000000000001 does not exist"},
		{command: "collection drop photos --expected-id=", expectedError: "--expected-id is empty"},
		{command: "collection drop photos", expectedOutput: `^Dropped`},
		{command: "collection describe photos", expectedError: `collection "photos" does not exist`},
	} {
		output, err := cluster.RunCommand(strings.Fields(step.command)...)
		if step.expectedError != "" {
			require.ErrorContains(t, err, step.expectedError, step.command)
			continue
		}
		require.NoError(t, err, step.command)
		require.Regexp(t, step.expectedOutput, output, step.command)
	}

	cluster.KillNodes("gateway")
	_, err := cluster.RunCommand("collection", "list")
	require.ErrorContains(t, err, "Check --address")
}
