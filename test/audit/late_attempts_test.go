package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/base/faults"
)

const (
	// A proxy holds what one connection sends within holdWindow, and cuts one connection at each holdInterval.
	holdWindow   = 30 * time.Millisecond
	holdInterval = 100 * time.Millisecond
	// minLateDeliveryCount is reached before a run ends.
	minLateDeliveryCount = 20
)

// TestGuaranteesWithLateAttempts delivers requests after their clients have failed over, while gateways lose only the meta nodes.
func TestGuaranteesWithLateAttempts(t *testing.T) {
	duration, seed := getRunParameters(t)
	cluster := startDevCluster(t, "--gateways", "2", "--fault-injection")
	holder := startCallHolder(t, cluster)
	proxy := &holdingProxy{t: t, waitForDelivery: func() { time.Sleep(rand.N(maxFaultDuration)) }}
	cluster.proxyAddress = proxy.listenBefore
	config := Config{Seed: seed}
	events := recordHistory(t, cluster, config, func(*Recorder) error {
		defer startCatalogueRuns(t, cluster, config, min(duration/2, maxCatalogueDuration))()
		deadline := time.Now().Add(duration)
		var group errgroup.Group
		group.Go(func() error {
			for ; time.Now().Before(deadline) || proxy.holdCount.Load() < minLateDeliveryCount; time.Sleep(holdInterval) {
				proxy.isArmed.Store(true)
			}
			proxy.isArmed.Store(false)
			return waitUntil("the held bytes are delivered", func() bool { return proxy.deliveryCount.Load() == proxy.holdCount.Load() })
		})
		group.Go(func() error {
			injector := faultInjector{t, cluster.getNodes("gateway"), rand.New(rand.NewPCG(seed, 0))}
			for time.Now().Before(deadline) {
				if err := injector.partitionFromMetaNodes(cluster.getNodes("meta")); err != nil {
					return err
				}
			}
			return nil
		})
		// The recorder's client libraries neither delete by filter nor set aliases.
		err := errors.Join(holder.checkLateDeleteByFilter(t.Context()), holder.checkLateAliasSwitch(t.Context()))
		return errors.Join(err, group.Wait())
	})
	t.Logf("seed %d; %d late deliveries; %s", seed, proxy.deliveryCount.Load(), SummarizeHistory(events))
}

// heldName is the attribute and the alias whose calls a callHolder holds.
const heldName = "held_name"

// callHolder holds the first attempt of a call until another client has reversed that call.
type callHolder struct {
	proxy           *holdingProxy
	release         chan struct{}
	proxied, direct *client.Client
}

func startCallHolder(t *testing.T, cluster *devCluster) *callHolder {
	h := &callHolder{release: make(chan struct{}, 1)}
	h.proxy = &holdingProxy{t: t, trigger: []byte(heldName), waitForDelivery: func() { <-h.release }}
	t.Cleanup(func() { close(h.release) })
	openClient := func(addresses []string) *client.Client {
		library, err := client.New(client.Config{Addresses: addresses, Timeout: recoveryTimeout})
		require.NoError(t, err)
		t.Cleanup(func() { _ = library.Close() })
		return library
	}
	addresses := cluster.getGatewayFlags("--grpc-address")
	h.direct = openClient(addresses)
	h.proxied = openClient([]string{h.proxy.listenBefore(addresses[0]), h.proxy.listenBefore(addresses[1])})
	for _, name := range []string{"former", "current"} {
		_, err := h.direct.CreateCollection(t.Context(), client.Collection{Name: name, Dimension: 1, Metric: client.L2, ShardCount: 1})
		require.NoError(t, err)
	}
	return h
}

// deliverAfterReversal completes call through a retry, runs reverseCall, and then delivers the first attempt of call.
func (h *callHolder) deliverAfterReversal(call, reverseCall func() error) error {
	expectedCount := h.proxy.deliveryCount.Load() + 1
	h.proxy.isArmed.Store(true)
	err := errors.Join(call(), reverseCall())
	h.release <- struct{}{}
	return errors.Join(err, waitUntil("the held call is delivered", func() bool { return h.proxy.deliveryCount.Load() == expectedCount }))
}

