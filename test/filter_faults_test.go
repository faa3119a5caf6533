package test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const mixedKeyCount, mixedDimension = 20_000, 16

// mixedCollection is an indexed collection whose attributes have values of every type, with a copy of its live rows.
type mixedCollection struct {
	t       *testing.T
	cluster *harness.Cluster
	name    string
	random  *rand.Rand
	rows    map[string]client.Row
}

func (c *mixedCollection) writeRows(keyIndexes []int) {
	for batch := range slices.Chunk(keyIndexes, 1000) {
		var rows []client.Row
		for _, keyIndex := range batch {
			row := client.Row{Key: strconv.Itoa(keyIndex), Vector: make([]float32, mixedDimension), Attributes: drawModelAttributes(c.random)}
			// Half of the rows are near-duplicates of one of 20 vectors.
			center, deviation := rand.New(rand.NewPCG(uint64(keyIndex%40), 0)), []float64{1, 0.01}[keyIndex%2]
			for index := range row.Vector {
				row.Vector[index] = float32(center.NormFloat64() + deviation*c.random.NormFloat64())
			}
			rows, c.rows[row.Key] = append(rows, row), row
		}
		insertRows(c.t, c.cluster.Client, c.name, rows...)
	}
}

func (c *mixedCollection) listMatches(filter modelFilter) (keys []string) {
	for key, row := range c.rows {
		if filter.evaluate(key, row.Attributes) == resultTrue {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// changeRows overwrites, updates and deletes rows.
func (c *mixedCollection) changeRows() {
	c.writeRows(c.random.Perm(mixedKeyCount)[:mixedKeyCount/10])
	var updates []client.RowUpdate
	for _, keyIndex := range c.random.Perm(mixedKeyCount)[:500] {
		if row, isLive := c.rows[strconv.Itoa(keyIndex)]; isLive {
			row.Attributes = maps.Clone(row.Attributes)
			row.Attributes["mixed"], row.Attributes["list"] = drawModelScalar(c.random), nil
			c.rows[row.Key] = row
			updates = append(updates, client.RowUpdate{Key: row.Key, Set: map[string]any{"mixed": row.Attributes["mixed"]}, Remove: []string{"list"}})
		}
	}
	_, err := c.cluster.Client.Update(c.t.Context(), c.name, updates)
	require.NoError(c.t, err)
	for {
		filter := drawModelFilter(c.random, 1)
		if keys := c.listMatches(filter); len(keys) > 0 && len(keys) < mixedKeyCount/20 {
			result, err := c.cluster.Client.DeleteByFilter(c.t.Context(), c.name, filter.expression)
			require.NoError(c.t, err, "%.300s", filter.expression)
			require.EqualValues(c.t, len(keys), result.DeletedCount, "%.300s", filter.expression)
			for _, key := range keys {
				delete(c.rows, key)
			}
			return
		}
	}
}

// checkFilter compares a count, a scan and a search with the model. It may run on any goroutine.
func (c *mixedCollection) checkFilter(ctx context.Context, random *rand.Rand) bool {
	t, api, filter := c.t, c.cluster.Client, drawModelFilter(random, random.IntN(4))
	expected, description := c.listMatches(filter), fmt.Sprintf("%.400s", filter.expression)
	count, err := api.CountByFilter(ctx, c.name, filter.expression)
	if !assert.NoError(t, err, description) || !assert.EqualValues(t, len(expected), int(count.RowCount), description) {
		return false
	}
	if len(expected) < 1500 {
		var keys []string
		for page, err := range api.ScanPages(ctx, c.name, client.ScanQuery{Filter: filter.expression, Limit: 200}) {
			if !assert.NoError(t, err, description) {
				return false
			}
			for _, row := range page.Rows {
				keys = append(keys, row.Key)
			}
		}
		if slices.Sort(keys); !assert.Equal(t, expected, keys, description) {
			return false
		}
	}
	if len(expected) == 0 {
		return true
	}
	own, topK := c.rows[expected[random.IntN(len(expected))]], 1+random.IntN(60)
	result, err := api.Search(ctx, c.name, client.Query{Vector: own.Vector, TopK: topK, Filter: filter.expression, Exact: random.IntN(4) == 0, OutputAttributes: []string{}})
	if !assert.NoError(t, err, description) || !assert.Len(t, result.Hits, min(topK, len(expected)), description) {
		return false
	}
	returnedKeys := map[string]bool{}
	for _, hit := range result.Hits {
		if _, isMatch := slices.BinarySearch(expected, hit.Key); !assert.True(t, isMatch && !returnedKeys[hit.Key], "hit %s of %s", hit.Key, description) {
			return false
		}
		returnedKeys[hit.Key] = true
	}
	return assert.Equal(t, own.Key, result.Hits[0].Key, description)
}

// checkDuring checks filters before, during and after action. Meanwhile it rewrites rows unchanged, which changes only their positions.
func (c *mixedCollection) checkDuring(action func()) {
	var checkCount atomic.Int64
	var isStopped atomic.Bool
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer isStopped.Store(true)
	rows, seed := slices.Collect(maps.Values(c.rows)), c.random.Uint64()
	goroutines.Go(func() {
		for random := rand.New(rand.NewPCG(seed, 0)); !isStopped.Load(); time.Sleep(50 * time.Millisecond) {
			_, err := c.cluster.Client.Insert(c.t.Context(), c.name, rows[random.IntN(len(rows)-200):][:200])
			assert.NoError(c.t, err)
		}
	})
	for index := range uint64(3) {
		goroutines.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 1+index)); !isStopped.Load() && c.checkFilter(c.t.Context(), random); {
				checkCount.Add(1)
			}
		})
	}
	waitForChecks := func() {
		expectedCount := checkCount.Load() + 30
		harness.WaitUntil(c.t, "filters are checked", func() bool { return checkCount.Load() >= expectedCount || c.t.Failed() })
		require.False(c.t, c.t.Failed())
	}
	waitForChecks()
	action()
	waitForChecks()
}

