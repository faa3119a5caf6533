package termindex

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/format/termfile"
	"github.com/gunnarsen-visual/veclog/internal/search/termquery"
)

const (
	stateFileName = "state"
	// maxSealWait bounds the time for which a snapshot waits for the checkpoints. It is then saved without its unsealed positions.
	maxSealWait = time.Minute
	// useTimeSaveInterval is how often the state of unchanged columns is saved for their use times.
	useTimeSaveInterval = time.Hour
)

// storedState is the content of the state file, which names the files that the next process may use.
type storedState struct {
	CollectionID uint64
	Columns      []storedColumn
	// Branches is indexed by shard.
	Branches map[uint32]storedBranch
}

type storedColumn struct {
	Name    []byte
	Kind    termquery.ColumnKind
	UseTime int64
	Files   []storedFile
}

type storedFile struct {
	Name      string
	Checksum  uint32
	AuditTime time.Time
	Runs      []runState
}

// stateSaver writes the state file.
//
// Invariant: the file describes only sealed positions, and only omissions of rows that a sealed write has superseded. Those never
// change under one collection ID. A snapshot of the columns is therefore saved once the checkpoints have passed it. Otherwise:
//
//  1. A merge omits the row at position 3, because the unsealed write at position 7 has overwritten it.
//  2. The node stops, and the log loses position 7.
//  3. The node restarts with the merged file. The row at position 3 is live, but no filter finds it.
type stateSaver struct {
	// Both snapshots retain their files, so the inputs of a merge remain until its output is saved.
	saved, pending *snapshot
	saveTime       time.Time
}

type snapshot struct {
	columns []*column
	states  []columnState
	time    time.Time
	// isComplete is set if the state file omits nothing of the snapshot.
	isComplete bool
}

func (s *snapshot) release() {
	if s != nil {
		for _, state := range s.states {
			state.release()
		}
	}
}

func (s *stateSaver) release() {
	s.saved.release()
	s.pending.release()
}

func (c *Collection) takeSnapshot(now time.Time) *snapshot {
	s := &snapshot{columns: c.getColumns(), time: now}
	for _, target := range s.columns {
		s.states = append(s.states, target.acquireState())
	}
	return s
}

func (c *Collection) saveState(now time.Time) {
	s := &c.saver
	c.trimAbsentShards()
	if s.pending != nil {
		state, isObsolete := c.encodeSnapshot(s.pending)
		switch isOverdue := now.Sub(s.pending.time) >= min(maxSealWait, 2*c.node.getErasureDelay()); {
		case isObsolete && !isOverdue:
			// A shard has been loaded since. The successor keeps the time, so that repeated loads cannot postpone the save forever.
			obsolete := s.pending
			s.pending = c.takeSnapshot(obsolete.time)
			obsolete.release()
			return
		case !s.pending.isComplete && !isOverdue:
			return
		}
		c.labelBranches(state)
		// Without a state file the next process builds the index again. The previous files must go in any case, for erasure.
		if err := c.writeState(state); err != nil {
			s.pending.isComplete = false
			_ = os.Remove(filepath.Join(c.directory, stateFileName)) // A start ignores the files that are missing.
		}
		s.saved.release()
		s.saved, s.pending, s.saveTime = s.pending, nil, now
	}
	s.pending = c.takeSnapshot(now)
	if s.saved != nil && s.saved.isComplete && now.Sub(s.saveTime) < useTimeSaveInterval && slices.Equal(s.saved.columns, s.pending.columns) &&
		slices.EqualFunc(s.saved.states, s.pending.states, func(left, right columnState) bool { return left.version == right.version }) {
		s.pending.release()
		s.pending = nil
	}
}

// trimAbsentShards detaches the restored runs of the shards that the node no longer holds.
func (c *Collection) trimAbsentShards() {
	for _, target := range c.getColumns() {
		state := target.acquireState()
		for shardIndex, routes := range state.getRoutes().shards {
			if routes.firstIndex < routes.endIndex && c.shards[shardIndex].Load() == nil {
				target.trimShard(uint32(shardIndex), 0)
			}
		}
		state.release()
	}
}

