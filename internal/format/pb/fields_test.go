package pb_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
)

// A field that any build has had keeps its number and its type, in every stored form and peer message.
func TestFieldsStay(t *testing.T) {
	var fields []string
	var collect func(protoreflect.MessageDescriptors)
	collect = func(messages protoreflect.MessageDescriptors) {
		for i := range messages.Len() {
			for j := range messages.Get(i).Fields().Len() {
				field := messages.Get(i).Fields().Get(j)
				kind := field.Kind().String()
				if field.Message() != nil {
					kind = string(field.Message().FullName())
				}
				fields = append(fields, fmt.Sprintf("%s = %d %s %s", field.FullName(), field.Number(), field.Cardinality(), kind))
			}
			collect(messages.Get(i).Messages())
		}
	}
	protoregistry.GlobalFiles.RangeFilesByPackage("turntable", func(file protoreflect.FileDescriptor) bool {
		collect(file.Messages())
		return true
	})
	for _, golden := range pbtest.Pinned(t, fields) {
		if !slices.Contains(fields, golden) {
			t.Errorf("%s has changed or gone", golden)
		}
	}
}
