package clock

import "time"

// BootTime is a reading of a clock that all processes of a machine share until its next boot. It includes suspensions, and cannot be set.
type BootTime struct {
	// BootID is empty if the system has no such clock. Only readings with equal IDs are comparable.
	BootID  string
	Elapsed time.Duration
}
