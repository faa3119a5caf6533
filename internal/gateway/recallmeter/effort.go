package recallmeter

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/querypb"
)

const (
	// Each effort level halves the share of the neighbors that query nodes may miss. A search at exactEffortLevel is an exact scan.
	exactEffortLevel = 6
	// A collection with over maxScannedComponentCount components in its vectors gets the highest target of the index instead of an exact scan.
	// Scans of that size would overload the query nodes, so the meter only reports a remaining miss.
	maxScannedComponentCount = 1 << 26
	// maxDeficit is measured in searches: it equals three answers without any neighbor. An index that meets its target
	// rarely reaches it by chance (journal/recall-feedback.md).
	maxDeficit = 3
	// metadataTimeout bounds the storing of an effort level.
	metadataTimeout = 5 * time.Second
)

// Effort is the effort with which one search runs. The zero value is the lowest level.
type Effort struct {
	level int
	// targetRecall is the caller's target, or 0 if the query still has it.
	targetRecall float64
	// forbidsScan is set for a collection above maxScannedComponentCount.
	forbidsScan bool
}

// levelRecalls holds the recalls of one sample at each level below exactEffortLevel.
type levelRecalls [exactEffortLevel]recalls

// deficit sums by how much each of the two recalls of samples is below the target, within 0 and maxDeficit.
type deficit recalls

func (d *deficit) addSample(sampled recalls, targetRecall float64) {
	d.nearest = min(max(d.nearest+targetRecall-sampled.nearest, 0), maxDeficit)
	d.all = min(max(d.all+targetRecall-sampled.all, 0), maxDeficit)
}

func (d *deficit) getLargerSum() float64 { return max(d.nearest, d.all) }

// effortController chooses the effort level of one stratum. It knows the index only by the target_recall that query nodes
// are asked for and by the hits that they return, so it corrects a miss of any cause.
//
// Each level has a deficit, which is a cumulative sum test: every sample adds its target less its recall at that level. The level
// rises while either sum of its deficit is maxDeficit, and falls while both sums of the level below are 0.
//
// Invariant: every sample is measured at every level, so no deficit depends on the level in use. A controller that saw only the
// answers to users would oscillate:
//
//  1. Level 0 has a recall of 0.88, so the level rises.
//  2. Level 2 has a recall of 0.97. That looks like spare effort, so the level falls.
//  3. Users get 0.88 again until enough samples have shown it.
type effortController struct {
	level    int
	deficits [exactEffortLevel]deficit
}

// newEffortController returns a controller that has just risen to level.
func newEffortController(level int) effortController {
	c := effortController{level: min(level, exactEffortLevel)}
	for lowerLevel := range c.level {
		c.deficits[lowerLevel] = deficit{maxDeficit, maxDeficit}
	}
	return c
}

func (c *effortController) addSample(recallsByLevel levelRecalls, targetRecall float64) {
	for level, sampled := range recallsByLevel {
		c.deficits[level].addSample(sampled, targetRecall)
	}
	for c.level < exactEffortLevel && c.deficits[c.level].getLargerSum() == maxDeficit {
		c.level++
	}
	for c.level > 0 && c.deficits[c.level-1].getLargerSum() == 0 {
		c.level--
	}
}

// raiseTargetRecall returns the target that query nodes get at level. It is never below targetRecall.
func raiseTargetRecall(targetRecall float64, level int, forbidsScan bool) float64 {
	raised := 1.0
	if level < exactEffortLevel {
		raised = 1 - math.Ldexp(1-targetRecall, -level)
	}
	if forbidsScan {
		return max(min(raised, limits.MaxIndexedTargetRecall), targetRecall)
	}
	return raised
}

// RaiseEffort raises query.TargetRecall if searches of its class would otherwise miss their target. query.TopK is the
// Answer.HitLimit. The caller passes the result to RecordSearch, in Answer.Effort.
func (m *Meter) RaiseEffort(collectionID uint64, query *querypb.SearchRequest) Effort {
	if m == nil || query.Exact {
		return Effort{}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current := m.getMeasurementLocked(collectionID)
	if current == nil {
		return Effort{}
	}
	targetRecall := cmp.Or(query.TargetRecall, current.targetRecall)
	rowCount := m.config.Catalog.GetState().Indexes[collectionID].GetCodebook().GetRowCount()
	effort := Effort{
		level:        m.getStratumLocked(current, classifySearch(query, targetRecall, current.targetRecall)).effort.level,
		targetRecall: targetRecall,
		forbidsScan:  rowCount*uint64(current.schema.Dimension) > maxScannedComponentCount,
	}
	if effort.level > 0 {
		query.TargetRecall = raiseTargetRecall(targetRecall, effort.level, effort.forbidsScan)
	}
	return effort
}

// updateEffort stores a new level in the index's metadata, so that a restart of the gateway does not bring the miss back.
func (m *Meter) updateEffort(ctx context.Context, t task, recallsByLevel levelRecalls, targetRecall float64) {
	current, class := t.measurement, t.stratum.class
	var previousLevel, level int
	m.updateMeasurement(current, func() {
		controller := &t.stratum.effort
		previousLevel = controller.level
		controller.addSample(recallsByLevel, targetRecall)
		level = controller.level
		m.metrics.effortLevels.WithLabelValues(current.schema.Name, kindNames[class.kind]).Set(float64(current.getMaxEffortLevel(class.kind)))
	})
	if level == previousLevel {
		return
	}
	logger := m.config.Logger.With("collection", current.schema.Name, "kind", class.getName(), "effort_level", level)
	logger.Info("changed the effort of searches to follow their measured recall", "previous_effort_level", previousLevel)
	ctx, cancel := context.WithTimeout(ctx, metadataTimeout)
	defer cancel()
	err := m.config.UpdateIndex(ctx, current.schema.Id, func(index *metapb.Index) bool {
		if index.EffortLevels == nil {
			index.EffortLevels = map[string]uint32{}
		}
		index.EffortLevels[class.getName()] = uint32(level)
		return current.matchesIndex(index)
	})
	if err != nil {
		logger.Warn("cannot store the effort level, so a gateway that starts must find it again", "error", err)
	}
}

func (m *measurement) getMaxEffortLevel(kind int) (level int) {
	for class, s := range m.strata {
		if class.kind == kind {
			level = max(level, s.effort.level)
		}
	}
	return level
}
