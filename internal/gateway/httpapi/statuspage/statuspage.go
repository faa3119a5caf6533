// Package statuspage embeds the live status page, which polls /v1/status.
package statuspage

import (
	"cmp"
	"embed"
	"net/http"

	"github.com/klauspost/compress/gzhttp"
)

const contentSecurityPolicy = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed assets
var assets embed.FS

// RegisterRoutes serves the page at / and its files below /assets/.
func RegisterRoutes(routes *http.ServeMux) {
	handler := gzhttp.GzipHandler(http.HandlerFunc(serveAsset))
	routes.Handle("GET /{$}", handler)
	routes.Handle("GET /assets/{name}", handler)
}

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeFileFS(writer, request, assets, "assets/"+cmp.Or(request.PathValue("name"), "index.html"))
}
