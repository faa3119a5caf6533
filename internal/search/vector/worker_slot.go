package vector

import "context"

// RunOnWorker calls work once one of the scanner's cores is free, so that other searches share the limit of its
// scans. It fails if ctx ends first.
func (s *Scanner) RunOnWorker(ctx context.Context, work func()) error {
	select {
	case s.workerSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-s.workerSlots }()
	work()
	return nil
}
