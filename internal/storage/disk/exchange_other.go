//go:build !linux

package disk

import "errors"

func exchangeFiles(_, _ string) error { return errors.ErrUnsupported }
