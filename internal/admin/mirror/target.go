package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
)

// ensureTarget returns the target, which it creates if it is missing.
func (m *Mirror) ensureTarget(ctx context.Context, source client.Collection) (client.Collection, error) {
	requested := m.config.TargetSchema
	target, err := m.describeCollection(ctx, m.target, requested.Name)
	// A target that disappears during a run was dropped on purpose.
	if errors.Is(err, client.ErrNotFound) && m.session.Load() == nil {
		schema := source
		schema.Name, schema.ShardCount, schema.LogGroupCount = requested.Name, cmp.Or(requested.ShardCount, source.ShardCount), requested.LogGroupCount
		schema.VectorType = cmp.Or(requested.VectorType, source.VectorType)
		if requested.AttributeTypes != nil {
			schema.AttributeTypes = requested.AttributeTypes
		}
		target, err = retryCall(ctx, m, "create the target", func() (client.Collection, error) { return m.target.CreateStandby(ctx, schema) })
	}
	if err != nil {
		return target, err
	}
	return target, checkTargetSchema(source, target, requested)
}

func checkTargetSchema(source, target, requested client.Collection) error {
	describeMismatch := func(setting string, actual, expected any) error {
		return fmt.Errorf("target %q exists with %s %v, expected %v; drop it, or choose another name", target.Name, setting, actual, expected)
	}
	switch {
	case target.Name != requested.Name:
		return fmt.Errorf("target %q is an alias of %q, expected the name of a collection", requested.Name, target.Name)
	case target.Dimension != source.Dimension:
		return describeMismatch("dimension", target.Dimension, source.Dimension)
	case target.ShardCount != cmp.Or(requested.ShardCount, target.ShardCount):
		return describeMismatch("shard_count", target.ShardCount, requested.ShardCount)
	case target.VectorType != cmp.Or(requested.VectorType, target.VectorType):
		return describeMismatch("vector_type", target.VectorType, requested.VectorType)
	case requested.AttributeTypes != nil && !maps.Equal(target.AttributeTypes, requested.AttributeTypes):
		return describeMismatch("attribute_types", target.AttributeTypes, requested.AttributeTypes)
	}
	return requireTombstoneRetention("target", target)
}

func requireTombstoneRetention(side string, collection client.Collection) error {
	if collection.TombstoneRetention == 0 {
		return fmt.Errorf("%s %q has no tombstone_retention, which a mirror requires; set one with `veclog collection tombstone-retention`", side, collection.Name)
	}
	return nil
}

// checkTargetIsAvailable returns an error if a mirror of source could overwrite rows that another writer has put in target.
func (m *Mirror) checkTargetIsAvailable(ctx context.Context, source, target client.Collection) error {
	const remedy = "to replace all of its rows, run `veclog collection demote` on it first"
	switch state := target.WriteState; {
	case source.ID == target.ID:
		return fmt.Errorf("source %q and target %q are the same collection", m.config.SourceName, target.Name)
	case state.Mode == client.Standby && (state.Peer == "" || state.Peer == m.config.SourceName || state.PeerID == source.ID):
		return nil
	case state.Mode == client.Standby:
		return fmt.Errorf("target %q is a standby of %q, not of %q; %s", target.Name, state.Peer, m.config.SourceName, remedy)
	case state.Mode == client.Writable && state.Epoch != 0:
		return fmt.Errorf("target %q has been promoted; %s", target.Name, remedy)
	case state.Epoch != 0:
		return fmt.Errorf("target %q is %s; %s", target.Name, state.Mode, remedy)
	}
	counted, err := m.countTargetRows(ctx, target)
	if err == nil && counted.RowCount > 0 {
		return fmt.Errorf("target %q has %d rows and is not a standby; %s", target.Name, counted.RowCount, remedy)
	}
	return err
}

func (m *Mirror) countTargetRows(ctx context.Context, target client.Collection) (client.CountResult, error) {
	return retryCall(ctx, m, "count the target's rows", func() (client.CountResult, error) {
		return m.target.Count(ctx, target.Name, listStrongReadOptions(target)...)
	})
}

func listStrongReadOptions(collection client.Collection) []client.ReadOption {
	return []client.ReadOption{client.WithExpectedID(collection.ID), client.WithStrongConsistency(), client.WithoutSessionPositions()}
}

// setWriteState makes the change only if the write state of collection is still the described one. It does not retry, because
// after an error only a new description tells whether the change was made.
func setWriteState(ctx context.Context, c *client.Client, collection client.Collection, request *veclogv1.SetWriteStateRequest) (client.WriteState, error) {
	request.Collection, request.ExpectedId, request.ExpectedEpoch = collection.Name, collection.ID, &collection.WriteState.Epoch
	return c.SetWriteState(ctx, request)
}

// claimTarget makes target a standby whose only writer has producerID, and returns its new description.
func (m *Mirror) claimTarget(ctx context.Context, source, target client.Collection, producerID []byte) (client.Collection, error) {
	return retryCall(ctx, m, "claim the target", func() (client.Collection, error) {
		current, err := m.describeCollection(ctx, m.target, target.Name)
		if err != nil {
			return target, err
		}
		target.WriteState = current.WriteState
		if err := m.checkTargetIsAvailable(ctx, source, target); err != nil {
			return target, err
		}
		request := &veclogv1.SetWriteStateRequest{Mode: string(client.Standby), Peer: m.config.SourceName, PeerId: source.ID, MirrorProducerId: producerID}
		target.WriteState, err = setWriteState(ctx, m.target, target, request)
		return target, err
	})
}
