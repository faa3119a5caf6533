package conflict

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/format/record"
)

func makeWrite(sequence uint64, age time.Duration, condition *record.Condition, keyHashes ...uint64) Write {
	return Write{Header: record.WriteHeader{Sequence: sequence, RetryAgeMillis: uint32(age.Milliseconds())}, Condition: condition, KeyHashes: keyHashes}
}

func TestNoWriteAfterTheReadIsMissed(t *testing.T) {
	counts := map[Decision]int{}
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var now time.Duration
		var lastPosition uint64
		lastWrites := map[uint64]uint64{}
		maxKeyCount := 1 + random.IntN(12)
		tracker := New(0, maxKeyCount, now)
		for range 500 {
			now += time.Duration(random.IntN(100)) * time.Millisecond
			if choice := random.IntN(50); choice == 0 || choice < 5 && tracker.Expire(lastPosition, now) {
				tracker = New(lastPosition, maxKeyCount, now)
			}
			write := makeWrite(random.Uint64N(4), time.Duration(random.IntN(300))*time.Millisecond, nil)
			for range random.IntN(3) {
				write.KeyHashes = append(write.KeyHashes, 1+random.Uint64N(20))
			}
			if random.IntN(3) > 0 {
				write.Condition = &record.Condition{
					ReadPosition: lastPosition - min(lastPosition, random.Uint64N(12)), ReserveKeys: random.IntN(2) == 0, SkippedKeyHashes: []uint64{1 + random.Uint64N(20)},
				}
			}
			decision, _ := tracker.Check(write, lastPosition, now)
			if counts[decision]++; decision != Accepted {
				require.False(t, decision == Stale && write.Condition.ReadPosition == lastPosition, "seed %d: a current read was rejected", seed)
				continue
			}
			for hash := range write.visitKeys {
				require.False(t, write.Condition != nil && lastWrites[hash] > write.Condition.ReadPosition, "seed %d: key %d was rewritten", seed, hash)
			}
			tracker.RecordWrite(write, lastPosition, now)
			for _, hash := range write.KeyHashes {
				lastPosition++
				lastWrites[hash] = lastPosition
			}
			require.LessOrEqual(t, len(tracker.current.keys)+len(tracker.previous.keys), 2*maxKeyCount)
		}
	}
	require.Len(t, counts, 3)
}

func TestReservationLetsTheOldestWriteSucceed(t *testing.T) {
	const hotKey = 7
	now, tracker := time.Minute, New(10, 2, 0)
	requireDecision := func(expected Decision, write Write, lastPosition uint64) {
		t.Helper()
		actual, _ := tracker.Check(write, lastPosition, now)
		require.Equal(t, expected, actual)
		if actual == Accepted {
			tracker.RecordWrite(write, lastPosition, now)
		}
	}
	requireDecision(Stale, makeWrite(1, time.Second, &record.Condition{ReadPosition: 9, ReserveKeys: true}, hotKey), 10)
	requireDecision(Reserved, makeWrite(2, 0, nil, hotKey), 10)
	requireDecision(Reserved, makeWrite(3, 0, &record.Condition{ReadPosition: 10}, hotKey), 10)
	// Other keys proceed, and push the read position out of the tracked range.
	requireDecision(Accepted, makeWrite(4, 0, nil, 1, 2, 3, 4, 5, 6), 10)
	requireDecision(Accepted, makeWrite(1, time.Second, &record.Condition{ReadPosition: 10}, hotKey), 16)
	requireDecision(Accepted, makeWrite(2, 0, nil, hotKey), 17)

	requireDecision(Stale, makeWrite(3, 0, &record.Condition{ReadPosition: 10, ReserveKeys: true}, hotKey), 18)
	requireDecision(Accepted, makeWrite(5, time.Second, nil, hotKey), 18)
	requireDecision(Stale, makeWrite(3, 0, &record.Condition{ReadPosition: 18, ReserveKeys: true}, hotKey), 19)
	now += reservationTimeout
	requireDecision(Accepted, makeWrite(6, 0, nil, hotKey), 19)
}

