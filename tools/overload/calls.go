package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/client"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/codec"
)

func buildClientInsert(c *client.Client, rowCount int) callFunc {
	return func(ctx context.Context) error {
		_, err := c.Insert(ctx, collectionName, buildRows(rand.IntN(*keyCount), rowCount))
		return err
	}
}

func buildClientCall(c *client.Client) callFunc {
	if *kind == "insert" {
		return buildClientInsert(c, *batchSize)
	}
	return func(ctx context.Context) error {
		query := client.Query{Vector: vectors[rand.IntN(*keyCount)], TopK: *topK, Exact: *kind == "exact"}
		_, err := c.Search(ctx, collectionName, query, client.WithoutSessionPositions())
		return err
	}
}

// encodeRequests encodes all requests in advance, so that the generator needs little CPU time.
func encodeRequests(encodeRequest func(firstKey int) ([]byte, error)) (_ [][]byte, err error) {
	requests := make([][]byte, *keyCount / *batchSize)
	for index := 0; index < len(requests) && err == nil; index++ {
		requests[index], err = encodeRequest(index * *batchSize)
	}
	return requests, err
}

// buildGRPCCall returns a unary gRPC call without retries.
func buildGRPCCall() (_ callFunc, err error) {
	connections := make([]*grpc.ClientConn, connectionCount)
	for index := range connections {
		connections[index], err = grpc.NewClient(*address,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(codec.Codec{})))
		if err != nil {
			return nil, err
		}
	}
	requests, err := encodeRequests(encodeProtobufRequest)
	return func(ctx context.Context) error {
		connection, request := connections[rand.IntN(len(connections))], codec.Encoded(requests[rand.IntN(len(requests))])
		if *kind == "insert" {
			return connection.Invoke(ctx, veclogv1.Veclog_Insert_FullMethodName, request, &veclogv1.WriteResponse{})
		}
		return connection.Invoke(ctx, veclogv1.Veclog_Search_FullMethodName, request, &veclogv1.SearchResponse{})
	}, err
}

func encodeProtobufRequest(firstKey int) ([]byte, error) {
	if *kind != "insert" {
		return (&veclogv1.SearchRequest{Collection: collectionName, Vector: vectors[firstKey], TopK: new(uint32(*topK)), Exact: *kind == "exact"}).MarshalVT()
	}
	request := &veclogv1.InsertRequest{Collection: collectionName}
	for _, row := range buildRows(firstKey, *batchSize) {
		request.Rows = append(request.Rows, &veclogv1.Row{Key: row.Key, Vector: row.Vector})
	}
	return request.MarshalVT()
}

// dialWithSmallBuffer limits the send buffer. On loopback that starts at 2.5 MB, and filling it for each refused insert would saturate the generator.
func dialWithSmallBuffer(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return connection, connection.(*net.TCPConn).SetWriteBuffer(64 << 10)
}

// buildHTTPCall returns an HTTP insert without retries. It does not tell the gateway its timeout.
func buildHTTPCall() (callFunc, error) {
	bodies, err := encodeRequests(func(firstKey int) ([]byte, error) {
		var rows []map[string]any
		for _, row := range buildRows(firstKey, *batchSize) {
			rows = append(rows, map[string]any{"key": row.Key, "vector": row.Vector})
		}
		return json.Marshal(map[string]any{"rows": rows})
	})
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: math.MaxInt32, DialContext: dialWithSmallBuffer}}
	url := "http://" + *httpAddress + "/v1/collections/" + collectionName + "/insert"
	return func(ctx context.Context) error {
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(bodies[rand.IntN(len(bodies))]))
		if err != nil {
			return err
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		switch _, err = io.Copy(io.Discard, response.Body); response.StatusCode {
		case http.StatusOK:
			return err
		case http.StatusTooManyRequests:
			return status.Error(codes.ResourceExhausted, response.Status)
		default:
			return fmt.Errorf("HTTP status is %s", response.Status)
		}
	}, err
}
