# Framed records came back with fields and entries that they never had

**Found by** the test of clients and connectors. A JSON record gained `_turntable_writer` and `_turntable_arrived`, which a closed schema forbids. A map that was stored in a struct gained a zero for each other field.

**The cause.** The encoder took every column for one of the record's fields, and only JSON passed over those that were null.

**The fix.** A filled column is left out unless the schema names it. Avro's and Protobuf's maps pass over null columns and null fields of structs. It costs nothing.

**The tests** are `a-framed-json-record-comes-back-with-fields-that-its-schema-forbids` and `a-framed-map-in-a-struct-comes-back-with-invented-entries`.
