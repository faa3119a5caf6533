// Package buildinfo identifies the running executable.
package buildinfo

import "runtime/debug"

// GetVersion returns the module version, which the go command derives from the git tag or commit.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
}
