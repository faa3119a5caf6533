package security

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
)

// Grant is what an API key permits. Its zero value, which applies without API keys, covers every collection.
type Grant struct {
	// KeyID is the start of the key's hash, in hexadecimal.
	KeyID      string
	Permission Permission
	// Collections limits the key to these collections and aliases, unless it is empty. A final * matches any rest of a name.
	Collections []string

	// These identify the key and the credentials that have it. credentials is nil without API keys.
	hash        keyHash
	credentials *atomic.Pointer[credentials]
}

// Refresh returns what the same key permits now. isValid is false once the key is revoked.
func (g Grant) Refresh() (current Grant, isValid bool) {
	if g.credentials == nil {
		return g, true
	}
	current, isValid = g.credentials.Load().grants[g.hash]
	current.credentials = g.credentials
	return current, isValid
}

// IsScoped reports whether the key is limited to some collections.
func (g Grant) IsScoped() bool { return len(g.Collections) > 0 }

// CoversName reports whether the key applies to the collection or alias with name.
func (g Grant) CoversName(name string) bool {
	return !g.IsScoped() || slices.ContainsFunc(g.Collections, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return name == pattern || isPrefix && strings.HasPrefix(name, prefix)
	})
}

type grantKey struct{}

// AttachGrant returns a context for GetGrant.
func AttachGrant(ctx context.Context, grant Grant) context.Context {
	return context.WithValue(ctx, grantKey{}, grant)
}

// GetGrant returns the grant of the call that ctx belongs to.
func GetGrant(ctx context.Context) Grant {
	grant, _ := ctx.Value(grantKey{}).(Grant)
	return grant
}
