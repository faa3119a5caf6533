package logcluster

import (
	"cmp"
	"slices"
	"time"
)

const bandwidthStep = time.Millisecond

// port is one direction of an endpoint's link.
type port struct {
	// bytesPerSecond is 0 for an unlimited link.
	bytesPerSecond float64
	extraDelay     time.Duration
	// saturatedDuration is the time since the port last had spare capacity.
	saturatedDuration time.Duration
	// remainingBytes and remainingWeight are what the current step has yet to share, and among which flows.
	remainingBytes, remainingWeight float64
}

// flow is one direction of a connection.
type flow struct {
	source, destination *port
	// weight models the unequal shares that TCP gives its connections.
	weight      float64
	messages    []unsentMessage
	unsentBytes float64
	// arrivalTime is when the last sent message arrives.
	arrivalTime time.Duration
}

type unsentMessage struct {
	remainingBytes float64
	// send receives the delay of the ports.
	send func(delay time.Duration)
}

// bandwidthModel shares each port among its flows, by weight and as far as they have bytes to send.
type bandwidthModel struct {
	egress, ingress [maxEndpointCount]port
	// maxQueueDelay is the delay that the queue of a saturated port reaches.
	maxQueueDelay time.Duration
	activeFlows   []*flow
	// stalledPath holds the source and the destination between which nothing passes.
	stalledPath [2]*port
}

func (b *bandwidthModel) queueMessage(f *flow, size int, send func(delay time.Duration)) {
	const headerBytes = 100
	if len(f.messages) == 0 {
		b.activeFlows = append(b.activeFlows, f)
	}
	f.messages, f.unsentBytes = append(f.messages, unsentMessage{float64(size + headerBytes), send}), f.unsentBytes+float64(size+headerBytes)
}

func (p *port) getShare(f *flow) float64 {
	if p.bytesPerSecond == 0 {
		return f.unsentBytes + 1
	}
	return p.remainingBytes * min(f.weight/p.remainingWeight, 1)
}

func (b *bandwidthModel) getDelay(p *port) time.Duration {
	return p.extraDelay + min(p.saturatedDuration/2, b.maxQueueDelay)
}

// advance must be called once per bandwidthStep.
func (b *bandwidthModel) advance() {
	for _, ports := range []*[maxEndpointCount]port{&b.egress, &b.ingress} {
		for index := range ports {
			p := &ports[index]
			if p.saturatedDuration += bandwidthStep; p.bytesPerSecond == 0 || p.remainingBytes >= 1 {
				p.saturatedDuration = 0
			}
			p.remainingBytes, p.remainingWeight = p.bytesPerSecond*bandwidthStep.Seconds(), 0
		}
	}
	for _, f := range b.activeFlows {
		f.source.remainingWeight += f.weight
		f.destination.remainingWeight += f.weight
	}
	// The flows that need less than their share come first, and leave the rest to the others.
	slices.SortStableFunc(b.activeFlows, func(x, y *flow) int { return cmp.Compare(x.unsentBytes/x.weight, y.unsentBytes/y.weight) })
	for _, f := range b.activeFlows {
		sentBytes := 0.0
		if b.stalledPath != [2]*port{f.source, f.destination} {
			sentBytes = b.sendBytes(f, min(f.source.getShare(f), f.destination.getShare(f)))
		}
		for _, p := range []*port{f.source, f.destination} {
			p.remainingBytes, p.remainingWeight = p.remainingBytes-sentBytes, p.remainingWeight-f.weight
		}
	}
	b.activeFlows = slices.DeleteFunc(b.activeFlows, func(f *flow) bool { return len(f.messages) == 0 })
}

func (b *bandwidthModel) sendBytes(f *flow, maxBytes float64) (sentBytes float64) {
	for len(f.messages) > 0 && sentBytes+f.messages[0].remainingBytes <= maxBytes {
		sentBytes += f.messages[0].remainingBytes
		f.messages[0].send(b.getDelay(f.source) + b.getDelay(f.destination))
		f.messages[0], f.messages = unsentMessage{}, f.messages[1:]
	}
	if len(f.messages) == 0 {
		f.unsentBytes = 0
		return sentBytes
	}
	f.messages[0].remainingBytes -= maxBytes - sentBytes
	f.unsentBytes -= maxBytes
	return maxBytes
}
