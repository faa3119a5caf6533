package gateway

import (
	"cmp"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
)

func TestOtherOriginsCannotWrite(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	for name, test := range map[string]struct {
		host, origin, fetchSite string
		isAllowed               bool
	}{
		"curl":                {isAllowed: true},
		"localhost":           {host: "localhost:7400", isAllowed: true},
		"IPv6":                {host: "[::1]:7400", isAllowed: true},
		"Kubernetes service":  {host: "gateway.veclog.svc.cluster.local", isAllowed: true},
		"listed host":         {host: "Listed.example.:7400", isAllowed: true},
		"same origin":         {origin: gateway.baseURL, fetchSite: "same-origin", isAllowed: true},
		"other site":          {origin: "http://other.example", fetchSite: "cross-site"},
		"other port":          {origin: "http://127.0.0.1:3000", fetchSite: "same-site"},
		"no fetch metadata":   {origin: "http://other.example"},
		"sandboxed page":      {origin: "null"},
		"DNS rebinding":       {host: "other.example:7400", origin: "http://other.example:7400", fetchSite: "same-origin"},
		"private name prefix": {host: "localhost.other.example"},
	} {
		request, err := http.NewRequest(http.MethodPost, gateway.baseURL+"/v1/collections/items/delete", strings.NewReader(`{"keys":["a"]}`))
		require.NoError(t, err)
		request.Host = cmp.Or(test.host, request.Host)
		request.Header.Set("Origin", test.origin)
		request.Header.Set("Sec-Fetch-Site", test.fetchSite)
		expectedStatus, expectedWriteCount := http.StatusForbidden, len(gateway.getHeaders())
		if test.isAllowed {
			expectedStatus, expectedWriteCount = http.StatusOK, expectedWriteCount+1
		}
		require.Equal(t, expectedStatus, gateway.sendRequest(request).status, name)
		require.Len(t, gateway.getHeaders(), expectedWriteCount, name)
	}
}

func TestOpenAPIListsEveryCall(t *testing.T) {
	gateway := startGateway(t, defaultMaxInFlightBytes)
	request, err := http.NewRequest(http.MethodGet, gateway.baseURL+"/openapi.json", nil)
	require.NoError(t, err)
	var operationIDs []any
	for _, operations := range gateway.sendRequest(request).fields["paths"].(map[string]any) {
		for _, operation := range operations.(map[string]any) {
			operationIDs = append(operationIDs, operation.(map[string]any)["operationId"])
		}
	}
	objectTransferMethods := []string{"ReadSnapshotObject", "RecordBackupTarget", "GetRestoreState", "BeginRestore", "CommitRestoreShard", "CompleteRestore", "CompleteSwitch", "RecordImport",
		"GetImportHistory", "UpdateImportHistory"}
	for _, method := range veclogv1.Veclog_ServiceDesc.Methods {
		require.Equal(t, !slices.Contains(objectTransferMethods, method.MethodName), slices.Contains(operationIDs, any(method.MethodName)), method.MethodName)
	}
}

func TestOpenAPIAllowsEveryNullOfAResponse(t *testing.T) {
	var document struct {
		Components struct {
			Schemas map[string]struct{ Properties map[string]map[string]any }
		}
	}
	require.NoError(t, json.Unmarshal([]byte(veclogv1.OpenAPI), &document))
	nullCount := 0
	for name, schema := range document.Components.Schemas {
		descriptor := veclogv1.File_api_veclogv1_veclog_proto.Messages().ByName(protoreflect.Name(name))
		if descriptor == nil {
			continue
		}
		// These options are those of every response.
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(dynamicpb.NewMessage(descriptor))
		require.NoError(t, err)
		var members map[string]any
		require.NoError(t, json.Unmarshal(encoded, &members))
		for fieldName, field := range schema.Properties {
			if value, isPresent := members[fieldName]; isPresent && value == nil {
				nullCount++
				require.Equal(t, true, field["nullable"], "%s.%s", name, fieldName)
				require.NotContains(t, field, "$ref", "%s.%s", name, fieldName)
			}
		}
	}
	require.Positive(t, nullCount)
	require.NotContains(t, document.Components.Schemas["SearchRequest"].Properties, "collection")
}

func TestOpenAPIDescribesOnlyWhatHTTPAccepts(t *testing.T) {
	require.Contains(t, veclogv1.OpenAPI, `"openapi": "3.`)
	for _, refused := range []string{`"in": "query"`, `"in": "body"`, `"exact_integers":`, "#/definitions/"} {
		require.NotContains(t, veclogv1.OpenAPI, refused)
	}
}
