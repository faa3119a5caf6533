package lognode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
)

func TestSelectGroupsToSeal(t *testing.T) {
	limit := admission.LogSize{Bytes: 1000, EntryCount: 100}
	buildGroup := func(bytes, entryCount int64) pinnedGroup {
		return pinnedGroup{size: admission.LogSize{Bytes: bytes, EntryCount: entryCount}}
	}
	neighbor := buildGroup(4, 2)
	for name, test := range map[string]struct{ groups, expected []pinnedGroup }{
		"no groups":                         {},
		"the busy group is already flushed": {groups: []pinnedGroup{neighbor}},
		"just below the limit":              {groups: []pinnedGroup{buildGroup(995, 97), neighbor}},
		"at the byte limit":                 {[]pinnedGroup{buildGroup(996, 1), neighbor}, []pinnedGroup{buildGroup(996, 1)}},
		"at the entry limit":                {[]pinnedGroup{neighbor, buildGroup(1, 98)}, []pinnedGroup{buildGroup(1, 98)}},
		"the rest pin half of the limit": {
			[]pinnedGroup{buildGroup(240, 1), buildGroup(400, 1), buildGroup(260, 1), buildGroup(300, 1)},
			[]pinnedGroup{buildGroup(400, 1), buildGroup(300, 1)},
		},
		"sealing bytes frees no entries": {
			[]pinnedGroup{buildGroup(900, 1), buildGroup(1, 60), buildGroup(1, 45)},
			[]pinnedGroup{buildGroup(900, 1), buildGroup(1, 60)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.ElementsMatch(t, test.expected, selectGroupsToSeal(test.groups, limit))
		})
	}
}
