package filter

import (
	"fmt"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/attributes"
	"github.com/gunnarsen-visual/veclog/internal/format/attributeschema"
)

func formatIDList(idCount int) string {
	ids := make([]string, idCount)
	for index := range ids {
		ids[index] = fmt.Sprint(index)
	}
	return "[" + strings.Join(ids, ",") + "]"
}

func TestPathThatNoRowCanHaveIsRefused(t *testing.T) {
	for _, form := range []string{`attributes.%s == 1`, `has(attributes.%s)`, `"%s" in attributes`, `attributes.a["%s"].exists(t, t in [1])`, `attributes.a.exists(t, t.%s == 1)`} {
		_, err := Compile(fmt.Sprintf(form, strings.Repeat("n", attributes.MaxSize-8)))
		assert.NoError(t, err, form)
		_, err = Compile(fmt.Sprintf(form, strings.Repeat("n", attributes.MaxSize+1)))
		assert.ErrorContains(t, err, "expected at most 16384", form)
	}
	_, err := Compile("attributes" + strings.Repeat(".a", attributes.MaxDepth))
	assert.NoError(t, err)
	_, err = Compile("attributes" + strings.Repeat(".a", attributes.MaxDepth+1))
	assert.ErrorContains(t, err, "a path has 25 names")
}

func measureLiveHeap() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestSmallFilterRetainsLittleMemory(t *testing.T) {
	path := "attributes.labels." + strings.Repeat("n", 15_000)
	for _, expression := range []string{
		path + ".exists(t, t in " + formatIDList(256) + ")", formatIDList(256) + ".all(t, t in " + path + ")", `key.matches(r"^\pL{900}$")`,
	} {
		initialSize := measureLiveHeap()
		compiled, err := Compile(expression)
		require.NoError(t, err)
		assert.Less(t, measureLiveHeap()-initialSize, int64(1<<20), "%.40s", expression)
		runtime.KeepAlive(compiled)
	}
}

// measureBinding returns CPU time, which does not depend on the machine's load.
func measureBinding(t *testing.T, expression string) time.Duration {
	var before, after syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	compiled, err := Compile(expression)
	require.NoError(t, err)
	_, err = compiled.BindDeclarations(newTimeSchema(t))
	require.NoError(t, err)
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() - before.Utime.Nano())
}

func TestWhiteSpaceDoesNotMultiplyCompilationTime(t *testing.T) {
	test := ".t in [" + strings.Repeat(`"2027-02-01",`, 20_000) + "]"
	limit := 10*measureBinding(t, strings.Repeat(" ", 500_000)+"attributes"+test) + time.Second/2
	assert.Less(t, measureBinding(t, strings.Repeat("\n", 500_000)+"attributes"+test), limit, "line feeds")
	assert.Less(t, measureBinding(t, "attributes"+strings.Repeat(" ", 500_000)+test), limit, "spaces in a path")
}

func TestErrorsHaveLineAndColumn(t *testing.T) {
	for expression, expected := range map[string]string{
		"true &&\n'é' == 'é' && absent": "line 2, column 15", "true\n\n  && $": "line 3, column 6", "absent": "line 1, column 1", "\nabsent": "line 2, column 1",
	} {
		_, err := Compile(expression)
		assert.ErrorContains(t, err, expected)
	}
}

func TestDottedNamesDoNotReduceTheLimits(t *testing.T) {
	typesByName, row, expression := map[string]string{"id": "integer"}, map[string]any{"id": 7}, "attributes.id in "+formatIDList(65_000)
	for _, name := range []string{"a.x", "b.x", "c.x", "d.x", "e.x"} {
		typesByName[name], row[name] = "string", "x"
		expression += fmt.Sprintf(` && attributes[%q] == "x"`, name)
	}
	schema, err := attributeschema.New(typesByName)
	require.NoError(t, err)
	compiled, err := Compile(expression)
	require.NoError(t, err)
	bound, err := compiled.BindDeclarations(schema)
	require.NoError(t, err)
	isMatch, err := bound.Match(nil, encodeMap(t, row))
	require.NoError(t, err)
	require.True(t, isMatch)
}

func TestNestedDottedNameDoesNotReduceTheLimits(t *testing.T) {
	schema, err := attributeschema.New(map[string]string{"id": "integer", "a.b.c": "string"})
	require.NoError(t, err)
	for _, object := range []map[string]any{{"b.c": "é"}, {"b": map[string]any{"c": "é"}}} {
		row := map[string]any{"id": 7, "a": object}
		checkOutcomes(t, schema, row, map[string]outcome{
			`key == "é || (" || attributes.a["b.c"] == "é" && attributes.id == 7 // && ?` + "\n":             outcomeTrue,
			`attributes.a["b.c"] == "x"&&key != ""||"b.c" in attributes.a&&attributes.id == 8`:               outcomeFalse,
			`attributes.id == 8 && attributes.a["b.c"] == "é" ? false : attributes.a["b.c"] != "x" || false`: outcomeTrue,
		})
		compiled, err := Compile(`attributes.a["b.c"] == "é" && attributes.id in ` + formatIDList(65_000))
		require.NoError(t, err)
		bound, err := compiled.BindDeclarations(schema)
		require.NoError(t, err)
		isMatch, err := bound.Match(nil, encodeMap(t, row))
		require.NoError(t, err)
		require.True(t, isMatch)
	}
}

func TestNestedDottedNameDoesNotReduceTheLimitsOfItsOwnTest(t *testing.T) {
	schema, err := attributeschema.New(map[string]string{"a.b.c": "integer"})
	require.NoError(t, err)
	for _, expression := range []string{
		`attributes.a["b.c"] in ` + formatIDList(65_000),
		strings.Repeat(`attributes.a["b.c"] > 0 && `, maxTestCount-1) + `attributes.a["b.c"] < 8`,
	} {
		compiled, err := Compile(expression)
		require.NoError(t, err)
		bound, err := compiled.BindDeclarations(schema)
		require.NoError(t, err)
		require.False(t, bound.NeedsInterpreter())
		for _, object := range []map[string]any{{"b.c": 7}, {"b": map[string]any{"c": 7}}} {
			isMatch, err := bound.Match(nil, encodeMap(t, map[string]any{"a": object}))
			require.NoError(t, err)
			require.True(t, isMatch)
		}
	}
}
