package leadership

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	sampleInterval = 100 * time.Millisecond
	normalLatency  = 10 * time.Millisecond
	nodeBytes      = 1 << 20
	onsetTime      = time.Minute
)

// modelCluster is three nodes that exchange reports once per sample.
type modelCluster struct {
	now       time.Duration
	detectors [3]SlownessDetector
	// resignationTimes holds the times at which each node resigned.
	resignationTimes [3][]time.Duration
	resignedDuration time.Duration
}

// nodeState is what a node would show in one sample.
type nodeState struct {
	// leaderLatency applies while the node leads.
	leaderLatency                time.Duration
	follower                     FollowerSample
	isReplaying, hasOtherBacklog bool
}

func buildState(latency time.Duration) nodeState {
	return nodeState{leaderLatency: latency, follower: FollowerSample{MaxLatency: latency}}
}

func (c *modelCluster) countResigned() (count int) {
	for index := range c.detectors {
		if c.detectors[index].phase == Resigned {
			count++
		}
	}
	return count
}

// runModel gives every node the normal state until onsetTime, and then that of getState, with log-normal noise.
func runModel(t *testing.T, duration time.Duration, getState func(c *modelCluster, index int) nodeState) *modelCluster {
	c, random, previousCount := &modelCluster{}, rand.New(rand.NewPCG(1, 0)), 0
	for index := range c.detectors {
		c.detectors[index].Name = fmt.Sprint(index)
	}
	for c.now = sampleInterval; c.now < onsetTime+duration; c.now += sampleInterval {
		var states [3]nodeState
		for index := range states {
			if states[index] = buildState(normalLatency); c.now >= onsetTime {
				states[index] = getState(c, index)
			}
		}
		for index, state := range states {
			d := &c.detectors[index]
			if d.phase != Resigned {
				latency := time.Duration(float64(state.leaderLatency) * math.Exp(0.3*random.NormFloat64()))
				d.AddWrites(latency, nodeBytes)
				d.ReportSuccessor()
			}
			var peers []PeerReport
			for _, peer := range []*SlownessDetector{&c.detectors[(index+1)%3], &c.detectors[(index+2)%3]} {
				report := PeerReport{Load: peer.sumWindow(), Claim: peer.getClaim(), HasOtherBacklog: state.hasOtherBacklog}
				if peer.phase != Resigned {
					report.Follower = state.follower
				}
				peers = append(peers, report)
			}
			if d.CloseSample(c.now, sampleInterval, state.isReplaying, peers) && d.phase == Resigned {
				c.resignationTimes[index] = append(c.resignationTimes[index], c.now-onsetTime)
			}
		}
		// A node that is preempted learns of it within one sample.
		require.LessOrEqual(t, min(c.countResigned(), previousCount), 1)
		previousCount = c.countResigned()
		c.resignedDuration += sampleInterval * time.Duration(c.countResigned())
	}
	return c
}

func (c *modelCluster) countResignations() int {
	return len(c.resignationTimes[0]) + len(c.resignationTimes[1]) + len(c.resignationTimes[2])
}

func TestSlowNodeResignsOnceAndReturnsAfterItsFault(t *testing.T) {
	const faultDuration = 10 * time.Minute
	for name, getSlowState := range map[string]func(now time.Duration) nodeState{
		"late": func(time.Duration) nodeState { return buildState(normalLatency + 60*time.Millisecond) },
		"periodic stall": func(now time.Duration) nodeState {
			if now%(4*sampleInterval) == 0 {
				return buildState(100 * time.Millisecond)
			}
			return buildState(normalLatency)
		},
		"link too slow for a follower": func(time.Duration) nodeState {
			return nodeState{leaderLatency: time.Second, follower: FollowerSample{HasBacklog: true}}
		},
	} {
		c := runModel(t, 2*faultDuration, func(c *modelCluster, index int) nodeState {
			if index == 1 && c.now < onsetTime+faultDuration {
				return getSlowState(c.now)
			}
			return buildState(normalLatency)
		})
		require.Equal(t, 1, c.countResignations(), name)
		require.LessOrEqual(t, c.resignationTimes[1][0], 500*time.Millisecond, name)
		require.InDelta(t, faultDuration+quietDuration, c.resignedDuration, float64(time.Second), name)
	}
}

