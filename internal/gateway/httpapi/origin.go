package httpapi

import (
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// privateHostSuffixes cannot be registered in the public DNS.
var privateHostSuffixes = []string{".localhost", ".internal", ".svc", ".cluster.local"}

// protectOrigin keeps web pages of other origins from using a browser to reach the API. Requiring a JSON
// content type would do part of that, but would break curl -d.
func protectOrigin(next http.Handler, allowedHosts []string) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// After DNS rebinding, a request is same-origin and only its Host is foreign. With TLS, the certificate check stops it.
		if request.TLS == nil && !isHostAllowed(request.Host, allowedHosts) {
			writeHTTPError(writer, apierror.NewHTTP(http.StatusForbidden,
				"Host is %.200q, expected an IP address, a private name or a name in --http-allowed-hosts", request.Host))
		} else if err := crossOrigin.Check(request); err != nil {
			writeHTTPError(writer, apierror.NewHTTP(http.StatusForbidden, "%v", err))
		} else {
			next.ServeHTTP(writer, request)
		}
	})
}

// isHostAllowed reports whether the host of hostPort is listed, or is not a name in the public DNS.
func isHostAllowed(hostPort string, allowedHosts []string) bool {
	host := strings.ToLower(strings.TrimSuffix((&url.URL{Host: hostPort}).Hostname(), "."))
	if _, err := netip.ParseAddr(host); err == nil || !strings.Contains(host, ".") {
		return true
	}
	return slices.ContainsFunc(privateHostSuffixes, func(suffix string) bool { return strings.HasSuffix(host, suffix) }) ||
		slices.ContainsFunc(allowedHosts, func(allowed string) bool { return strings.EqualFold(allowed, host) })
}
