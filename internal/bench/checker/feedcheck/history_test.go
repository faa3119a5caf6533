package feedcheck

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
)

func TestPlantedViolationsAreDetected(t *testing.T) {
	newRow := func(key string, version, position uint64) client.Change {
		return client.Change{Row: client.Row{Key: key, Version: version, Vector: []float32{float32(version)}, Attributes: map[string]any{"n": 1.0}}, Position: position}
	}
	firstA, secondA, firstB := newRow("a", 1, 1), newRow("a", 2, 3), newRow("b", 1, 2)
	deletedB := client.Change{Row: client.Row{Key: "b", Version: 2}, Deleted: true, Position: 4}
	modifyChange := func(change client.Change, modify func(*client.Change)) client.Change {
		modify(&change)
		return change
	}
	history := NewHistory(1)
	for _, write := range []client.Change{firstA, firstB, secondA, deletedB} {
		history.RecordAttempt(write)
		history.RecordAcknowledgement(write)
	}
	checkPages := func(acknowledgedVersions map[string]uint64, pages ...[]client.Change) (err error) {
		consumer := history.NewConsumer(0, 1)
		for _, page := range pages {
			err = cmp.Or(err, consumer.ApplyPage(page))
		}
		return cmp.Or(err, consumer.CheckCaughtUp(acknowledgedVersions), consumer.CompareRows([]client.Row{secondA.Row}))
	}
	acknowledged := history.ListAcknowledgedVersions()
	require.NoError(t, checkPages(acknowledged, []client.Change{firstA, firstB}, []client.Change{secondA, deletedB}))
	require.NoError(t, checkPages(acknowledged, []client.Change{secondA, deletedB}), "superseded changes may be omitted")
	require.ErrorContains(t, checkPages(acknowledged, []client.Change{firstB, secondA}), "version 2 was acknowledged")

	for expected, pages := range map[string][][]client.Change{
		"the collection lacks it":      {{firstB, secondA}},
		"but the feed ends at":         {{firstA, deletedB}},
		"twice":                        {{firstA, secondA, deletedB}},
		"follows position 3":           {{secondA}, {secondA, deletedB}},
		"follows version 2":            {{secondA}, {newRow("a", 1, 4)}},
		"never written":                {{newRow("a", 3, 5)}},
		"belongs to shard 0":           {{modifyChange(secondA, func(c *client.Change) { c.Shard = 1 })}},
		"Vector:[7]":                   {{modifyChange(secondA, func(c *client.Change) { c.Vector = []float32{7} })}},
		"Attributes:map[title:secret]": {{secondA, modifyChange(deletedB, func(c *client.Change) { c.Attributes = map[string]any{"title": "secret"} })}},
	} {
		require.ErrorContains(t, checkPages(nil, pages...), expected)
	}
}
