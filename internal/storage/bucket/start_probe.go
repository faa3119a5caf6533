package bucket

import (
	"context"
	"crypto/rand"
	"fmt"
	"regexp"

	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// A start probe is an object that a starting flush node writes, and that other nodes must find. A copy of the bucket has the same
// identity and may have every other object, so only a new object tells the two apart.

// startProbePrefix is a directory, because a directory store takes the absence of an object that it has seen in its root for an unmount.
const startProbePrefix = "start-probes/"

var startProbeIDPattern = regexp.MustCompile(`^[A-Z2-7]{1,64}$`)

// CreateStartProbe returns the ID of a new probe, which the caller passes to DeleteStartProbe.
func CreateStartProbe(ctx context.Context, store objectstore.Store) (id string, err error) {
	id = rand.Text()
	return id, objectstore.CreateFromBytes(ctx, store, startProbePrefix+id, []byte(id))
}

// HasStartProbe reports whether store has the probe with id.
func HasStartProbe(ctx context.Context, store objectstore.Store, id string) (bool, error) {
	if !startProbeIDPattern.MatchString(id) {
		return false, fmt.Errorf("probe ID is %.64q, expected a match of %s", id, startProbeIDPattern)
	}
	return hasObject(ctx, store, startProbePrefix+id)
}

// DeleteStartProbe removes the probe with id.
func DeleteStartProbe(ctx context.Context, store objectstore.Store, id string) error {
	return store.Delete(ctx, startProbePrefix+id)
}
