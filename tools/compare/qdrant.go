package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gunnarsen-visual/veclog/internal/base/wait"
)

type qdrantConfig struct {
	urls          []string
	settings      string
	oversampling  float64
	isIndexedOnly bool
}

// qdrantStore inserts and searches through gRPC, rotating over the nodes, and makes the other calls through REST.
type qdrantStore struct {
	config
	connections []*grpc.ClientConn
	callCount   atomic.Uint64
}

func openQdrant(c config) (store, error) {
	s := &qdrantStore{config: c}
	for index := range connectionsPerAddress * len(c.addresses) {
		connection, err := grpc.NewClient("passthrough:///"+c.addresses[index%len(c.addresses)], grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			return nil, err
		}
		s.connections = append(s.connections, connection)
	}
	return s, nil
}

func (s *qdrantStore) getCollectionURL(nodeIndex int) string {
	return s.qdrant.urls[nodeIndex] + "/collections/" + s.collection
}

func callREST(ctx context.Context, method, url string, body, result any) error {
	content, err := json.Marshal(body)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if content, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s: %s", method, url, response.Status, content)
	}
	return json.Unmarshal(content, &struct{ Result any }{result})
}

func (s *qdrantStore) createCollection(ctx context.Context, dimension int) error {
	request := map[string]any{"vectors": map[string]any{"size": dimension, "distance": "Cosine"}}
	if s.shardCount > 0 {
		request["shard_number"] = s.shardCount
	}
	if err := json.Unmarshal([]byte(s.qdrant.settings), &request); err != nil {
		return fmt.Errorf("--qdrant-settings: %w", err)
	}
	if err := callREST(ctx, http.MethodPut, s.getCollectionURL(0), request, nil); err != nil {
		return err
	}
	return s.setIndexingThreshold(ctx, 0)
}

// setIndexingThreshold sets the size from which a segment is indexed. Zero turns indexing off.
func (s *qdrantStore) setIndexingThreshold(ctx context.Context, kilobytes int) error {
	request := map[string]any{"optimizers_config": map[string]any{"indexing_threshold": kilobytes}}
	return callREST(ctx, http.MethodPatch, s.getCollectionURL(0), request, nil)
}

func (s *qdrantStore) startIndexing(ctx context.Context) error {
	const defaultThresholdKilobytes = 10_000
	return s.setIndexingThreshold(ctx, defaultThresholdKilobytes)
}

func (s *qdrantStore) countRows(ctx context.Context) (int, error) {
	var result struct{ Count int }
	err := callREST(ctx, http.MethodPost, s.getCollectionURL(0)+"/points/count", map[string]any{"exact": true}, &result)
	return result.Count, err
}

func (s *qdrantStore) isIndexed(ctx context.Context) (bool, error) {
	for nodeIndex := range s.qdrant.urls {
		var result struct{ Status string }
		if err := callREST(ctx, http.MethodGet, s.getCollectionURL(nodeIndex), nil, &result); err != nil || result.Status != "green" {
			return false, err
		}
	}
	return true, nil
}

// callPoints sends an encoded request until a node accepts it. The first retry, on another node, is almost immediate.
func (s *qdrantStore) callPoints(ctx context.Context, method string, encodedRequest []byte) (encodedResponse []byte, err error) {
	// A message without fields carries any encoded message as its unknown fields.
	var request, response emptypb.Empty
	request.ProtoReflect().SetUnknown(encodedRequest)
	index := s.callCount.Add(1)
	policy := wait.RetryPolicy{Backoff: wait.Backoff{Initial: time.Millisecond, Max: 100 * time.Millisecond}}
	if err := policy.Run(ctx, func(ctx context.Context) error {
		index++
		return s.connections[index%uint64(len(s.connections))].Invoke(ctx, "/qdrant.Points/"+method, &request, &response)
	}); err != nil {
		return nil, fmt.Errorf("%s: %w", method, err)
	}
	return response.ProtoReflect().GetUnknown(), nil
}

func (s *qdrantStore) insertRows(ctx context.Context, firstRow int, vectors [][]float32) error {
	_, err := s.callPoints(ctx, "Upsert", encodeUpsert(s.collection, firstRow, vectors))
	return err
}

func (s *qdrantStore) searchRows(ctx context.Context, query []float32, effort float64) ([]int, error) {
	response, err := s.callPoints(ctx, "Search", encodeSearch(s.collection, query, uint64(effort), s.qdrant))
	if err != nil {
		return nil, err
	}
	return decodeHits(response)
}
