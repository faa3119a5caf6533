package group

import (
	"context"
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"

	"github.com/gunnarsen-visual/veclog/internal/base/shard"
)

// raftLogger logs Raft's errors as errors and everything else at debug level, because one node failure
// makes every group report each step of its election.
type raftLogger struct {
	*raft.DefaultLogger
	logger *slog.Logger
}

func newRaftLogger(logger *slog.Logger, id shard.GroupID) raft.Logger {
	logger = logger.With("group", id.String())
	return raftLogger{DefaultLogger: &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}, logger: logger}
}

// Infof skips the formatting unless its result is logged.
func (l raftLogger) Infof(format string, values ...any) {
	if l.logger.Enabled(context.Background(), slog.LevelDebug) {
		l.DefaultLogger.Infof(format, values...)
	}
}

func (l raftLogger) Error(values ...any) { l.logger.Error(fmt.Sprint(values...)) }

func (l raftLogger) Errorf(format string, values ...any) {
	l.logger.Error(fmt.Sprintf(format, values...))
}
