package client

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// TextIndexOptions holds the settings of a text index.
type TextIndexOptions struct {
	// Attributes names the strings and lists of strings whose words are indexed together.
	Attributes []string
	// Language is "english", which stems words, or "none". The empty string selects "english".
	Language string
}

// TextIndex is the state of a collection's text index.
type TextIndex struct {
	// State is IndexBuilding or IndexReady. A search or count with a text fails until the index is ready.
	State IndexState `json:"state"`
	// Attributes ascend.
	Attributes []string `json:"attributes"`
	Language   string   `json:"language"`
	// Progress is the share of the shards that have the index.
	Progress float64 `json:"progress"`
	// Error is why a query node cannot build the index, if one reports a failure.
	Error string `json:"error"`
}

// CreateTextIndex adds a text index to an empty or a busy collection and returns at once. Repeating the call succeeds. It returns
// ErrConflict if the collection has a text index with other options.
func (c *Client) CreateTextIndex(ctx context.Context, collection string, options TextIndexOptions) (TextIndex, error) {
	request := &veclogv1.CreateTextIndexRequest{Collection: collection, Attributes: options.Attributes, Language: options.Language}
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.CreateTextIndex, request)
	return decodeTextIndex(response), err
}

// DescribeTextIndex returns the state of a collection's text index, or ErrNotFound if it has none.
func (c *Client) DescribeTextIndex(ctx context.Context, collection string) (TextIndex, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.DescribeTextIndex, &veclogv1.DescribeTextIndexRequest{Collection: collection})
	return decodeTextIndex(response), err
}

// DropTextIndex removes a collection's text index. Dropping a missing one succeeds.
func (c *Client) DropTextIndex(ctx context.Context, collection string) error {
	_, err := invokeChange(ctx, c, veclogv1.VeclogClient.DropTextIndex, &veclogv1.DropTextIndexRequest{Collection: collection})
	return err
}

func decodeTextIndex(index *veclogv1.TextIndex) TextIndex {
	return TextIndex{IndexState(index.GetState()), index.GetAttributes(), index.GetLanguage(), index.GetProgress(), index.GetError()}
}
