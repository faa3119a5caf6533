package audit

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// The attribute names. An insert writes the version, also in a list after a null, and updates set and remove the labels.
const (
	versionName = "version"
	listName    = "list"
	labelA      = "a"
	labelB      = "b"
)

// Attributes is the state of a key. Each value is the version of the write that set it, and 0 if it is absent.
type Attributes struct {
	Version int `json:"version"`
	A       int `json:"a,omitempty"`
	B       int `json:"b,omitempty"`
}

// absent is the state of a key that has no live row.
var absent Attributes

func (a *Attributes) getField(name string) *int {
	switch name {
	case labelA:
		return &a.A
	case labelB:
		return &a.B
	default:
		return &a.Version
	}
}

// corruptVersion is the version of a row whose list has changed. No write has it.
const corruptVersion = -1

// buildInsertedAttributes returns the attributes of each row of an insert.
func (r *Request) buildInsertedAttributes() map[string]any {
	values := map[string]any{versionName: r.Version}
	if r.HasNullElement {
		values[listName] = []any{nil, r.Version}
	}
	if r.HasTitle {
		values[titleName] = strings.Join(generateTitle(r.Version), " ")
	}
	return values
}

func parseAttributes(values map[string]any) (parsed Attributes) {
	for _, name := range []string{versionName, labelA, labelB} {
		value, _ := values[name].(float64)
		*parsed.getField(name) = int(value)
	}
	if list, exists := values[listName]; exists && !reflect.DeepEqual(list, []any{nil, float64(parsed.Version)}) {
		parsed.Version = corruptVersion
	}
	return parsed
}

// Predicate is a filter or a condition that compares one stored attribute with Bound, or with its new value if Bound is 0.
// The zero value is no predicate.
type Predicate struct {
	Name   string `json:"name"`
	IsLess bool   `json:"is_less,omitempty"` // the operator is < and otherwise >=
	Bound  int    `json:"bound,omitempty"`
}

func (p Predicate) isSet() bool { return p.Name != "" }

func (p Predicate) formatExpression() string {
	if !p.isSet() {
		return ""
	}
	operator, operand := ">=", fmt.Sprint(p.Bound)
	if p.IsLess {
		operator = "<"
	}
	if p.Bound == 0 {
		operand = "new." + p.Name
	}
	return fmt.Sprintf("attributes.%s %s %s", p.Name, operator, operand)
}

// evaluate is false for a missing attribute, which is an evaluation error.
func (p Predicate) evaluate(stored, written Attributes) bool {
	if !p.isSet() {
		return true
	}
	left, right := *stored.getField(p.Name), p.Bound
	if right == 0 {
		right = *written.getField(p.Name)
	}
	return left != 0 && right != 0 && left < right == p.IsLess
}

func (p Predicate) matchesRow(stored Attributes) bool {
	return stored != absent && p.evaluate(stored, absent)
}

// canSkipRows reports whether the write depends on the stored rows.
func (r *Request) canSkipRows() bool {
	return r.Operation == Update || r.Condition.isSet() || r.MustExist
}

// applyWrite returns the state that the write gives a key, unless it skips the key.
func (r *Request) applyWrite(stored Attributes) (written Attributes, isSkipped bool) {
	switch r.Operation {
	case DeleteMatches:
		return absent, !r.Filter.matchesRow(stored)
	case Insert:
		written.Version = r.Version
	case Update:
		written = stored
		*written.getField(r.SetName) = r.Version
		for _, name := range r.RemoveNames {
			*written.getField(name) = 0
		}
	}
	if stored == absent {
		return written, r.canSkipRows() && (r.Operation != Insert || r.MustExist)
	}
	return written, !r.Condition.evaluate(stored, written)
}

// applyToStates adds to results the state that the write gives each of states, if it does not skip that.
func (r *Request) applyToStates(results, states []Attributes) []Attributes {
	for _, stored := range states {
		if written, isSkipped := r.applyWrite(stored); !isSkipped && !slices.Contains(results, written) {
			results = append(results, written)
		}
	}
	return results
}
