package service

import (
	"maps"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// buildDeclarations validates the attribute_types of a request, and returns copies in name order.
func buildDeclarations(typesByName map[string]string) (declarations []*metapb.AttributeDeclaration, _ error) {
	if _, err := attributeschema.New(typesByName); err != nil {
		return nil, apierror.NewInvalid("attribute_types: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(typesByName)) {
		declarations = append(declarations, &metapb.AttributeDeclaration{Name: strings.Clone(name), Type: strings.Clone(typesByName[name])})
	}
	return declarations, nil
}

// checkDeclaredRows checks the attributes of rows, which the request holds in its field fieldName.
func checkDeclaredRows(schema *attributeschema.Schema, rows []record.Row, fieldName string) error {
	if schema == nil {
		return nil
	}
	for index, row := range rows {
		if err := schema.CheckRow(row.Attributes); err != nil {
			return apierror.NewInvalid("rows[%d].%s: %v (key %.64q)", index, fieldName, err, string(row.Key))
		}
	}
	return nil
}
