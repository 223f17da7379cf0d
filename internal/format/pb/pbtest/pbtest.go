// Package pbtest has the one fuzz test that every type with a stored or sent form must pass.
package pbtest

import (
	"encoding/hex"
	"reflect"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/turntable-db/turntable/internal/table"
)

// RefusesUnknownFields puts a field from the future into sample, and into each message within it in
// turn, and expects the decoder to fail each time. Tickets are exempt: etcd compares them as two numbers.
func RefusesUnknownFields[T any, P proto.Message](t *testing.T, from func(P) (T, error), sample P) {
	t.Helper()
	if _, err := from(sample); err != nil {
		t.Fatal(err)
	}
	_ = protorange.Range(sample.ProtoReflect(), func(at protopath.Values) error {
		if m, ok := at.Index(-1).Value.Interface().(protoreflect.Message); ok && m.Descriptor().Name() != "Ticket" {
			m.SetUnknown([]byte("\xc0\x3e\x01"))
			if _, err := from(sample); err == nil {
				t.Errorf("an unknown field in %v was dropped", at.Path)
			}
			m.SetUnknown(nil)
		}
		return nil
	})
}

// Fuzz checks that no bytes make the decoder panic, and that whatever it accepts encodes to
// bytes that decode to the same again. The samples must come back exactly as they are, and so
// must the bytes that earlier builds made of theirs.
func Fuzz[T, M any, P interface {
	*M
	proto.Message
}](f *testing.F, to func(*T) P, from func(P) (T, error), samples ...T) {
	var forms []string
	for _, sample := range samples {
		b := table.Marshal(to(&sample))
		forms = append(forms, hex.EncodeToString(b))
		if back, err := table.Unmarshal(b, from); err != nil || !reflect.DeepEqual(back, sample) {
			f.Fatalf("%+v came back as %+v: %v", sample, back, err)
		}
		f.Add(b)
		f.Add(b[:len(b)/2])
	}
	for _, golden := range Pinned(f, forms) {
		b, _ := hex.DecodeString(golden)
		if back, err := table.Unmarshal(b, from); err != nil || hex.EncodeToString(table.Marshal(to(&back))) != golden {
			f.Errorf("the pinned bytes %s came back as %+v: %v", golden, back, err)
		}
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		first, err := table.Unmarshal(input, from)
		if err != nil {
			return
		}
		if second, err := table.Unmarshal(table.Marshal(to(&first)), from); err != nil || !proto.Equal(to(&first), to(&second)) {
			t.Fatalf("%+v came back as %+v: %v", first, second, err)
		}
	})
}
