package audit

import (
	"math"
	"slices"
	"sort"
)

// transition gives the states that a key can have from a position on. There is exactly one, unless a delete by filter
// or a write with an unknown outcome can have filled a gap.
type transition struct {
	position    uint64
	states      []Attributes
	canBeInsert bool
}

// replayedLog is the collection's log as its acknowledgements describe it.
type replayedLog struct {
	keys        [shardCount][]string
	transitions map[string][]transition // by key, in position order, from position 0
}

var initialTransitions = []transition{{states: []Attributes{absent}}}

func (l *replayedLog) addKey(key string) {
	if l.transitions[key] == nil {
		l.transitions[key] = slices.Clone(initialTransitions)
		l.keys[getShard(key)] = append(l.keys[getShard(key)], key)
	}
}

func (l *replayedLog) addTransition(key string, next transition) {
	l.transitions[key] = append(l.transitions[key], next)
}

// addPossibleWrites replays a gap, which holds a row of at most one of writes.
func (l *replayedLog) addPossibleWrites(key string, position uint64, writes []*call) {
	stored := l.getStatesAt(key, math.MaxUint64)
	next := transition{position: position, states: slices.Clip(stored)}
	for _, write := range writes {
		if position > write.earlierPositions[getShard(key)] {
			next.states = write.Request.applyToStates(next.states, stored)
			next.canBeInsert = next.canBeInsert || write.Request.Operation == Insert
		}
	}
	if len(next.states) > len(stored) || next.canBeInsert {
		l.addTransition(key, next)
	}
}

// getTransitions returns the transition that holds at position start, and the later ones through position end.
func (l *replayedLog) getTransitions(key string, start, end uint64) []transition {
	transitions := l.transitions[key]
	if transitions == nil {
		return initialTransitions
	}
	countThrough := func(position uint64) int {
		return sort.Search(len(transitions), func(index int) bool { return transitions[index].position > position })
	}
	return transitions[countThrough(start)-1 : countThrough(max(start, end))]
}

func (l *replayedLog) getStatesAt(key string, position uint64) []Attributes {
	return l.getTransitions(key, position, position)[0].states
}

// getStates returns the states that key can have in a view.
func (l *replayedLog) getStates(key string, view *positions) []Attributes {
	return l.getStatesAt(key, view[getShard(key)])
}

// canHaveState reports whether key can have a state that satisfies predicate at a position from start through end.
func (l *replayedLog) canHaveState(key string, start, end uint64, predicate func(Attributes) bool) bool {
	return slices.ContainsFunc(l.getTransitions(key, start, end), func(t transition) bool { return slices.ContainsFunc(t.states, predicate) })
}
