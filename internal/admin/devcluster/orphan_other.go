//go:build !linux

package devcluster

import "os/exec"

func setParentDeathSignal(*exec.Cmd) {}
