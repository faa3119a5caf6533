package bulk

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/admin/rowfile"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore/s3test"
)

func importInputs(t *testing.T, options ImportOptions, inputs ...string) (*fakeInserter, error) {
	inserter := &fakeInserter{intercept: acceptAllRows, components: map[string]float32{}}
	options.ReportProgress, options.ReportRetry, options.ReportNotice = func(Progress) {}, func(error) {}, func(string) {}
	result, err := Import(t.Context(), inserter, testCollection, inputs, options)
	inserter.importedRowCount = result.WrittenRowCount
	return inserter, err
}

func writeFile(t *testing.T, path, content string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
}

func formatLine(key string, component int) string {
	return fmt.Sprintf("{\"key\": %q, \"vector\": [%d]}\n", key, component)
}

// inputRoot is a directory or a bucket prefix.
type inputRoot struct {
	getLocation func(path string) string
	writeFile   func(path, content string)
}

func forEachRoot(t *testing.T, run func(*testing.T, inputRoot)) {
	t.Run("local", func(t *testing.T) {
		directory := t.TempDir()
		run(t, inputRoot{
			func(path string) string { return directory + "/" + path },
			func(path, content string) { writeFile(t, filepath.Join(directory, path), content) },
		})
	})
	for name, createBucket := range map[string]func(testing.TB) string{"fake S3": s3test.CreateFakeBucket, "S3 server": s3test.CreateServerBucket} {
		t.Run(name, func(t *testing.T) {
			location := createBucket(t)
			bucket, prefix, err := objectstore.OpenS3Location(location)
			require.NoError(t, err)
			run(t, inputRoot{
				func(path string) string { return strings.Replace(location, "?", "/"+path+"?", 1) },
				func(path, content string) {
					require.NoError(t, objectstore.CreateFromBytes(t.Context(), bucket, prefix+"/"+path, []byte(content)))
				},
			})
		})
	}
}

func TestInputsSelectFilesInOrder(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		paths := []string{"a/part-9.jsonl", "a/part-10.jsonl", "a/x%20 #y/part-1.jsonl", "b/[1].jsonl", "b/2.jsonl"}
		for index, path := range paths {
			root.writeFile(path, formatLine(fmt.Sprint(index), index)+formatLine("last", index))
		}
		root.writeFile("a/_SUCCESS", "x")
		root.writeFile("a/manifest.json", "{}")
		root.writeFile("a/x%20 #y_$folder$", "")
		root.writeFile("b/README.md", "x")
		root.writeFile("b/3.csv", "x")
		for inputs, expectedIndexes := range map[string][]int{
			"a": {0, 1, 2}, "a/": {0, 1, 2}, "a/*.jsonl": {0, 1}, "a/*": {0, 1, 2}, "**/*.jsonl": {0, 1, 2, 4, 3}, "**/**/part-1*": {1, 2},
			"*/part-[0-9].jsonl": {0}, "b/[1].jsonl": {3}, "b/2.jsonl,a/x%20 #y,a/part-9.jsonl": {4, 2, 0},
		} {
			var locations []string
			for input := range strings.SplitSeq(inputs, ",") {
				locations = append(locations, root.getLocation(input))
			}
			expected := map[string]float32{}
			for _, index := range expectedIndexes {
				expected[fmt.Sprint(index)], expected["last"] = float32(index), float32(index)
			}
			inserter, err := importInputs(t, ImportOptions{}, locations...)
			require.NoError(t, err, inputs)
			require.Equal(t, expected, inserter.components, inputs)
			require.EqualValues(t, 2*len(expectedIndexes), inserter.importedRowCount, inputs)
		}
		for input, expectedText := range map[string]string{"a/*.parquet": "matches no file", "a/part": "a/part: ", "b": "one extension", "b/README.md": `extension is ".md"`} {
			inserter, err := importInputs(t, ImportOptions{}, root.getLocation("a"), root.getLocation(input))
			require.ErrorContains(t, err, expectedText)
			require.Zero(t, inserter.writeCount)
		}
	})
}

