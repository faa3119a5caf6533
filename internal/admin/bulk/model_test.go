package bulk

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/format/token"
)

// modelRow is an input row. Its value, which is its vector, is unique, so that each write of it can be counted.
type modelRow struct {
	key     string
	value   int
	version uint64
}

// modelConditions evaluates each --condition for a stored and an inserted value.
var modelConditions = map[string]func(stored, inserted int) bool{
	"":           func(int, int) bool { return true },
	"false":      func(int, int) bool { return false },
	"increasing": func(stored, inserted int) bool { return stored < inserted },
}

// modelCluster is a collection with versions, tombstones and conditions, whose shards can refuse writes and lose responses.
type modelCluster struct {
	*fakeInserter
	*fakeHistory
	random    *rand.Rand
	condition string
	// faultPercent is the chance that a shard's part of an insert fails.
	faultPercent int
	values       map[string]int
	// versions also has the tombstones.
	versions map[string]uint64
	heads    []uint64
	// writeCounts counts the writes of each value. declinedValues has the condition under which the cluster last declined each.
	writeCounts    map[int]int
	declinedValues map[int]string
}

func (m *modelCluster) getShard(key string) uint32 { return shard.RouteKey(key, uint32(len(m.heads))) }

func (m *modelCluster) Insert(_ context.Context, _ string, rows []client.Row, _ ...client.WriteOption) (result client.WriteResult, _ error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	const refusal, lostRequest, lostResponse, kill = 1, 2, 3, 4
	faults := make([]int, len(m.heads))
	for index := range faults {
		if m.random.IntN(100) < m.faultPercent {
			faults[index] = 1 + m.random.IntN(kill)
		}
	}
	failure := &client.Error{Code: codes.ResourceExhausted}
	for index, row := range rows {
		fault, value := faults[m.getShard(row.Key)], int(row.Vector[0])
		if fault == refusal {
			failure.RefusedRows = append(failure.RefusedRows, index)
		} else if fault != 0 {
			failure.Code, failure.UnknownRows = codes.Unavailable, append(failure.UnknownRows, index)
		}
		switch stored, exists := m.values[row.Key]; {
		case fault == refusal || fault == lostRequest:
		case row.Version != 0 && row.Version <= m.versions[row.Key]:
			result.SkippedKeys, m.declinedValues[value] = append(result.SkippedKeys, row.Key), ""
		case exists && !modelConditions[m.condition](stored, value):
			result.SkippedKeys, m.declinedValues[value] = append(result.SkippedKeys, row.Key), m.condition
		default:
			m.values[row.Key], m.versions[row.Key] = value, max(m.versions[row.Key], row.Version)
			m.heads[m.getShard(row.Key)]++
			m.writeCounts[value]++
		}
	}
	switch {
	case slices.Contains(faults, kill):
		// The checkpoint gets no outcome for any row.
		return client.WriteResult{}, &client.Error{Code: codes.Unavailable}
	case len(failure.RefusedRows)+len(failure.UnknownRows) > 0:
		return client.WriteResult{}, failure
	}
	return result, nil
}

func (m *modelCluster) Count(context.Context, string, ...client.ReadOption) (client.CountResult, error) {
	return client.CountResult{RowCount: uint64(len(m.values)), Position: token.FromPositions(1, m.heads).Encode()}, nil
}

func (m *modelCluster) Get(_ context.Context, _ string, keys []string, _ ...client.ReadOption) (result client.GetResult, _ error) {
	for _, key := range keys {
		if value, exists := m.values[key]; exists {
			result.Rows = append(result.Rows, client.Row{Key: key, Vector: []float32{float32(value)}, Version: m.versions[key]})
		}
	}
	return result, nil
}

// importModel makes random changes to a directory and to a collection, and imports in between.
type importModel struct {
	*modelCluster
	t                         *testing.T
	directory, cacheDirectory string
	collection                client.Collection
	hasVersions               bool
	// files holds the rows of each file by name. A row without a key is an invalid line.
	files     map[string][]modelRow
	lastValue int
	// hasUnusualChange is set once anything has happened after which an import may need a flag.
	hasUnusualChange bool
	// excusedValues need no write, because a flag has skipped them or another row of the input replaces them.
	excusedValues map[int]bool
	steps         []string
}

func (m *importModel) newRows() (rows []modelRow) {
	for range 1 + m.random.IntN(5) {
		m.lastValue++
		row := modelRow{key: fmt.Sprint("k", m.random.IntN(8)), value: m.lastValue}
		if m.hasVersions {
			row.version = 1 + m.random.Uint64N(20)
		}
		rows = append(rows, row)
	}
	return rows
}

