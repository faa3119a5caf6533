package test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/test/harness"
)

var dnsCacheDuration = flag.Duration("dns-cache-duration", 2*time.Second, "how long a restarted pod's name keeps its old address")

// podScript gives a node its own hosts file, and no other source of names.
const podScript = `mount --bind "$0/hosts" /etc/hosts && mount --bind "$0/nsswitch.conf" /etc/nsswitch.conf && exec "$@"`

// pod is a node that has a new loopback address after each restart.
type pod struct {
	name, role, directory string
	// cachedIP is what the name resolves to in other pods. serviceIP is stable, and serves a gateway's clients.
	ip, cachedIP, serviceIP string
	process                 *exec.Cmd
}

type podCluster struct {
	t *testing.T
	// advertisesIP is true for the manifests' settings, in which only meta nodes advertise a name.
	advertisesIP bool
	objectStore  string
	subnet       string
	ipCount      int
	pods         []*pod
}

func (c *podCluster) allocateIP() string {
	c.ipCount++
	// All addresses have one length, so a hosts file can be overwritten in place.
	return c.subnet + strconv.Itoa(100+c.ipCount)
}

// writeHostsFiles lets each pod resolve its own name to its current address, as Kubernetes does.
func (c *podCluster) writeHostsFiles() {
	for _, reader := range c.pods {
		var hosts []byte
		for _, p := range c.pods {
			hosts = fmt.Appendf(hosts, "%s %s.test\n", map[bool]string{true: p.ip, false: p.cachedIP}[p == reader], p.name)
		}
		file, err := os.OpenFile(filepath.Join(reader.directory, "hosts"), os.O_WRONLY|os.O_CREATE, 0o600)
		require.NoError(c.t, err)
		_, err = file.Write(hosts)
		require.NoError(c.t, err)
		require.NoError(c.t, file.Close())
		// A write changes the modification time before the data, and Go caches the file until that time changes.
		require.NoError(c.t, os.Chtimes(file.Name(), time.Time{}, time.Now()))
	}
}

func (c *podCluster) isNameAdvertised(p *pod) bool { return !c.advertisesIP || p.role == "meta" }

func (c *podCluster) newCommand(p *pod, arguments ...string) *exec.Cmd {
	prefix := []string{"--map-root-user", "--mount", "sh", "-c", podScript, p.directory, harness.GetBinary(c.t)}
	command := exec.CommandContext(c.t.Context(), "unshare", append(prefix, arguments...)...)
	command.Env = append(os.Environ(), "VECLOG_META_ENDPOINTS=meta-0.test:7410,meta-1.test:7410,meta-2.test:7410")
	command.SysProcAttr, command.Stderr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}, c.t.Output()
	return command
}

func (c *podCluster) startPod(p *pod) {
	host := "[" + p.ip + "]"
	if c.isNameAdvertised(p) {
		host = p.name + ".test"
	}
	p.process = c.newCommand(p, append([]string{
		"node", p.role, "--name", p.name, "--data-dir", filepath.Join(p.directory, "data"), "--memory-limit", "1GiB",
		"--listen-address", p.ip + ":7402", "--advertise-address", host + ":7402", "--admin-address", p.ip + ":7403",
	}, map[string][]string{
		"meta":    {"--etcd-client-address", host + ":7410", "--etcd-peer-address", host + ":7411"},
		"query":   {"--object-store", c.objectStore},
		"flush":   {"--object-store", c.objectStore},
		"gateway": {"--http-address", p.serviceIP + ":7400", "--grpc-address", p.serviceIP + ":7401"},
	}[p.role]...)...)
	require.NoError(c.t, p.process.Start())
}

func (p *pod) isReady() bool {
	response, err := (&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}).Get("http://" + p.ip + ":7403/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

func (c *podCluster) waitUntilReady() {
	for _, p := range c.pods {
		harness.WaitUntil(c.t, p.name+" is ready", p.isReady)
	}
}

func startPodCluster(t *testing.T, advertisesIP bool) *podCluster {
	harness.ReserveCores(t)
	// Linux sends the parent-death signal when the thread that forked ends.
	runtime.LockOSThread()
	c := &podCluster{t: t, advertisesIP: advertisesIP, objectStore: "file://" + t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(250), rand.IntN(256))}
	for name := range strings.FieldsSeq("meta-0 meta-1 meta-2 log-0 log-1 log-2 query-0 query-1 flush-0 flush-1 gateway-0 gateway-1") {
		p := &pod{name: name, role: name[:len(name)-2], directory: t.TempDir(), ip: c.allocateIP(), serviceIP: c.allocateIP()}
		p.cachedIP, c.pods = p.ip, append(c.pods, p)
		require.NoError(t, os.WriteFile(filepath.Join(p.directory, "nsswitch.conf"), []byte("hosts: files\n"), 0o600))
	}
	c.writeHostsFiles()
	if err := c.newCommand(c.pods[0], "help").Run(); err != nil {
		t.Skipf("a mount namespace is unavailable: %v", err)
	}
	for _, p := range c.pods {
		c.startPod(p)
		// The end of the test's context kills the process.
		t.Cleanup(func() { _ = p.process.Wait() })
	}
	require.NoError(t, c.newCommand(c.pods[0], "bootstrap").Run())
	c.waitUntilReady()
	return c
}

