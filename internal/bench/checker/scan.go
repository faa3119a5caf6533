package checker

import "slices"

// passesFilter accepts only a filter that is not correlated.
func (d *Dataset) passesFilter(v version, filter Filter) bool {
	row := d.newRow(versionID{v.key, v.sequence}, nil)
	return !v.deleted && row.passesFilter(&filter)
}

// visitCandidates calls visit with the permitted versions of every key, in a time proportional to the keys.
func (r *Read) visitCandidates(visit func(key uint64, candidates []version)) {
	r.beginCheck()
	var candidates []version
	for key := range r.checker.GetKeyCount() {
		candidates = r.listCandidates(candidates, key)
		visit(key, candidates)
	}
}

// CheckScan checks the rows of all pages of a scan. A key may be absent only if it was deleted, or failed filter, at
// some time during the scan.
func (r *Read) CheckScan(filter Filter, rows []Row) {
	c := r.checker
	vectors := make(map[uint64][]float32, len(rows))
	for _, row := range rows {
		switch key, isOwn := c.ParseKey(row.Key); {
		case !isOwn && c.config.SharedCollection:
		case !isOwn || key >= c.GetKeyCount():
			c.ReportViolation(UnexpectedKey, "a scan returned key %q, which was never written", row.Key)
		case vectors[key] != nil:
			r.reportKey(DuplicateKey, key, "repeated in a scan", nil)
		default:
			vectors[key] = row.Vector
		}
	}
	buffer := make([]float32, c.dimension)
	r.visitCandidates(func(key uint64, candidates []version) {
		vector, isReturned := vectors[key]
		switch {
		case !isReturned && !slices.ContainsFunc(candidates, func(v version) bool { return !c.passesFilter(v, filter) }):
			r.reportKey(MissingRow, key, "absent from a scan", candidates)
		case isReturned && !slices.ContainsFunc(candidates, func(v version) bool { return c.passesFilter(v, filter) && c.hasVector(&v, vector, buffer) }):
			r.reportKey(WrongVersion, key, "a scan returned a stale row, or one that fails its filter", candidates)
		}
	})
}

// CheckFilteredCount checks the response to a count with filter.
func (r *Read) CheckFilteredCount(filter Filter, rowCount uint64) {
	c := r.checker
	var minimum, maximum uint64
	r.visitCandidates(func(_ uint64, candidates []version) {
		if !slices.ContainsFunc(candidates, func(v version) bool { return !c.passesFilter(v, filter) }) {
			minimum++
		}
		if slices.ContainsFunc(candidates, func(v version) bool { return c.passesFilter(v, filter) }) {
			maximum++
		}
	})
	if rowCount < minimum || rowCount > maximum && !c.config.SharedCollection {
		c.ReportViolation(WrongCount, "row_count with filter %q is %d, expected %d to %d; %v", filter.FormatExpression(), rowCount, minimum, maximum, r)
	}
}

// CheckUpdate checks the outcome of an update that sets no attribute of the model. Such an update is a read of the
// latest state and adds no version, so later reads expose one that rewrites a replaced or deleted row.
func (r *Read) CheckUpdate(keys []uint64, skippedKeys []string) {
	r.beginCheck()
	var candidates []version
	for index, name := range r.checker.FormatKeys(keys) {
		isSkipped := len(skippedKeys) > 0 && skippedKeys[0] == name
		if isSkipped {
			skippedKeys = skippedKeys[1:]
		}
		if candidates = r.listCandidates(candidates, keys[index]); !slices.ContainsFunc(candidates, func(v version) bool { return v.deleted == isSkipped }) {
			r.reportKey(WrongOutcome, keys[index], "an update skipped a live key, or did not skip an absent one", candidates)
		}
	}
	if len(skippedKeys) > 0 {
		r.checker.ReportViolation(UnexpectedKey, "an update skipped key %q, which is out of order or was not requested", skippedKeys[0])
	}
}
