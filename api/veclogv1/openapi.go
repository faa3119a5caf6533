package veclogv1

import _ "embed"

// OpenAPI is the OpenAPI 3 description of the HTTP/JSON API.
//
//go:embed openapi.json
var OpenAPI string
