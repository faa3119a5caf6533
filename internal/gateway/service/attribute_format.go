package service

import (
	"fmt"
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
	subject := fmt.Sprintf("rows[%d].attributes: a nested object, a list of other than strings or an integer beyond 2^53", index)
	return apierror.RefuseAllRows(requireFeatureVersion2(snapshot, subject), len(rows))
}

// requireFeatureVersion2 returns a retryable error, which names subject, unless snapshot has that version.
func requireFeatureVersion2(snapshot *metastore.Snapshot, subject string) error {
	if snapshot.FeatureVersion >= feature.Version2 {
		return nil
	}
	return apierror.New(codes.Unavailable, "%s needs cluster feature version %d, but the cluster has version %d; upgrade or drain these nodes: %s",
		subject, feature.Version2, snapshot.FeatureVersion, strings.Join(snapshot.ListNodesBelowFeatureVersion(feature.Version2), ", "))
}
