package simulation

import (
	"errors"
	"time"

	"github.com/gunnarsen-visual/veclog/test/simulation/harness"
)

const (
	requestTimeout = 2 * time.Second
	// maxFaultDuration bounds pauses and the delay of a request, so that the phase without faults is longer than they are.
	maxFaultDuration = 90 * time.Second
)

var (
	errTimeout = errors.New("request timed out")
	errCrashed = errors.New("process has crashed")
)

// process is one incarnation of a node. It can be paused, and it can crash.
type process struct {
	*cluster
	isCrashed  bool
	resumeTime time.Duration
}

func (p *process) waitWhilePaused() {
	for p.Now < p.resumeTime {
		p.Sleep(p.resumeTime - p.Now)
	}
}

// scheduleHandler runs handle after delay and after any pause, unless the process has crashed.
func (p *process) scheduleHandler(delay time.Duration, handle func()) {
	p.ScheduleEvent(delay, func() {
		switch {
		case p.isCrashed:
		case p.Now < p.resumeTime:
			p.scheduleHandler(p.resumeTime-p.Now, handle)
		default:
			handle()
		}
	})
}

// callServer is a remote call from a task. execute runs at the server: once, never, or long after
// the caller has timed out or crashed. If it runs and the caller cannot know, ambiguousBranch is recorded.
func (p *process) callServer(ambiguousBranch harness.Branch, execute func() error) error {
	if p.isCrashed {
		return errCrashed
	}
	err := errTimeout
	if p.DrawFault(p.parameters.requestFailureRate) {
		if ambiguousBranch != noBranch && p.Random.IntN(3) > 0 {
			p.ScheduleEvent(p.DrawDuration([]time.Duration{requestTimeout, maxFaultDuration}[p.Random.IntN(2)]), func() {
				p.RecordBranchIf(execute() == nil, ambiguousBranch)
			})
		}
		p.Sleep(requestTimeout)
	} else {
		p.Sleep(p.drawLatency())
		err = execute()
		p.Sleep(p.drawLatency())
	}
	if p.waitWhilePaused(); p.isCrashed {
		return errCrashed
	}
	return err
}

// readFromServer is callServer for a request without side effects.
func (p *process) readFromServer(execute func() error) error { return p.callServer(noBranch, execute) }
