// Package statuspage embeds the live status page, which polls GET /v1/status.
package statuspage

import (
	"cmp"
	"embed"
	"net/http"
)

const contentSecurityPolicy = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

//go:embed assets
var assets embed.FS

// RegisterRoutes serves the page at / and its files below /assets/.
func RegisterRoutes(routes *http.ServeMux) {
	routes.HandleFunc("GET /{$}", serveAsset)
	routes.HandleFunc("GET /assets/{name}", serveAsset)
}

func serveAsset(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeFileFS(writer, request, assets, "assets/"+cmp.Or(request.PathValue("name"), "index.html"))
}
