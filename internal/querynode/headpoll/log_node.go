package headpoll

import "time"

// Calls to one log node overlap, so that a slow link delays a proof by one round trip and not by two.
const (
	maxReadsInFlight         = 64
	maxConfirmationsInFlight = 5
)

// logNode holds the calls to one log node.
type logNode struct {
	name string
	// readQueue lists, once each and oldest first, the collections that wait for a read. isQueued has the same elements.
	readQueue []*polledCollection
	isQueued  map[*polledCollection]bool
	readCount int

	// proofs are those that the node can confirm, and revoked ones until the next confirmation.
	proofs              []*IdleProof
	confirmationDueTime time.Duration
	confirmationCount   int

	// isUnreachable is true if a call that started after successTime has ended with an error. The node then gets one read for each poll.
	isUnreachable bool
	successTime   time.Duration
}

func (p *poller) getLogNode(name string) *logNode {
	if p.logNodes[name] == nil {
		p.logNodes[name] = &logNode{name: name, isQueued: map[*polledCollection]bool{}}
	}
	return p.logNodes[name]
}

func (n *logNode) queueRead(collection *polledCollection) {
	if !n.isQueued[collection] {
		n.readQueue, n.isQueued[collection] = append(n.readQueue, collection), true
	}
}

func (n *logNode) takeQueuedRead() *polledCollection {
	collection := n.readQueue[0]
	n.readQueue[0], n.readQueue = nil, n.readQueue[1:]
	delete(n.isQueued, collection)
	return collection
}

func (n *logNode) isUnused() bool {
	return len(n.readQueue)+n.readCount+len(n.proofs)+n.confirmationCount == 0
}

// finishCall records the outcome of a call to node. The first error is retried early, because a change of the route to the node causes one.
func (p *poller) finishCall(node *logNode, startTime time.Duration, err error) {
	if err == nil {
		node.isUnreachable, node.successTime = false, p.ReadClock()
		p.startReads(node)
	} else if !node.isUnreachable && startTime >= node.successTime {
		node.isUnreachable, node.confirmationDueTime = true, 0
		p.scheduleRetry()
	}
}