func TestDataDirectoryOfATableIsRefusedInEveryStore(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		for name, metadataPath := range map[string]string{"Iceberg": "metadata/v1.metadata.json", "Delta": "_delta_log/0.json"} {
			root.writeFile(name+"/"+metadataPath, "{}")
			root.writeFile(name+"/data/a.jsonl", formatLine("a", 0))
			_, err := importInputs(t, ImportOptions{}, root.getLocation(name+"/data"))
			require.ErrorContains(t, err, "whose files include deleted rows")
		}
	})
}

func TestImportNeedsNoAccessAboveItsInput(t *testing.T) {
	location, err := url.Parse(s3test.CreateFakeBucket(t))
	require.NoError(t, err)
	parameters := location.Query()
	endpoint, err := url.Parse(parameters.Get("endpoint"))
	require.NoError(t, err)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if query := request.URL.Query(); query.Has("prefix") && !strings.Contains(query.Get("prefix"), "allowed") {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	parameters.Set("endpoint", proxy.URL)
	location.Path, location.RawQuery = location.Path+"/allowed", parameters.Encode()
	bucket, prefix, err := objectstore.OpenS3Location(location.String())
	require.NoError(t, err)
	require.NoError(t, objectstore.CreateFromBytes(t.Context(), bucket, prefix+"/a.jsonl", []byte(formatLine("a", 0))))
	inserter, err := importInputs(t, ImportOptions{}, location.String())
	require.NoError(t, err)
	require.Equal(t, 1, inserter.writeCount)
}

func TestPartitionTypesAreTheSameInEveryStore(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		root.writeFile("year=2026/zip=12345/0.jsonl", formatLine("a", 1))
		root.writeFile("year=2027/zip=01234/0.jsonl", formatLine("b", 1))
		var rows []rowfile.Row
		require.NoError(t, rowfile.ReadFile(root.getLocation("year=2026/*/*.jsonl"), rowfile.ReadOptions{}, func(row rowfile.Row) error {
			rows = append(rows, row)
			return nil
		}))
		require.Len(t, rows, 1)
		require.Equal(t, map[string]any{"year": json.Number("2026"), "zip": "12345"}, rows[0].Attributes)
	})
}

func TestInterruptedImportContinues(t *testing.T) {
	directory := t.TempDir()
	options := ImportOptions{CheckpointDirectory: t.TempDir(), ReplacesRows: true}
	writePart := func(index int, lines ...string) {
		writeFile(t, filepath.Join(directory, fmt.Sprintf("%d.jsonl", index)), strings.Join(lines, "\n"))
	}
	checkImport := func(options ImportOptions, isFailing bool, expected map[string]float32) {
		t.Helper()
		inserter, err := importInputs(t, options, directory)
		require.Equal(t, isFailing, err != nil, err)
		require.Equal(t, expected, inserter.components)
	}
	writePart(0, `{"vector": [10]}`, `{"vector": [11]}`)
	writePart(1, `{"vector": [12]}`, `invalid`)
	writePart(2, `invalid`)
	checkImport(options, true, map[string]float32{"0": 10, "1": 11, "2": 12})
	checkImport(options, true, map[string]float32{})

	// The changed rows wait until the input is valid, because its unreadable part may replace them.
	writePart(1, `{"vector": [22]}`, `{"vector": [23]}`)
	checkImport(options, true, map[string]float32{})
	restart, prefixed := options, options
	restart.SkipRowCount, prefixed.KeyPrefix = new(int64), "p"
	checkImport(restart, true, map[string]float32{"0": 10, "1": 11, "2": 22, "3": 23})
	checkImport(prefixed, true, map[string]float32{"p0": 10, "p1": 11, "p2": 22, "p3": 23})

	writePart(0, `{"vector": [300]}`)
	writePart(2, `{"vector": [44]}`)
	checkImport(options, false, map[string]float32{"0": 300, "1": 22, "2": 23, "3": 44})
	checkImport(options, false, map[string]float32{})
}

