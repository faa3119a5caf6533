// Command overload measures a cluster's capacity for one kind of call, and then offers multiples of it.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
)

const (
	collectionName   = "overload"
	connectionCount  = 4
	recoveryDuration = 5 * time.Second
)

var (
	address          = flag.String("address", "", "gRPC address of a gateway of an empty cluster")
	httpAddress      = flag.String("http-address", "", "HTTP address of that gateway")
	kind             = flag.String("kind", "insert", "insert, indexed or exact")
	transports       = flag.String("transports", "grpc,client", "callers: grpc and http (inserts only) make plain calls without retries; client is the Go client")
	loads            = flag.String("loads", "2x,10x", "Nx: N times the capacity; N: N closed-loop callers; pause: a pause of -node-pids at 70% of the capacity")
	nodeProcessIDs   = flag.String("node-pids", "", "process IDs of all nodes, separated by white space")
	topK             = flag.Int("top-k", 10, "hits per search")
	duration         = flag.Duration("duration", 30*time.Second, "duration of each overload")
	capacityDuration = flag.Duration("capacity-duration", 5*time.Second, "duration of each measurement of the capacity")
	timeout          = flag.Duration("timeout", 2*time.Second, "timeout of a call, including retries")
	dimension        = flag.Int("dimension", 256, "vector dimension")
	keyCount         = flag.Int("keys", 400_000, "rows of the collection")
	batchSize        = flag.Int("batch-size", 100, "rows per insert")
	shardCount       = flag.Int("shard-count", 24, "shards of the collection")
	sealInterval     = flag.Duration("seal-interval", 0, "seal interval of the collection (0: the default)")
	callerCount      = flag.Int("callers", 200, "closed-loop callers that measure the capacity")
	vectors          [][]float32
)

type callFunc func(context.Context) error

func main() {
	if flag.Parse(); !slices.Contains([]string{"insert", "indexed", "exact"}, *kind) {
		log.Fatalf("-kind is %q, expected insert, indexed or exact", *kind)
	}
	vectors = generateVectors()
	if err := runOverloads(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func runOverloads(ctx context.Context) error {
	c, err := client.New(client.Config{Addresses: []string{*address}, ConnectionsPerGateway: connectionCount})
	if err != nil {
		return err
	}
	defer c.Close()
	if err := loadCollection(ctx, c); err != nil {
		return err
	}
	for transport := range strings.SplitSeq(*transports, ",") {
		buildPlainCall := buildGRPCCall
		if transport == "http" {
			buildPlainCall = buildHTTPCall
		}
		plainCall, err := buildPlainCall()
		if err != nil {
			return err
		}
		call := plainCall
		if transport == "client" {
			call = buildClientCall(c)
		}
		// The capacity drifts, so each overload is compared with the mean of the measurements before and after it.
		measureCapacity(plainCall)
		capacity := measureCapacity(plainCall)
		for load := range strings.SplitSeq(*loads, ",") {
			previousCapacity := capacity
			goodput, details, err := runLoad(load, call, buildClientInsert(c, 1), capacity)
			if err != nil {
				return err
			}
			capacity = measureCapacity(plainCall)
			fmt.Printf("%s %s %s: capacity %.0f and %.0f/s, goodput %.0f%%, %s\n", *kind, transport, load, previousCapacity, capacity, 200*goodput/(previousCapacity+capacity), details)
		}
	}
	return nil
}

// runLoad offers one element of -loads with call, beside a few calls of insertRow.
func runLoad(load string, call, insertRow callFunc, capacity float64) (goodput float64, details string, _ error) {
	if load == "pause" {
		return runPause(call, 0.7*capacity)
	}
	number, isFactor := strings.CutSuffix(load, "x")
	value, err := strconv.ParseFloat(number, 64)
	if err != nil {
		return 0, "", fmt.Errorf("-loads has %q, expected a factor such as 3x, a number of callers, or pause", load)
	}
	writes := make(chan *outcomes)
	go func() { writes <- offerLoad(insertRow, 20, *duration) }()
	var overload *outcomes
	if isFactor {
		overload = offerLoad(call, value*capacity, *duration)
	} else {
		overload = runCallers(call, int(value), *duration)
	}
	write := <-writes
	offerLoad(call, capacity/4, recoveryDuration).calls.Wait()
	recovered := offerLoad(call, capacity/4, time.Second)
	for _, phase := range []*outcomes{overload, write, recovered} {
		phase.calls.Wait()
	}
	return overload.getGoodput(), fmt.Sprintf("%d refused, %d failed, median success %d ms; p99 ms: success %d, refusal %d, single-row write %d (%d failed), 5 s later %d",
		len(overload.refusals), overload.failureCount, getPercentileMillis(overload.successes, 50),
		getPercentileMillis(overload.successes, 99), getPercentileMillis(overload.refusals, 99),
		getPercentileMillis(write.successes, 99), len(write.refusals)+write.failureCount, getPercentileMillis(recovered.successes, 99)), nil
}

func generateVectors() [][]float32 {
	values := make([]float32, *keyCount**dimension)
	for index := range values {
		values[index] = rand.Float32()
	}
	return slices.Collect(slices.Chunk(values, *dimension))
}

func buildRows(firstKey, rowCount int) []client.Row {
	rows := make([]client.Row, rowCount)
	for index := range rows {
		key := (firstKey + index) % *keyCount
		rows[index] = client.Row{Key: strconv.Itoa(key), Vector: vectors[key]}
	}
	return rows
}

func loadCollection(ctx context.Context, c *client.Client) error {
	_, err := c.CreateCollection(ctx, client.Collection{Name: collectionName, Dimension: *dimension, Metric: client.L2, ShardCount: *shardCount, SealInterval: *sealInterval})
	for firstKey := 0; firstKey < *keyCount && err == nil; firstKey += client.MaxRowCount {
		_, err = c.Insert(ctx, collectionName, buildRows(firstKey, client.MaxRowCount))
	}
	if err == nil {
		_, err = c.Flush(ctx, collectionName)
	}
	if err != nil || *kind != "indexed" {
		return err
	}
	index, err := c.CreateIndex(ctx, collectionName, client.IndexOptions{})
	for ; err == nil && index.State != client.IndexReady; time.Sleep(time.Second) {
		index, err = c.DescribeIndex(ctx, collectionName)
	}
	return err
}
