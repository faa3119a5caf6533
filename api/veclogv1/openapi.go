package veclogv1

import _ "embed"

// OpenAPI is the OpenAPI 2.0 description of the HTTP/JSON API.
//
//go:embed veclog.swagger.json
var OpenAPI string
