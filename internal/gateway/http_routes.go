package gateway

import (
	"net/http"
	"strings"
	"time"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/statuspage"
)

// addStaticRoutes serves the files that hold no cluster data, and passes every other request to api.
func addStaticRoutes(api http.Handler) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("/", api)
	routes.HandleFunc("GET /openapi.json", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "openapi.json", time.Time{}, strings.NewReader(veclogv1.OpenAPI))
	})
	statuspage.RegisterRoutes(routes)
	return routes
}
