version: v2
plugins:
  - local: bin/tools/protoc-gen-go
    out: .
    opt: paths=source_relative
  - local: bin/tools/protoc-gen-go-grpc
    out: .
    opt: paths=source_relative
  - local: bin/tools/protoc-gen-go-vtproto
    out: .
    opt: paths=source_relative,features=marshal+unmarshal+unmarshal_unsafe+size+clone+equal
  - local: bin/tools/protoc-gen-grpc-gateway
    out: .
    strategy: all
    opt: paths=source_relative,grpc_api_configuration=api/veclogv1/http.yaml
  - local: bin/tools/protoc-gen-openapiv2
    out: .
    strategy: all
    types: [veclog.v1]
    opt:
      - grpc_api_configuration=api/veclogv1/http.yaml
      - openapi_configuration=api/veclogv1/openapi.yaml
      - json_names_for_fields=false
      - disable_default_errors=true
      - simple_operation_ids=true
      - openapi_naming_strategy=simple
