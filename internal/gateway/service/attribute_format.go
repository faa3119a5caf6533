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
func checkAttributeFormat(state *metastore.CatalogState, rows []record.Row) error {
	if state.FeatureVersion >= feature.Version2 {
		return nil
	}
	index := slices.IndexFunc(rows, func(row record.Row) bool { return attributes.IsExtended(row.Attributes) })
	if index < 0 {
		return nil
	}
	subject := fmt.Sprintf("rows[%d].attributes: a nested object, a list of other than strings or an integer beyond 2^53", index)
	return apierror.RefuseAllRows(requireFeatureVersion2(state, subject), len(rows))
}

// requireFeatureVersion2 returns a retryable error, which names subject, unless snapshot has that version.
func requireFeatureVersion2(state *metastore.CatalogState, subject string) error {
	if state.FeatureVersion >= feature.Version2 {
		return nil
	}
	return apierror.New(codes.Unavailable, "%s needs cluster feature version %d, but the cluster has version %d; upgrade or drain these nodes: %s",
		subject, feature.Version2, state.FeatureVersion, strings.Join(state.ListNodesBelowFeatureVersion(feature.Version2), ", "))
}