func (c *mixedCollection) getTermDirectory(node string) string {
	return filepath.Join(c.cluster.SelectNodes(node)[0].DataDirectory, "cache", "terms")
}

// corruptTermFiles flips bits in place, and ignores the files that the node deletes meanwhile.
func (c *mixedCollection) corruptTermFiles(node string) {
	_ = filepath.WalkDir(c.getTermDirectory(node), func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			defer file.Close()
			for range min(10, len(content)) {
				offset := c.random.IntN(len(content))
				_, _ = file.WriteAt([]byte{content[offset] ^ 1<<c.random.IntN(8)}, int64(offset))
			}
		}
		return nil
	})
}

func (c *mixedCollection) drainNode(name string) {
	harness.WaitUntil(c.t, name+" is drained", func() bool {
		remainingCount, err := c.cluster.Client.DrainNode(c.t.Context(), name)
		return err == nil && remainingCount == 0
	})
}

// loseUnsealedRows indexes writes that recover then discards, so that other rows get their positions.
func (c *mixedCollection) loseUnsealedRows() {
	_, err := c.cluster.Client.Flush(c.t.Context(), c.name)
	require.NoError(c.t, err)
	sealedRows := maps.Clone(c.rows)
	c.cluster.KillNodes("flush")
	c.changeRows()
	c.checkDuring(func() {})
	c.cluster.KillNodes("log")
	c.cluster.DeleteNodeData("log")
	require.NoError(c.t, c.cluster.LaunchNode("log-0"))
	c.cluster.StartNodes("flush")
	_, err = runRecover(c.t, c.cluster, "--accept-data-loss")
	require.NoError(c.t, err)
	c.rows, c.cluster.Client = sealedRows, c.cluster.NewClient(client.Config{})
}

func TestFiltersOfMixedValuesAgreeWithAModelDuringFaults(t *testing.T) {
	t.Parallel()
	config := buildIndexConfig(2, "--seal-source=reencode")
	// recover copies the segments while the flush nodes compact them, so the inputs must remain.
	config.ExtraFlags["flush"] = append(config.ExtraFlags["flush"], "--gc-grace-period=10m")
	cluster := harness.StartCluster(t, config)
	collection := cluster.CreateCollection(client.Collection{Dimension: mixedDimension, ShardCount: 4, SealInterval: time.Second})
	c := &mixedCollection{t, cluster, collection.Name, rand.New(rand.NewPCG(1, 2)), map[string]client.Row{}}
	c.writeRows(c.random.Perm(mixedKeyCount))
	runStep := func(name string, action func()) {
		t.Log(name)
		c.changeRows()
		c.checkDuring(action)
	}
	runStep("create the index", func() {
		collection.CreateIndex()
		collection.WaitUntilIndexReady()
	})
	dataDirectory, outdatedCopy := cluster.SelectNodes("query-0")[0].DataDirectory, filepath.Join(t.TempDir(), "copy")
	runStep("restart the query nodes", func() {
		cluster.KillNodes("query")
		require.NoError(t, os.CopyFS(outdatedCopy, os.DirFS(dataDirectory)))
		cluster.StartNodes("query")
	})
	runStep("corrupt the term files", func() {
		c.corruptTermFiles("query-0")
		c.corruptTermFiles("query-1")
	})
	runStep("start with an outdated disk", func() {
		cluster.KillNodes("query")
		cluster.DeleteNodeData("query")
		require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(outdatedCopy)))
		cluster.StartNodes("query-0")
	})
	runStep("move the shards to nodes with empty disks", func() {
		cluster.StartNodes("query-1")
		_, err := cluster.AddNode(t.Context(), "query")
		require.NoError(t, err)
		c.drainNode("query-0")
	})
	runStep("make the term directories unwritable", func() {
		for _, node := range []string{"query-1", "query-2"} {
			// The node may create the directory again before the file exists.
			harness.WaitUntil(t, "a file replaces the term directory of "+node, func() bool {
				return os.RemoveAll(c.getTermDirectory(node)) == nil && os.WriteFile(c.getTermDirectory(node), nil, 0o600) == nil
			})
		}
	})
	runStep("make the term directories writable", func() {
		require.NoError(t, errors.Join(os.Remove(c.getTermDirectory("query-1")), os.Remove(c.getTermDirectory("query-2"))))
	})
	c.loseUnsealedRows()
	runStep("reuse the positions of lost rows", func() { cluster.RestartNodes("query-1") })
}
