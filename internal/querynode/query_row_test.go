package querynode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

func TestSearchWithTheStoredVectorIgnoresAnOutdatedOne(t *testing.T) {
	f, key := newFixture(t).startNode(), makeKey(0, 0)
	f.insertRow(makeKey(0, 1), 1)
	f.insertRow(key, 2)
	f.requireCurrentRows()
	request := &querypb.SearchRequest{Selection: f.selectHeads(testTimeout), Key: key, Vector: makeVector(1), TopK: 1, UsesStoredVector: true}
	response, err := f.node.Search(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, []any{false, makeVector(2), key}, []any{response.IsQueryVectorOutdated, response.QueryVector, response.Hits[0].Key})

	f.deleteRow(key)
	f.requireCurrentRows()
	response, err = f.node.Search(t.Context(), request)
	require.NoError(t, err)
	require.True(t, response.IsQueryVectorOutdated)
}

func TestSearchByKeyReportsOnlyAChangedVectorOrADelete(t *testing.T) {
	f, key := newFixture(t).startNode(), makeKey(0, 0)
	for _, testCase := range []struct {
		name       string
		write      func()
		isOutdated bool
	}{
		{"another key", func() { f.insertRow(makeKey(0, 1), 2) }, false},
		{"the same vector", func() { f.insertRow(key, 1) }, false},
		{"another vector", func() { f.insertRow(key, 2) }, true},
		{"a delete", func() { f.deleteRow(key) }, true},
	} {
		f.insertRow(key, 1)
		f.requireCurrentRows()
		request, shards := &querypb.SearchRequest{Key: key, Vector: makeVector(1), TopK: 1}, []*servedShard{f.getShard(1), f.getShard(0)}
		query, err := parseQuery(t.Context(), shards[0].space, request)
		require.NoError(t, err)
		query.row = findQueryRow(request.Key, query.Vector, shards, f.node.getAssignment()[shards[0].id.Collection].schema.ShardCount)
		testCase.write()
		f.requireCurrentRows()
		outcome := f.node.searches.Search(t.Context(), shards, query)
		require.NoError(t, outcome.err)
		require.Equal(t, testCase.isOutdated, outcome.response.IsQueryVectorOutdated, "%s after the search has arrived", testCase.name)

		request.Selection = f.selectHeads(testTimeout)
		response, err := f.node.Search(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, testCase.isOutdated, response.IsQueryVectorOutdated, "%s before the search arrives", testCase.name)
	}
}
