package filter

import (
	"context"

	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

// CompileCondition is Compile with the variable new.
func CompileCondition(expression string) (*Filter, error) {
	return CompileContext(context.Background(), expression, Options{DeclaresNew: true})
}

// BindDeclarations separates the errors of schema from those of the expression alone.
func (f *Filter) BindDeclarations(schema *attributeschema.Schema) (*Filter, error) {
	return CompileContext(context.Background(), f.expression, Options{DeclaresNew: f.declaresNew, Schema: schema})
}