// restartPods replaces one pod of each role. All but the first get the previous address of another.
func (c *podCluster) restartPods(ordinal int) {
	restarted := slices.DeleteFunc(slices.Clone(c.pods), func(p *pod) bool { return !strings.HasSuffix(p.name, strconv.Itoa(ordinal)) })
	freeIP := c.allocateIP()
	for _, p := range restarted {
		require.NoError(c.t, p.process.Process.Signal(syscall.SIGTERM))
		require.NoError(c.t, p.process.Wait(), p.name)
		p.ip, freeIP = freeIP, p.ip
	}
	c.writeHostsFiles()
	for _, p := range restarted {
		c.startPod(p)
	}
	for expiry := time.Now().Add(*dnsCacheDuration); time.Now().Before(expiry); time.Sleep(100 * time.Millisecond) {
		for _, p := range restarted {
			require.False(c.t, c.isNameAdvertised(p) && p.isReady(), "%s is ready while its name leads elsewhere", p.name)
		}
	}
	for _, p := range restarted {
		p.cachedIP = p.ip
	}
	c.writeHostsFiles()
	c.waitUntilReady()
}

// sendRequests returns the first failure, or the longest time that an insert and its search took.
func sendRequests(ctx, stopped context.Context, api *client.Client) (maxDuration time.Duration, err error) {
	for index := 0; stopped.Err() == nil; index++ {
		start, row := time.Now(), client.Row{Key: strconv.Itoa(index), Vector: []float32{float32(index), 1}}
		if _, err := api.Insert(ctx, "test", []client.Row{row}); err != nil {
			return 0, err
		}
		result, err := api.Search(ctx, "test", client.Query{Vector: row.Vector, TopK: 1})
		if err != nil {
			return 0, err
		}
		if len(result.Hits) != 1 || result.Hits[0].Key != row.Key {
			return 0, fmt.Errorf("the hits are %v, expected key %s", result.Hits, row.Key)
		}
		maxDuration = max(maxDuration, time.Since(start))
		time.Sleep(10 * time.Millisecond)
	}
	return maxDuration, nil
}

func TestRollingRestartBehindStaleNamesFailsNoRequest(t *testing.T) {
	t.Parallel()
	for name, advertisesIP := range map[string]bool{"names": false, "pod IPs": true} {
		t.Run(name, func(t *testing.T) {
			c := startPodCluster(t, advertisesIP)
			api, err := client.New(client.Config{Addresses: []string{c.pods[10].serviceIP + ":7401", c.pods[11].serviceIP + ":7401"}})
			require.NoError(t, err)
			defer api.Close()
			_, err = api.CreateCollection(harness.NewContext(t), client.Collection{Name: "test", Dimension: 2, Metric: client.L2, ShardCount: 8, SealInterval: time.Second})
			require.NoError(t, err)

			stopped, stop := context.WithCancel(t.Context())
			defer stop()
			var requests errgroup.Group
			var maxDuration time.Duration
			requests.Go(func() (err error) {
				maxDuration, err = sendRequests(t.Context(), stopped, api)
				return err
			})
			for ordinal := 2; ordinal >= 0; ordinal-- {
				c.restartPods(ordinal)
			}
			stop()
			require.NoError(t, requests.Wait())
			t.Logf("the longest insert and search took %s", maxDuration)
			var lastResult any
			defer func() { t.Logf("the last problems or error of the status: %v", lastResult) }()
			harness.WaitUntil(t, "the cluster is healthy", func() bool {
				status, err := api.GetStatus(t.Context())
				if lastResult = err; err == nil {
					lastResult = status.Problems
				}
				return err == nil && len(status.Problems) == 0
			})
		})
	}
}

func TestRestartScriptFollowsUpgradeOrder(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	fakeKubectl := `#!/bin/sh
case "$*" in
  "-n test get pods"*) echo "${6##*=}-0 ${6##*=}-1" ;;
  "-n test delete"*) echo "$4" >&2 ;;
  "-n test wait --for=condition=Ready"*) echo ready >&2 ;;
esac`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "kubectl"), []byte(fakeKubectl), 0o700))
	command := exec.CommandContext(t.Context(), "../deploy/kubernetes/restart.sh", "-n", "test")
	command.Env = append(os.Environ(), "PATH="+directory+":"+os.Getenv("PATH"))
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	expected := "ready "
	for name := range strings.FieldsSeq("meta-0 meta-1 log-0 log-1 query-0 query-1 flush-0 flush-1 gateway-0 gateway-1") {
		expected += name + " ready "
	}
	require.Equal(t, expected, strings.ReplaceAll(string(output), "\n", " "))
}
