package liveindex

import (
	"context"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/search/attributeindex"
)

// signatureWaitTimeout is when a search stops waiting for its columns, and evaluates its filter row by row.
const signatureWaitTimeout = 5 * time.Second

// Method is a way to answer a search.
type Method uint8

const (
	// MethodScan is an exact scan, because the search needs one or it is the cheapest method.
	MethodScan Method = iota
	// MethodScanDuringBuild and MethodScanWithoutLists are exact scans for lack of lists. The latter means that the
	// node cannot build them.
	MethodScanDuringBuild
	MethodScanWithoutLists
	// MethodTrial searches the lists before they have the filter's signature columns. It evaluates a limited number of
	// rows, because selective filters would starve the build of the columns (journal/index-filters.md).
	MethodTrial
	MethodLists
)

// UsesLists reports whether the method is a search of the lists.
func (m Method) UsesLists() bool { return m >= MethodTrial }

// LacksLists reports whether a replica with lists would have used them.
func (m Method) LacksLists() bool { return m == MethodScanDuringBuild || m == MethodScanWithoutLists }

// Plan is the next attempt to answer a search. After an attempt with the lists, the caller must call EndAttempt.
type Plan struct {
	Method Method
	// The remaining fields belong to a trial, which has an element of slotsWithoutSignature.
	codebookLists    *codebookLists
	signatureVersion uint64
	waitDeadline     time.Time
}

// PlanSearch returns the first plan of a search, and has the lists build the columns of signatures, which may be nil.
// Meanwhile a few searches at a time get a trial, and the others wait here.
func (c *Collection) PlanSearch(ctx context.Context, signatures *attributeindex.SignatureFilter) Plan {
	g := c.serving.Load()
	if g == nil {
		return c.PlanWithoutLists()
	} else if signatures == nil {
		return Plan{Method: MethodLists}
	}
	now := time.Now()
	trial := Plan{MethodTrial, g, c.signatures.recordUse(signatures.Keys(), now), now.Add(signatureWaitTimeout)}
	if g.signatureProgress.Load().version < trial.signatureVersion {
		if g.signaturesRequested.Notify(); trial.waitForSignatures(ctx, c.slotsWithoutSignature) {
			return trial
		}
	}
	return Plan{Method: MethodLists}
}

// PlanWithoutLists returns the plan of a search for whose shards the node has no lists.
func (c *Collection) PlanWithoutLists() Plan {
	switch {
	case c.metadata.Load().GetCodebook() == nil:
		return Plan{Method: MethodScan}
	case c.problem.Load() != nil:
		return Plan{Method: MethodScanWithoutLists}
	default:
		return Plan{Method: MethodScanDuringBuild}
	}
}

// EndAttempt lets another search start a trial.
func (c *Collection) EndAttempt(plan Plan) {
	if plan.Method == MethodTrial {
		<-c.slotsWithoutSignature
	}
}

// PlanFallback returns the plan that follows an attempt without an answer.
func (c *Collection) PlanFallback(ctx context.Context, previous Plan) Plan {
	if previous.Method == MethodTrial {
		previous.waitForSignatures(ctx, nil)
		return Plan{Method: MethodLists}
	}
	c.metrics.exactFallbacks.Inc()
	return Plan{Method: MethodScan}
}

func (p Plan) waitForSignatures(ctx context.Context, slots chan<- struct{}) (hasSlot bool) {
	ctx, cancel := context.WithDeadline(ctx, p.waitDeadline)
	defer cancel()
	return p.codebookLists.waitForSignatures(ctx, p.signatureVersion, slots)
}
