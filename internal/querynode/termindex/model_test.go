package termindex

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// model changes a fixture at random, while its background jobs run.
type model struct {
	*fixture
	random   *rand.Rand
	keyCount int
	rowCount int
	// oldRead is nil, or holds views from before later changes.
	oldRead       *read
	mayBeCorrupt  bool
	completeCount int
	// hasText gives the rows captions, and replaces the lookups of filters with rankings.
	hasText bool
}

// drawSkewed returns a number below limit, with a probability that falls with the number.
func (m *model) drawSkewed(limit int) int {
	return int(math.Pow(float64(limit), m.random.Float64())) - 1
}

func (m *model) drawTime() string {
	instant := time.Unix(1.7e9+3600*int64(m.random.IntN(300)), 0)
	return instant.In(time.FixedZone("", 3600*m.random.IntN(2))).Format(time.RFC3339)
}

func (m *model) drawRow() record.Row {
	key := fmt.Sprintf("key-%d", m.random.IntN(m.keyCount))
	if m.rowCount++; m.random.IntN(8) == 0 {
		return record.Row{Key: []byte(key), Deleted: true}
	}
	tags := []any{"common"}
	for range m.random.IntN(12) {
		tags = append(tags, fmt.Sprintf("tag-%d", m.drawSkewed(300)))
	}
	values := map[string]any{"tags": tags, "id": m.rowCount, "owner": fmt.Sprintf("contributor-number-%d", m.drawSkewed(100)), "time": m.drawTime()}
	switch m.random.IntN(200) {
	case 0:
		values["owner"] = strings.Repeat("x", 15<<10) + fmt.Sprint(m.random.IntN(3))
	case 1:
		for index := range 1500 {
			values["tags"] = append(values["tags"].([]any), fmt.Sprintf("tag-%d", index))
		}
	case 2, 3, 4, 5, 6, 7, 8, 9:
		names := []string{"tags", "id", "owner", "time"}
		values[names[m.random.IntN(len(names))]] = []any{nil, true, -1.5, "", "text", []any{}, map[string]any{"tag-1": 1}, []any{m.drawTime(), 1}}[m.random.IntN(8)]
	default:
		if m.hasText {
			values["caption"] = m.drawCaption()
		}
	}
	return m.newRow(key, values)
}

func (m *model) drawList(format string, limit int) string {
	elements := make([]string, 1+m.drawSkewed(120))
	for index := range elements {
		elements[index] = fmt.Sprintf(format, m.random.IntN(limit))
	}
	return "[" + strings.Join(elements, ", ") + "]"
}

func (m *model) drawExpression(depth int) string {
	if depth > 0 {
		return "(" + m.drawExpression(m.random.IntN(depth)) + []string{" && ", " && ", " || "}[m.random.IntN(3)] + m.drawExpression(depth-1) + ")"
	}
	tag, firstID := fmt.Sprintf(`"tag-%d" in attributes.tags`, m.drawSkewed(300)), m.random.IntN(m.rowCount+1)
	expressions := []string{
		tag, tag, tag, tag, `"common" in attributes.tags`, m.drawList(`"tag-%d"`, 300) + ".exists(tag, tag in attributes.tags)",
		fmt.Sprintf(`attributes.owner == "contributor-number-%d"`, m.drawSkewed(100)), "attributes.owner in " + m.drawList(`"contributor-number-%d"`, 100),
		`attributes.owner.startsWith("contributor-number-1")`, `attributes.owner > "xx"`, "has(attributes.owner)",
		fmt.Sprintf("(attributes.id >= %d && attributes.id < %d)", firstID, firstID+m.drawSkewed(m.rowCount+2)), "attributes.id in " + m.drawList("%d", m.rowCount+1),
		fmt.Sprintf("attributes.time <= %q", m.drawTime()), fmt.Sprintf("attributes.time in [%q, timestamp(%q)]", m.drawTime(), m.drawTime()),
		fmt.Sprintf("timestamp(%q) in attributes.time", m.drawTime()), `key.startsWith("key-1")`,
	}
	return []string{"", "", "", "!"}[m.random.IntN(4)] + "(" + expressions[m.random.IntN(len(expressions))] + ")"
}

