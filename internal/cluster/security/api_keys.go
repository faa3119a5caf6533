package security

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Permission is the level of an API key. Each level includes the lower ones.
type Permission int

// The zero Permission is granted to no caller, so a call that is missing from a table of permissions is denied.
const (
	Public Permission = iota + 1
	Read
	Write
	Admin
)

var permissionNames = []string{"unlisted", "public", "read", "write", "admin"}

func (p Permission) String() string { return permissionNames[p] }

// keyHash is the SHA-256 of an API key. Keys are random, so they need no salt or slow hash, and the timing of a
// lookup by hash reveals nothing about a key.
type keyHash [sha256.Size]byte

// keyIDSize bytes of a key's hash identify it in logs and errors.
const keyIDSize = 6

var scopePattern = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_-]{0,63}\*?$`)

func parseGrant(level string, hash keyHash, collections []string) (Grant, error) {
	grant := Grant{KeyID: hex.EncodeToString(hash[:keyIDSize]), Permission: Permission(slices.Index(permissionNames, level)), Collections: collections, hash: hash}
	if grant.Permission < Read {
		return Grant{}, errors.New("the level is invalid, expected read, write or admin")
	}
	for index, pattern := range collections {
		if !scopePattern.MatchString(pattern) {
			return Grant{}, fmt.Errorf("collection %d is invalid, expected a name, optionally followed by *", index+1)
		}
	}
	return grant, nil
}

// readAPIKeys parses lines of the form "PERMISSION SHA256 [NAME,NAME] # comment". Its errors quote no line, which may hold a key.
func readAPIKeys(path string) (map[keyHash]Grant, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	grants := map[keyHash]Grant{}
	for index, line := range strings.Split(strings.TrimPrefix(string(content), "\uFEFF"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		hash, err := hex.DecodeString(fields[min(1, len(fields)-1)])
		if len(fields) > 3 || err != nil || len(hash) != sha256.Size {
			return nil, fmt.Errorf("%s:%d: expected read, write or admin, the key's SHA-256 in hexadecimal, and optionally its collections, separated by commas", path, index+1)
		}
		var collections []string
		if len(fields) == 3 {
			collections = strings.Split(fields[2], ",")
		}
		if grants[keyHash(hash)], err = parseGrant(fields[0], keyHash(hash), collections); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, index+1, err)
		}
	}
	return grants, nil
}

// Authorize checks the value of a request's authorization header. The caller must check the collections of the grant.
// Its error is a gRPC status. The grant of an insufficient key has only its KeyID.
func (p Policy) Authorize(authorization string, required Permission) (Grant, error) {
	if !p.IsEnabled() || required == Public {
		return Grant{}, nil
	}
	scheme, key, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || key == "" {
		return Grant{}, status.Error(codes.Unauthenticated, `the request has no API key, expected the header "authorization: Bearer KEY"`)
	}
	switch grant, exists := p.credentials.Load().grants[sha256.Sum256([]byte(key))]; {
	case !exists:
		return Grant{}, status.Error(codes.Unauthenticated, "the API key is not valid")
	case required < Public:
		return Grant{}, status.Error(codes.PermissionDenied, "no API key permits this call")
	case grant.Permission < required:
		return Grant{KeyID: grant.KeyID}, status.Errorf(codes.PermissionDenied, "the API key has %s permission, and this call requires %s", grant.Permission, required)
	default:
		grant.credentials = p.credentials
		return grant, nil
	}
}

// RequirePermission returns a handler that calls next only for authorized requests, which exclude those of a scoped key.
func (p Policy) RequirePermission(required Permission, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		grant, err := p.Authorize(request.Header.Get("Authorization"), required)
		if grant.IsScoped() {
			err = status.Errorf(codes.PermissionDenied, "API key %s is limited to %q, and this address concerns the whole node", grant.KeyID, grant.Collections)
		}
		switch result := status.Convert(err); result.Code() {
		case codes.OK:
			next.ServeHTTP(writer, request)
		case codes.Unauthenticated:
			writer.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(writer, result.Message(), http.StatusUnauthorized)
		default:
			http.Error(writer, result.Message(), http.StatusForbidden)
		}
	})
}