func TestContinuedImportTakesLaterKeysOfKeysFile(t *testing.T) {
	directory, options := t.TempDir(), ImportOptions{CheckpointDirectory: t.TempDir()}
	options.KeysFile = filepath.Join(t.TempDir(), "keys.txt")
	writeFile(t, options.KeysFile, "a\nb\nc\n")
	writeFile(t, directory+"/0.jsonl", `{"vector": [1]}`)
	writeFile(t, directory+"/1.jsonl", `{"vector": [2]}`+"\ninvalid")
	_, err := importInputs(t, options, directory)
	require.ErrorContains(t, err, "1.jsonl: line 2")
	writeFile(t, directory+"/1.jsonl", `{"vector": [2]}`+"\n"+`{"vector": [3]}`)
	inserter, err := importInputs(t, options, directory)
	require.NoError(t, err)
	require.Equal(t, map[string]float32{"c": 3}, inserter.components)
}

func TestCorruptCompressedFileWritesNoRow(t *testing.T) {
	for _, name := range []string{"rows.jsonl.gz", "rows.jsonl.zst"} {
		var content bytes.Buffer
		writer, err := rowfile.NewWriter(&content, name, 1, false)
		require.NoError(t, err)
		for index := range 20_000 {
			require.NoError(t, writer.WriteRows([]client.Row{{Key: fmt.Sprint(index), Vector: []float32{1}}}))
		}
		require.NoError(t, writer.Close())
		path, valid := filepath.Join(t.TempDir(), name), content.String()
		for _, corrupt := range []string{valid[:len(valid)-1], valid[:len(valid)/2], valid[:len(valid)-4] + "xxxx", formatLine("plain", 1)} {
			writeFile(t, path, corrupt)
			inserter, err := importInputs(t, ImportOptions{}, path)
			require.ErrorContains(t, err, "truncated, corrupt or not compressed")
			require.Zero(t, inserter.writeCount)
		}
		writeFile(t, path, valid+valid)
		inserter, err := importInputs(t, ImportOptions{}, path)
		require.NoError(t, err)
		require.Equal(t, 40_000, inserter.writeCount)
	}
}

// batchExporter sends batchCount rows for each shard, and then fails for shard 1 if err is set.
type batchExporter struct {
	fakeExporter
	batchCount int
	err        error
}

func (e *batchExporter) ExportShard(_ context.Context, _ string, shardIndex int, handleRows rowsHandler, _ ...client.ReadOption) error {
	for index := range e.batchCount {
		if err := handleRows([]client.Row{{Key: fmt.Sprint(shardIndex, "-", index), Vector: []float32{float32(index)}}}); err != nil {
			return err
		}
	}
	if shardIndex == 1 {
		return e.err
	}
	return nil
}

func TestExportedFilesImportWhole(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		export := func(source *batchExporter, path, format string) error {
			options := ExportOptions{Format: format, MaxPartSize: 20, ReportProgress: func(Progress) {}, ReportRetry: func(error) {}}
			_, err := Export(t.Context(), source, testCollection, root.getLocation(path), options)
			return err
		}
		for path, format := range map[string]string{"default/": "", "text/": "jsonl.gz", "arrow/": "arrow", "one.jsonl.zst": "", "one.parquet": ""} {
			require.NoError(t, export(&batchExporter{batchCount: 10}, path, format))
			inserter, err := importInputs(t, ImportOptions{}, root.getLocation(path))
			require.NoError(t, err)
			require.Len(t, inserter.components, 20)
			require.Equal(t, 20, inserter.writeCount)
		}
		inserter, err := importInputs(t, ImportOptions{}, root.getLocation("default/part-00006.parquet"))
		require.NoError(t, err)
		require.Equal(t, map[string]float32{"1-8": 8, "1-9": 9}, inserter.components)
		require.ErrorContains(t, export(&batchExporter{}, "default/", ""), "expected an empty or new directory")

		require.NoError(t, export(&batchExporter{}, "empty/", ""))
		_, err = importInputs(t, ImportOptions{}, root.getLocation("empty"))
		require.NoError(t, err)

		require.ErrorIs(t, export(&batchExporter{batchCount: 10, err: os.ErrClosed}, "failed/", ""), os.ErrClosed)
		for _, input := range []string{"failed", "failed/*.parquet"} {
			_, err = importInputs(t, ImportOptions{}, root.getLocation(input))
			require.ErrorContains(t, err, "unfinished job")
		}
	})
}

