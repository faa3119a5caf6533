package service

import (
	"unsafe"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/base/limits"
	"github.com/gunnarsen-visual/veclog/internal/base/shard"
	"github.com/gunnarsen-visual/veclog/internal/cluster/feature"
	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/gateway/backend"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

// validateKeys checks the keys of a delete or a get. The decoder has enforced the upper limit on their count.
func validateKeys(keys []string) error {
	if len(keys) == 0 {
		return apierror.NewInvalid("keys: list is empty, expected 1 to %d keys", limits.MaxRowCount)
	}
	for index, key := range keys {
		if err := shard.ValidateKey(key); err != nil {
			return apierror.NewInvalid("keys[%d]: %v", index, err)
		}
	}
	return nil
}

// buildInsertRows validates every row of request and returns the log rows, which alias request.
func buildInsertRows(request *decode.Insert, target *backend.Collection) ([]record.Row, error) {
	if len(request.Rows) == 0 {
		return nil, apierror.NewInvalid("rows: list is empty, expected 1 to %d rows", limits.MaxRowCount)
	}
	vectors, err := newVectorConverter(&request.InsertRequest, target.Space)
	if err != nil {
		return nil, err
	}
	rows := make([]record.Row, len(request.Rows))
	var attributeBuffer []byte
	for index, row := range request.Rows {
		err := shard.ValidateKey(row.Key)
		if err != nil {
			return nil, apierror.NewInvalid("rows[%d].key: %v", index, err)
		}
		storedVector, err := vectors.convertRow(index)
		if err != nil {
			return nil, apierror.NewInvalid("rows[%d].vector: %v (key %.64q)", index, err, row.Key)
		}
		storedAttributes, err := request.EncodeAttributes(&attributeBuffer, index)
		if err != nil {
			return nil, apierror.NewInvalid("rows[%d].%v (key %.64q)", index, err, row.Key)
		}
		if row.Version != nil && *row.Version == 0 && !isMirrored(request) {
			return nil, newZeroVersionError("rows[%d].version", index, row.Key)
		}
		rows[index] = record.Row{Key: aliasBytes(row.Key), Attributes: storedAttributes, Vector: storedVector, Version: row.GetVersion()}
	}
	return rows, bindDeclaredRows(target.Attributes, rows, "attributes")
}

// checkRowFormats refuses rows that a node of the previous release would misread.
func (w *Writer) checkRowFormats(rows []record.Row) error {
	version := w.Catalog.GetState().FeatureVersion
	if version >= feature.Version5 {
		return nil
	}
	for index, row := range rows {
		if row.Version != 0 {
			return apierror.NewInvalid("rows[%d]: a version requires feature version %d and a tombstone_retention, but the cluster has feature version %d; complete the upgrade (key %.64q)",
				index, feature.Version5, version, string(row.Key))
		}
		if attributes.GetRoot(row.Attributes).HasNullElement() {
			return apierror.NewInvalid("rows[%d]: a list has a null element, which requires feature version %d, but the cluster has %d; "+
				"complete the upgrade, or remove the element (key %.64q)", index, feature.Version5, version, string(row.Key))
		}
	}
	return nil
}

func buildDeleteRows(request *veclogv1.DeleteRequest) ([]record.Row, error) {
	keys := request.Keys
	if len(keys) == 0 {
		return nil, apierror.NewInvalid("keys: list is empty, expected 1 to %d keys or a non-empty filter", limits.MaxRowCount)
	}
	if err := validateKeys(keys); err != nil {
		return nil, err
	}
	rows := make([]record.Row, len(keys))
	for index, key := range keys {
		rows[index] = record.Row{Key: aliasBytes(key), Deleted: true}
	}
	if len(request.Versions) > 0 && len(request.Versions) != len(keys) {
		return nil, apierror.NewInvalid("versions: list has %d elements, expected none or one for each of the %d keys", len(request.Versions), len(keys))
	}
	for index, version := range request.Versions {
		if rows[index].Version = version; version == 0 && !isMirrored(request) {
			return nil, newZeroVersionError("versions[%d]", index, keys[index])
		}
	}
	return rows, nil
}

// aliasBytes returns the bytes of text without a copy. They must not be modified.
func aliasBytes(text string) []byte {
	return unsafe.Slice(unsafe.StringData(text), len(text))
}
