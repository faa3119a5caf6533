package service

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/gunnarsen-visual/veclog/internal/gateway/apierror"
)

// refuseUnimplementedFields fails if request has one of the fields with names.
func refuseUnimplementedFields(request proto.Message, names ...protoreflect.Name) error {
	message := request.ProtoReflect()
	for _, name := range names {
		if message.Has(message.Descriptor().Fields().ByName(name)) {
			return apierror.NewInvalid("%s: this release does not implement the field", name)
		}
	}
	return nil
}