func (m *model) checkRandomLookup(r *read) {
	if m.hasText {
		m.checkRandomRanking(r)
		return
	}
	isComplete, err := m.checkLookup(r, m.drawExpression(m.random.IntN(3)), m.random)
	require.True(m.t, err == nil || m.mayBeCorrupt, err)
	m.completeCount += int(convertBool(isComplete))
}

// corruptFile changes a bit, zeroes a range, truncates or deletes a random file.
func (m *model) corruptFile() {
	paths, _ := filepath.Glob(filepath.Join(m.directory, "*"))
	if len(paths) == 0 {
		return
	}
	// A merge can delete the file at any time, so errors are ignored.
	path := paths[m.random.IntN(len(paths))]
	data, _ := os.ReadFile(path)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil || len(data) == 0 {
		return
	}
	defer file.Close()
	m.mayBeCorrupt = true
	switch offset := m.random.IntN(len(data)); m.random.IntN(5) {
	case 0:
		_, _ = file.WriteAt(make([]byte, min(512, len(data)-offset)), int64(offset))
	case 1:
		_ = file.Truncate(int64(offset))
	case 2:
		_ = os.Remove(path)
	default:
		_, _ = file.WriteAt([]byte{data[offset] ^ 1<<m.random.IntN(8)}, int64(offset))
	}
}

func (m *model) runStep(injectsFaults bool) {
	shardIndex := m.random.IntN(len(m.shards))
	s := m.shards[shardIndex]
	switch choice := m.random.IntN(100); {
	case choice < 50:
		rows := make([]record.Row, 1+m.drawSkewed(100))
		for index := range rows {
			rows[index] = m.drawRow()
		}
		if m.writeRows(s, rows...); s.index != nil && choice < 5 {
			s.index.BeginRecord(s.log.Head()-uint64(len(rows))+1, s.log.GetRecordAfter(s.log.Head()-uint64(len(rows))))
		}
	case choice < 68:
		m.checkRandomLookup(m.beginRead(func(int) bool { return m.random.IntN(5) > 0 }))
	case choice < 70:
		if m.oldRead != nil {
			m.checkRandomLookup(m.oldRead)
		}
		m.oldRead = m.beginRead(nil)
	case choice < 78:
		m.sealShard(s, choice < 72)
	case choice < 84:
		m.collection.maintainColumns(time.Now().Add(time.Duration(m.random.IntN(2)) * maxSealWait))
	case choice < 85:
		m.auditSegments()
	case choice < 88:
		m.waitUntilIdle()
	case choice < 92 && s.index == nil:
		s.index = m.collection.AddShard(uint32(shardIndex), s.acquireView)
		m.loadShard(s)
	case !injectsFaults:
	case choice < 93:
		m.removeShard(s)
	case choice < 95 && s.index != nil:
		s.swapReplica(nil)
		if m.random.IntN(2) == 0 {
			s.index.Reset()
		}
		s.loseUnsealedRows()
		m.oldRead = nil
		m.loadShard(s)
	case choice < 96:
		m.stopNode()
		s.loseUnsealedRows()
		m.oldRead = nil
		m.startNode()
	case choice < 99:
		m.corruptFile()
	case m.random.IntN(2) == 0:
		m.faults.SetRules(faults.Rule{Point: FaultWriteFile, Action: faults.NoSpace})
	default:
		m.faults.SetRules()
	}
}

func TestLookupsEqualPlainEvaluation(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			m := &model{random: random, keyCount: []int{30, 500, 100_000}[seed%3]}
			m.fixture = newFixture(t, 1+random.IntN(5), func(n *Node) {
				if useSmallFiles(n); seed%4 == 3 {
					n.MemoryLimit = 1 << 20
				}
			})
			for range 500 {
				m.runStep(seed >= 3)
			}
			require.Positive(t, m.completeCount)

			m.faults.SetRules()
			m.saveState()
			m.restartNode()
			for range 10 {
				m.requireIndexed(m.drawExpression(1))
			}
			require.NoError(t, m.collection.GetError())
		})
	}
}