func (h *callHolder) checkLateDeleteByFilter(ctx context.Context) error {
	err := h.deliverAfterReversal(func() error {
		_, err := h.proxied.DeleteByFilter(ctx, "current", "attributes."+heldName+" == true")
		return err
	}, func() error {
		_, err := h.direct.Insert(ctx, "current", []client.Row{{Key: "later", Vector: []float32{1}, Attributes: map[string]any{heldName: true}}})
		return err
	})
	if err != nil {
		return err
	}
	result, err := h.direct.Get(ctx, "current", []string{"later"}, client.WithStrongConsistency())
	if err == nil && len(result.Rows) == 0 {
		return errors.New("a late attempt of a successful delete by filter has deleted a later row")
	}
	return err
}

func (h *callHolder) checkLateAliasSwitch(ctx context.Context) error {
	err := h.deliverAfterReversal(func() error {
		_, err := h.proxied.SetAlias(ctx, heldName, "former")
		return err
	}, func() error {
		_, err := h.direct.SetAlias(ctx, heldName, "current")
		return err
	})
	if err != nil {
		return err
	}
	target, err := h.direct.DescribeCollection(ctx, heldName)
	if err == nil && target.Name != "current" {
		return fmt.Errorf("after a late attempt of a successful SetAlias, the alias names %q, expected \"current\"", target.Name)
	}
	return err
}

func (f faultInjector) partitionFromMetaNodes(metaNodes []*devNode) error {
	time.Sleep(f.drawDuration())
	target, duration := f.nodes[f.random.IntN(len(f.nodes))], time.Duration(f.random.Int64N(int64(maxFaultDuration)))
	logFault(f.t, "partition from the meta nodes", []*devNode{target}, duration)
	var rules []faults.Rule
	for _, node := range metaNodes {
		for _, point := range []string{faults.NetworkSend, faults.NetworkReceive} {
			rules = append(rules, faults.Rule{Point: point, Subject: node.EtcdClientAddress, Action: faults.Hang})
		}
	}
	err := faults.SetRules(f.t.Context(), target.AdminAddress, rules...)
	time.Sleep(duration)
	return errors.Join(err, faults.SetRules(f.t.Context(), target.AdminAddress))
}

// holdingProxy closes a client's connection, and delivers its last bytes to the gateway after waitForDelivery.
type holdingProxy struct {
	t               *testing.T
	waitForDelivery func()
	trigger         []byte
	// isArmed selects the next connection that sends bytes which contain trigger.
	isArmed                  atomic.Bool
	holdCount, deliveryCount atomic.Int64
	mutex                    sync.Mutex
	addresses                map[string]string
}

// listenBefore returns the proxy's address for gatewayAddress.
func (p *holdingProxy) listenBefore(gatewayAddress string) string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.addresses == nil {
		p.addresses = map[string]string{}
	}
	if p.addresses[gatewayAddress] == "" {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(p.t, err)
		p.t.Cleanup(func() { _ = listener.Close() })
		p.addresses[gatewayAddress] = listener.Addr().String()
		go func() {
			for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
				go p.forwardConnection(client, gatewayAddress)
			}
		}()
	}
	return p.addresses[gatewayAddress]
}

func (p *holdingProxy) forwardConnection(client net.Conn, gatewayAddress string) {
	defer client.Close()
	gateway, err := net.Dial("tcp", gatewayAddress)
	if err != nil {
		return
	}
	defer gateway.Close()
	go func() {
		_, _ = io.Copy(client, gateway)
		_ = client.Close()
		_, _ = io.Copy(io.Discard, gateway)
	}()
	buffer := make([]byte, 1<<16)
	for {
		size, err := client.Read(buffer)
		if size > 0 && bytes.Contains(buffer[:size], p.trigger) && p.isArmed.CompareAndSwap(true, false) {
			p.deliverLate(client, gateway, buffer[:size])
			return
		}
		if _, writeErr := gateway.Write(buffer[:size]); cmp.Or(err, writeErr) != nil {
			return
		}
	}
}

func (p *holdingProxy) deliverLate(client, gateway net.Conn, held []byte) {
	p.holdCount.Add(1)
	defer p.deliveryCount.Add(1)
	_ = client.SetReadDeadline(time.Now().Add(holdWindow))
	rest, _ := io.ReadAll(client)
	_ = client.Close()
	p.waitForDelivery()
	_, _ = gateway.Write(append(held, rest...))
	// Closing the connection would cancel the call.
	time.Sleep(time.Second)
}
