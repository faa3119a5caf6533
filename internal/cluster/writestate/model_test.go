package writestate

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

// The model runs the transitions of this package in the order in which admin/mirror, the gateways and an operator make them.
// Every read and every call is a step of its own, so commands interleave and can be paused, restarted or killed anywhere. A call can be delayed
// or repeated, and its fence reaches the log separately. Rows are sets of write numbers.

// mutation reintroduces one bug. The empty one is the real protocol.
type mutation string

const (
	followsSourceByName    mutation = "a standby follows any collection with the name of its source"
	acceptsStandbyAsSource mutation = "a standby may replace the rows of its own source"
	acceptsRetiredSource   mutation = "a retired source may replace the rows of its demoted successor"
	commitsWithoutEpoch    mutation = "a switch commits without the epoch of its fence"
	promotesWithoutSource  mutation = "a move promotes its target without reading the source again"
	recoversAsWritable     mutation = "a recovery reopens a retired source"
	fencesByName           mutation = "a repeated call commits its fence in another collection"
	keepsFenceForever      mutation = "the cluster does not end a fence"
)

type modelCopy struct {
	Collection
	cluster int
	// fence is that of the log, and rows holds the writes in it.
	fence record.Fence
	rows  map[int]bool
}

type model struct {
	random   *rand.Rand
	mutation mutation
	// copies is indexed by name. A recovery or a new collection replaces an element.
	copies   []*modelCopy
	lastID   uint64
	revision uint64
	// acknowledged holds the writes that no operator has given up. isForced is set while an operator has overruled the protocol.
	acknowledged map[int]bool
	isForced     bool
	// forceCount counts the forced promotions.
	writeCount, switchCount, forceCount int
	commands                            []*modelCommand
	delayedCalls                        []func()
	stepCount                           int
	// history holds every stored state, for the message of a violation.
	history   []Collection
	violation error
}

// modelCommand is a sequence of steps. It ends at the first one that returns false.
type modelCommand struct {
	steps []func() bool
	// resumeStep is the step of the model until which the command is paused.
	resumeStep int
	// restart runs the same command line again.
	restart func()
}

func (m *model) reportViolation(format string, arguments ...any) {
	if m.violation == nil {
		m.violation = fmt.Errorf(format, arguments...)
	}
}

func (m *model) createCopy(index int, state *metapb.WriteState, rows map[int]bool) *modelCopy {
	m.lastID++
	if rows == nil {
		rows = map[int]bool{}
	}
	c := &modelCopy{Collection: Collection{Name: fmt.Sprint("copy", index), ID: m.lastID}, cluster: index / 2, rows: rows}
	if m.copies[index] = c; state != nil {
		m.storeState(c, state)
	}
	return c
}

func (m *model) storeState(c *modelCopy, state *metapb.WriteState) {
	m.revision++
	state.Epoch, state.IsPending, c.State = m.revision, true, state
	m.history = append(m.history, Collection{Name: c.Name, ID: c.ID, State: state})
}

func (m *model) commitFence(c *modelCopy, state *metapb.WriteState) {
	if fence := BuildFence(state); fence.Epoch > c.fence.Epoch {
		c.fence = fence
	}
	if c.State.GetEpoch() == state.Epoch {
		c.State = c.State.CloneVT()
		c.State.IsPending = false
	}
}

func (m *model) findCopy(id uint64) *modelCopy {
	if index := slices.IndexFunc(m.copies, func(c *modelCopy) bool { return c.ID == id }); index >= 0 {
		return m.copies[index]
	}
	return nil
}

// acceptsWrites combines the log's fence with the check of the gateways.
func (c *modelCopy) acceptsWrites() bool {
	mode := c.State.GetMode()
	return c.fence.AdmitsProducer(record.ProducerID{1}) && (!c.State.GetIsPending() || mode != Standby && mode != Retired)
}

// sendCall delivers a compare-and-swap now, later or twice. It reports whether the caller sees it succeed, and then updates expected.
func (m *model) sendCall(expected *Collection, transition func(current *modelCopy) (*metapb.WriteState, error)) bool {
	sent := *expected
	var stored *metapb.WriteState
	attempt := func() {
		if c := m.findCopy(sent.ID); stored != nil && m.mutation == fencesByName {
			m.commitFence(m.copies[m.random.IntN(len(m.copies))], stored)
		} else if c != nil && stored == nil && CheckEpoch(c.Collection, sent.State.GetEpoch()) == nil {
			if next, err := transition(c); err == nil {
				m.storeState(c, next)
				stored = next
			}
		}
	}
	if m.random.IntN(10) == 0 {
		m.delayedCalls = append(m.delayedCalls, attempt)
	}
	if m.random.IntN(30) == 0 {
		return false
	}
	if attempt(); stored == nil || m.random.IntN(30) == 0 {
		return false
	}
	c := m.findCopy(sent.ID)
	m.commitFence(c, stored)
	*expected = c.Collection
	return true
}

