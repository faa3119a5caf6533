package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/gunnarsen-visual/veclog/client"
)

var errCatalogChanged = errors.New("collections or aliases changed during the backup")

// catalog holds the collections and aliases that a cluster had at one time after readTime.
type catalog struct {
	readTime    time.Time
	collections []client.Collection
	// aliases holds the collection name of each alias.
	aliases map[string]string
	// restoringNames are the collections that an undrop or a restore had not published yet.
	restoringNames []string
}

// readCatalog lists the aliases before and after the collections, because no call returns both.
func readCatalog(ctx context.Context, source *client.Client) (catalog, error) {
	result := catalog{readTime: time.Now(), aliases: map[string]string{}}
	restores, err := source.GetObjectTransfer().GetRestoreState(ctx, "")
	if err != nil {
		return catalog{}, err
	}
	earlierAliases, err := source.ListAliases(ctx)
	if err != nil {
		return catalog{}, err
	}
	if result.collections, err = source.ListCollections(ctx); err != nil {
		return catalog{}, err
	}
	result.restoringNames = slices.DeleteFunc(restores.UnfinishedNames, func(name string) bool {
		return slices.ContainsFunc(result.collections, func(collection client.Collection) bool { return collection.Name == name })
	})
	aliases, err := source.ListAliases(ctx)
	if err != nil {
		return catalog{}, err
	}
	if !slices.Equal(earlierAliases, aliases) {
		return catalog{}, errCatalogChanged
	}
	for _, alias := range aliases {
		if containsID(result.collections, alias.CollectionID) {
			result.aliases[alias.Alias] = alias.Collection
		} else if alias.CollectionID != "" {
			return catalog{}, fmt.Errorf("%w: alias %q of collection %q", errCatalogChanged, alias.Alias, alias.Collection)
		}
	}
	return result, nil
}

func containsID(collections []client.Collection, id string) bool {
	return slices.ContainsFunc(collections, func(collection client.Collection) bool { return collection.ID == id })
}

// wrapCollectionError adds errCatalogChanged to the failure of a collection that is no longer live.
func wrapCollectionError(ctx context.Context, source *client.Client, collection client.Collection, cause error) error {
	if current, err := source.ListCollections(ctx); err == nil && !containsID(current, collection.ID) {
		cause = fmt.Errorf("%w: %w", errCatalogChanged, cause)
	}
	return fmt.Errorf("collection %q: %w", collection.Name, cause)
}
