package audit

import (
	"context"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sort"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/bench/scrape"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

const mirrorName = "standby"

// ruleMirrorLag requires the target of a mirror to have every write that is older than the reported lag.
const ruleMirrorLag Rule = "mirror-lag"

var metricsAddressPattern = regexp.MustCompile(`serving metrics.*address=(\S+)\n`)

func getMirrorArguments() []string {
	return []string{"mirror", marketplaceName, mirrorName, "--shard-count", "5", "--timeout", harness.Timeout.String()}
}

// startMirror returns a function that kills the mirror, and requires that it has not exited before.
func (a *marketplaceAudit) startMirror() (stopMirror func()) {
	ctx, cancel := context.WithCancel(a.t.Context())
	command := exec.CommandContext(ctx, harness.GetBinary(a.t),
		append(getMirrorArguments(), "--address", strings.Join(a.cluster.GetGRPCAddresses(), ","), "--metrics-address", "127.0.0.1:0")...)
	output, err := os.Create(filepath.Join(a.t.TempDir(), "mirror.log"))
	require.NoError(a.t, err)
	command.Stdout, command.Stderr = output, output
	require.NoError(a.t, command.Start())
	readOutput := func() string {
		data, _ := os.ReadFile(output.Name())
		return string(data)
	}
	var prober sync.WaitGroup
	prober.Go(func() {
		for ; ctx.Err() == nil; waitFor(ctx, 10*callInterval) {
			if match := metricsAddressPattern.FindStringSubmatch(readOutput()); match != nil {
				a.recorder.probeMirror(ctx, a.cluster.Client, match[1])
			}
		}
	})
	return func() {
		cancel()
		prober.Wait()
		assert.ErrorContains(a.t, command.Wait(), "killed", readOutput())
		assert.NoError(a.t, output.Close())
	}
}

// probeMirror reads from the target the keys of the last insert that the mirror's lag covers. It ignores failures.
func (r *marketplaceRecorder) probeMirror(ctx context.Context, api *client.Client, metricsAddress string) {
	scrapeTime := time.Since(r.startTime)
	response, err := harness.HTTPClient.Get("http://" + metricsAddress + "/metrics")
	if err != nil {
		return
	}
	defer response.Body.Close()
	families, err := scrape.ParseFamilies(response.Body)
	lag, isExported := scrape.SumFamily(families["veclog_mirror_lag_seconds"])
	if err != nil || !isExported || math.IsInf(lag, 1) {
		return
	}
	r.mutex.Lock()
	inserts := r.inserts
	r.mutex.Unlock()
	// The inserts are only about in the order of their ends, but the one before the result has failed the predicate.
	count := sort.Search(len(inserts), func(index int) bool { return inserts[index].End.Seconds() >= scrapeTime.Seconds()-lag })
	if count == 0 {
		return
	}
	insert := inserts[count-1]
	if result, err := api.Get(ctx, mirrorName, insert.Request.Keys, client.WithStrongConsistency()); err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if insert.mirroredRows == nil {
			insert.mirroredRows = map[string]observedRow{}
			for _, row := range result.Rows {
				insert.mirroredRows[row.Key] = observeRow(row)
			}
		}
	}
}

// checkMirroredRows requires that each key of insert has had, in the target, the state of that insert or of a later write.
func (m *marketplaceChecker) checkMirroredRows(insert checkedCall) {
	for index, position := range insert.call.getRowPositions() {
		key := insert.Request.Keys[index]
		row, exists := insert.mirroredRows[key]
		if position != 0 && !slices.ContainsFunc(m.recordsByKey[key], func(record photoRecord) bool {
			return record.position >= position && exists == (record.photo != nil) && (!exists || row.attributeHash == record.attributeHash && row.version == record.version)
		}) {
			m.report(ruleMirrorLag, insert, "key %q is %+v in the target, expected its state from position %d on", key, row, position)
		}
	}
}
