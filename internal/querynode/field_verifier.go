package querynode

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/querynode/replica"
	"github.com/gunnarsen-visual/veclog/internal/querynode/scheduler"
)

// fieldVerifier verifies the keys and attributes of rows for a reader that holds a core.
//
// Invariant: the reader does not wait between the verification of a row and its use, because a wait has no bound. Otherwise:
//
//  1. A count verifies 2,048 rows, and waits for a core before it has evaluated its filter on all of them.
//  2. A page of attributes is evicted, and is then read back changed.
//  3. The filter rejects a matching row, and the count is too low.
type fieldVerifier struct {
	core *scheduler.Core
	// The other fields are valid while core.GetWaitCount() equals waitCount.
	waitCount       int
	areRowsVerified bool
	verifier        replica.RowVerifier
}

// newFieldVerifier takes whether the caller has verified all rows that it will pass, since its latest wait.
func newFieldVerifier(core *scheduler.Core, areRowsVerified bool) fieldVerifier {
	return fieldVerifier{core: core, waitCount: core.GetWaitCount(), areRowsVerified: areRowsVerified}
}

// verifyFields must precede each use of a row that follows a possible wait.
func (v *fieldVerifier) verifyFields(row replica.StoredRow) error {
	if v.waitCount != v.core.GetWaitCount() {
		*v = newFieldVerifier(v.core, false)
	}
	if v.areRowsVerified {
		return nil
	}
	return v.verifier.VerifyFields(row)
}

// matchRow yields the core, and then evaluates filter on the verified row. A nil filter passes every row.
func (v *fieldVerifier) matchRow(ctx context.Context, filter *rowFilter, row replica.StoredRow) (isMatch bool, _ error) {
	v.core.Yield()
	if err := v.verifyFields(row); err != nil {
		return false, err
	}
	return filter == nil || filter.matchFields(ctx, row.GetKey(), row.GetAttributes()), nil
}
