package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

// mirrorProcess is `veclog mirror` in a process of its own, so that its CPU time can be measured.
type mirrorProcess struct {
	metricsAddress string
	admin          adminClient
	// stop kills the process and waits for its exit.
	stop func()
}

func startMirrorProcess(ctx context.Context, config ClusterConfig, source *target, standby *cluster) (_ *mirrorProcess, err error) {
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	words := []string{
		config.Binary, "mirror", source.collection, source.collection, "--metrics-address", "127.0.0.1:0",
		"--address", strings.Join(source.cluster.addresses, ","), "--target-address", strings.Join(standby.addresses, ","),
	}
	if config.ServerCPUs != "" {
		words = append([]string{"taskset", "-c", config.ServerCPUs}, words...)
	}
	ctx, cancel := context.WithCancel(ctx)
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	output, err := command.StderrPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		cancel()
		return nil, err
	}
	lines, exited := bufio.NewScanner(output), make(chan struct{})
	lines.Scan()
	firstLine := lines.Text()
	go func() {
		defer close(exited)
		for lines.Scan() {
			fmt.Fprintln(source.progress, "mirror:", lines.Text())
		}
		_ = command.Wait() // A failure has been printed, and ends the next readMetrics.
	}()
	p := &mirrorProcess{admin: standby.adminClient, stop: func() { cancel(); <-exited }}
	if _, p.metricsAddress, _ = strings.Cut(firstLine, `"serving metrics" address=`); p.metricsAddress == "" {
		p.stop()
		return nil, fmt.Errorf("start the mirror: %s", firstLine)
	}
	return p, nil
}

// readMetrics omits the lag until the mirror has caught up.
func (p *mirrorProcess) readMetrics(ctx context.Context) (map[string]float64, error) {
	if metrics := p.admin.scrapeNode(ctx, p.metricsAddress).Metrics; metrics != nil {
		return metrics, nil
	}
	return nil, errors.New("the mirror serves no metrics")
}

// waitUntilCaughtUp returns the metrics once the target has every write that was acknowledged before the call.
func (p *mirrorProcess) waitUntilCaughtUp(ctx context.Context) (map[string]float64, error) {
	for startTime := time.Now(); ; {
		elapsed := time.Since(startTime)
		metrics, err := p.readMetrics(ctx)
		if lagSeconds, hasLag := metrics[mirrorLagMetric]; err != nil || hasLag && lagSeconds < elapsed.Seconds() {
			return metrics, err
		}
		if err := wait.Sleep(ctx, lagSampleInterval); err != nil {
			return nil, err
		}
	}
}
