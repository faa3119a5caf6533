package liveindex

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

// signatureWaitTimeout is when a search stops waiting for its columns, and evaluates its filter row by row.
const signatureWaitTimeout = 5 * time.Second

// MissingListsCause is why a node has no lists for a shard.
type MissingListsCause uint8

const (
	// IndexIsUntrained means that the collection has no trained index.
	IndexIsUntrained MissingListsCause = iota
	BuildIsRunning
	// BuildHasFailed means that the node cannot build the lists.
	BuildHasFailed
)

// GetMissingListsCause explains a shard that the lists do not cover.
func (c *Collection) GetMissingListsCause() MissingListsCause {
	switch {
	case c.metadata.Load().GetCodebook() == nil:
		return IndexIsUntrained
	case c.problem.Load() != nil:
		return BuildHasFailed
	default:
		return BuildIsRunning
	}
}

// SearchAttempt is the permission to search the lists once. The zero value allows an ordinary search.
//
// A trial searches the lists before they have the filter's signature columns. It evaluates a limited number of rows,
// because selective filters would starve the build of the columns (journal/index-filters.md).
type SearchAttempt struct {
	// The fields belong to a trial, which has an element of slotsWithoutSignature.
	codebookLists    *codebookLists
	signatureVersion uint64
	waitDeadline     time.Time
}

// IsTrial reports whether the attempt lacks its signature columns.
func (a SearchAttempt) IsTrial() bool { return a.codebookLists != nil }

// BeginAttempt has the lists build the columns of signatures, which may be nil. Meanwhile a few searches at a time get a
// trial, and the others wait here. The caller must call EndAttempt.
func (c *Collection) BeginAttempt(ctx context.Context, signatures *attributeindex.SignatureFilter) SearchAttempt {
	g := c.serving.Load()
	if g == nil || signatures == nil {
		return SearchAttempt{}
	}
	now := time.Now()
	trial := SearchAttempt{g, c.signatures.recordUse(signatures.Keys(), now), now.Add(signatureWaitTimeout)}
	if g.signatureProgress.Load().version < trial.signatureVersion {
		if g.signaturesRequested.Notify(); trial.waitForSignaturesOrSlot(ctx, c.slotsWithoutSignature) {
			return trial
		}
	}
	return SearchAttempt{}
}

// EndAttempt lets another search start a trial.
func (c *Collection) EndAttempt(attempt SearchAttempt) {
	if attempt.IsTrial() {
		<-c.slotsWithoutSignature
	}
}

// WaitForSignatures returns when an ordinary search should follow a trial that has ended without an answer.
func (a SearchAttempt) WaitForSignatures(ctx context.Context) { a.waitForSignaturesOrSlot(ctx, nil) }

func (a SearchAttempt) waitForSignaturesOrSlot(ctx context.Context, slots chan<- struct{}) (hasSlot bool) {
	ctx, cancel := context.WithDeadline(ctx, a.waitDeadline)
	defer cancel()
	return a.codebookLists.waitForSignatures(ctx, a.signatureVersion, slots)
}

// RecordExactFallback counts a search that becomes an exact scan although the lists serve.
func (c *Collection) RecordExactFallback() { c.metrics.exactFallbacks.Inc() }