// encodeSnapshot returns the sealed part of s, and sets s.isComplete. isObsolete is set if a shard has another generation.
func (c *Collection) encodeSnapshot(s *snapshot) (stored storedState, isObsolete bool) {
	checkpoints := make([]uint64, len(c.shards))
	for index := range c.shards {
		if view, exists := c.acquireView(uint32(index)); exists {
			view.Release()
		}
		if held := c.shards[index].Load(); held != nil {
			checkpoints[index] = held.checkpoint.Load()
		}
	}
	stored.CollectionID, stored.Branches, s.isComplete = c.id, map[uint32]storedBranch{}, true
	for columnIndex, target := range s.columns {
		// The generations are read after the checkpoints, so an unchanged one proves that those belong to the snapshot's replica.
		state, current := s.states[columnIndex], target.acquireState()
		current.release()
		isObsolete = isObsolete || !slices.Equal(state.generations, current.generations)
		encoded := storedColumn{Name: []byte(target.key.Name), Kind: target.key.Kind, UseTime: target.useTime.Load()}
		for _, file := range state.segments {
			runs := slices.Clone(file.states)
			for index, run := range file.GetRuns() {
				var sealedEnd uint64
				if state.generations[run.ShardIndex] == current.generations[run.ShardIndex] {
					sealedEnd = checkpoints[run.ShardIndex]
				}
				runs[index] = runs[index].trim(&run, sealedEnd)
				if runs[index].End > run.Start {
					stored.Branches[run.ShardIndex] = storedBranch{Position: max(stored.Branches[run.ShardIndex].Position, runs[index].End, runs[index].MinApplied)}
				}
			}
			if s.isComplete = s.isComplete && slices.Equal(runs, file.states); file.name != "" && !file.IsCorrupt() {
				encoded.Files = append(encoded.Files, storedFile{file.name, file.GetChecksum(), time.Unix(0, file.auditTime.Load()), runs})
			}
		}
		stored.Columns = append(stored.Columns, encoded)
	}
	return stored, isObsolete
}

// writeState does not sync, because a lost or torn state file only costs a build.
func (c *Collection) writeState(state storedState) error {
	encoded, err := json.Marshal(state)
	if err != nil {
		return err
	}
	path := filepath.Join(c.directory, stateFileName)
	if err := os.MkdirAll(c.directory, 0o700); err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", binary.LittleEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

func (c *Collection) readState() (state storedState, _ error) {
	data, err := os.ReadFile(filepath.Join(c.directory, stateFileName))
	if err != nil {
		return state, err
	}
	size := len(data) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(data[:size]) != binary.LittleEndian.Uint32(data[size:]) {
		return state, fmt.Errorf("the state file of %d bytes fails its checksum", len(data))
	}
	if err := json.Unmarshal(data[:size], &state); err != nil || state.CollectionID != c.id {
		return storedState{}, errors.Join(fmt.Errorf("the state file is not that of collection %d", c.id), err)
	}
	return state, nil
}

// restoreState adds the columns of the state file with their intact files, and deletes all other files.
func (c *Collection) restoreState() {
	state, err := c.readState()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.logger.Warn("cannot restore the term index; building it again", "error", err)
	}
	state.Columns = slices.DeleteFunc(state.Columns, func(stored storedColumn) bool { return !termquery.Column{Kind: stored.Kind}.IsValid() })
	segments, usedNames := make([][]attachedSegment, len(state.Columns)), map[string]bool{stateFileName: true}
	for index, stored := range state.Columns {
		for _, file := range stored.Files {
			if restored, err := c.openSegment(&file); err == nil {
				defer restored.release()
				segments[index], usedNames[file.Name] = append(segments[index], attachedSegment{restored, file.Runs}), true
			} else if c.ctx.Err() != nil {
				return
			} else {
				c.node.metrics.corruptFiles.Inc()
				c.logger.Warn("cannot restore a term file; indexing its rows again", "file", file.Name, "error", err)
			}
		}
	}
	entries, _ := os.ReadDir(c.directory) // A collection without filters has no directory.
	for _, entry := range entries {
		if !usedNames[entry.Name()] {
			_ = os.Remove(filepath.Join(c.directory, entry.Name())) // The next start tries again.
		}
	}
	for index, stored := range state.Columns {
		c.addColumn(termquery.Column{Name: string(stored.Name), Kind: stored.Kind}, min(stored.UseTime, time.Now().Unix()), segments[index])
	}
	c.saver.saved = c.takeSnapshot(time.Now())
	for shardIndex, branch := range state.Branches {
		c.unverifiedBranches.Store(shardIndex, branch)
	}
}

func (c *Collection) openSegment(stored *storedFile) (*segment, error) {
	file, err := os.Open(filepath.Join(c.directory, filepath.Base(stored.Name)))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s, err := c.mapSegment(file, stored.AuditTime)
	if err != nil {
		return nil, err
	}
	if s.GetChecksum() != stored.Checksum || len(s.GetRuns()) != len(stored.Runs) {
		err = fmt.Errorf("%w: its checksum is %08x, expected %08x", termfile.ErrCorrupt, s.GetChecksum(), stored.Checksum)
	} else {
		err = guardReads(slices.Values([]*segment{s}), func() error { return s.VerifyBody(c.ctx.Err) })
	}
	if err != nil {
		s.release()
		return nil, err
	}
	return s, nil
}
