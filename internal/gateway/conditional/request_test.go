package conditional

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
)

func buildAttributeRow(t *testing.T, values map[string]any) record.Row {
	encoded, err := attributes.EncodeMap(values)
	require.NoError(t, err)
	return record.Row{Key: []byte("a"), Attributes: encoded}
}

func TestConditionAboveCostLimitFailsTheWrite(t *testing.T) {
	stored := buildAttributeRow(t, map[string]any{"tags": slices.Repeat([]string{"x"}, 600)})
	for _, operation := range []Operation{Insert, InsertExisting, Update, Delete, DeleteMatches} {
		request := Request{Operation: operation, Rows: []record.Row{{Key: stored.Key}}, RemovedNames: [][]string{nil}}
		require.NoError(t, request.SetCondition(t.Context(), `attributes.tags.all(t, t in attributes.tags)`, filter.Options{}))
		_, _, err := request.computeRow(0, stored, true)
		assert.ErrorContains(t, err, "cost limit", "operation %d", operation)
	}
}

func TestSkippedRowDoesNotInvalidateAnUpdate(t *testing.T) {
	stored := buildAttributeRow(t, map[string]any{"camera": map[string]any{"lens": "fixed"}})
	for condition, isSkipped := range map[string]bool{
		`false`: true, `attributes.camera.lens != "fixed"`: true, `has(attributes.revision) && new.revision > attributes.revision`: true,
		``: false, `true`: false, `new.camera.lens.mm == 35`: false,
	} {
		request := Request{Operation: Update, Rows: []record.Row{buildAttributeRow(t, map[string]any{"camera.lens.mm": 35})}, RemovedNames: [][]string{nil}}
		require.NoError(t, request.SetCondition(t.Context(), condition, filter.Options{}))
		_, isWritten, err := request.computeRow(0, stored, true)
		assert.False(t, isWritten, condition)
		assert.Equal(t, isSkipped, err == nil, "%s: %v", condition, err)
	}
}
