package client

import (
	"context"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

// Alias is a second name of a collection, which every call but a drop and those for snapshots accepts.
type Alias struct {
	Alias        string `json:"alias"`
	Collection   string `json:"collection"`
	CollectionID string `json:"collection_id"`
}

// SetAlias creates an alias or switches it to another collection. Calls that start after it returns use that collection.
func (c *Client) SetAlias(ctx context.Context, alias, collection string) (Alias, error) {
	response, err := invokeChange(ctx, c, veclogv1.VeclogClient.SetAlias, &veclogv1.SetAliasRequest{Alias: alias, Collection: collection})
	return decodeAlias(response), err
}

// ListAliases returns all aliases in name order.
func (c *Client) ListAliases(ctx context.Context) ([]Alias, error) {
	response, err := invokeMethod(ctx, c, veclogv1.VeclogClient.ListAliases, &veclogv1.ListAliasesRequest{})
	return convertSlice(response.GetAliases(), decodeAlias), err
}

// DeleteAlias deletes an alias and leaves its collection. Deleting a missing alias succeeds.
func (c *Client) DeleteAlias(ctx context.Context, alias string) error {
	_, err := invokeChange(ctx, c, veclogv1.VeclogClient.DeleteAlias, &veclogv1.DeleteAliasRequest{Alias: alias})
	return err
}

func decodeAlias(alias *veclogv1.Alias) Alias {
	return Alias{alias.GetAlias(), alias.GetCollection(), alias.GetCollectionId()}
}
