package main

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	pauseDuration = 3 * time.Second
	// maxBacklogDuration is also the timeout of a call during a pause.
	maxBacklogDuration = 30 * time.Second
	// A backlog is gone once it is shorter than normalBacklog of the load.
	normalBacklog = 200 * time.Millisecond
)

func signalNodes(signal syscall.Signal) (err error) {
	for field := range strings.FieldsSeq(*nodeProcessIDs) {
		processID, parseErr := strconv.Atoi(field)
		if parseErr != nil || processID <= 0 {
			return fmt.Errorf("-node-pids has %q, expected a positive process ID", field)
		}
		err = errors.Join(err, syscall.Kill(processID, signal))
	}
	return err
}

// runPause pauses all nodes under a load of callsPerSecond, and returns the goodput until the backlog is gone.
func runPause(call callFunc, callsPerSecond float64) (goodput float64, details string, _ error) {
	var pendingCount, successCount, failureCount atomic.Int64
	var isDone atomic.Bool
	var calls sync.WaitGroup
	defer calls.Wait()
	defer isDone.Store(true)
	calls.Go(func() {
		for nextTime := time.Now(); !isDone.Load(); nextTime = nextTime.Add(time.Duration(float64(time.Second) / callsPerSecond)) {
			time.Sleep(time.Until(nextTime))
			pendingCount.Add(1)
			calls.Go(func() {
				defer pendingCount.Add(-1)
				ctx, cancel := context.WithTimeout(context.Background(), maxBacklogDuration)
				defer cancel()
				if call(ctx) == nil {
					successCount.Add(1)
				} else {
					failureCount.Add(1)
				}
			})
		}
	})
	time.Sleep(2 * time.Second)
	err := signalNodes(syscall.SIGSTOP)
	time.Sleep(pauseDuration)
	if err = errors.Join(err, signalNodes(syscall.SIGCONT)); err != nil {
		return 0, "", err
	}
	resumeTime, startCount := time.Now(), successCount.Load()
	for float64(pendingCount.Load()) > normalBacklog.Seconds()*callsPerSecond && time.Since(resumeTime) < maxBacklogDuration {
		time.Sleep(50 * time.Millisecond)
	}
	seconds := time.Since(resumeTime).Seconds()
	return float64(successCount.Load()-startCount) / seconds, fmt.Sprintf("%d failed, backlog of %.1f s", failureCount.Load(), seconds), nil
}
