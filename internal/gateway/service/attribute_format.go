package service

import (
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/cluster/metastore"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// checkAttributeFormat refuses rows whose attributes an older node could not read. The error is retryable,
// because it ends with the upgrade and snapshot may be stale.
func checkAttributeFormat(snapshot *metastore.Snapshot, rows []record.Row) error {
	if snapshot.FeatureVersion >= feature.Version2 {
		return nil
	}
	index := slices.IndexFunc(rows, func(row record.Row) bool { return attributes.IsExtended(row.Attributes) })
	if index < 0 {
		return nil
	}
	return apierror.RefuseAllRows(apierror.New(codes.Unavailable,
		"rows[%d].attributes: a nested object, a list of other than strings or an integer beyond 2^53 needs cluster feature version %d, "+
			"but the cluster has version %d; upgrade or drain these nodes: %s",
		index, feature.Version2, snapshot.FeatureVersion, strings.Join(snapshot.ListNodesBelowFeatureVersion(feature.Version2), ", ")), len(rows))
}