func (m *model) claimTarget(target *modelCopy, source Collection, mirror Mirror) (*metapb.WriteState, error) {
	seen, current := source, target.Collection
	switch mode := source.State.GetMode(); {
	case m.mutation == followsSourceByName && current.State.GetPeer() == source.Name:
		seen.ID = current.State.PeerId
	case m.mutation == acceptsStandbyAsSource && mode == Standby, m.mutation == acceptsRetiredSource && mode == Retired:
		seen.State = nil
	}
	next, err := Claim(current, seen, mirror)
	if err != nil {
		return nil, err
	}
	next.PeerId = source.ID
	// A failover that has demoted the source since its description makes other writes the acknowledged ones.
	from, isRebound := m.findCopy(source.ID), !slices.Contains([]uint64{0, source.ID}, target.State.GetPeerId())
	if isRebound && from != nil && (isPrimary(from) || from.State.GetEpoch() == source.State.GetEpoch()) {
		for write := range target.rows {
			if m.acknowledged[write] && !from.rows[write] {
				m.reportViolation("%s follows another source without a demotion, and that lacks one of its writes", target.Name)
			}
		}
	}
	return next, nil
}

// startMirror begins a run of `veclog mirror`.
func (m *model) startMirror(sourceIndex, targetIndex int, isSwitching bool) {
	var source, target Collection
	var hasRows bool
	producer, command := record.NewMirrorProducerID(), &modelCommand{}
	copyRows := func() bool {
		from, to := m.findCopy(source.ID), m.findCopy(target.ID)
		if from == nil || to == nil || !to.fence.AdmitsProducer(producer) || IsSuperseded(from.State) && m.mutation != acceptsRetiredSource {
			return false
		}
		to.rows = maps.Clone(from.rows)
		return true
	}
	command.restart = func() { m.startMirror(sourceIndex, targetIndex, isSwitching) }
	promotion := m.listPromotionSteps(&source, &target)
	command.steps = []func() bool{
		func() bool {
			target, hasRows = m.copies[targetIndex].Collection, len(m.copies[targetIndex].rows) > 0
			return true
		},
		func() bool {
			if source = m.copies[sourceIndex].Collection; isSwitching && source.HasPeer(Retired, target.ID) && m.mutation != acceptsRetiredSource {
				command.steps = append([]func() bool{nil}, promotion...)
			}
			return true
		},
		func() bool {
			return m.sendCall(&target, func(c *modelCopy) (*metapb.WriteState, error) {
				return m.claimTarget(c, source, Mirror{ProducerID: producer[:], IsSwitching: isSwitching, HasTargetRows: hasRows})
			})
		},
		copyRows, copyRows,
	}
	if isSwitching {
		command.steps = append(command.steps, func() bool {
			return m.sendCall(&source, func(c *modelCopy) (*metapb.WriteState, error) { return Fence(c.Collection, target, 0) })
		}, copyRows, func() bool { return m.commitSwitch(&source, &target) })
		command.steps = append(command.steps, promotion...)
	}
	m.commands = append(m.commands, command)
}

// commitSwitch reports whether a promotion must follow.
func (m *model) commitSwitch(source, target *Collection) bool {
	from, to := m.findCopy(source.ID), m.findCopy(target.ID)
	if from == nil || to == nil {
		return false
	}
	if m.mutation == commitsWithoutEpoch {
		*source = from.Collection
	}
	if from.cluster != to.cluster {
		return m.sendCall(source, func(c *modelCopy) (*metapb.WriteState, error) { return Retire(c.Collection, *target, true) })
	}
	fenceEpoch := source.State.GetEpoch()
	m.sendCall(target, func(c *modelCopy) (*metapb.WriteState, error) {
		if m.findCopy(from.ID) == nil {
			return nil, errors.New("the source was replaced")
		}
		nextTarget, nextSource, err := Switch(c.Collection, from.Collection)
		if err = errors.Join(err, CheckEpoch(from.Collection, fenceEpoch)); err == nil {
			m.storeState(from, nextSource)
			m.switchCount++
		}
		return nextTarget, err
	})
	return false
}

