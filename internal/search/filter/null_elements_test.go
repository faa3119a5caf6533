package filter

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNullElementsKeepTheirIndexes(t *testing.T) {
	checkOutcomes(t, nil, map[string]any{"prices": []any{1, nil, 3}, "tags": []any{nil, "a"}, "faces": []any{nil, map[string]any{"age": 30}}}, map[string]outcome{
		`size(attributes.prices) == 3`:                     outcomeTrue,
		`attributes.prices[2] == 3`:                        outcomeTrue,
		`attributes.prices[1] == null`:                     outcomeTrue,
		`attributes.prices[1] == 3`:                        outcomeFalse,
		`attributes.prices[1] < 3`:                         outcomeError,
		`attributes.prices[1] * 2.0 == 0.0`:                outcomeError,
		`string(attributes.prices[1]) == "null"`:           outcomeError,
		`attributes.prices == [1, null, 3]`:                outcomeTrue,
		`attributes.prices == [1, 3]`:                      outcomeFalse,
		`null in attributes.prices`:                        outcomeTrue,
		`3 in attributes.prices`:                           outcomeTrue,
		`0 in attributes.prices`:                           outcomeFalse,
		`"" in attributes.tags`:                            outcomeFalse,
		`false in attributes.tags`:                         outcomeFalse,
		`attributes.prices.exists(p, p > 2)`:               outcomeTrue,
		`attributes.prices.all(p, p > 0)`:                  outcomeError,
		`attributes.prices.all(p, p == null || p > 0)`:     outcomeTrue,
		`attributes.prices.filter(p, p != null) == [1, 3]`: outcomeTrue,
		`attributes.tags.all(t, t in ["a"])`:               outcomeFalse,
		`attributes.tags.all(t, t != "b")`:                 outcomeTrue,
		`attributes.faces.exists(f, f.age == 30)`:          outcomeTrue,
		`attributes.faces.all(f, f.age == 30)`:             outcomeError,
		`attributes.faces.all(f, has(f.age))`:              outcomeFalse,
		`attributes.faces[0] == {}`:                        outcomeFalse,
	})
}

// timestamp(null) is an error, so the conversions that declarations add must not apply to a null element.
func TestNullElementOfDeclaredTimestampsEqualsNoTime(t *testing.T) {
	checkOutcomes(t, newTimeSchema(t), map[string]any{
		"t": "2027-032", "dates": []any{nil, "2027-02-01T01:00+01:00", "20270201"}, "day": "2027-02-01", "days": []any{nil, "2027-W05-1", "2027-032"}, "text": "unknown",
	}, map[string]outcome{
		`attributes.dates[0] == null`:                                      outcomeTrue,
		`null in attributes.dates`:                                         outcomeTrue,
		`attributes.dates[0] == "2027-02-01"`:                              outcomeFalse,
		`attributes.dates[1] == "2027-02-01"`:                              outcomeTrue,
		`attributes.dates[0] == attributes.t`:                              outcomeFalse,
		`attributes.dates[0] == attributes.day`:                            outcomeFalse,
		`attributes.dates[1] == attributes.day`:                            outcomeTrue,
		`attributes.dates[0] == new.dates[0]`:                              outcomeTrue,
		`attributes.dates[1] == new.dates[2]`:                              outcomeTrue,
		`"2027-02-01" in attributes.dates`:                                 outcomeTrue,
		`attributes.day in attributes.dates`:                               outcomeTrue,
		`attributes.text in attributes.dates`:                              outcomeFalse,
		`attributes.days == attributes.dates`:                              outcomeTrue,
		`attributes.dates == [null, "2027-032", "2027-032"]`:               outcomeTrue,
		`attributes.dates.exists(d, d == "2020-01-01")`:                    outcomeFalse,
		`attributes.dates.all(d, d in ["2027-02-01", "2020-01-01"])`:       outcomeFalse,
		`attributes.dates.all(d, d in attributes.days)`:                    outcomeTrue,
		`[attributes.t, attributes.dates[0]].all(d, d != attributes.text)`: outcomeTrue,
		`attributes.dates.all(d, d == null || d.getFullYear() == 2027)`:    outcomeTrue,
		`attributes.dates[0] < attributes.t`:                               outcomeError,
	})
}

func TestLoopOverDeclaredTimestampsNeedsNoInterpreter(t *testing.T) {
	bound, err := CompileContext(t.Context(), `attributes.dates.exists(d, d == "2027-02-01")`, Options{Schema: newTimeSchema(t)})
	require.NoError(t, err)
	require.False(t, bound.NeedsInterpreter())
}
