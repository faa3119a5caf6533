package mirror

import (
	"context"
	"errors"
	"fmt"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
)

// resolveSource describes the collection that the Config names, and returns the name under which a session reads it. A standby
// without a switch of its own continues with the successor of a retired source, if that is in the source's cluster.
func (m *Mirror) resolveSource(ctx context.Context, target client.Collection) (source client.Collection, name string, err error) {
	name = m.config.SourceName
	if source, err = m.describeCollection(ctx, m.source, name); err != nil {
		return source, name, fmt.Errorf("the source is not available, and the target keeps its rows: %w", err)
	}
	for range writestate.MaxPredecessorCount {
		state := source.WriteState
		if state.Mode != client.Retired || m.config.SwitchAlias != "" || target.WriteState.PeerID == "" || state.PeerID == target.ID {
			break
		}
		successor, err := m.describeCollectionWithID(ctx, m.source, client.Collection{Name: state.Peer, ID: state.PeerID})
		if err != nil {
			return source, name, fmt.Errorf("source %q is retired, and the target keeps its rows; mirror its successor instead: %w", source.Name, err)
		}
		m.config.Logger.Warn("following the successor of the retired source", "source", source.Name, "successor", successor.Name)
		source, name = successor, successor.Name
	}
	return source, name, nil
}

// describeSource returns errSourceReplaced unless the session's name still resolves to its source, and that is not retired.
func (s *session) describeSource(ctx context.Context) (client.Collection, error) {
	current, err := s.mirror.describeCollection(ctx, s.mirror.source, s.sourceName)
	switch {
	case errors.Is(err, client.ErrNotFound) || err == nil && current.ID != s.source.ID:
		return current, fmt.Errorf("%w: %q no longer has the ID %s", errSourceReplaced, s.sourceName, s.source.ID)
	case current.WriteState.Mode == client.Retired:
		return current, fmt.Errorf("%w: %q is retired", errSourceReplaced, current.Name)
	}
	return current, err
}
