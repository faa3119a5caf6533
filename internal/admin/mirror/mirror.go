// Package mirror keeps one collection, the target, equal to another, the source, by applying the source's change feed.
//
// Invariant: the target never replaces a key's state by one with a lower position in the source. Three rules ensure that:
//
//   - A session first makes the target a standby of its own producer. The target's logs then refuse the rows of every earlier session.
//   - Every page is a strong read that begins after that, and has only the latest write of each key. It is therefore at least as
//     new as any row that an earlier session has copied, even if the checkpoint is older.
//   - One goroutine writes the pages of a shard, each after the previous one has succeeded. A late attempt is a duplicate in the log.
//
// Without the second rule, this history would undo a change:
//
//  1. The source writes k=1 and then k=2. A session copies k=2, and is killed before it stores its checkpoint.
//  2. The next session resumes from the older checkpoint, and reads a replica that has applied only k=1.
//  3. It writes k=1 over k=2.
//
// Package writestate decides which source may write to which target. journal/mirror-protocol.md has the alternatives.
package mirror

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/wait"
	"github.com/gunnarsen-visual/veclog/internal/cluster/writestate"
)

const (
	// DefaultPartCount is the default of Config.PartCount.
	DefaultPartCount = 8
	// DefaultFenceTimeout is the default of Config.FenceTimeout.
	DefaultFenceTimeout = writestate.DefaultFenceTimeout
)

// Config describes one mirror.
type Config struct {
	Source, Target client.Config
	// SourceName may be an alias.
	SourceName string
	// TargetSchema has the name of the target. Its other fields, unless they are zero, replace those of the source in a new target.
	TargetSchema client.Collection
	// PartCount is the number of parallel readers of a copy that starts without a checkpoint.
	PartCount int
	// UntilCaughtUp ends the mirror once the target has every write that was acknowledged before the start.
	UntilCaughtUp bool
	// SwitchAlias, unless it is empty, ends the mirror with a switch of this alias, in the target's cluster, to the target.
	SwitchAlias string
	// FenceTimeout is the time after which a switch that has not copied the last rows lets the source accept writes again.
	FenceTimeout time.Duration
	Logger       *slog.Logger
}

// Progress is the state of a running mirror.
type Progress struct {
	// CopiedCount counts the rows and deletes that this process has written.
	CopiedCount uint64
	// RemainingCount is an upper bound on the changes that were left at the last reads.
	RemainingCount uint64
	// Lag is the age from which every acknowledged write of the source is in the target. It is 0 until HasCaughtUp.
	Lag         time.Duration
	HasCaughtUp bool
}

// Mirror is one run of `veclog mirror`.
type Mirror struct {
	config    Config
	startTime time.Time
	// source and target serve every call but the writes of rows, which need the producer of a session.
	source, target *client.Client
	copiedCount    atomic.Uint64
	// session is nil before the first one has begun.
	session atomic.Pointer[session]
}

var (
	errSourceReplaced = errors.New("the source was replaced")
	// errClaimFailed means that only new descriptions can tell whether the claim is still allowed.
	errClaimFailed = errors.New("the target is not claimed yet")
	errSuperseded  = errors.New("this mirror no longer owns its target")
)

// New returns a mirror that has not connected yet.
func New(config Config) *Mirror { return &Mirror{config: config, startTime: time.Now()} }

// GetProgress may be called from any goroutine.
func (m *Mirror) GetProgress() Progress {
	progress := Progress{CopiedCount: m.copiedCount.Load()}
	if s := m.session.Load(); s != nil && !s.isTargetRolledBack.Load() {
		var copiedTime time.Time
		if copiedTime, progress.RemainingCount = s.parts.getProgress(); !copiedTime.IsZero() && s.getExtraKeysPosition() == "" {
			progress.Lag, progress.HasCaughtUp = time.Since(copiedTime), true
		}
	}
	return progress
}

// Run returns nil once it has reached the end that its Config names. It retries every retryable error until ctx ends.
func (m *Mirror) Run(ctx context.Context) (err error) {
	if m.source, err = connect(ctx, "source", m.config.Source); err != nil {
		return err
	}
	defer m.source.Close()
	if m.target, err = connect(ctx, "target", m.config.Target); err != nil {
		return err
	}
	defer m.target.Close()
	for discardsCheckpoint, wasWaiting := false, false; ; {
		err := m.runSession(ctx, discardsCheckpoint)
		isWaiting := errors.Is(err, writestate.ErrSwitchIsRunning)
		switch {
		case errors.Is(err, errClaimFailed):
			m.config.Logger.Warn("retrying", "step", "claim the target", "error", err)
		case needsNewSession(err):
			discardsCheckpoint = !errors.Is(err, errSourceReplaced)
			m.config.Logger.Warn("reading the source again", "cause", err)
		case !isWaiting:
			return err
		case !wasWaiting:
			m.config.Logger.Warn("waiting for the end of a switch", "cause", err)
		}
		wasWaiting = isWaiting
		if err := wait.Sleep(ctx, checkpointInterval); err != nil {
			return err
		}
	}
}

// needsNewSession reports whether the mirror continues after a session that has ended with err.
func needsNewSession(err error) bool {
	return errors.Is(err, client.ErrCursorExpired) || errors.Is(err, errTargetRolledBack) || errors.Is(err, errSourceReplaced)
}

func connect(ctx context.Context, side string, config client.Config) (*client.Client, error) {
	c, err := client.New(config)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", side, err)
	}
	if err := c.Ping(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("connect to the %s's cluster; check its address and TLS flags: %w", side, err), c.Close())
	}
	return c, nil
}

func isRetryable(err error) bool {
	var failure *client.Error
	return errors.As(err, &failure) && failure.Retryable
}

// retryCall repeats call until it succeeds, fails with an error that is not retryable, or ctx ends. description begins its error.
func retryCall[Result any](ctx context.Context, m *Mirror, description string, call func() (Result, error)) (result Result, _ error) {
	err := wait.RetryPolicy{
		Backoff:       wait.Backoff{Initial: 100 * time.Millisecond, Max: time.Second},
		IsPermanent:   func(err error) bool { return !isRetryable(err) },
		ReportFailure: func(err error, _ int) { m.config.Logger.Warn("retrying", "step", description, "error", err) },
	}.Run(ctx, func(context.Context) (err error) {
		result, err = call()
		return err
	})
	if err != nil {
		return result, fmt.Errorf("%s: %w", description, err)
	}
	return result, nil
}

func (m *Mirror) describeCollection(ctx context.Context, c *client.Client, name string) (client.Collection, error) {
	return retryCall(ctx, m, fmt.Sprintf("describe %q", name), func() (client.Collection, error) { return c.DescribeCollection(ctx, name) })
}

// describeCollectionWithID describes the collection with the name of expected, and returns an error unless that still has its ID.
func (m *Mirror) describeCollectionWithID(ctx context.Context, c *client.Client, expected client.Collection) (client.Collection, error) {
	current, err := m.describeCollection(ctx, c, expected.Name)
	if err == nil && current.ID != expected.ID {
		return current, fmt.Errorf("%q has the ID %s, expected %s", expected.Name, current.ID, expected.ID)
	}
	return current, err
}