func TestSlowWriteSucceedsBesideInsertsOfItsKey(t *testing.T) {
	const hotKey, insertInterval, maxAttemptCount = 7, 100 * time.Millisecond, 3
	for _, attemptDuration := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, 1500 * time.Millisecond, 12 * time.Second} {
		var lastPosition uint64
		var now time.Duration
		tracker := New(0, 100, now)
		sendWrite := func(write Write) bool {
			tracker.Expire(lastPosition, now)
			decision, _ := tracker.Check(write, lastPosition, now)
			if decision == Accepted {
				tracker.RecordWrite(write, lastPosition, now)
				lastPosition++
			}
			return decision == Accepted
		}
		for attemptCount, isAccepted := 0, false; !isAccepted; attemptCount++ {
			require.Less(t, attemptCount, maxAttemptCount, "an update whose attempts take %s starves", attemptDuration)
			readPosition := lastPosition
			for endTime := now + attemptDuration; now < endTime; {
				now += insertInterval
				sendWrite(makeWrite(2, 0, nil, hotKey))
			}
			isAccepted = sendWrite(makeWrite(1, now, &record.Condition{ReadPosition: readPosition, ReserveKeys: true}, hotKey))
		}
		require.True(t, sendWrite(makeWrite(2, 0, nil, hotKey)), "the key stays reserved after the update")
	}
}

func TestVersionedWriteConflictsOnlyWithHigherVersions(t *testing.T) {
	const key, mirroredKey = 1, 2
	tracker := New(0, 100, 0)
	// The lower version stands for another key with the same hash.
	tracker.RecordWrite(Write{KeyHashes: []uint64{key, key}, Versions: []RowVersion{{5, 1}, {3, 2}}}, 0, 0)
	tracker.RecordWrite(Write{Header: record.WriteHeader{Producer: record.NewMirrorProducerID()}, KeyHashes: []uint64{mirroredKey}}, 2, 0)
	for _, test := range []struct {
		dependency record.Dependency
		// The version 0 selects a skipped row.
		keyHash, version uint64
		expected         Decision
	}{
		{record.ExceedsVersions, key, 6, Accepted},
		{record.ExceedsVersions, key, 5, Stale},
		{record.ExceedsVersions, key, 4, Stale},
		{record.ExceedsVersions, key, 0, Accepted},
		{record.ExceedsVersions, mirroredKey, 6, Stale},
		{record.ExceedsVersions, mirroredKey, 0, Stale},
		{record.KeepsVersions, key, 5, Accepted},
		{record.KeepsVersions, key, 4, Stale},
		{record.KeepsVersions, mirroredKey, 5, Stale},
		{record.DependsOnRows, key, 6, Stale},
		{record.DependsOnRows, key, 0, Stale},
	} {
		write := Write{Condition: &record.Condition{Dependency: test.dependency}, KeyHashes: []uint64{test.keyHash}, Versions: []RowVersion{{version: test.version}}}
		if test.version == 0 {
			write.Condition.SkippedKeyHashes, write.KeyHashes = write.KeyHashes, nil
		}
		decision, _ := tracker.Check(write, 3, 0)
		require.Equal(t, test.expected, decision, "%+v", test)
	}
}

func TestRowIsSkippedOnlyForAVersionOfItsOwnKey(t *testing.T) {
	tracker := New(0, 100, 0)
	tracker.RecordWrite(Write{KeyHashes: []uint64{1, 2}, Versions: []RowVersion{{5, 1}, {5, 2}}}, 0, 0)
	tracker.startGeneration(2, 0)
	tracker.RecordWrite(Write{Header: record.WriteHeader{Producer: record.NewMirrorProducerID()}, KeyHashes: []uint64{2}}, 2, 0)
	// The second key only shares the hash of the first, and a mirror may have lowered the version of the third.
	write := Write{Condition: &record.Condition{Dependency: record.ExceedsVersions}, KeyHashes: []uint64{1, 1, 2}, Versions: []RowVersion{{4, 1}, {4, 9}, {4, 2}}}
	require.Equal(t, []int{0}, tracker.SkipOutdatedRows(&write).RowIndexes)
}