func TestKeysWithAnEmptyElementAreListedOnce(t *testing.T) {
	line := formatLine("a", 0)
	listings := map[string]string{
		"":    "<CommonPrefixes><Prefix>/</Prefix></CommonPrefixes>",
		"a":   "<CommonPrefixes><Prefix>a/</Prefix></CommonPrefixes>",
		"a/":  "<CommonPrefixes><Prefix>a//</Prefix></CommonPrefixes>",
		"a//": fmt.Sprintf("<Contents><Key>a//0.jsonl</Key><Size>%d</Size></Contents>", len(line)),
	}
	listings["a//0.jsonl"] = listings["a//"]
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) > 100 {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else if query := request.URL.Query(); query.Has("prefix") {
			fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", listings[query.Get("prefix")])
		} else {
			http.ServeContent(writer, request, "", time.Unix(1, 0), strings.NewReader(line))
		}
	}))
	defer server.Close()
	location, err := url.Parse(s3test.CreateFakeBucket(t))
	require.NoError(t, err)
	parameters := location.Query()
	parameters.Set("endpoint", server.URL)

	inserter, err := importInputs(t, ImportOptions{}, "s3://bucket/a?"+parameters.Encode())
	require.NoError(t, err)
	require.Equal(t, 1, inserter.writeCount)
	_, err = importInputs(t, ImportOptions{}, "s3://bucket?"+parameters.Encode())
	require.ErrorContains(t, err, "begin with a slash")
}

func TestFinalSlashSelectsAPrefixBesideAnObject(t *testing.T) {
	location := s3test.CreateFakeBucket(t)
	bucket, prefix, err := objectstore.OpenS3Location(location)
	require.NoError(t, err)
	for key, content := range map[string]string{"data.jsonl": formatLine("object", 1), "data.jsonl/a.jsonl": formatLine("prefix", 1)} {
		require.NoError(t, objectstore.CreateFromBytes(t.Context(), bucket, prefix+"/"+key, []byte(content)))
	}
	for input, expectedKey := range map[string]string{"data.jsonl": "object", "data.jsonl/": "prefix", "data.jsonl/*.jsonl": "prefix"} {
		inserter, err := importInputs(t, ImportOptions{}, strings.Replace(location, "?", "/"+input+"?", 1))
		require.NoError(t, err, input)
		require.Equal(t, map[string]float32{expectedKey: 1}, inserter.components, input)
	}
}

func TestExportBelowAPartitionKeepsItsAttributesInEveryStore(t *testing.T) {
	forEachRoot(t, func(t *testing.T, root inputRoot) {
		for _, name := range []string{"rows.parquet", "rows.arrow", "parts/"} {
			var content strings.Builder
			path := "date=1/backup/" + name
			if name == "parts/" {
				_, err := Export(t.Context(), &fakeExporter{}, testCollection, root.getLocation(path), ExportOptions{Format: "jsonl", MaxPartSize: 1 << 20, ReportProgress: func(Progress) {}})
				require.NoError(t, err)
			} else {
				writer, err := rowfile.NewWriter(&content, name, 1, false)
				require.NoError(t, err)
				require.NoError(t, writer.WriteRows([]client.Row{{Key: "a", Vector: []float32{1}}}))
				require.NoError(t, writer.Close())
				root.writeFile(path, content.String())
			}
			target := &rowRecorder{}
			_, err := Import(t.Context(), target, testCollection, []string{root.getLocation(path)}, ImportOptions{ReportProgress: func(Progress) {}})
			require.NoError(t, err)
			require.Empty(t, target.rows[0].Attributes, name)
		}
	})
}
