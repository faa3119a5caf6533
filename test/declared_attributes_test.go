package test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/devcluster"
	"github.com/gunnarsen-visual/veclog/internal/bench/checker/load"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestDeclaredAttributes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{LogNodeCount: 1})
	api := newHTTPAPI(t, cluster)
	runCommand := func(arguments ...string) string {
		output, err := cluster.RunCommand(arguments...)
		require.NoError(t, err, output)
		return output
	}
	const schema = `{"name": "photos", "dimension": 2, "metric": "l2", "shard_count": 2, "attribute_types": `
	types := map[string]string{"licence": "string", "width": "integer", "tags": "list<string>"}
	runCommand("collection", "create", "photos", "--dimension=2", "--metric=l2", "--shard-count=2", "--attribute-types=licence=string,width=integer,tags=list<string>")
	require.JSONEq(t, encodeJSON(t, types), encodeJSON(t, api.post("", schema+encodeJSON(t, types)+"}", http.StatusOK).fields["attribute_types"]))
	require.Regexp(t, `tags +list<string>`, runCommand("collection", "describe", "photos"))
	api.requireRejection("", schema+`{}}`, http.StatusConflict, "exists with other attribute_types")
	api.requireRejection("", schema+`{"a": "int"}}`, http.StatusBadRequest, `attribute_types: type of "a" is "int"`)
	api.requireRejection("", schema+`{"a": 1}}`, http.StatusBadRequest, `attribute_types["a"]: value is 1, expected a string`)

	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(`{"key": "a", "vector": [0, 0], "attributes": {"licence": "editorial", "width": 7}}
{"key": "b", "vector": [0, 0], "attributes": {"width": "7"}}
{"key": "c", "vector": [0, 0]}`), 0o600))
	_, err := cluster.RunCommand("import", "photos", path)
	require.Error(t, err)
	require.Regexp(t, `(?s)line 2: attribute "width": value is "7", expected type integer.*Rows written: 1,`, err.Error())

	const typo = `attribute "license" is not declared; the nearest declared name is "licence"`
	const mismatch = `attribute "width" has type integer, but the value "7" has type string`
	for _, call := range [][3]string{
		{"insert", `{"rows": [{"key": "d", "vector": [0, 0]}, {"key": "e", "vector": [0, 0], "attributes": {"license": "x"}}]}`, "rows[1].attributes: " + typo + ` (key "e")`},
		{"insert", `{"rows": [{"key": "a", "vector": [0, 0], "attributes": {"license": "x"}}], "must_exist": true}`, "rows[0].attributes: " + typo},
		{"insert", `{"rows": [{"key": "a", "vector": [0, 0]}], "condition": "new.license == 'x'"}`, "condition: " + typo},
		{"update", `{"rows": [{"key": "a", "set": {"width": 0.5}}]}`, `rows[0].set: attribute "width": value is 0.5, expected type integer`},
		{"update", `{"rows": [{"key": "a", "remove": ["license"]}]}`, "rows[0].remove: " + typo},
		{"update", `{"rows": [{"key": "a", "set": {"width": 1}}], "condition": "attributes.width != '7'"}`, "condition: " + mismatch},
		{"delete", `{"keys": ["a"], "condition": "attributes.width != '7'"}`, "condition: " + mismatch},
		{"delete", `{"filter": "!has(attributes.license)"}`, "filter: " + typo},
		{"count", `{"filter": "attributes.width == '7'"}`, "filter: " + mismatch},
		{"scan", `{"filter": "attributes.width == '7'"}`, "filter: " + mismatch},
		{"search", `{"key": "a", "filter": "attributes.width == '7'"}`, "filter: " + mismatch},
		{"search", `{"key": "a", "group_by": "license"}`, "group_by: " + typo},
		{"search", `{"key": "a", "group_by": "tags"}`, `group_by: attribute "tags" has type list<string>`},
		{"batch-search", `{"searches": [{"key": "a", "output_attributes": ["width", "license"]}]}`, "searches[0]: output_attributes[1]: " + typo},
	} {
		api.requireRejection("/photos/"+call[0], call[1], http.StatusBadRequest, call[2])
	}

	backupURL := "file://" + t.TempDir()
	runCommand("backup", "--to", backupURL)
	runCommand("restore", "--from", backupURL, "--collection", "photos", "--as", "restored")
	runCommand("collection", "drop", "photos")
	runCommand("collection", "undrop", "photos")
	for _, name := range []string{"photos", "restored"} {
		described, err := cluster.Client.DescribeCollection(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, types, described.AttributeTypes)
		_, err = cluster.Client.Insert(t.Context(), name, []client.Row{makePhoto("a", map[string]any{"license": "x"})})
		require.ErrorContains(t, err, typo)
		require.Equal(t, []client.Hit{{Key: "a", Attributes: map[string]any{"licence": "editorial", "width": 7.0}}}, searchHits(t, cluster.Client, name, client.Query{Key: "a"}))
	}
}

