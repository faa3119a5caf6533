package service

import (
	"fmt"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/gunnarsen-visual/veclog/api/veclogv1"
	"github.com/gunnarsen-visual/veclog/internal/cluster/rpc/metapb"
	"github.com/gunnarsen-visual/veclog/internal/cluster/security"
	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// maxLoggedEntryCount covers the maps and lists of every valid request.
const maxLoggedEntryCount = 256

// LogAdministrativeCall records who made a call, with its fields other than object data, and how it ended.
func (m *Method) LogAdministrativeCall(keyID string, request proto.Message, err error) {
	fields := []any{"method", m.name, "key_id", keyID, "code", codes.OK.String()}
	if err != nil {
		fields[len(fields)-1] = apierror.Convert(err).Code.String()
	}
	addField := func(name, value string) {
		fields = append(fields, fmt.Sprintf("request.%.300s", name), fmt.Sprintf("%.128s", value))
	}
	request.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch name := string(field.Name()); {
		case field.IsList():
			for index := range min(value.List().Len(), maxLoggedEntryCount) {
				addField(fmt.Sprint(name, ".", index), formatValue(field, value.List().Get(index)))
			}
		case field.IsMap():
			entryCount := 0
			value.Map().Range(func(key protoreflect.MapKey, element protoreflect.Value) bool {
				addField(name+"."+key.String(), element.String())
				entryCount++
				return entryCount < maxLoggedEntryCount
			})
		default:
			addField(name, formatValue(field, value))
		}
		return true
	})
	var settings metapb.CollectionSettings
	if restore, isRestore := request.(*veclogv1.BeginRestoreRequest); isRestore && settings.UnmarshalVT(restore.Settings) == nil {
		addField("settings.name", settings.GetSchema().GetName())
	}
	m.logger.Info("administrative call", fields...)
}

// formatValue takes the value of a singular field, or an element of a list. Of bytes, it shows an ID, and only the size of other data.
func formatValue(field protoreflect.FieldDescriptor, value protoreflect.Value) string {
	switch {
	case field.Message() != nil:
		return protojson.MarshalOptions{}.Format(value.Message().Interface())
	case field.Kind() != protoreflect.BytesKind:
		return value.String()
	case strings.HasSuffix(string(field.Name()), "_id"):
		return fmt.Sprintf("%.64x", value.Bytes())
	default:
		return fmt.Sprint(len(value.Bytes()), " bytes")
	}
}

// LogDenial records an administrative call whose key has a lower level. keyID is empty for a caller without a valid key,
// who could otherwise fill the log.
func (m *Method) LogDenial(keyID string) {
	if m.Permission == security.Admin && keyID != "" {
		m.LogAdministrativeCall(keyID, &emptypb.Empty{}, &apierror.Error{Code: codes.PermissionDenied})
	}
}
