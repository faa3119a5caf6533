package bulk

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// renewingTarget has one other import, whose seen_revision takes the next of seenRevisions at each renewalInterval.
type renewingTarget struct {
	unrecordedTarget
	seenRevisions []int64
	startTime     time.Time
	isClosed      bool
}

const (
	renewalInterval = 8 * time.Second
	firstRevision   = 10
)

func (r *renewingTarget) RecordImport(context.Context, *veclogv1.RecordImportRequest) (*veclogv1.RecordImportResponse, error) {
	other := &veclogv1.ImportRecord{ProducerId: []byte("0123456789abcdef")}
	other.SeenRevision = r.seenRevisions[min(int(time.Since(r.startTime)/renewalInterval), len(r.seenRevisions)-1)]
	return &veclogv1.RecordImportResponse{Revision: firstRevision, IsStored: true, Records: []*veclogv1.ImportRecord{other}}, nil
}

func (r *renewingTarget) CloseProducer(context.Context, string, string, [16]byte) error {
	r.isClosed = true
	return nil
}

func TestOnlyAnImportThatAnswersKeepsItsProducer(t *testing.T) {
	for name, test := range map[string]struct {
		seenRevisions []int64
		isClosed      bool
	}{
		"killed":                         {[]int64{5}, true},
		"killed, with a delayed renewal": {[]int64{5, 6}, true},
		"running on a slow link":         {[]int64{5, 6, firstRevision + 1}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			target := &renewingTarget{seenRevisions: test.seenRevisions, startTime: time.Now()}
			i := importer{target: target, options: ImportOptions{ReportNotice: func(string) {}}}
			require.NoError(t, i.runFenced(t.Context(), func(context.Context) error { return nil }))
			require.Equal(t, test.isClosed, target.isClosed, name)
		})
	}
}
