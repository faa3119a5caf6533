// Command openapi converts the Swagger 2.0 output of protoc-gen-openapiv2 to an OpenAPI 3 description of what the gateway accepts.
// protoc-gen-openapiv3 cannot replace both, because it does not read the routes from http.yaml.
package main

import (
	"bytes"
	"encoding/json"
	"log"
	"maps"
	"os"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/gateway/decode"
)

type object = map[string]any

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: openapi SWAGGER_PATH OPENAPI_PATH")
	}
	if err := convertFile(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func convertFile(inputPath, outputPath string) error {
	input, err := os.ReadFile(inputPath)
	if err != nil {
		return err
	}
	var swagger struct {
		Info        object
		Paths       map[string]map[string]object
		Definitions map[string]object
	}
	if err := json.Unmarshal(bytes.ReplaceAll(input, []byte("#/definitions/"), []byte("#/components/schemas/")), &swagger); err != nil {
		return err
	}
	for _, operations := range swagger.Paths {
		for _, operation := range operations {
			convertOperation(operation)
		}
	}
	// Only google.protobuf.Value refers to NullValue, and it is written as any JSON value.
	delete(swagger.Definitions, "NullValue")
	// The gateway takes the collection of each search in a batch from the URL path.
	delete(swagger.Definitions["SearchRequest"]["properties"].(object), "collection")
	for name, schema := range swagger.Definitions {
		convertMessage(schema)
		if message := veclogv1.File_api_veclogv1_veclog_proto.Messages().ByName(protoreflect.Name(name)); message != nil {
			markNullableFields(schema, message)
		}
	}
	output, err := json.MarshalIndent(object{
		"openapi": "3.0.3", "info": swagger.Info, "paths": swagger.Paths,
		// A cluster without API keys needs none.
		"security": []object{{"apiKey": []string{}}, {}},
		"components": object{
			"schemas": swagger.Definitions, "securitySchemes": object{"apiKey": object{"type": "http", "scheme": "bearer"}},
		},
	}, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(outputPath, append(output, '\n'), 0o644)
}

// moveSchemaToContent converts a response or a body parameter.
func moveSchemaToContent(holder object) object {
	holder["content"] = object{"application/json": object{"schema": holder["schema"]}}
	maps.DeleteFunc(holder, func(name string, _ any) bool { return name == "schema" || name == "name" || name == "in" })
	return holder
}

// convertOperation drops the query parameters, because the gateway refuses every query string.
func convertOperation(operation object) {
	parameters, _ := operation["parameters"].([]any)
	pathParameters := []object{}
	for _, element := range parameters {
		switch parameter := element.(object); parameter["in"] {
		case "body":
			operation["requestBody"] = moveSchemaToContent(parameter)
		case "path":
			parameter["schema"] = object{"type": parameter["type"]}
			delete(parameter, "type")
			pathParameters = append(pathParameters, parameter)
		}
	}
	operation["parameters"] = pathParameters
	for _, response := range operation["responses"].(object) {
		moveSchemaToContent(response.(object))
	}
}

// convertMessage drops the fields that JSON lacks, and opens each google.protobuf.Struct to any members.
func convertMessage(schema object) {
	fields, _ := schema["properties"].(object)
	for name, value := range fields {
		field := value.(object)
		if items, isList := field["items"].(object); isList && items["$ref"] != nil {
			delete(items, "type")
		}
		if decode.IsGRPCOnly(protoreflect.Name(name)) {
			delete(fields, name)
		} else if field["type"] == "object" && field["additionalProperties"] == nil {
			field["additionalProperties"] = true
		}
	}
}

// markNullableFields marks each field of message that is itself a message, because a response has null for it if it is unset.
func markNullableFields(schema object, message protoreflect.MessageDescriptor) {
	fields, _ := schema["properties"].(object)
	for name, value := range fields {
		descriptor := message.Fields().ByName(protoreflect.Name(name))
		if descriptor.Message() == nil || descriptor.Cardinality() == protoreflect.Repeated {
			continue
		}
		field := value.(object)
		field["nullable"] = true
		// OpenAPI 3.0 ignores every sibling of a reference.
		if reference, isReference := field["$ref"]; isReference {
			field["allOf"] = []object{{"$ref": reference}}
			delete(field, "$ref")
		}
	}
}
