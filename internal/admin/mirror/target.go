package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
)

// describeCollections sets the source and the target, which it creates if it is missing. It describes the source last, so the
// claim, which requires the target's epoch, rests on states that both collections have had at the same time.
func (s *session) describeCollections(ctx context.Context) (err error) {
	m, requested := s.mirror, s.mirror.config.TargetSchema
	s.target, err = m.describeCollection(ctx, m.target, requested.Name)
	// A target that disappears during a run was dropped on purpose.
	isMissing := errors.Is(err, client.ErrNotFound) && m.session.Load() == nil
	if err != nil && !isMissing {
		return err
	}
	if s.source, s.sourceName, err = m.resolveSource(ctx, s.target); err != nil {
		return err
	}
	if err := requireTombstoneRetention("source", s.source); err != nil {
		return err
	}
	if isMissing {
		if s.target, err = m.createTarget(ctx, s.source); err != nil {
			return err
		}
	}
	return checkTargetSchema(s.source, s.target, requested)
}

func (m *Mirror) createTarget(ctx context.Context, source client.Collection) (client.Collection, error) {
	requested, schema := m.config.TargetSchema, source
	schema.Name, schema.ShardCount, schema.LogGroupCount = requested.Name, cmp.Or(requested.ShardCount, source.ShardCount), requested.LogGroupCount
	schema.VectorType = cmp.Or(requested.VectorType, source.VectorType)
	if requested.AttributeTypes != nil {
		schema.AttributeTypes = requested.AttributeTypes
	}
	return retryCall(ctx, m, "create the target", func() (client.Collection, error) { return m.target.CreateStandby(ctx, schema) })
}

func checkTargetSchema(source, target, requested client.Collection) error {
	describeMismatch := func(setting string, actual, expected any) error {
		return fmt.Errorf("target %q exists with %s %v, expected %v; drop it, or choose another name", target.Name, setting, actual, expected)
	}
	followsSwitch := slices.Contains(source.PredecessorIDs, target.WriteState.PeerID)
	switch {
	case target.Name != requested.Name && target.WriteState.Mode != client.Standby && source.WriteState.PeerID != target.ID:
		return fmt.Errorf("target %q is an alias of %q, which is not a standby; %s", requested.Name, target.Name, writestate.DemotionRemedy)
	case target.Dimension != source.Dimension:
		return describeMismatch("dimension", target.Dimension, source.Dimension)
	case target.Metric != source.Metric:
		return describeMismatch("metric", target.Metric, source.Metric)
	case requested.VectorType == "" && target.VectorType != source.VectorType && target.VectorType != client.Float32 && followsSwitch:
		return fmt.Errorf("target %q has the vector_type %s, and the successor %q of its source has %s; drop the target, or pass --vector-type %[2]s to round the vectors",
			target.Name, target.VectorType, source.Name, source.VectorType)
	case requested.AttributeTypes == nil && !maps.Equal(target.AttributeTypes, source.AttributeTypes) && followsSwitch:
		return fmt.Errorf("target %q has the attribute_types %v, and the successor %q of its source has %v; drop the target, or keep its types with --attribute-types",
			target.Name, target.AttributeTypes, source.Name, source.AttributeTypes)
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
	state, err := c.SetWriteState(ctx, request)
	if isUnknownField(err) {
		request.Source, request.HasRows, request.IsSwitching, request.FenceTimeout = nil, false, false, nil
		return c.SetWriteState(ctx, request)
	}
	return state, err
}

// isUnknownField reports whether a gateway of feature version 5 has refused a field of version 6. The two clusters of a mirror are
// upgraded at different times, and a mirror needs none of those fields to copy safely.
func isUnknownField(err error) bool {
	return errors.Is(err, client.ErrInvalidArgument) && strings.Contains(err.Error(), "unknown field number")
}

// encodeCollection returns the fields of collection that writestate.ParseCollection reads.
func encodeCollection(collection client.Collection) *veclogv1.Collection {
	state := collection.WriteState
	return &veclogv1.Collection{Name: collection.Name, Id: collection.ID, PredecessorIds: collection.PredecessorIDs, WriteState: &veclogv1.WriteState{
		Mode: string(state.Mode), Epoch: state.Epoch, Peer: state.Peer, PeerId: state.PeerID,
		IsPending: state.IsPending, IsSwitching: state.IsSwitching, IsMirrorStopped: state.IsMirrorStopped,
	}}
}

func parseCollections(source, target client.Collection) (parsedSource, parsedTarget writestate.Collection, _ error) {
	parsedSource, sourceErr := writestate.ParseCollection(encodeCollection(source))
	parsedTarget, targetErr := writestate.ParseCollection(encodeCollection(target))
	return parsedSource, parsedTarget, errors.Join(sourceErr, targetErr)
}

// claimTarget makes the session the only writer of its target, if that still has the described write state.
func (s *session) claimTarget(ctx context.Context) error {
	m := s.mirror
	source, target, err := parseCollections(s.source, s.target)
	if err != nil {
		return err
	}
	claim := writestate.Mirror{ProducerID: s.producerID[:], IsSwitching: m.config.SwitchAlias != ""}
	if writestate.NeedsRowCount(target, source) {
		counted, err := m.countTargetRows(ctx, s.target)
		if err != nil {
			return err
		}
		claim.HasTargetRows = counted.RowCount > 0
	}
	// The cluster decides this again, unless it runs an earlier release.
	if _, err := writestate.Claim(target, source, claim); err != nil {
		return err
	}
	state, err := setWriteState(ctx, m.target, s.target, &veclogv1.SetWriteStateRequest{
		Mode: string(client.Standby), Peer: s.sourceName, PeerId: s.source.ID, MirrorProducerId: claim.ProducerID,
		Source: encodeCollection(s.source), HasRows: claim.HasTargetRows, IsSwitching: claim.IsSwitching,
	})
	if isRetryable(err) || m.hasNewEpoch(ctx, s.target, err) {
		return fmt.Errorf("%w: %w", errClaimFailed, err)
	} else if err != nil {
		return fmt.Errorf("claim the target: %w", err)
	}
	if s.target.WriteState = state; target.State.Epoch == 0 {
		return s.confirmTargetIsEmpty(ctx)
	}
	return nil
}

// confirmTargetIsEmpty reopens a target that has accepted a client's write between its count and its claim.
func (s *session) confirmTargetIsEmpty(ctx context.Context) error {
	counted, err := s.mirror.countTargetRows(ctx, s.target)
	if err != nil || counted.RowCount == 0 {
		return err
	}
	_, err = setWriteState(ctx, s.mirror.target, s.target, &veclogv1.SetWriteStateRequest{Mode: string(client.Writable)})
	return errors.Join(fmt.Errorf("target %q has received rows from a client; %s", s.target.Name, writestate.DemotionRemedy), err)
}