func TestNoNodeResignsWithoutBeingTheSlowOne(t *testing.T) {
	buildSlowIf := func(isSlow bool) nodeState {
		if isSlow {
			return buildState(300 * time.Millisecond)
		}
		return buildState(normalLatency)
	}
	for name, getState := range map[string]func(c *modelCluster, index int) nodeState{
		"all fast":      func(*modelCluster, int) nodeState { return buildSlowIf(false) },
		"all slow":      func(*modelCluster, int) nodeState { return buildSlowIf(true) },
		"one fast":      func(_ *modelCluster, index int) nodeState { return buildSlowIf(index != 0) },
		"shared stalls": func(c *modelCluster, _ int) nodeState { return buildSlowIf(c.now%(4*sampleInterval) == 0) },
		"rare stalls": func(c *modelCluster, index int) nodeState {
			return buildSlowIf(index == 0 && c.now%(5*time.Second) < 2*sampleInterval)
		},
		"replaying": func(_ *modelCluster, index int) nodeState {
			return nodeState{leaderLatency: normalLatency + time.Duration(index/2)*80*time.Millisecond, isReplaying: true}
		},
		"another node is out": func(_ *modelCluster, index int) nodeState {
			return nodeState{leaderLatency: buildSlowIf(index == 0).leaderLatency, hasOtherBacklog: true}
		},
		"last to work off a shared backlog": func(c *modelCluster, index int) nodeState {
			if c.now%time.Minute < time.Second || index == 0 && c.now%time.Minute < 20*time.Second {
				return buildState(time.Second)
			}
			return buildState(normalLatency)
		},
		"catching up": func(_ *modelCluster, index int) nodeState {
			return nodeState{leaderLatency: normalLatency, follower: FollowerSample{MaxLatency: time.Second, HasBacklog: true}}
		},
	} {
		require.Zero(t, runModel(t, 10*time.Minute, getState).countResignations(), name)
	}
}

func TestNodeThatIsSlowOnlyAsALeaderIsTriedLessAndLessOften(t *testing.T) {
	c := runModel(t, 10*time.Minute, func(_ *modelCluster, index int) nodeState {
		state := buildState(normalLatency)
		if index == 2 {
			state.leaderLatency = 300 * time.Millisecond
		}
		return state
	})
	require.Len(t, c.resignationTimes[2], 4)
}

// In a saturated cluster one leader holds the queue. Without it another does.
func TestSaturatedClusterRollsBackAndDoesNotChaseItsQueue(t *testing.T) {
	const duration = 10 * time.Minute
	c := runModel(t, duration, func(c *modelCluster, index int) nodeState {
		queueIndex, state := int(c.now/(7*time.Second))%3, buildState(normalLatency)
		if c.detectors[queueIndex].phase == Resigned {
			queueIndex = (queueIndex + 1) % 3
		}
		if index == queueIndex {
			state.leaderLatency = time.Second
		}
		return state
	})
	require.Positive(t, c.resignedDuration)
	require.Less(t, c.resignedDuration, duration/30)
}

func TestMuchSlowerNodeTakesOverTheClaim(t *testing.T) {
	c := runModel(t, time.Minute, func(c *modelCluster, index int) nodeState {
		if c.now < onsetTime+time.Duration(index)*10*time.Second {
			return buildState(normalLatency)
		}
		return buildState([]time.Duration{100 * time.Millisecond, time.Second, normalLatency}[index])
	})
	require.Len(t, c.resignationTimes[0], 1)
	require.Len(t, c.resignationTimes[1], 1)
	require.Less(t, c.resignationTimes[1][0], 11*time.Second)
	require.Equal(t, Resigned, c.detectors[1].phase)
}

func TestStallsOfAPeerCauseNoRollback(t *testing.T) {
	c := runModel(t, time.Minute, func(c *modelCluster, index int) nodeState {
		if index == 1 && c.now > onsetTime+time.Second && c.now%(4*sampleInterval) == 0 {
			return nodeState{leaderLatency: 100 * time.Millisecond}
		}
		return buildState([]time.Duration{200 * time.Millisecond, normalLatency, normalLatency}[index])
	})
	require.Equal(t, 1, c.countResignations())
	require.Greater(t, c.resignedDuration, 59*time.Second)
}