func (m *model) listPromotionSteps(source, target *Collection) []func() bool {
	forceCount := 0
	describe := func(described *Collection) bool {
		c := m.findCopy(described.ID)
		if c != nil {
			*described = c.Collection
		}
		return c != nil
	}
	return []func() bool{
		func() bool { return describe(target) },
		func() bool {
			forceCount = m.forceCount
			return m.mutation == promotesWithoutSource || describe(source)
		},
		func() bool {
			retired := *source
			return m.sendCall(target, func(c *modelCopy) (*metapb.WriteState, error) {
				next, err := Succeed(c.Collection, retired)
				if err == nil {
					// No protocol between two clusters can order a forced promotion and this call, unless the operator demotes the target first.
					m.isForced = m.isForced || m.forceCount != forceCount
					m.switchCount++
				}
				return next, err
			})
		},
	}
}

func (m *model) listCopies(isSelected func(*modelCopy) bool) []*modelCopy {
	return slices.DeleteFunc(slices.Clone(m.copies), func(c *modelCopy) bool { return !isSelected(c) })
}

func (m *model) hasAllWrites(c *modelCopy) bool {
	for write := range m.acknowledged {
		if !c.rows[write] {
			return false
		}
	}
	return true
}

// isPrimary reports whether c accepts writes, or does so again without an operator.
func isPrimary(c *modelCopy) bool {
	return c.State.GetMode() == Writable || c.State.GetMode() == Fenced
}

// isSuccessor reports whether a repeated switch makes c writable.
func (m *model) isSuccessor(c *modelCopy) bool {
	source := m.findCopy(c.State.GetPeerId())
	return c.State.GetMode() == Standby && source != nil && source.HasPeer(Retired, c.ID)
}

func (m *model) changeState(c *modelCopy, state *metapb.WriteState) {
	m.storeState(c, state)
	m.commitFence(c, state)
}

func (m *model) demoteCopy(c *modelCopy) { m.changeState(c, Demote(c.Collection)) }

// runOperatorMove makes one of the moves of docs/changes.md.
func (m *model) runOperatorMove() {
	index := m.random.IntN(len(m.copies))
	c, primaries := m.copies[index], m.listCopies(func(c *modelCopy) bool { return isPrimary(c) || m.isSuccessor(c) })
	switch move := m.random.IntN(8); {
	case move <= 1:
		// The demotion of the primary stops all writes, as for a failback. No other move may then lose its rows.
		m.demoteCopy(c)
	case move == 2 && c.State.GetMode() == Fenced:
		next, _ := Promote(c.Collection, false)
		m.changeState(c, next)
	case move == 3 && c.State.GetMode() == Standby && !c.State.WasRetired:
		// A failover gives up the writes that are not copied yet, and demotes the former primary.
		for _, former := range primaries {
			m.demoteCopy(former)
		}
		next, _ := Promote(c.Collection, false)
		m.changeState(c, next)
		m.acknowledged, m.forceCount = maps.Clone(c.rows), m.forceCount+1
	case move == 4 && len(primaries) == 1 && c.HasPeer(Retired, primaries[0].ID) && primaries[0].HasPeer(Standby, c.ID) && m.hasAllWrites(c):
		// The operator restores the writes of a move that seems stuck.
		next, _ := Promote(c.Collection, true)
		m.changeState(c, next)
		m.forceCount++
	case move == 5:
		state := Replace(c.State)
		if m.mutation == recoversAsWritable && c.State.GetMode() == Retired {
			state = nil
		}
		m.createCopy(index, state, c.rows)
	case move == 6 && !m.hasAllWrites(c) && !isPrimary(c):
		// The copy is lost, and an empty standby takes its name.
		m.createCopy(index, &metapb.WriteState{Mode: Standby}, nil)
	}
}

// runMonitor makes the transitions of a gateway's writeStateMonitor.
func (m *model) runMonitor(c *modelCopy) {
	switch {
	case c.State.GetIsPending():
		m.commitFence(c, c.State)
	case c.State.GetMode() == Fenced && m.mutation != keepsFenceForever:
		next, _ := Promote(c.Collection, false)
		m.changeState(c, next)
	case c.State.GetMode() == Standby:
		c.State = c.State.CloneVT()
		c.State.IsMirrorStopped = true
	}
}