func (m *importModel) changeInput() {
	names := slices.Sorted(maps.Keys(m.files))
	name := names[m.random.IntN(len(names))]
	switch m.random.IntN(10) {
	case 0:
		m.files[fmt.Sprint("0-", m.lastValue)], m.hasUnusualChange = m.newRows(), m.hasUnusualChange || !m.hasVersions
	case 1:
		if m.hasUnusualChange = true; len(names) > 1 {
			delete(m.files, name)
		}
	case 2:
		m.files[name], m.hasUnusualChange = slices.Concat(m.newRows(), m.files[name][1:]), true
	case 3:
		slices.Reverse(m.files[name])
		m.hasUnusualChange = true
	case 4, 5:
		m.files[fmt.Sprintf("1-%04d", m.lastValue)] = slices.Concat(m.newRows(), []modelRow{{}}, m.newRows())
	default:
		m.files[fmt.Sprintf("1-%04d", m.lastValue)] = m.newRows()
	}
}

func (m *importModel) changeSurroundings() {
	key := fmt.Sprint("k", m.random.IntN(8))
	switch step := m.random.IntN(20); {
	case step < 8:
		delete(m.values, key)
		m.heads[m.getShard(key)]++
	case step < 11:
		m.values[key] = -1
		m.heads[m.getShard(key)]++
	case step < 14:
		time.Sleep(m.collection.TombstoneRetention)
		maps.DeleteFunc(m.versions, func(key string, _ uint64) bool { return m.values[key] == 0 })
	case step == 14:
		m.condition, m.hasUnusualChange = slices.Sorted(maps.Keys(modelConditions))[m.random.IntN(len(modelConditions))], true
	case step == 15:
		m.collection.ID, m.hasUnusualChange = m.collection.ID+"1", true
	case step == 16 && m.random.IntN(3) == 0:
		m.cacheDirectory, m.hasUnusualChange = m.t.TempDir(), true
	}
}

// writeInputs returns the arguments of an import, and its rows.
func (m *importModel) writeInputs() (inputs []string, rows []modelRow) {
	require.NoError(m.t, os.RemoveAll(m.directory))
	names, selectsFiles := slices.Sorted(maps.Keys(m.files)), m.random.IntN(8) == 0
	if selectsFiles {
		m.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
		m.hasUnusualChange = true
	}
	for index, name := range names {
		var content strings.Builder
		for _, row := range m.files[name] {
			switch {
			case row.key == "":
				content.WriteString("invalid\n")
			case m.hasVersions:
				fmt.Fprintf(&content, `{"key": %q, "vector": [%d], "attributes": {}, "version": %d}`+"\n", row.key, row.value, row.version)
			default:
				content.WriteString(formatLine(row.key, row.value))
			}
		}
		path := m.directory + "/" + name + ".jsonl"
		writeFile(m.t, path, content.String())
		if !selectsFiles || index < 2 {
			inputs, rows = append(inputs, path), append(rows, m.files[name]...)
		}
	}
	return inputs, rows
}

// decideRows follows a refusal. It passes action to both flags, and requires that the next import needs neither.
func (m *importModel) decideRows(action string) {
	inputs, rows := m.writeInputs()
	options := ImportOptions{
		CheckpointDirectory: m.cacheDirectory, Condition: m.condition, AmbiguousRows: action, UnacknowledgedRows: action,
		ReportNotice: func(string) {}, ReportProgress: func(Progress) {},
	}
	m.faultPercent, m.steps = 0, append(m.steps, fmt.Sprintf("%v with the flags set to %s", rows, action))
	_, err := Import(m.t.Context(), m.modelCluster, m.collection, inputs, options)
	require.NoError(m.t, err, strings.Join(m.steps, "\n"))
	options.AmbiguousRows, options.UnacknowledgedRows = "", ""
	result, err := Import(m.t.Context(), m.modelCluster, m.collection, inputs, options)
	require.NoError(m.t, err, strings.Join(m.steps, "\n"))
	require.Zero(m.t, result.WrittenRowCount, strings.Join(m.steps, "\n"))
	for _, row := range rows {
		if action == SkipRows {
			m.excusedValues[row.value] = true
		} else if m.writeCounts[row.value] > 1 {
			m.writeCounts[row.value] = 1
		} else if m.writeCounts[row.value] == 0 && m.condition == "" {
			// Another row of its batch may have replaced it.
			m.excusedValues[row.value] = true
		}
	}
}

