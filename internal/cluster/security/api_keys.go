package security

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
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

// readAPIKeys parses lines of the form "PERMISSION SHA256 # comment".
func readAPIKeys(path string) (map[keyHash]Permission, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	permissions := map[keyHash]Permission{}
	for index, line := range strings.Split(string(content), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		permission := Permission(slices.Index(permissionNames, fields[0]))
		hash, err := hex.DecodeString(fields[len(fields)-1])
		if len(fields) != 2 || permission < Read || err != nil || len(hash) != sha256.Size {
			// The line is not quoted, because it may hold a key instead of its hash.
			return nil, fmt.Errorf("%s:%d: expected read, write or admin, followed by the key's SHA-256 in hexadecimal", path, index+1)
		}
		permissions[keyHash(hash)] = permission
	}
	return permissions, nil
}

// Authorize checks the value of a request's authorization header. Its error is a gRPC status.
func (p Policy) Authorize(authorization string, required Permission) error {
	if !p.IsEnabled() || required == Public {
		return nil
	}
	scheme, key, _ := strings.Cut(authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") || key == "" {
		return status.Error(codes.Unauthenticated, `the request has no API key, expected the header "authorization: Bearer KEY"`)
	}
	switch granted, ok := p.credentials.Load().permissions[sha256.Sum256([]byte(key))]; {
	case !ok:
		return status.Error(codes.Unauthenticated, "the API key is not valid")
	case required < Public:
		return status.Error(codes.PermissionDenied, "no API key permits this call")
	case granted < required:
		return status.Errorf(codes.PermissionDenied, "the API key has %s permission, and this call requires %s", granted, required)
	}
	return nil
}

// RequirePermission returns a handler that calls next only for authorized requests.
func (p Policy) RequirePermission(required Permission, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch result := status.Convert(p.Authorize(request.Header.Get("Authorization"), required)); result.Code() {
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