func (m *model) runCommandStep(index int) {
	command := m.commands[index]
	if m.random.IntN(10) == 0 && command.resumeStep <= m.stepCount {
		command.resumeStep = m.stepCount + m.random.IntN(200)
		command.restart()
	}
	if command.resumeStep > m.stepCount {
		return
	}
	if !command.steps[0]() || len(command.steps) == 1 {
		m.commands = slices.Delete(m.commands, index, index+1)
	} else {
		command.steps = command.steps[1:]
	}
}

func (m *model) runStep() {
	c := m.copies[m.random.IntN(len(m.copies))]
	switch draw := m.random.IntN(100); {
	case draw < 65 && len(m.commands) > 0:
		m.runCommandStep(m.random.IntN(len(m.commands)))
	case draw < 69:
		// A supervisor or an operator starts any mirror, also from the wrong source.
		m.startMirror(m.random.IntN(len(m.copies)), m.random.IntN(len(m.copies)), m.random.IntN(2) == 0)
	case draw < 88 && c.acceptsWrites():
		m.writeCount++
		c.rows[m.writeCount], m.acknowledged[m.writeCount] = true, true
	case draw >= 88 && draw < 90 && len(m.commands) > 0:
		m.commands = slices.Delete(m.commands, 0, 1)
	case draw >= 90 && draw < 93 && len(m.delayedCalls) > 0:
		index := m.random.IntN(len(m.delayedCalls))
		m.delayedCalls[index]()
	case draw >= 93 && draw < 98:
		m.runMonitor(c)
	case draw >= 98:
		m.runOperatorMove()
	}
}

func (m *model) checkInvariants() {
	writable := m.listCopies((*modelCopy).acceptsWrites)
	switch {
	case m.isForced:
	case len(writable) > 1:
		m.reportViolation("%s and %s accept writes", writable[0].Name, writable[1].Name)
	case len(writable) == 1 && !m.hasAllWrites(writable[0]):
		m.reportViolation("%s accepts writes, and lacks an acknowledged one", writable[0].Name)
	case len(m.listCopies(m.hasAllWrites)) == 0:
		m.reportViolation("no copy has every acknowledged write")
	}
}

// checkLiveness ends all commands, and requires that the cluster reopens every collection that its catalog describes as a primary.
func (m *model) checkLiveness() {
	for _, c := range m.listCopies(isPrimary) {
		m.runMonitor(c)
		if m.runMonitor(c); !c.acceptsWrites() {
			m.reportViolation("%s refuses writes until an operator acts", c.Name)
		}
	}
}

func runModel(seed uint64, bug mutation) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), mutation: bug, copies: make([]*modelCopy, 4), acknowledged: map[int]bool{0: true}}
	m.createCopy(0, nil, map[int]bool{0: true})
	for index := 1; index < len(m.copies); index++ {
		m.createCopy(index, &metapb.WriteState{Mode: Standby}, nil)
	}
	for ; m.stepCount < 2000 && m.violation == nil && !m.isForced; m.stepCount++ {
		m.runStep()
		m.checkInvariants()
	}
	m.checkLiveness()
	return m
}

const modelSeedCount = 1000

func TestModelKeepsEveryWriteAndOneWritableCopy(t *testing.T) {
	var writeCount, switchCount, forcedCount int
	for seed := range uint64(modelSeedCount) {
		m := runModel(seed, "")
		if m.violation != nil {
			for _, c := range m.history {
				t.Logf("%s with ID %d is %s: %v", c.Name, c.ID, FormatMode(c.State.Mode), Describe(c.State))
			}
			t.Fatalf("seed %d: %v", seed, m.violation)
		}
		if writeCount, switchCount = writeCount+m.writeCount, switchCount+m.switchCount; m.isForced {
			forcedCount++
		}
	}
	t.Logf("%d writes and %d switches; %d runs ended at a forced promotion that raced with a move", writeCount, switchCount, forcedCount)
	require.Greater(t, switchCount, modelSeedCount)
}

func TestModelDetectsEachMutation(t *testing.T) {
	for _, bug := range []mutation{
		followsSourceByName, acceptsStandbyAsSource, acceptsRetiredSource, commitsWithoutEpoch, promotesWithoutSource,
		recoversAsWritable, fencesByName, keepsFenceForever,
	} {
		t.Run(string(bug), func(t *testing.T) {
			for seed := range uint64(10 * modelSeedCount) {
				if m := runModel(seed, bug); m.violation != nil {
					t.Logf("seed %d: %v", seed, m.violation)
					return
				}
			}
			t.Error("no seed reveals the mutation")
		})
	}
}