func TestOnlyTheFirstOfTwoEqualClaimsStands(t *testing.T) {
	for node, expected := range map[string]Phase{"a": Leading, "b": Resigned, "c": Resigned} {
		d := &SlownessDetector{Name: "b"}
		d.resign(sampleInterval, time.Second)
		d.CloseSample(sampleInterval, sampleInterval, false, []PeerReport{{Claim: Claim{node, time.Second}}})
		require.Equal(t, expected, d.phase, node)
	}
}

func TestIdlePeerIsNoEvidence(t *testing.T) {
	d := &SlownessDetector{window: [windowSampleCount]Load{{CommittedBytes: 100 * nodeBytes}}}
	for peerBytes, expected := range map[int64]bool{0: false, nodeBytes: false, 50 * nodeBytes: true} {
		latency, _ := d.getPeerLatencies([]PeerReport{{Load: Load{MaxLatency: time.Millisecond, CommittedBytes: peerBytes}}})
		require.Equal(t, expected, latency > 0)
	}
}

// The peers roll a resignation back for the standing latency, but compare the maximum to find a slow node.
func TestWaitForReplicasRaisesOnlyTheStandingLatency(t *testing.T) {
	const interval, latency, queueAge = 100 * time.Millisecond, 10 * time.Millisecond, time.Second
	var detector SlownessDetector
	for index := range time.Duration(windowSampleCount) {
		detector.AddWrites(latency, 1)
		detector.AddQueueAge(queueAge)
		detector.CloseSample((index+1)*interval, interval, false, nil)
	}
	load, _, _ := detector.GetState()
	require.Equal(t, Load{MaxLatency: latency, StandingLatency: queueAge, CommittedBytes: windowSampleCount}, load)
}

func TestArrivalDelayBesideFastCommitsCountsOnlyIfThePeersSeeASlowFollower(t *testing.T) {
	for follower, isSlow := range map[FollowerSample]bool{{HasBacklog: true}: true, {MaxLatency: 4 * normalLatency}: true, {MaxLatency: normalLatency}: false} {
		c := runModel(t, time.Minute, func(c *modelCluster, index int) nodeState {
			if index != 1 {
				return buildState(normalLatency)
			}
			c.detectors[index].AddArrival(300*time.Millisecond, nodeBytes)
			return nodeState{leaderLatency: normalLatency, follower: follower}
		})
		require.Equal(t, isSlow, c.countResignations() > 0, "%+v", follower)
	}
}

// The node's link holds back the peers' reports, and its commits stay just below the threshold.
func TestSlowCommitsConfirmAnArrivalDelay(t *testing.T) {
	detector := SlownessDetector{Name: "a"}
	report := PeerReport{Load: Load{MaxLatency: normalLatency, CommittedBytes: nodeBytes}, Follower: FollowerSample{MaxLatency: normalLatency}}
	for now := sampleInterval; now <= 2*sampleInterval+minSlowDuration; now += sampleInterval {
		detector.AddWrites(normalLatency+latencyMargin, nodeBytes)
		detector.AddArrival(300*time.Millisecond, nodeBytes)
		detector.ReportSuccessor()
		detector.CloseSample(now, sampleInterval, false, []PeerReport{report, report})
	}
	require.Equal(t, Resigned, detector.phase)
}

// The fullest node's latency rises before that of its peers.
func TestSlowSamplesThatAnOverloadExplainsCauseNoResignation(t *testing.T) {
	detector, now := SlownessDetector{Name: "a"}, time.Duration(0)
	addSamples := func(sampleCount int, latency, peerLatency time.Duration) Phase {
		peer := PeerReport{Load: Load{MaxLatency: peerLatency, StandingLatency: peerLatency, CommittedBytes: nodeBytes}}
		for range sampleCount {
			now += sampleInterval
			detector.AddWrites(latency, nodeBytes)
			detector.ReportSuccessor()
			detector.CloseSample(now, sampleInterval, false, []PeerReport{peer, peer})
		}
		return detector.phase
	}
	const sharedLatency = overloadLatency + normalLatency
	addSamples(10, normalLatency, normalLatency)
	addSamples(2, sharedLatency, normalLatency)
	addSamples(3, sharedLatency, sharedLatency)
	require.Equal(t, Leading, addSamples(1, 3*sharedLatency, sharedLatency))
	require.Equal(t, Resigned, addSamples(4, 3*sharedLatency, sharedLatency))
}
