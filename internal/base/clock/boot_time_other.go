//go:build !linux

package clock

// ReadBootTime returns the zero value, because only Linux identifies its boots.
func ReadBootTime() BootTime { return BootTime{} }
