package framed

import (
	"strings"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/reflect/protoregistry"

	_ "google.golang.org/genproto/googleapis/type/calendarperiod" // registers its file
	_ "google.golang.org/genproto/googleapis/type/color"          // registers its file
	_ "google.golang.org/genproto/googleapis/type/date"           // registers its file
	_ "google.golang.org/genproto/googleapis/type/datetime"       // registers its file
	_ "google.golang.org/genproto/googleapis/type/dayofweek"      // registers its file
	_ "google.golang.org/genproto/googleapis/type/decimal"        // registers its file
	_ "google.golang.org/genproto/googleapis/type/expr"           // registers its file
	_ "google.golang.org/genproto/googleapis/type/fraction"       // registers its file
	_ "google.golang.org/genproto/googleapis/type/interval"       // registers its file
	_ "google.golang.org/genproto/googleapis/type/latlng"         // registers its file
	_ "google.golang.org/genproto/googleapis/type/localized_text" // registers its file
	_ "google.golang.org/genproto/googleapis/type/money"          // registers its file
	_ "google.golang.org/genproto/googleapis/type/month"          // registers its file
	_ "google.golang.org/genproto/googleapis/type/phone_number"   // registers its file
	_ "google.golang.org/genproto/googleapis/type/postaladdress"  // registers its file
	_ "google.golang.org/genproto/googleapis/type/quaternion"     // registers its file
	_ "google.golang.org/genproto/googleapis/type/timeofday"      // registers its file
)

// Confluent's registry knows some files by itself, so a schema imports them without a reference.

const confluentMeta = "confluent/meta.proto"

var confluentFiles = map[string]string{
	confluentMeta: `syntax = "proto3"; package confluent; import "google/protobuf/descriptor.proto";
		message Meta { string doc = 1; map<string, string> params = 2; repeated string tags = 3; repeated Rule rules = 4; }
		message Rule { string name = 1; string doc = 2; string expr = 3; string sql = 4; }
		extend google.protobuf.FileOptions { Meta file_meta = 1088; }
		extend google.protobuf.MessageOptions { Meta message_meta = 1088; }
		extend google.protobuf.FieldOptions { Meta field_meta = 1088; }
		extend google.protobuf.EnumOptions { Meta enum_meta = 1088; }
		extend google.protobuf.EnumValueOptions { Meta enum_value_meta = 1088; }`,
	"confluent/type/variant.proto":  `syntax = "proto3"; package confluent.type; message Variant { bytes metadata = 1; bytes value = 2; }`,
	"confluent/type/decimal.proto":  confluentDecimal,
	"confluent/types/decimal.proto": confluentDecimal, // as the Python client spells it
}

const confluentDecimal = `syntax = "proto3"; package confluent.type; message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }`

var builtInFiles = protocompile.WithStandardImports(protocompile.ResolverFunc(func(path string) (found protocompile.SearchResult, err error) {
	if text, ok := confluentFiles[path]; ok {
		return protocompile.SearchResult{Source: strings.NewReader(text)}, nil
	} else if !strings.HasPrefix(path, "google/type/") {
		return found, protoregistry.NotFound
	}
	found.Desc, err = protoregistry.GlobalFiles.FindFileByPath(path)
	return found, err
}))
