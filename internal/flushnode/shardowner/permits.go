package shardowner

import (
	"container/list"
	"slices"
	"sync"
)

const maxPriority = 16

// Permits limits the concurrent jobs of a node's shards. A released permit goes to the waiting shard of the highest
// priority, and among those to the one that has waited longest.
type Permits struct {
	mutex     sync.Mutex
	freeCount int
	// queues holds the waiting requests of each priority. All are empty while freeCount is positive.
	queues [maxPriority + 1]list.List
}

// NewPermits returns count free permits.
func NewPermits(count int) *Permits { return &Permits{freeCount: count} }

// permitRequest is one machine's entry in the queue of one Permits. It is for no particular job, so the
// machine plans from its current manifest once it is woken.
type permitRequest struct {
	permits *Permits
	wake    func()
	// isRenewed is set if the current Poll has asked for the permit.
	isRenewed bool

	// permits.mutex guards the fields below. element is nil unless the request is waiting.
	element   *list.Element
	priority  int
	isGranted bool
}

// tryAcquire takes a free or granted permit, or else leaves the request waiting.
func (r *permitRequest) tryAcquire(priority int) bool {
	p := r.permits
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case r.isGranted:
		r.isGranted = false
		return true
	case p.freeCount > 0:
		p.freeCount--
		return true
	case r.element == nil || r.priority != priority:
		r.dequeueLocked()
		r.priority, r.element = priority, p.queues[priority].PushBack(r)
	}
	return false
}

func (r *permitRequest) dequeueLocked() {
	if r.element != nil {
		r.permits.queues[r.priority].Remove(r.element)
		r.element = nil
	}
}

// cancel passes on a permit that was granted but not taken.
func (r *permitRequest) cancel() {
	r.permits.mutex.Lock()
	r.dequeueLocked()
	isGranted := r.isGranted
	r.isGranted = false
	r.permits.mutex.Unlock()
	if isGranted {
		r.permits.release()
	}
}

func (p *Permits) release() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for priority := maxPriority; priority >= 0; priority-- {
		if front := p.queues[priority].Front(); front != nil {
			request := front.Value.(*permitRequest)
			request.dequeueLocked()
			request.isGranted = true
			request.wake()
			return
		}
	}
	p.freeCount++
}

// tryAcquirePermit returns false if the machine must wait for Config.Wake. A nil permits has no limit.
func (m *Machine) tryAcquirePermit(permits *Permits, priority int) bool {
	if permits == nil {
		return true
	}
	index := slices.IndexFunc(m.permitRequests, func(request *permitRequest) bool { return request.permits == permits })
	if index < 0 {
		index, m.permitRequests = len(m.permitRequests), append(m.permitRequests, &permitRequest{permits: permits, wake: m.config.Wake})
	}
	request := m.permitRequests[index]
	request.isRenewed = !request.tryAcquire(min(max(priority, 0), maxPriority))
	return !request.isRenewed
}

// cancelObsoleteRequests ends the requests that have not been renewed since its last call.
func (m *Machine) cancelObsoleteRequests() {
	m.permitRequests = slices.DeleteFunc(m.permitRequests, func(request *permitRequest) bool {
		isObsolete := !request.isRenewed
		if request.isRenewed = false; isObsolete {
			request.cancel()
		}
		return isObsolete
	})
}
