package outlier

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	sampleInterval = 100 * time.Millisecond
	groupsPerNode  = 4
	groupBytes     = 1 << 20
)

// latencyModel returns the commit latency of a node that leads groupCount groups, before noise.
type latencyModel func(now time.Duration, nodeIndex, groupCount int) time.Duration

type simulationResult struct {
	transferCount int
	// slowTime is the time for which some leader's latency was at least 100 ms.
	slowTime    time.Duration
	groupCounts []int
}

// simulateHour runs three nodes. A transferred group goes to a much faster node, and returns when its node allows it.
func simulateHour(seed uint64, getLatency latencyModel) simulationResult {
	random, detectors := rand.New(rand.NewPCG(seed, 0)), make([]Detector, 3)
	result := simulationResult{groupCounts: slices.Repeat([]int{groupsPerNode}, len(detectors))}
	counts := result.groupCounts
	transferGroup := func(source, target int) {
		counts[source], counts[target], result.transferCount = counts[source]-1, counts[target]+1, result.transferCount+1
	}
	for now := sampleInterval; now <= time.Hour; now += sampleInterval {
		var maxLatency time.Duration
		for index := range detectors {
			var sample Load
			if latency := getLatency(now, index, counts[index]); counts[index] > 0 {
				maxLatency = max(maxLatency, latency)
				sample = Load{MaxLatency: time.Duration(float64(latency) * math.Exp(0.4*random.NormFloat64())), CommittedBytes: int64(counts[index]) * groupBytes}
			}
			var peers []Load
			for _, peerIndex := range []int{(index + 1) % 3, (index + 2) % 3} {
				load := detectors[peerIndex].GetLoad()
				load.HasReleasedGroups = detectors[peerIndex].IsReturnDelayed(now)
				peers = append(peers, load)
			}
			for range detectors[index].AddSample(now, sample, peers, counts[index]) {
				transferGroup(index, (index+1+slices.IndexFunc(peers, detectors[index].GetLoad().IsFarSlowerThan))%3)
			}
			for counts[index] < groupsPerNode && !detectors[index].IsReturnDelayed(now) {
				transferGroup(slices.Index(counts, slices.Max(counts)), index)
			}
		}
		if maxLatency >= 100*time.Millisecond {
			result.slowTime += sampleInterval
		}
	}
	return result
}

func buildModel(isSlow func(now time.Duration, nodeIndex, groupCount int) bool) latencyModel {
	return func(now time.Duration, nodeIndex, groupCount int) time.Duration {
		if isSlow(now, nodeIndex, groupCount) {
			return 300 * time.Millisecond
		}
		return 8 * time.Millisecond
	}
}

func TestEquallyLoadedNodesKeepTheirGroups(t *testing.T) {
	for name, isSlow := range map[string]func(time.Duration, int, int) bool{
		"fast":          func(time.Duration, int, int) bool { return false },
		"overloaded":    func(time.Duration, int, int) bool { return true },
		"shared stalls": func(now time.Duration, _, _ int) bool { return now%(5*time.Second) < 2*time.Second },
		"isolated stalls": func(now time.Duration, nodeIndex, _ int) bool {
			return nodeIndex == 0 && now%(5*time.Second) < 500*time.Millisecond
		},
	} {
		for seed := range uint64(5) {
			require.Zero(t, simulateHour(seed, buildModel(isSlow)).transferCount, name)
		}
	}
}

func TestSlowNodeReleasesGroupsWithoutFlapping(t *testing.T) {
	for name, test := range map[string]struct {
		isSlow             func(now time.Duration, groupCount int) bool
		expectedGroupCount int
	}{
		"always slow":     {func(time.Duration, int) bool { return true }, 0},
		"frequent stalls": {func(now time.Duration, _ int) bool { return now%time.Second < 400*time.Millisecond }, 0},
		"limited link":    {func(_ time.Duration, groupCount int) bool { return groupCount > 3 }, 3},
		"recovers":        {func(now time.Duration, _ int) bool { return now < 30*time.Minute }, groupsPerNode},
	} {
		result := simulateHour(1, buildModel(func(now time.Duration, nodeIndex, groupCount int) bool {
			return nodeIndex == 0 && test.isSlow(now, groupCount)
		}))
		t.Logf("%s: %d transfers, slow for %s", name, result.transferCount, result.slowTime)
		require.Equal(t, test.expectedGroupCount, result.groupCounts[0], name)
		require.LessOrEqual(t, result.transferCount, 20*groupsPerNode, name)
		require.Less(t, result.slowTime, time.Minute, name)
	}
}

func TestIdlePeerIsNoEvidence(t *testing.T) {
	hot := Load{MaxLatency: time.Second, CommittedBytes: 100 * groupBytes}
	require.False(t, hot.IsFarSlowerThan(Load{}))
	require.False(t, Load{MaxLatency: time.Second}.IsFarSlowerThan(Load{}))
	require.False(t, hot.IsFarSlowerThan(Load{MaxLatency: time.Millisecond, CommittedBytes: groupBytes}))
	require.True(t, hot.IsFarSlowerThan(Load{MaxLatency: time.Millisecond, CommittedBytes: 50 * groupBytes}))
}

func TestOneFastPeerAmongSlowOnesIsNoEvidence(t *testing.T) {
	result := simulateHour(1, buildModel(func(_ time.Duration, nodeIndex, _ int) bool { return nodeIndex != 2 }))
	require.Zero(t, result.transferCount)
}

func TestTransferThatOverloadsTheSuccessorIsRolledBack(t *testing.T) {
	result := simulateHour(1, buildModel(func(now time.Duration, nodeIndex, groupCount int) bool {
		return groupCount > groupsPerNode || nodeIndex == 0 && now < 1500*time.Millisecond
	}))
	require.Equal(t, 2, result.transferCount)
	require.Less(t, result.slowTime, 4*time.Second)
}
