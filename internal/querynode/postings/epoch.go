package postings

import "sync"

// readerEpochs lets one writer wait for the readers that began before a point in time, without delaying later ones.
type readerEpochs struct {
	mutex    sync.Mutex
	current  *sync.WaitGroup
	isClosed bool
}

// beginRead returns nil after close. Otherwise the reader calls Done on the result when it has finished.
func (e *readerEpochs) beginRead() *sync.WaitGroup {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isClosed {
		return nil
	}
	if e.current == nil {
		e.current = new(sync.WaitGroup)
	}
	e.current.Add(1)
	return e.current
}

// waitForReaders returns once every read that began before the call has finished. Calls must be serial.
func (e *readerEpochs) waitForReaders() {
	e.mutex.Lock()
	previous := e.current
	e.current = nil
	e.mutex.Unlock()
	if previous != nil {
		previous.Wait()
	}
}

// close refuses further reads, and waits for the running ones.
func (e *readerEpochs) close() {
	e.mutex.Lock()
	e.isClosed = true
	e.mutex.Unlock()
	e.waitForReaders()
}
