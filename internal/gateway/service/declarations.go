package service

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
	"github.com/gunnarsen-visual/veclog/internal/search/filter"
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

// bindDeclaredRows replaces the attributes of rows, which the request holds in its field fieldName, with the result of schema.BindRow.
func bindDeclaredRows(schema *attributeschema.Schema, rows []record.Row, fieldName string) (err error) {
	if schema == nil {
		return nil
	}
	for index := range rows {
		if rows[index].Attributes, err = schema.BindRow(rows[index].Attributes); err != nil {
			return apierror.NewInvalid("rows[%d].%s: %v (key %.64q)", index, fieldName, err, string(rows[index].Key))
		}
	}
	return nil
}

// bindFilter validates the filter of a request, which may be empty, and replaces it with the one that query nodes evaluate.
func bindFilter(ctx context.Context, expression *string, schema *attributeschema.Schema) error {
	if *expression == "" {
		return nil
	}
	compiled, err := filter.CompileContext(ctx, *expression, filter.Options{Schema: schema, RefusesExcess: true})
	if err != nil {
		return convertCompilationError(ctx, "filter", err)
	}
	*expression = compiled.GetExpression()
	return nil
}

// convertCompilationError returns the public error for an error of filter.CompileContext in the field fieldName.
func convertCompilationError(ctx context.Context, fieldName string, err error) error {
	switch {
	case errors.Is(err, filter.ErrOverloaded):
		return apierror.New(codes.ResourceExhausted, "gateway overloaded: %s: %v", fieldName, err)
	case errors.Is(err, ctx.Err()):
		return fmt.Errorf("compile %s: %w", fieldName, ctx.Err())
	default:
		return apierror.NewInvalid("%s: %v", fieldName, err)
	}
}
