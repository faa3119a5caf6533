// Package test holds the tests that run real clusters. docs/testing.md describes them.
package test

import (
	"os"
	"testing"

	"github.com/gunnarsen-visual/veclog/test/harness"
)

func TestMain(m *testing.M) {
	os.Exit(harness.RunTests(m))
}
