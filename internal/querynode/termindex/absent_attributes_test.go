package termindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/knownbug"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

func TestFiltersOnAbsentAttributesLeaveAColumnForAPresentOne(t *testing.T) {
	f := newFixture(t, 1, nil)
	f.writeColors(0, 10, "red")
	for index := range MaxColumnCount {
		f.lookUp(fmt.Sprintf("attributes.absent%d == 1", index)).Release()
	}
	f.waitUntilIdle()
	f.lookUp(colorFilter).Release()
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotNil(t, f.getColumn("color", termquery.KindValues)) })

	f.collection.removeColumns(func(*column) bool { return true })
	f.lookUp(colorFilter).Release()
	require.NotNil(t, f.getColumn("color", termquery.KindValues))
}
