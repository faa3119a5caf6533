package attributes

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpdateFollowsDottedNames(t *testing.T) {
	type object = map[string]any
	encodeRow := func(row object) []byte {
		encoded, err := EncodeMap(row)
		require.NoError(t, err)
		return encoded
	}
	owner := object{"id": uint64(1<<63 + 1), "mail": "a", "tags": []any{}}
	for name, test := range map[string]struct {
		stored, set, expected object
		removedNames          []string
		createsObjects        bool
		expectedError         string
	}{
		"set":                      {stored: object{"o": owner}, set: object{"o.mail": "b"}, expected: object{"o": object{"id": owner["id"], "mail": "b", "tags": []any{}}}},
		"remove":                   {stored: object{"o": owner, "o.mail": "a"}, removedNames: []string{"o.id", "o.mail", "x.y"}, expected: object{"o": object{"tags": []any{}}}},
		"whole name is stored":     {stored: object{"o": owner, "o.mail": "a"}, set: object{"o.mail": "b"}, expected: object{"o": owner, "o.mail": "b"}},
		"no object":                {set: object{"file.name": "b"}, expected: object{"file.name": "b"}},
		"object is created":        {stored: object{"a.b.c": 1}, set: object{"a.b.c": 2}, createsObjects: true, expected: object{"a": object{"b": object{"c": 2}}}},
		"object is changed first":  {stored: object{"a": owner}, set: object{"a.b": 1, "c": object{"d": 1}}, removedNames: []string{"a", "c.d"}, createsObjects: true, expected: object{"a": object{"b": 1}, "c": object{}}},
		"object of a whole name":   {stored: object{"a.b": 1, "ab.c": 1, "c.d": 1}, set: object{"c": object{}}, removedNames: []string{"a"}, createsObjects: true, expected: object{"ab.c": 1, "c": object{}}},
		"path through a nonobject": {stored: object{"o": owner}, set: object{"o.mail.host": 1}, expectedError: `"o.mail" is not an object`},
	} {
		updated, err := ApplyUpdate(encodeRow(test.stored), encodeRow(test.set), test.removedNames, test.createsObjects)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
			continue
		}
		require.NoError(t, err, name)
		require.Equal(t, encodeRow(test.expected), updated, name)
	}
}

func TestDottedNameDoesNotShadowAnUpdatedObject(t *testing.T) {
	stored, err := EncodeMap(map[string]any{"camera.make": "old", "camera.lens": "retained"})
	require.NoError(t, err)
	camera := map[string]any{"make": "new"}
	set, err := EncodeMap(map[string]any{"camera": camera})
	require.NoError(t, err)
	updated, err := ApplyUpdate(stored, set, nil, false)
	require.NoError(t, err)
	actual, err := DecodeMap(updated)
	require.NoError(t, err)
	require.Equal(t, map[string]any{"camera": camera, "camera.lens": "retained"}, actual)
}

func TestDottedObjectNameDoesNotShadowAnUpdateInsideIt(t *testing.T) {
	set, err := EncodeMap(map[string]any{"camera.lens.make": "new"})
	require.NoError(t, err)
	for _, createsObjects := range []bool{false, true} {
		stored, err := EncodeMap(map[string]any{"camera": map[string]any{"make": "other"}, "camera.lens": map[string]any{"make": "old"}})
		require.NoError(t, err)
		updated, err := ApplyUpdate(stored, set, nil, createsObjects)
		require.NoError(t, err)
		actual, _ := Lookup(updated, "camera", "lens", "make")
		expected, _ := Lookup(set, "camera", "lens", "make")
		require.Equal(t, expected, actual)

		stored, err = EncodeMap(map[string]any{"camera": map[string]any{"make": "other"}, "camera.lens": "prime"})
		require.NoError(t, err)
		_, err = ApplyUpdate(stored, set, nil, createsObjects)
		require.ErrorContains(t, err, `"camera.lens" is not an object`)
	}
}
