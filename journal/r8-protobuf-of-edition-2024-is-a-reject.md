# Protobuf of edition 2024 was a reject

**Found by** the test of clients and connectors. Every record was acknowledged and became a reject.

**The cause.** protocompile's newest release, 0.14.1, knows only edition 2023.

**The fix.** Edition 2024 adds `export`, `local`, `import option` and two features about names. None changes a record, so the file is compiled as one of 2023 without them. `google/type/localized_text.proto` is built in now too.

**The tests** are `protobuf-of-edition-2024-is-a-reject` and `TestProtobufOfEdition2024IsRead`. The cost is one pass over a schema's text.

**What is left.** The test of this fix found that a new feature is taken out only if it is set with a dot. With `option features = { ... }` the record is still unfit, and keeps its bytes (`protobuf-with-2024s-features-in-braces-is-a-reject`).
