package main

import (
	"context"
	"strconv"

	"github.com/gunnarsen-visual/veclog/client"
)

// connectionsPerAddress is the same for both systems.
const connectionsPerAddress = 4

type veclogStore struct {
	config
	client *client.Client
}

func openVeclog(c config) (store, error) {
	veclogClient, err := client.New(client.Config{Addresses: c.addresses, ConnectionsPerGateway: connectionsPerAddress})
	return &veclogStore{c, veclogClient}, err
}

func (s *veclogStore) createCollection(ctx context.Context, dimension int) error {
	_, err := s.client.CreateCollection(ctx, client.Collection{Name: s.collection, Dimension: dimension, Metric: client.Cosine, ShardCount: s.shardCount})
	return err
}

func (s *veclogStore) startIndexing(ctx context.Context) error {
	_, err := s.client.CreateIndex(ctx, s.collection, client.IndexOptions{})
	return err
}

func (s *veclogStore) countRows(ctx context.Context) (int, error) {
	result, err := s.client.Count(ctx, s.collection, client.WithStrongConsistency())
	return int(result.RowCount), err
}

func (s *veclogStore) isIndexed(ctx context.Context) (bool, error) {
	index, err := s.client.DescribeIndex(ctx, s.collection)
	return index.State == client.IndexReady, err
}

func (s *veclogStore) insertRows(ctx context.Context, firstRow int, vectors [][]float32) error {
	rows := make([]client.Row, len(vectors))
	for offset, vector := range vectors {
		rows[offset] = client.Row{Key: strconv.Itoa(firstRow + offset), Vector: vector}
	}
	_, err := s.client.Insert(ctx, s.collection, rows)
	return err
}

func (s *veclogStore) searchRows(ctx context.Context, query []float32, effort float64) ([]int, error) {
	result, err := s.client.Search(ctx, s.collection, client.Query{Vector: query, TopK: topK, TargetRecall: effort}, client.WithoutSessionPositions())
	rows := make([]int, len(result.Hits))
	for index := 0; index < len(rows) && err == nil; index++ {
		rows[index], err = strconv.Atoi(result.Hits[index].Key)
	}
	return rows, err
}