// runImport checks the three rules of a repeated import, and returns its error.
func (m *importModel) runImport() error {
	inputs, rows := m.writeInputs()
	previousCounts, previousValues, previousVersions := maps.Clone(m.writeCounts), maps.Clone(m.values), maps.Clone(m.versions)
	_, err := Import(m.t.Context(), m.modelCluster, m.collection, inputs, ImportOptions{
		CheckpointDirectory: m.cacheDirectory, Condition: m.condition, ReportNotice: func(string) {}, ReportProgress: func(Progress) {},
	})
	m.steps = append(m.steps, fmt.Sprintf("%v with %q into %v: %v", rows, m.condition, previousValues, err))
	history := strings.Join(m.steps, "\n")
	for value, count := range m.writeCounts {
		require.Equal(m.t, 1, count, "value %d was written again\n%s", value, history)
	}
	if err != nil && strings.Contains(err.Error(), "pass --") {
		require.Equal(m.t, previousCounts, m.writeCounts, "a refused import has written\n%s", history)
		require.True(m.t, m.hasUnusualChange || strings.Contains(err.Error(), decisionError), "a usual repeat was refused\n%s", history)
	}
	for index, row := range rows {
		if _, isStored := previousValues[row.key]; isStored && row.version != 0 && row.version <= previousVersions[row.key] {
			// The stored version proves that the cluster would decline the row.
			m.declinedValues[row.value] = ""
		}
		isReplaced := slices.ContainsFunc(rows[:index], func(other modelRow) bool {
			return other.key == row.key && row.version != 0 && other.version >= row.version
		}) ||
			slices.ContainsFunc(rows[index+1:], func(other modelRow) bool {
				return other.key == row.key && (row.version == 0 || other.version > row.version)
			})
		m.excusedValues[row.value] = m.excusedValues[row.value] || isReplaced && m.condition == ""
		condition, isDeclined := m.declinedValues[row.value]
		isDeclined = isDeclined && (condition == "" || condition == m.condition)
		if err == nil && m.writeCounts[row.value] == 0 {
			require.True(m.t, isDeclined || m.excusedValues[row.value], "value %d was skipped\n%s", row.value, history)
		}
		if err == nil && isReplaced && !m.hasVersions && m.condition == "" && previousValues[row.key] != row.value {
			require.NotEqual(m.t, row.value, m.values[row.key], "a key ends with an earlier row than its last\n%s", history)
		}
	}
	return err
}

func TestRepeatedImportsWriteEachRowOnceOrStop(t *testing.T) {
	outcomeCounts := map[string]int{}
	for seed := range uint64(150) {
		synctest.Test(t, func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := &importModel{
				modelCluster: &modelCluster{
					fakeInserter: &fakeInserter{}, fakeHistory: &fakeHistory{}, random: random, heads: make([]uint64, 1+random.IntN(3)), condition: []string{"", "", "increasing"}[random.IntN(3)],
					values: map[string]int{}, versions: map[string]uint64{}, writeCounts: map[int]int{}, declinedValues: map[int]string{},
				},
				t: t, directory: t.TempDir(), cacheDirectory: t.TempDir(), collection: testCollection, hasVersions: random.IntN(2) == 0,
				excusedValues: map[int]bool{}, steps: []string{fmt.Sprint("seed ", seed)},
			}
			m.collection.ShardCount, m.collection.TombstoneRetention = len(m.heads), time.Hour
			m.files = map[string][]modelRow{"1-0000": m.newRows()}
			for range 8 {
				m.faultPercent = random.IntN(2) * 25
				outcome := "success"
				if err := m.runImport(); err != nil {
					outcome = "failure"
					for _, flag := range []string{"--ambiguous-rows", "--unacknowledged-rows", "--skip-rows"} {
						if strings.Contains(err.Error(), "pass "+flag) {
							outcome = flag
						}
					}
				}
				outcomeCounts[outcome]++
				for name, rows := range m.files {
					m.files[name] = slices.DeleteFunc(rows, func(row modelRow) bool { return row.key == "" })
				}
				if (outcome == "--ambiguous-rows" || outcome == "--unacknowledged-rows") && random.IntN(2) == 0 {
					m.decideRows([]string{SkipRows, WriteRows}[random.IntN(2)])
				}
				for range random.IntN(3) {
					m.changeSurroundings()
				}
				if time.Sleep(time.Second); random.IntN(2) == 0 {
					m.changeInput()
				}
			}
		})
	}
	t.Log(outcomeCounts)
	require.Len(t, outcomeCounts, 5)
	require.Greater(t, outcomeCounts["success"], 600)
}
