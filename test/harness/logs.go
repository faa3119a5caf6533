package harness

import (
	"bytes"
	"os"
	"path/filepath"
	"regexp"

	"github.com/gunnarsen-visual/veclog/internal/base/panics"
)

const (
	logTailLineCount   = 20
	maxCrashReportSize = 8 << 10
)

var crashReportPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|http: panic serving|` + readPanicReport)

const readPanicReport = `msg="` + panics.LogMessage + `"`

// ExpectReadPanics keeps the contained panics of reads from failing the test.
func (c *Cluster) ExpectReadPanics() { c.expectsReadPanics = true }

// findCrashReport returns the start of the first race report or panic in output, or "".
func findCrashReport(output []byte) string {
	match := crashReportPattern.FindIndex(output)
	if match == nil {
		return ""
	}
	return string(output[match[0]:min(len(output), match[0]+maxCrashReportSize)])
}

// checkNodes runs after the cluster has stopped.
func (c *Cluster) checkNodes() {
	outputs := map[string][]byte{}
	for _, node := range c.Nodes() {
		output, err := os.ReadFile(node.LogFile)
		if err != nil {
			c.t.Errorf("read the log of %s: %v", node.Name, err)
		}
		outputs[node.Name] = output
		if c.expectsReadPanics {
			output = bytes.ReplaceAll(output, []byte(readPanicReport), nil)
		}
		if report := findCrashReport(output); report != "" {
			c.t.Errorf("node %s reported:\n%s", node.Name, report)
		}
		if expected := c.expectedExitCounts[node.Name]; node.UnexpectedExitCount != expected {
			c.t.Errorf("node %s exited by itself %d times, expected %d", node.Name, node.UnexpectedExitCount, expected)
		}
	}
	if !c.t.Failed() {
		return
	}
	for _, node := range c.Nodes() {
		lines := bytes.SplitAfter(bytes.TrimSpace(outputs[node.Name]), []byte("\n"))
		c.t.Logf("the log of %s ends with:\n%s", node.Name, bytes.Join(lines[max(0, len(lines)-logTailLineCount):], nil))
		if err := os.WriteFile(filepath.Join(c.t.ArtifactDir(), node.Name+".log"), outputs[node.Name], 0o600); err != nil {
			c.t.Logf("save the log of %s: %v", node.Name, err)
		}
	}
}
