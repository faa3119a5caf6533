package simulation

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var runsMutations = flag.Bool("mutations", false, "run TestMutationsAreDetected, which compiles the simulation once per mutation")

// mutation is a bug that is compiled into the real code through an overlay, leaving the source unchanged.
type mutation struct {
	name, file, original, replacement string
}

const (
	replicaDirectory = "querynode/replica/"
	listDirectory    = "querynode/postings/"
	ownerDirectory   = "flushnode/shardowner/"
)

var mutations = []mutation{
	{"chunk dropped early", replicaDirectory + "handoff.go", "chunks[0].getLastPosition() <= m.Checkpoint", "chunks[0].firstPosition <= m.Checkpoint"},
	{"growing rows dropped late", replicaDirectory + "layout.go", "max(c.firstPosition, m.Checkpoint+1)", "c.firstPosition"},
	{"handoff ahead of the log", replicaDirectory + "handoff.go", "case m.Checkpoint > r.applied:", "case false:"},
	{"superseded set shared with views", replicaDirectory + "positionset.go", "s.generation++", ""},
	{"chunk freed under a view", replicaDirectory + "handoff.go", "chunks = chunks[1:]", "clear(chunks[0].data); chunks = chunks[1:]"},
	{"rebuild keeps deleted keys", replicaDirectory + "rebuild.go", "r.unindexDroppedRows(previous)", ""},
	{"fresh before the head is applied", replicaDirectory + "freshness.go", "if head <= applied {", "if head <= applied+1 {"},
	{"compacted row taken as live", replicaDirectory + "stored_row.go", "return StoredRow{p, v, row}, isStored", "return StoredRow{p, v, row}, isStored || p != nil"},
	{"own entries not rescored", listDirectory + "scan.go", "if rank == 0 {", "if false {"},
	{"ties broken by slot", listDirectory + "matches.go", "return cmp.Or(cmp.Compare(f.views[", "return cmp.Or(cmp.Compare(left.reference, right.reference), cmp.Compare(f.views["},
	{"sweep ignores older views", listDirectory + "sweep.go", "still live.\n\tl.readers.waitForReaders()", "still live."},
	{"sweep removes newer rows", listDirectory + "sweep.go", "isLive || !views.includes(row)", "isLive"},
	{"slot reused with its entries", listDirectory + "sweep.go", "s.isRetired[slot] = true", "s.isRetired[slot] = false"},
	{"filtered search not widened", listDirectory + "search.go", "if neededCount <= probeCount {", "if neededCount <= probeCount || len(matches) < requiredCount {"},
	{"tombstone dropped early", "storage/compaction/job.go", "!j.Exhaustive && j.First > 0", "false"},
	{"flush reported before the commit", ownerDirectory + "sealing.go", "{ return m.manifest.Checkpoint }", "{ return m.sealing.buffer.start }"},
	{"seal at the checkpoint collected", ownerDirectory + "garbage.go", "id.Start < b.manifest.Checkpoint", "id.Start <= b.manifest.Checkpoint"},
	{"output of a later epoch collected", ownerDirectory + "garbage.go", "id.Epoch < b.manifest.Epoch", "true"},
	{"uncommitted output collected", ownerDirectory + "garbage.go", "min(settled, pending.id.Sequence-1)", "min(settled, pending.id.Sequence)"},
	{"latest manifest copy collected", ownerDirectory + "garbage.go", "version < o.basis.manifest.Version", "version <= o.basis.manifest.Version"},
	{"output of an earlier epoch never collected", ownerDirectory + "garbage.go", "id.Epoch < b.manifest.Epoch", "false"},
	{"timed-out commit taken as confirmed", ownerDirectory + "machine.go", "case err == nil:", "case err == nil || action.Kind == Commit && !errors.Is(err, metastore.ErrFenced):"},
}

func (m mutation) mutateSource(t *testing.T) (sourcePath, mutated string) {
	sourcePath, err := filepath.Abs(filepath.Join("../../internal", m.file))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), m.original), "%s must contain %q once; update the mutation", m.file, m.original)
	return sourcePath, strings.Replace(string(source), m.original, m.replacement, 1)
}

func (m mutation) writeOverlay(t *testing.T) (overlayPath string) {
	sourcePath, mutated := m.mutateSource(t)
	mutatedPath, overlayPath := filepath.Join(t.TempDir(), "mutated.go"), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(mutatedPath, []byte(mutated), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// This needs no compilation, so every test run notices an edit that outdates a mutation.
func TestMutationsMatchTheSource(t *testing.T) {
	for _, m := range mutations {
		m.mutateSource(t)
	}
}

func TestMutationsAreDetected(t *testing.T) {
	if !*runsMutations {
		t.Skip("requires -mutations")
	}
	violationPattern := regexp.MustCompile(`seed \d+ at .{1,100}`)
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			output, err := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", m.writeOverlay(t), "-run", "^TestSimulation$", ".").CombinedOutput()
			require.Error(t, err, "the simulation passed")
			require.Regexp(t, violationPattern, string(output))
			t.Logf("%s", violationPattern.Find(output))
		})
	}
}
