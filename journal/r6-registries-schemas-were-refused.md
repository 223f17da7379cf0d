# Ordinary schemas made only rejects

**Found by** the independent tests of outside formats, and of faults reported in other systems.

**How it showed.** Every record was rejected if its Protobuf had a spelt-out map or Connect's options, or its Avro an invalid decimal.

**The cause.** Our libraries are stricter than the parsers of Confluent and Apache.

**The fix.** [Protobuf](../internal/format/framed/protobuf_text.go) is parsed first, and its descriptor mended. Of [Avro](../internal/format/framed/avro_text.go) the library sees only what lays a record out. An invalid decimal is still read as a decimal, since Connect means one.
A JSON Schema with `patternProperties` now gets a `json` column, and no map that would refuse their values.

**The tests.** `TestProtobufAsRegistriesPrintItMakesRows`, `TestAvroThatJavasParserTakesMakesRows`, and the cases `protobuf-from-kafka-connect-is-a-reject`, `protobuf-map-from-confluents-registry-is-a-reject` and `avro-with-an-invalid-decimal-is-a-reject`.

**What stays.** `user_id` beside `userId`, and two enums that share a value's name, are refused as before. protoc refuses them too. A JSON Schema with `properties` but no `type` still gets a struct, which rejects a value that is no object.
