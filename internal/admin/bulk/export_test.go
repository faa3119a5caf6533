package bulk

import (
	"bytes"
	"context"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestExportRefusesAURLOfAnotherScheme(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, location := range []string{"file:///output/", "gs://bucket/output/", "S3://bucket/rows.jsonl"} {
		require.ErrorContains(t, exportRows(t, &batchExporter{}, location, func(Progress) {}), "expected a local path or an s3:// URL")
	}
	entries, err := os.ReadDir(".")
	require.NoError(t, err)
	require.Empty(t, entries)
}

type singleRowExporter struct {
	fakeExporter
	row client.Row
}

func (e *singleRowExporter) ExportShard(_ context.Context, _ string, _ int, handleRows rowsHandler, _ ...client.ReadOption) error {
	return handleRows([]client.Row{e.row})
}

func TestExportOfLiteralDottedNamesImportsUnderTheSameDeclarations(t *testing.T) {
	type object = map[string]any
	collection := testCollection
	collection.ShardCount, collection.AttributeTypes = 1, map[string]string{"exif.make": "string", "exif.lens.make": "string", "notes": "object"}
	for _, test := range []struct{ stored, expected object }{
		{object{"exif": object{"make": "Canon"}, "exif.make": "Nikon"}, object{"exif": object{"make": "Nikon"}}},
		{object{"exif": object{"lens.make": "Zeiss"}, "notes": object{"a.b": "c"}}, object{"exif": object{"lens": object{"make": "Zeiss"}}, "notes": object{"a.b": "c"}}},
		{object{"exif": object{"lens.make": "Zeiss", "lens": object{"make": "Leica"}}}, object{"exif": object{"lens": object{"make": "Leica"}}}},
	} {
		path, target := t.TempDir()+"/rows.jsonl", &rowRecorder{}
		source := &singleRowExporter{row: client.Row{Key: "a", Vector: []float32{1}, Attributes: test.stored}}
		_, err := Export(t.Context(), source, collection, path, ExportOptions{ReportProgress: func(Progress) {}})
		require.NoError(t, err)
		_, err = Import(t.Context(), target, collection, []string{path}, ImportOptions{ReportProgress: func(Progress) {}})
		require.NoError(t, err)
		require.Equal(t, test.expected, target.rows[0].Attributes)
	}
}

func TestCorruptShardSpoolIsAnError(t *testing.T) {
	s := spool{directory: t.TempDir()}
	defer s.discardRows()
	for range maxMemoryBatchCount + 1 {
		require.NoError(t, s.appendRows([]client.Row{{Key: "photo", Vector: []float32{1}}}))
	}
	content, err := io.ReadAll(io.NewSectionReader(s.file, 0, 1<<20))
	require.NoError(t, err)
	_, err = s.file.WriteAt([]byte("q"), int64(bytes.Index(content, []byte("photo"))))
	require.NoError(t, err)
	require.ErrorContains(t, s.replayRows(func([]client.Row) error { return nil }), "is corrupt")
}