func TestDeclaredTimestampsAndDottedNames(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{LogNodeCount: 1})
	api := newHTTPAPI(t, cluster)
	api.post("", `{"name": "photos", "dimension": 2, "metric": "l2", "shard_count": 2,
		"attribute_types": {"expires": "timestamp", "rights.licence": "string", "rights.owner": "string", "month": "integer"}}`, http.StatusOK)
	directory := filepath.Join(t.TempDir(), "month=01")
	require.NoError(t, os.Mkdir(directory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "rows.jsonl"), []byte(`
{"key": "a", "vector": [0, 0], "expires": "2027-01-15T00:00:00Z", "rights.licence": "editorial", "rights.owner": "Ann"}
{"key": "b", "vector": [1, 0], "expires": "2027-12-01", "rights": {"licence": "editorial", "owner": "Bo"}}`), 0o600))
	output, err := cluster.RunCommand("import", "photos", directory)
	require.NoError(t, err, output)
	requireMatches := func(filter string, expectedKeys ...string) {
		t.Helper()
		strong := client.WithStrongConsistency()
		count, err := cluster.Client.CountByFilter(t.Context(), "photos", filter, strong)
		require.NoError(t, err)
		require.EqualValues(t, len(expectedKeys), count.RowCount, filter)
		page, err := cluster.Client.Scan(t.Context(), "photos", client.ScanQuery{Filter: filter}, strong)
		require.NoError(t, err)
		require.Len(t, page.Rows, len(expectedKeys), filter)
		var keys []string
		for _, hit := range searchHits(t, cluster.Client, "photos", client.Query{Vector: []float32{0, 0}, Filter: filter}) {
			keys = append(keys, hit.Key)
		}
		require.Equal(t, expectedKeys, keys, filter)
	}
	api.requireRejection("/photos/delete", `{"filter": "attributes.expires < '2027-2-1'"}`, http.StatusBadRequest, `"2027-2-1" is no ISO 8601 date`)
	requireMatches(`attributes.rights.licence == "editorial" && attributes.month == 1 && attributes.expires.getFullYear() == 2027`, "a", "b")
	requireMatches(`attributes.expires == "2027-01-15"`, "a")

	api.post("/photos/update", `{"rows": [{"key": "a", "set": {"rights.licence": "withdrawn"}}, {"key": "b", "remove": ["rights.licence"]}],
		"condition": "attributes.expires.getFullYear() == 2027"}`, http.StatusOK)
	requireMatches(`attributes.rights == {"licence": "withdrawn", "owner": "Ann"}`, "a")
	requireMatches(`attributes.rights == {"owner": "Bo"}`, "b")
	api.post("/photos/delete", `{"filter": "attributes.expires + duration('24h') < timestamp('2027-02-01')", "request_id": "takedown"}`, http.StatusOK)
	requireMatches("true", "b")
}

func TestObjectsWithDeclaredTimestampsAreEqualAsInstants(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{LogNodeCount: 1})
	api := newHTTPAPI(t, cluster)
	api.post("", `{"name": "photos", "dimension": 1, "metric": "l2", "shard_count": 2, "attribute_types": {"a.t": "timestamp", "b.t": "timestamp"}}`, http.StatusOK)
	api.post("/photos/insert", `{"rows": [{"key": "equal", "vector": [0], "attributes": {"a": {"t": "20270201"}, "b": {"t": "2027-02-01"}}},
		{"key": "different", "vector": [1], "attributes": {"a": {"t": "20270201"}, "b": {"t": "2027-02-02"}}}]}`, http.StatusOK)
	requireOnlyMatch := func(filter, expectedKey string) {
		t.Helper()
		page, err := cluster.Client.Scan(t.Context(), "photos", client.ScanQuery{Filter: filter}, client.WithStrongConsistency())
		require.NoError(t, err)
		require.Len(t, page.Rows, 1, filter)
		require.Equal(t, expectedKey, page.Rows[0].Key, filter)
	}
	requireOnlyMatch(`attributes.a == attributes.b`, "equal")
	updated := api.post("/photos/update", `{"rows": [{"key": "equal", "set": {"a.t": "2027-032"}}, {"key": "different", "set": {"a.t": "2027-034"}}],
		"condition": "new.a == attributes.a"}`, http.StatusOK)
	require.JSONEq(t, `["different"]`, encodeJSON(t, updated.fields["skipped_keys"]))
	api.post("/photos/delete", `{"filter": "attributes.a.exists(name, attributes.a[name] != attributes.b[name])", "request_id": "takedown"}`, http.StatusOK)
	requireOnlyMatch("true", "equal")
}

func TestCheckerDetectsIgnoredDeclarations(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Config{LogNodeCount: 1})
	undeclared := cluster.CreateCollection(client.Collection{Dimension: 1, ShardCount: 1})
	background := undeclared.Session.Start(t.Context(), load.Config{WriterCount: -1, ReaderCount: -1, DeclaredCollection: undeclared.Name})
	harness.WaitUntil(t, "a request ends", func() bool { return background.GetStatistics().UndeclaredRequestCount > 0 })
	background.Stop()
	violations, _ := undeclared.Session.GetViolations()
	require.Contains(t, fmt.Sprint(violations), "violates the declarations")
}
