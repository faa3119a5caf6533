# The parts of the OpenAPI file that veclog.proto and http.yaml do not supply.
openapiOptions:
  file:
    - file: api/veclogv1/veclog.proto
      option:
        info: {title: veclog, version: v1}
        responses:
          default:
            description: An error.
            schema: {jsonSchema: {ref: .veclog.v1.ErrorDetail}}
