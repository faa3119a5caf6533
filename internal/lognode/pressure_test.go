package lognode

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/lognode/admission"
	"github.com/gunnarsen-visual/veclog/internal/lognode/group"
)

func TestSelectGroupsToSeal(t *testing.T) {
	limit := admission.LogSize{Bytes: 1000, EntryCount: 100}
	buildGroup := func(bytes, entryCount int64) group.PinnedLog {
		return group.PinnedLog{Size: admission.LogSize{Bytes: bytes, EntryCount: entryCount}}
	}
	neighbor := buildGroup(4, 2)
	for name, test := range map[string]struct{ groups, expected []group.PinnedLog }{
		"no groups":                         {},
		"the busy group is already flushed": {groups: []group.PinnedLog{neighbor}},
		"just below the limit":              {groups: []group.PinnedLog{buildGroup(995, 97), neighbor}},
		"at the byte limit":                 {[]group.PinnedLog{buildGroup(996, 1), neighbor}, []group.PinnedLog{buildGroup(996, 1)}},
		"at the entry limit":                {[]group.PinnedLog{neighbor, buildGroup(1, 98)}, []group.PinnedLog{buildGroup(1, 98)}},
		"the rest pin half of the limit": {
			[]group.PinnedLog{buildGroup(240, 1), buildGroup(400, 1), buildGroup(260, 1), buildGroup(300, 1)},
			[]group.PinnedLog{buildGroup(400, 1), buildGroup(300, 1)},
		},
		"sealing bytes frees no entries": {
			[]group.PinnedLog{buildGroup(900, 1), buildGroup(1, 60), buildGroup(1, 45)},
			[]group.PinnedLog{buildGroup(900, 1), buildGroup(1, 60)},
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.ElementsMatch(t, test.expected, selectGroupsToSeal(test.groups, limit))
		})
	}
}
