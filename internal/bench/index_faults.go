package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/indexfile"
	"github.com/gunnarsen-visual/veclog/internal/storage/objectstore"
)

// corruptIndexKind applies only to a collection with an index.
const corruptIndexKind = "damage-index"

// corruptIndex corrupts or deletes a quarter of the index's objects while the node is down, so that its restart reads them.
func (f fault) corruptIndex(ctx context.Context) error {
	return errors.Join(f.local.KillNode(f.node.Name), f.corruptIndexObjects(ctx), f.hold(), f.local.StartNode(ctx, f.node.Name))
}

func (f fault) corruptIndexObjects(ctx context.Context) error {
	store, err := objectstore.Open(f.local.GetObjectStoreURL(), nil)
	if err != nil {
		return err
	}
	collectionID, err := strconv.ParseUint(f.collectionID, 16, 64)
	if err != nil {
		return fmt.Errorf("collection ID: %w", err)
	}
	// A separate source keeps the later faults independent of the number of objects.
	return corruptObjects(ctx, store, indexfile.GetPrefix(collectionID), rand.New(rand.NewPCG(f.random.Uint64(), 0)))
}

// corruptObjects deletes an eighth of the objects under prefix, and changes one bit in another eighth.
func corruptObjects(ctx context.Context, store objectstore.Store, prefix string, random *rand.Rand) error {
	keys, err := store.List(ctx, prefix)
	for index := 0; index < len(keys) && err == nil; index++ {
		switch key, choice := keys[index], random.IntN(8); {
		case strings.HasSuffix(key, "/"):
			err = corruptObjects(ctx, store, key, random)
		case choice == 0:
			err = store.Delete(ctx, key)
		case choice == 1:
			err = corruptObject(ctx, store, key, random)
		}
	}
	return err
}

// corruptObject leaves an object as it is if a node deletes or rewrites it meanwhile.
func corruptObject(ctx context.Context, store objectstore.Store, key string, random *rand.Rand) error {
	data, err := objectstore.ReadAll(ctx, store, key)
	if err == nil && len(data) > 0 {
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		err = errors.Join(store.Delete(ctx, key), objectstore.CreateFromBytes(ctx, store, key, data))
	}
	if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrExists) {
		return nil
	}
	return err
}

// recreateIndexRandomly drops and creates the index at random times, so that other faults coincide with trainings.
func (r *faultRunner) recreateIndexRandomly(ctx context.Context, random *rand.Rand) error {
	const maxFaultDurationsBetween = 8
	for {
		next := time.Now().Add(r.config.FaultStart + time.Duration(random.Int64N(maxFaultDurationsBetween*int64(r.config.FaultDuration))))
		if next.After(r.getEndTime()) {
			return nil
		}
		if err := sleepUntil(ctx, next); err != nil {
			return err
		}
		if err := r.recordFault(ctx, "recreate", "index", 0, func(ctx context.Context, _ func() error) error {
			return errors.Join(r.client.DropIndex(ctx, r.collection), r.createIndex(ctx))
		}); err != nil {
			return err
		}
	}
}
