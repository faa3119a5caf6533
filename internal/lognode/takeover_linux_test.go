package lognode

import (
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

// forwardConnections imitates a DNS name: a change of targetAddress affects only new connections.
func forwardConnections(listener net.Listener, targetAddress *atomic.Pointer[string]) {
	for {
		incoming, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer incoming.Close()
			outgoing, err := net.Dial("tcp", *targetAddress.Load())
			if err != nil {
				return
			}
			go func() {
				defer outgoing.Close()
				_, _ = io.Copy(outgoing, incoming)
			}()
			_, _ = io.Copy(incoming, outgoing)
		}()
	}
}

// The replaced process reaches its peers, but not the meta nodes, so it keeps running.
func TestSuccessorAtTheSameAddressGetsReplicas(t *testing.T) {
	c := startTestCluster(t, 2, nil)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var targetAddress atomic.Pointer[string]
	targetAddress.Store(new(string))
	go forwardConnections(listener, &targetAddress)
	startProcess := func(host string) *testNode {
		n := &testNode{name: "log-2", directory: t.TempDir(), advertiseAddress: listener.Addr().String()}
		n.listenAddress = fmt.Sprintf("%s:%d", host, listener.Addr().(*net.TCPAddr).Port)
		targetAddress.Store(&n.listenAddress)
		t.Cleanup(func() { c.killNode(n) })
		c.startNode(n)
		return n
	}
	replaced := startProcess("127.0.0.2")
	c.nodes = append(c.nodes, replaced)
	c.waitUntilReady(replaced)
	collection := c.createCollection(1, 1)
	c.appendWrite(collection, newWrite(0, "first"))
	c.waitUntil("the first process has a replica", func() bool { return c.getMetric(replaced, "veclog_log_replicas") == 1 })
	replaced.runtime.Faults.SetRules(faults.Rule{Point: "network.", Subject: c.meta.Endpoints[0], Action: faults.Fail})
	c.waitUntil("the lease expires", func() bool { return !c.meta.Catalog.GetState().LiveNodes[replaced.name] })

	successor := startProcess("127.0.0.3")
	c.waitUntil("the successor has a replica", func() bool { return c.getMetric(successor, "veclog_log_replicas") == 1 })
	c.waitUntilReady(successor)
	require.EqualValues(t, 2, c.appendWrite(collection, newWrite(0, "second")))
	replaced.runtime.Faults.SetRules()
	c.requireReplacedExit(replaced)
}
