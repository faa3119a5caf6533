// Command overload measures a cluster's capacity for one kind of call, and then offers multiples of it.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
)

const (
	collectionName                     = "overload"
	batchSize, keyCount                = 100, 400_000
	connectionCount                    = 4
	capacityDuration, recoveryDuration = 5 * time.Second, 5 * time.Second
)

var (
	address     = flag.String("address", "", "gRPC address of a gateway of an empty cluster")
	kind        = flag.String("kind", "insert", "insert, indexed or exact")
	topK        = flag.Int("top-k", 10, "hits per search")
	duration    = flag.Duration("duration", 30*time.Second, "duration of each overload")
	timeout     = flag.Duration("timeout", 2*time.Second, "timeout of a call, including retries")
	dimension   = flag.Int("dimension", 256, "vector dimension")
	shardCount  = flag.Int("shard-count", 24, "shards of the collection")
	callerCount = flag.Int("callers", 200, "closed-loop callers that measure the capacity")
	vectors     [][]float32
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
	plainCall, err := buildPlainCall()
	if err := errors.Join(err, loadCollection(ctx, c)); err != nil {
		return err
	}
	insertRows := func(rowCount int) callFunc {
		return func(ctx context.Context) error {
			_, err := c.Insert(ctx, collectionName, buildRows(rand.IntN(keyCount), rowCount))
			return err
		}
	}
	clientCall := insertRows(batchSize)
	if *kind != "insert" {
		clientCall = func(ctx context.Context) error {
			query := client.Query{Vector: vectors[rand.IntN(keyCount)], TopK: *topK, Exact: *kind == "exact"}
			_, err := c.Search(ctx, collectionName, query, client.WithoutSessionPositions())
			return err
		}
	}
	// The capacity drifts, so each overload is compared with the mean of the measurements before and after it.
	measureCapacity(plainCall)
	capacity := measureCapacity(plainCall)
	for index, call := range []callFunc{plainCall, clientCall} {
		for _, factor := range []float64{2, 10} {
			writes := make(chan *outcomes)
			go func() { writes <- offerLoad(insertRows(1), 20, *duration) }()
			overload, write := offerLoad(call, factor*capacity, *duration), <-writes
			offerLoad(call, capacity/4, recoveryDuration).calls.Wait()
			recovered := offerLoad(call, capacity/4, time.Second)
			for _, phase := range []*outcomes{overload, write, recovered} {
				phase.calls.Wait()
			}
			previousCapacity := capacity
			capacity = measureCapacity(plainCall)
			fmt.Printf("%s %s %2.0fx: capacity %.0f and %.0f/s, goodput %.0f%%, %d refused, %d failed, median success %d ms; p99 ms: success %d, refusal %d, single-row write %d (%d failed), 5 s later %d\n",
				*kind, []string{"plain ", "client"}[index], factor, previousCapacity, capacity, 200*overload.getGoodput()/(previousCapacity+capacity),
				len(overload.refusals), overload.failureCount, getPercentileMillis(overload.successes, 50),
				getPercentileMillis(overload.successes, 99), getPercentileMillis(overload.refusals, 99),
				getPercentileMillis(write.successes, 99), len(write.refusals)+write.failureCount, getPercentileMillis(recovered.successes, 99))
		}
	}
	return nil
}

func generateVectors() [][]float32 {
	values := make([]float32, keyCount**dimension)
	for index := range values {
		values[index] = rand.Float32()
	}
	return slices.Collect(slices.Chunk(values, *dimension))
}

func buildRows(firstKey, rowCount int) []client.Row {
	rows := make([]client.Row, rowCount)
	for index := range rows {
		key := (firstKey + index) % keyCount
		rows[index] = client.Row{Key: strconv.Itoa(key), Vector: vectors[key]}
	}
	return rows
}

func loadCollection(ctx context.Context, c *client.Client) error {
	_, err := c.CreateCollection(ctx, client.Collection{Name: collectionName, Dimension: *dimension, Metric: client.L2, ShardCount: *shardCount})
	for firstKey := 0; firstKey < keyCount && err == nil; firstKey += client.MaxRowCount {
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

// buildPlainCall returns a unary gRPC call without retries. Its requests are encoded in advance.
func buildPlainCall() (_ callFunc, err error) {
	connections, requests := make([]*grpc.ClientConn, connectionCount), make([]codec.Encoded, keyCount/batchSize)
	for index := range connections {
		connections[index], err = grpc.NewClient(*address,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{})))
		if err != nil {
			return nil, err
		}
	}
	for index := range requests {
		if requests[index], err = encodeRequest(index * batchSize); err != nil {
			return nil, err
		}
	}
	return func(ctx context.Context) error {
		connection, request := connections[rand.IntN(len(connections))], requests[rand.IntN(len(requests))]
		if *kind == "insert" {
			return connection.Invoke(ctx, veclogv1.Veclog_Insert_FullMethodName, request, &veclogv1.WriteResponse{})
		}
		return connection.Invoke(ctx, veclogv1.Veclog_Search_FullMethodName, request, &veclogv1.SearchResponse{})
	}, nil
}

func encodeRequest(firstKey int) ([]byte, error) {
	if *kind != "insert" {
		return (&veclogv1.SearchRequest{Collection: collectionName, Vector: vectors[firstKey], TopK: new(uint32(*topK)), Exact: *kind == "exact"}).MarshalVT()
	}
	request := &veclogv1.InsertRequest{Collection: collectionName}
	for _, row := range buildRows(firstKey, batchSize) {
		request.Rows = append(request.Rows, &veclogv1.Row{Key: row.Key, Vector: row.Vector})
	}
	return request.MarshalVT()
}
